package depot.cluster.jobs;

import depot.cluster.archive.ArchiveUnavailableException;
import depot.cluster.archive.PlanListing;
import depot.cluster.archive.Positions;
import depot.cluster.archive.Requester;
import depot.cluster.rpc.Peers;
import depot.cluster.rpc.RpcMethod;
import depot.plan.Question;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.LocalDate;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.Optional;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Runs a [NightlySchedule]. Every planner does so, with no election: all ask under the same id,
/// which is the date, and the chain takes only one plan for an id. See
/// journal/decisions/nightly-schedule.md.
///
/// One thread calls [#runIfDue] repeatedly.
public final class NightlyScheduler {
  /// Whether a node's schedule will go on asking under an id.
  static final RpcMethod<String, Boolean> AWAITS =
      RpcMethod.of("plans.schedule-awaits", String.class, Boolean.class);

  private static final Logger log = LoggerFactory.getLogger(NightlyScheduler.class);

  /// A missed plan is still made up to this long after its time. Any later, it would compete with
  /// daytime work. After a restore for which it has waited, the time counts from that one's end.
  private static final Duration MAX_CATCH_UP_DELAY = Duration.ofHours(6);

  /// For this much of that time it waits for loads that are being sent, so as not to cover half a
  /// file.
  private static final Duration MAX_LOAD_WAIT = Duration.ofHours(1);

  private static final Duration LOAD_CHECK_PERIOD = Duration.ofSeconds(10);

  private static final long MAX_PAUSE_SECONDS = 300;

  private static final Duration RESTORE_CHECK_PERIOD = Duration.ofSeconds(5);

  /// Says whether a restore has begun and not ended.
  public interface RestoreLookup {
    boolean isRestoring() throws ArchiveUnavailableException;
  }

  /// Finds the plan that answered a request.
  public interface PlanLookup {
    Optional<PlanListing> planFor(String request) throws ArchiveUnavailableException;
  }

  /// Submits a request, and waits for its final state.
  public interface Submitter {
    RequestState answer(String request, Question question)
        throws InterruptedException, ArchiveUnavailableException;
  }

  private final NightlySchedule schedule;
  private final PlanLookup plans;
  private final RestoreLookup restores;
  private final LoadProgress loads;
  private final Submitter submitter;
  private final InstantSource calendar;
  private final ClockJumpDetector jumps;

  private LocalDate day = LocalDate.MIN;
  private boolean answered;
  private int attempts;
  private Instant nextAttempt = Instant.MIN;

  /// The last time at which the day's plan is still made.
  private Instant lastChance = Instant.MIN;

  /// When the catalog last said whether a restore is under way; null until it has on this day.
  private @Nullable Instant restoreCheckedAt;

  private boolean restoring;
  private volatile @Nullable Instant awaitedSince;
  private volatile @Nullable Instant undatedSince;
  private volatile @Nullable String awaitedRequest;

  public NightlyScheduler(
      NightlySchedule schedule, PlanLookup plans, Submitter submitter, InstantSource calendar) {
    this(
        schedule,
        plans,
        () -> false,
        new LoadProgress(List::of),
        submitter,
        calendar,
        System::nanoTime);
  }

  public NightlyScheduler(
      NightlySchedule schedule,
      PlanLookup plans,
      RestoreLookup restores,
      LoadProgress loads,
      Submitter submitter,
      InstantSource calendar,
      LongSupplier nanoClock) {
    this.jumps = new ClockJumpDetector(nanoClock);
    this.restores = restores;
    this.loads = loads;
    this.schedule = schedule;
    this.plans = plans;
    this.submitter = submitter;
    this.calendar = calendar;
  }

  /// Lets any node follow the schedule's request between two attempts, when no planner has it.
  public void serve(Peers peers) {
    peers.serve(AWAITS, (request, _) -> request.equals(awaitedRequest));
  }

  /// The date of the schedule's request with this id, if it is one.
  static Optional<LocalDate> dateOf(String request) {
    try {
      return Optional.of(request)
          .filter(id -> id.startsWith(Requester.SCHEDULED_ID_PREFIX))
          .map(id -> LocalDate.parse(id.substring(Requester.SCHEDULED_ID_PREFIX.length())));
    } catch (DateTimeParseException _) {
      return Optional.empty();
    }
  }

