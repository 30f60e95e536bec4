package depot.cluster.planning;

import depot.client.format.QuestionJson;
import depot.cluster.archive.Archive;
import depot.cluster.archive.ArchiveUnavailableException;
import depot.cluster.archive.Findings;
import depot.cluster.catalog.Topology;
import depot.cluster.tree.Suspects;
import depot.cluster.wire.Wire;
import depot.plan.Question;
import depot.search.Deadline;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.json.JsonMapper;

/// Requests for plans, on any node.
///
/// A request that a client leaves to run is noted in the catalog. Any node that is asked about it
/// then follows it too, so it outlives both its planner and the node that took it.
public final class Requests {
  private static final Logger log = LoggerFactory.getLogger(Requests.class);
  private static final int MOST_FOLLOWED = 256;
  private static final RequestState FULL =
      new RequestState.Busy("this node is following %s requests".formatted(MOST_FOLLOWED));

  /// What another node needs in order to follow a request.
  ///
  /// @param askedAtMillis by a clock that may be wrong, which costs time and nothing else
  private record Note(byte[] question, long askedAtMillis, RequestState state) {}

  private final Topology topology;
  private final Wire wire;
  private final Suspects suspects;
  private final Archive archive;
  private final LongSupplier nanoClock;
  private final InstantSource calendar;
  private final Semaphore room = new Semaphore(MOST_FOLLOWED);
  private final Map<String, Bulletin> followed = new ConcurrentHashMap<>();

  public Requests(
      Topology topology,
      Wire wire,
      Suspects suspects,
      Archive archive,
      LongSupplier nanoClock,
      InstantSource calendar) {
    this.topology = topology;
    this.wire = wire;
    this.suspects = suspects;
    this.archive = archive;
    this.nanoClock = nanoClock;
    this.calendar = calendar;
  }

  /// Waits for a final state.
  public RequestState answer(String request, Question question) throws InterruptedException {
    if (!room.tryAcquire()) {
      return FULL;
    }
    try {
      Follower follower = follower(request, question, 0);
      return follower.follow(new Bulletin(follower.place()));
    } finally {
      room.release();
    }
  }

  /// Returns once a planner has taken the request, or none would.
  public RequestState start(String request, Question question)
      throws InterruptedException, ArchiveUnavailableException {
    Follower follower = follower(request, question, 0);
    long askedAtMillis = calendar.millis();
    RequestState state = follower.place();
    if (!(state instanceof RequestState.Working)) {
      return state;
    }
    var note = new Note(QuestionJson.write(question), askedAtMillis, state);
    write(request, note);
    return follow(follower, note).read();
  }

  /// How a started request stands, after a short wait for its end. Empty if it is unknown.
  public Optional<RequestState> state(String request)
      throws InterruptedException, ArchiveUnavailableException {
    Bulletin bulletin = followed.get(request);
    if (bulletin == null) {
      Findings trace = archive.trace(request, null);
      if (trace.first().isPresent() || trace.note() == null) {
        return trace.first().map(RequestState.Published::new);
      }
      Note note = JsonMapper.shared().readValue(trace.note(), Note.class);
      if (!(note.state() instanceof RequestState.Working)) {
        return Optional.of(note.state());
      }
      bulletin = follow(follower(request, note), note);
    }
    return Optional.of(bulletin.readAfter(Desk.HOLD));
  }

  /// Stops work on a started request; a plan that is already being published may still appear.
  /// Returns whether the request is known.
  public boolean withdraw(String request) throws ArchiveUnavailableException {
    String note = archive.trace(request, null).note();
    if (note != null) {
      follower(request, JsonMapper.shared().readValue(note, Note.class)).withdraw();
    }
    return note != null;
  }

  private Bulletin follow(Follower follower, Note note) {
    if (!room.tryAcquire()) {
      return new Bulletin(note.state());
    }
    var bulletin = new Bulletin(note.state());
    Bulletin rival = followed.putIfAbsent(follower.request(), bulletin);
    if (rival != null) {
      room.release();
      return rival;
    }
    Thread.startVirtualThread(() -> followToTheEnd(follower, note, bulletin));
    return bulletin;
  }

  private void followToTheEnd(Follower follower, Note note, Bulletin bulletin) {
    try {
      RequestState end = follower.follow(bulletin);
      bulletin.post(end);
      if (!(end instanceof RequestState.Published)) {
        write(follower.request(), new Note(note.question(), note.askedAtMillis(), end));
      }
    } catch (InterruptedException | ArchiveUnavailableException e) {
      log.info("The end of request {} is not noted: {}", follower.request(), e.toString());
    } finally {
      followed.remove(follower.request());
      room.release();
    }
  }

  private void write(String request, Note note) throws ArchiveUnavailableException {
    archive.trace(request, JsonMapper.shared().writeValueAsString(note));
  }

  private Follower follower(String request, Note note) {
    Question question = QuestionJson.read(note.question());
    Duration elapsed = Duration.ofMillis(calendar.millis() - note.askedAtMillis());
    return follower(
        request, question, Math.clamp(elapsed.toMillis() / 1e3, 0, question.seconds() + 1));
  }

  private Follower follower(String request, Question question, double secondsElapsed) {
    Deadline deadline = Deadline.after(question.seconds(), nanoClock).begunAgo(secondsElapsed);
    return new Follower(topology, wire, suspects, request, question, deadline, 0);
  }
}
