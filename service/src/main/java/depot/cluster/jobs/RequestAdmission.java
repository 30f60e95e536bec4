package depot.cluster.jobs;

import depot.cluster.archive.ArchiveUnavailableException;
import depot.cluster.archive.PlanArchive;
import depot.cluster.archive.PlanChainReply;
import depot.cluster.archive.Requester;
import depot.cluster.catalog.Topology;
import depot.cluster.jobs.PlanRequests.Submission;
import depot.cluster.jobs.PlanRequests.SubmissionResult;
import depot.runtime.Timing;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/// Decides whether this node takes a request, and for whom: by what the catalog knows of its id and
/// its name, and by the memory that open requests hold.
final class RequestAdmission {
  static final RequestState FULL =
      new RequestState.Busy("this node has too many open requests; try again, or ask another node");

  private static final int MAX_FOLLOWED = 256;

  /// The limit is counted in bytes, and even a small request counts as this many.
  private static final int MIN_CHARGED_BYTES =
      PlanRequests.MAX_LARGE_QUESTIONS_BYTES / MAX_FOLLOWED;

  /// Users cannot take this from administrators. It holds the largest question.
  private static final int ADMINISTRATORS_RESERVE_BYTES = 64 << 20;

  /// For each kind of caller. With many more they all time out, and every replay goes to a planner.
  private static final int MAX_LOOKUPS = 64;

  /// Looking a request up in the catalog is optional, so it does not wait for an election.
  static final Duration LOOKUP_TIMEOUT = Duration.ofSeconds(1);

  /// What the catalog knew of a submission.
  ///
  /// @param noted the state in which its id was last seen
  /// @param note as the catalog had it then
  /// @param lookedUp whether the catalog was asked, and answered
  /// @param planner one that is working on it already, for another node
  record Admission(
      Requester requester,
      Optional<RequestState> noted,
      Optional<String> note,
      boolean lookedUp,
      Optional<String> planner) {
    /// The final state of a request that must not be run again.
    Optional<SubmissionResult> replayFor(Submission submission) {
      return noted
          .filter(it ->
              it instanceof RequestState.Published
                  || it instanceof RequestState.Withdrawn
                  || (it instanceof RequestState.Refusal && submission.refusalIsFinal()))
          .map(end -> new SubmissionResult(end, true));
    }

    /// Whether other nodes may be following it.
    boolean isWorking() {
      return noted.orElse(null) instanceof RequestState.Working;
    }
  }

  private final Topology topology;
  private final PlannerClient planners;
  private final PlanArchive archive;
  private final Semaphore capacityBytes = new Semaphore(PlanRequests.MAX_LARGE_QUESTIONS_BYTES);
  private final Semaphore reserveBytes = new Semaphore(ADMINISTRATORS_RESERVE_BYTES);
  private final Map<Requester, Semaphore> lookups = new ConcurrentHashMap<>();

  RequestAdmission(Topology topology, PlannerClient planners, PlanArchive archive) {
    this.topology = topology;
    this.planners = planners;
    this.archive = archive;
  }

  /// The refusal of a question that some node might not be able to read. It is made before the
  /// question is sent anywhere.
  Optional<SubmissionResult> refusalByFormatLevel(Submission submission) {
    return topology
        .objectionToFormatLevel(submission.question().formatLevel())
        .map(reason -> new SubmissionResult(new RequestState.Unanswerable(reason), false));
  }

  /// Empty if its turn to ask the catalog does not come.
  Optional<Admission> admitInTurn(Submission submission)
      throws InterruptedException, ArchiveUnavailableException {
    if (!submission.repeatable() && submission.question().name() == null) {
      return Optional.of(admit(submission));
    }
    Semaphore turn =
        lookups.computeIfAbsent(submission.caller(), _ -> new Semaphore(MAX_LOOKUPS, true));
    if (!turn.tryAcquire(Timing.Http.CAPACITY_WAIT.toNanos(), TimeUnit.NANOSECONDS)) {
      return Optional.empty();
    }
    try {
      return Optional.of(admit(submission));
    } catch (NotPermittedException forbidden) {
      if (submission.refusalIsFinal()) {
        archive.refuseName(submission.id(), Objects.requireNonNull(submission.question().name()));
      }
      throw forbidden;
    } finally {
      turn.release();
    }
  }

  /// If the catalog does not answer, the request goes ahead: the chain itself refuses a second plan
  /// for a request, and a user's plan under the schedule's name.
  Admission admit(Submission submission) {
    String name = submission.question().name();
    Supplier<Optional<String>> planner =
        submission.repeatable() ? planners.searchFor(submission.id()) : Optional::empty;
    Optional<PlanChainReply> known =
        submission.repeatable() || name != null
            ? archive.tryTrace(submission.id(), LOOKUP_TIMEOUT)
            : Optional.empty();
    Requester caller = submission.caller();
    boolean reserved =
        name != null
            && known.map(it -> it.scheduleNames().contains(name)).orElse(caller != Requester.USER);
    if (reserved && caller == Requester.USER) {
      throw new NotPermittedException(
          "the name '%s' is reserved for the schedule and for administrators; choose another"
              .formatted(name));
    }
    Optional<RequestState> noted = known.flatMap(RequestNotes::stateIn);
    // An administrator's what-if pre-empts nobody.
    return new Admission(
        reserved || caller == Requester.SCHEDULE ? caller : Requester.USER,
        noted,
        known.map(PlanChainReply::note),
        known.isPresent(),
        noted.orElse(null) instanceof RequestState.Working working
            ? planner.get().or(() -> Optional.of(working.planner()))
            : planner.get());
  }

  /// Takes room for a request, and returns the action that gives it back. Empty if there is none.
  Optional<Runnable> charge(PlanJob job, Requester caller) {
    int bytes = chargedBytes(job);
    if (capacityBytes.tryAcquire(bytes)) {
      return Optional.of(() -> capacityBytes.release(bytes));
    }
    return caller == Requester.ADMINISTRATOR && reserveBytes.tryAcquire(bytes)
        ? Optional.of(() -> reserveBytes.release(bytes))
        : Optional.empty();
  }

  /// The schedule has one request at a time, and is exempt from the limit.
  private static int chargedBytes(PlanJob question) {
    return question.requester() == Requester.SCHEDULE
        ? 0
        : Math.max(MIN_CHARGED_BYTES, question.largeBytes());
  }
}