  /// Makes an attempt if one is due, and waits for its end.
  public void runIfDue() throws InterruptedException {
    Instant now = calendar.instant();
    if (!jumps.trusts(now)) {
      awaitedRequest = null;
      waitForDate();
      return;
    }
    undatedSince = null;
    LocalDate due = schedule.lastDue(now);
    if (!due.equals(day)) {
      day = due;
      answered = false;
      attempts = 0;
      nextAttempt = Instant.MIN;
      lastChance = schedule.dueOn(day).plus(MAX_CATCH_UP_DELAY);
      restoreCheckedAt = null;
    }
    if (!answered) {
      checkForRestore(now);
    }
    if (answered || now.isAfter(lastChance)) {
      awaitedRequest = null;
      return;
    }
    if (now.isBefore(nextAttempt)) {
      return;
    }
    if (awaitedSince == null) {
      awaitedSince = schedule.dueOn(day);
    }
    String request = Requester.SCHEDULED_ID_PREFIX + day;
    awaitedRequest = request;
    if (restoring) {
      return;
    }
    Optional<RequestState> attempted = attempt(request, now);
    if (attempted.isEmpty()) {
      log.info("{} waits for loads that are being sent; see 'depot loads'", request);
      nextAttempt = calendar.instant().plus(LOAD_CHECK_PERIOD);
      return;
    }
    RequestState end = attempted.get();
    if (end instanceof RequestState.Published(PlanListing plan, _)) {
      log.info("{} is plan {}", request, plan.id());
      endDay();
    } else if (end instanceof RequestState.Withdrawn) {
      log.warn(
          "{} was cancelled, or its plan was deleted, so this date has no scheduled plan", request);
      endDay();
    } else {
      long pauseSeconds = Math.min(MAX_PAUSE_SECONDS, 1L << Math.min(attempts++, 30));
      log.warn(
          "{} has no plan yet, and is tried again in {} s: {}",
          request,
          pauseSeconds,
          Positions.omittedFrom(end.toString()));
      nextAttempt = calendar.instant().plusSeconds(pauseSeconds);
    }
  }

  /// A node that starts after the last chance checks once, since it may have been waiting before.
  private void checkForRestore(Instant now) {
    if (restoreCheckedAt != null
        && (now.isAfter(lastChance) || now.isBefore(restoreCheckedAt.plus(RESTORE_CHECK_PERIOD)))) {
      return;
    }
    try {
      boolean wasRestoring = restoring;
      restoring = restores.isRestoring();
      restoreCheckedAt = now;
      if (restoring && !wasRestoring) {
        log.info("The plan for {} waits for the end of a restore", day);
      }
    } catch (ArchiveUnavailableException e) {
      log.debug("It is not known whether a restore is under way: {}", e.getMessage());
    }
    if (restoring) {
      lastChance = now.plus(MAX_CATCH_UP_DELAY);
      attempts = 0;
      nextAttempt = Instant.MIN;
    }
  }

  /// In place of [#runIfDue], while the date is not known. A plan may be due all that time.
  public void waitForDate() {
    if (undatedSince == null) {
      undatedSince = calendar.instant();
    }
  }

  /// How long this node has waited for a plan that is due, or may be; 0 if none is due.
  public double overdueSeconds() {
    Instant since = awaitedSince == null ? undatedSince : awaitedSince;
    return since == null ? 0 : Duration.between(since, calendar.instant()).abs().toMillis() / 1e3;
  }

  private void endDay() {
    answered = true;
    awaitedSince = null;
  }

  /// Empty if it is to wait for loads.
  private Optional<RequestState> attempt(String request, Instant now) throws InterruptedException {
    try {
      Optional<PlanListing> plan = plans.planFor(request);
      if (plan.isPresent()) {
        return Optional.of(new RequestState.Published(plan.get()));
      }
      Instant waitEnds = lastChance.minus(MAX_CATCH_UP_DELAY).plus(MAX_LOAD_WAIT);
      if (now.isBefore(waitEnds) && loads.anyIsBeingSent(now)) {
        return Optional.empty();
      }
      log.info("Asking for {}", request);
      return Optional.of(submitter.answer(request, schedule.questionAt(now)));
    } catch (ArchiveUnavailableException | RuntimeException e) {
      return Optional.of(new RequestState.Failed(e.toString()));
    }
  }
}
