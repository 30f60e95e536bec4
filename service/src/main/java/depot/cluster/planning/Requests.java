package depot.cluster.planning;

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
/// then follows it too, so it outlives both its planner and the node that took it. A large question
/// is not in the note (see [Asked]), so it outlives either of them but not both.
///
/// Its followers may have given it to different planners, of which one refuses and one goes on. So
/// a refusal is told only once the catalog has closed the request to plans.
public final class Requests {
  /// A million packed candidates in four dimensions fit, and the wire's limit is a third more.
  public static final int LARGEST_QUESTION_BYTES = 46 << 20;

  /// The most bytes of large questions that a node follows, or a planner works on, at once.
  static final int MOST_BULK_BYTES = 128 << 20;

  private static final Logger log = LoggerFactory.getLogger(Requests.class);
  private static final int MOST_FOLLOWED = 256;
  private static final RequestState FULL =
      new RequestState.Busy("this node is following as many requests as it can");

  /// The room is counted in bytes, and even a small request takes this share of it.
  private static final int LEAST_SHARE = MOST_BULK_BYTES / MOST_FOLLOWED;

  /// What another node needs in order to follow a request.
  ///
  /// @param askedAtMillis by a clock that may be wrong, which costs time and nothing else
  record Note(Asked question, long askedAtMillis, RequestState state) {}

  private final Topology topology;
  private final Wire wire;
  private final Suspects suspects;
  private final Archive archive;
  private final LongSupplier nanoClock;
  private final InstantSource calendar;
  private final Semaphore room = new Semaphore(MOST_BULK_BYTES);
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
    Follower follower = follower(request, Asked.of(question), 0);
    if (!room.tryAcquire(shareOf(follower))) {
      return FULL;
    }
    Thread.startVirtualThread(() -> reopen(request));
    try {
      return follower.follow(new Bulletin(follower.place()));
    } finally {
      room.release(shareOf(follower));
    }
  }

  /// Returns once a planner has taken the request, or none would.
  public RequestState start(String request, Question question)
      throws InterruptedException, ArchiveUnavailableException {
    Follower follower = follower(request, Asked.of(question), 0);
    long askedAtMillis = calendar.millis();
    RequestState state = follower.place();
    if (!(state instanceof RequestState.Working)) {
      return state;
    }
    var note = new Note(follower.question().inBrief(), askedAtMillis, state);
    archive.trace(request, JsonMapper.shared().writeValueAsString(note));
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
    String text = archive.trace(request, null).note();
    if (text != null) {
      Note note = JsonMapper.shared().readValue(text, Note.class);
      close(request, note, new RequestState.Withdrawn());
      follower(request, note).withdraw();
    }
    return text != null;
  }

  /// The same request may have been started and refused before. That is rare, so its plan does not
  /// wait for this: at worst it is refused again.
  private void reopen(String request) {
    try {
      archive.reopen(request);
    } catch (ArchiveUnavailableException e) {
      log.debug("Request {} is not reopened: {}", request, e.toString());
    }
  }

  private Bulletin follow(Follower follower, Note note) {
    if (!room.tryAcquire(shareOf(follower))) {
      return new Bulletin(note.state());
    }
    var bulletin = new Bulletin(note.state());
    Bulletin rival = followed.putIfAbsent(follower.request(), bulletin);
    if (rival != null) {
      room.release(shareOf(follower));
      return rival;
    }
    Thread.startVirtualThread(() -> followToTheEnd(follower, note, bulletin));
    return bulletin;
  }

  private void followToTheEnd(Follower follower, Note note, Bulletin bulletin) {
    try {
      RequestState end = follower.follow(bulletin);
      bulletin.post(
          end instanceof RequestState.Published ? end : close(follower.request(), note, end));
    } catch (InterruptedException | ArchiveUnavailableException e) {
      log.info("The end of request {} is not noted: {}", follower.request(), e.toString());
    } finally {
      followed.remove(follower.request());
      room.release(shareOf(follower));
    }
  }

  private static int shareOf(Follower follower) {
    return Math.max(LEAST_SHARE, follower.question().bulk());
  }

  /// Returns the request's true end: this refusal, an earlier one, or a plan.
  private RequestState close(String request, Note note, RequestState refusal)
      throws ArchiveUnavailableException {
    JsonMapper json = JsonMapper.shared();
    var last = new Note(note.question(), note.askedAtMillis(), refusal);
    Findings found = archive.close(request, json.writeValueAsString(last));
    return found.first().isPresent()
        ? new RequestState.Published(found.first().get())
        : json.readValue(found.note(), Note.class).state();
  }

  private Follower follower(String request, Note note) {
    Asked question = note.question();
    Duration elapsed = Duration.ofMillis(calendar.millis() - note.askedAtMillis());
    return follower(
        request, question, Math.clamp(elapsed.toMillis() / 1e3, 0, question.seconds() + 1));
  }

  private Follower follower(String request, Asked question, double secondsElapsed) {
    Deadline deadline = Deadline.after(question.seconds(), nanoClock).begunAgo(secondsElapsed);
    return new Follower(topology, wire, suspects, request, question, deadline, 0);
  }
}
