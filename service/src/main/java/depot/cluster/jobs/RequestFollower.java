package depot.cluster.jobs;

import depot.cluster.archive.ArchiveUnavailableException;
import depot.cluster.archive.PlanArchive;
import depot.cluster.archive.PlanChainReply;
import depot.cluster.archive.Requester;
import depot.cluster.jobs.RequestNotes.Note;
import depot.cluster.rpc.Timeouts;
import depot.search.Deadline;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Follows asynchronous requests, and tells the state of any request.
///
/// A node that is asked about a request in the catalog's notes follows it too, so it outlives both
/// its planner and the node that took it. The note has the moment of asking on the monotonic clock
/// of the catalog's leader, and every node that follows it counts from there.
final class RequestFollower {
  private static final Logger log = LoggerFactory.getLogger(RequestFollower.class);

  private static final RequestState AGE_UNKNOWN =
      new RequestState.Unavailable(
          "the request lost its planner and the catalog's leader, and this node cannot tell how much"
              + " time it has left. Ask again",
          List.of());

  /// An asynchronous request that this node follows.
  private record Followed(JobStatus status, Deadline replyLimit) {}

  private final PlannerClient planners;
  private final PlanArchive archive;
  private final RequestNotes notes;
  private final RequestAdmission admissions;
  private final LongSupplier nanoClock;
  private final InstantSource calendar;
  private final Map<String, Followed> followed = new ConcurrentHashMap<>();

  RequestFollower(
      PlannerClient planners,
      PlanArchive archive,
      RequestNotes notes,
      RequestAdmission admissions,
      LongSupplier nanoClock,
      InstantSource calendar) {
    this.planners = planners;
    this.archive = archive;
    this.notes = notes;
    this.admissions = admissions;
    this.nanoClock = nanoClock;
    this.calendar = calendar;
  }

  /// Follows a request in the background, unless this node does already. Returns its state.
  RequestState adopt(PlanJobClient client, String noteText) {
    return follow(client, noteText).status().read();
  }

  /// The state of a request, after a short wait for its end. Empty if it is unknown.
  Optional<RequestState> awaitState(String request)
      throws InterruptedException, ArchiveUnavailableException {
    Followed known = followed.get(request);
    return known == null ? stateByTheCatalog(request) : awaitState(request, known);
  }

  private Optional<RequestState> stateByTheCatalog(String request)
      throws InterruptedException, ArchiveUnavailableException {
    long lookupNanos = nanoClock.getAsLong();
    PlanChainReply trace = archive.trace(request, null);
    Optional<RequestState> noted = RequestNotes.stateIn(trace);
    if (noted.isEmpty()) {
      return stateWithoutNote(request);
    }
    if (!(noted.get() instanceof RequestState.Working)) {
      return noted;
    }
    String text = Objects.requireNonNull(trace.note());
    Note note = RequestNotes.noteOf(text);
    Optional<PlanJobClient> client = clientFor(request, note, lookupNanos);
    if (client.isEmpty() || client.get().replyLimit().passed()) {
      RequestState refusal = client.isEmpty() ? AGE_UNKNOWN : PlanJobClient.overdue(note.state());
      Optional<RequestState> state =
          RequestNotes.stateIn(notes.close(request, text, note.question(), refusal));
      return state.isPresent() ? state : stateWithoutNote(request);
    }
    return awaitState(request, follow(client.get(), text));
  }

  private Optional<RequestState> awaitState(String request, Followed known)
      throws InterruptedException, ArchiveUnavailableException {
    RequestState state = known.status().readAfter(Timeouts.LONG_POLL);
    if (state instanceof RequestState.Refusal) {
      // It may have been asked again.
      return stateByTheCatalog(request);
    }
    if (state instanceof RequestState.Working && known.replyLimit().passed()) {
      // It is refused for good only once the catalog has closed it.
      throw new ArchiveUnavailableException(PlanJobClient.overdue(state).reason());
    }
    return Optional.of(state);
  }

  /// The state of a plain request or of the schedule's, which only the planners know until it ends.
  private Optional<RequestState> stateWithoutNote(String request)
      throws InterruptedException, ArchiveUnavailableException {
    Deadline hold = Timeouts.after(Timeouts.LONG_POLL);
    Optional<String> planner =
        planners
            .findOpen(request)
            .map(OpenRequest::planner)
            .or(() -> planners.schedulerAwaiting(request));
    if (planner.isEmpty()) {
      // It may have ended since the catalog was asked.
      return RequestNotes.stateIn(archive.trace(request, null));
    }
    Thread.sleep(hold.timeLeft());
    return Optional.of(new RequestState.Working(planner.get(), null));
  }

  private Followed follow(PlanJobClient client, String noteText) {
    Note note = RequestNotes.noteOf(noteText);
    var own = new Followed(new JobStatus(note.state()), client.replyLimit());
    Runnable refund = admissions.charge(client.question(), Requester.USER).orElse(null);
    if (refund == null) {
      client.confirm(note.state());
      return own;
    }
    Followed existing = followed.putIfAbsent(client.request(), own);
    if (existing != null) {
      refund.run();
      return existing;
    }
    Thread.startVirtualThread(() -> followToTheEnd(client, noteText, own, refund));
    return own;
  }

  private void followToTheEnd(
      PlanJobClient client, String noteText, Followed own, Runnable refund) {
    try {
      Note note = RequestNotes.noteOf(noteText);
      RequestState end = client.follow(note.state(), own.status());
      boolean askedAgain =
          end instanceof RequestState.Refusal
              && RequestNotes.stateIn(notes.close(client.request(), noteText, note.question(), end))
                      .orElse(null)
                  instanceof RequestState.Working;
      // Before anybody sees the end here, or a client that asks again would be shown it again.
      followed.remove(client.request(), own);
      own.status().post(end);
      client.releaseSpareQuestion();
      if (askedAgain) {
        // That may have been on this node, which then left the following to this thread.
        var _ = stateByTheCatalog(client.request());
      }
    } catch (InterruptedException | ArchiveUnavailableException e) {
      log.info(
          "The final state of request {} could not be recorded in the catalog: {}",
          client.request(),
          e.toString());
    } finally {
      followed.remove(client.request(), own);
      refund.run();
    }
  }

  /// A client with the request's own deadline. Empty if this node cannot learn that.
  ///
  /// @param lookupNanos from before the note was read. The request is at least that old, which the
  ///   chain must know if this node was paused since
  private Optional<PlanJobClient> clientFor(String request, Note note, long lookupNanos) {
    PlanJob question = note.question();
    return secondsSinceAsked(request, note)
        .map(elapsed -> {
          Deadline deadline = Deadline.after(question.seconds(), nanoClock).begunAgo(elapsed);
          return deadline.begunAgo(Math.max(0, deadline.startNanos() - lookupNanos) / 1e9);
        })
        .map(deadline -> new PlanJobClient(planners, request, question, deadline, null));
  }

  /// By the clock of the leader in the note, or else by that of a planner that has the request. The
  /// time of day is the last resort for the note of an earlier release.
  private Optional<Double> secondsSinceAsked(String request, Note note) {
    return Optional.ofNullable(note.askedAt())
        .flatMap(archive::ageOf)
        .map(age -> age.toNanos() / 1e9)
        .or(() -> planners.findOpen(request).map(OpenRequest::secondsElapsed))
        .or(() ->
            note.askedAt() == null
                ? Optional.of(Math.max(0, calendar.millis() - note.askedAtMillis()) / 1e3)
                : Optional.empty());
  }
}
