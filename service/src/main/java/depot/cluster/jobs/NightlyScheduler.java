package depot.cluster.jobs;

import depot.cluster.archive.ArchiveUnavailableException;
import depot.cluster.archive.PlanListing;
import depot.plan.Question;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.LocalDate;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Keeps a [NightlySchedule]. Every planner does, and none is elected to: all ask under the same
/// id, which is the date, and the chain takes only one plan for an id. See
/// journal/nightly-schedule.md.
///
/// One thread calls [#look] over and over.
public final class NightlyScheduler {
  private static final Logger log = LoggerFactory.getLogger(NightlyScheduler.class);

  /// A day that was missed is made up for this long. Any later, it would compete with the day's
  /// use.
  private static final Duration GRACE = Duration.ofHours(6);

  private static final long MAX_PAUSE_SECONDS = 300;

  /// Finds the plan that answered a request.
  public interface Answers {
    Optional<PlanListing> to(String request) throws ArchiveUnavailableException;
  }

  /// Sees a request through to a final state.
  public interface Planners {
    RequestState answer(String request, Question question)
        throws InterruptedException, ArchiveUnavailableException;
  }

  private final NightlySchedule schedule;
  private final Answers answers;
  private final Planners planners;
  private final InstantSource calendar;

  private LocalDate day = LocalDate.MIN;
  private boolean answered;
  private int attempts;
  private Instant nextAttempt = Instant.MIN;
  private volatile @Nullable Instant awaitedSince;

  public NightlyScheduler(
      NightlySchedule schedule, Answers answers, Planners planners, InstantSource calendar) {
    this.schedule = schedule;
    this.answers = answers;
    this.planners = planners;
    this.calendar = calendar;
  }

  /// Makes an attempt if one is due, and waits for its end.
  public void look() throws InterruptedException {
    Instant now = calendar.instant();
    LocalDate due = schedule.lastDue(now);
    if (!due.equals(day)) {
      day = due;
      answered = false;
      attempts = 0;
      nextAttempt = Instant.MIN;
    }
    if (answered || now.isBefore(nextAttempt) || now.isAfter(schedule.dueOn(day).plus(GRACE))) {
      return;
    }
    if (awaitedSince == null) {
      awaitedSince = schedule.dueOn(day);
    }
    String request = "nightly-" + day;
    RequestState end = attempt(request);
    if (end instanceof RequestState.Published(PlanListing plan, _)) {
      log.info("{} is plan {}", request, plan.id());
      endDay();
    } else if (end instanceof RequestState.Withdrawn) {
      log.warn("{} was cancelled by an administrator, so this date has no scheduled plan", request);
      endDay();
    } else {
      long pauseSeconds = Math.min(MAX_PAUSE_SECONDS, 1L << Math.min(attempts++, 30));
      log.warn("{} has no plan yet, and is tried again in {} s: {}", request, pauseSeconds, end);
      nextAttempt = calendar.instant().plusSeconds(pauseSeconds);
    }
  }

  /// How long this node has waited for a plan that is due; 0 if it has seen the last.
  public double overdueSeconds() {
    Instant since = awaitedSince;
    return since == null ? 0 : Duration.between(since, calendar.instant()).toMillis() / 1e3;
  }

  private void endDay() {
    answered = true;
    awaitedSince = null;
  }

  private RequestState attempt(String request) throws InterruptedException {
    try {
      Optional<PlanListing> plan = answers.to(request);
      if (plan.isPresent()) {
        return new RequestState.Published(plan.get());
      }
      log.info("Asking for {}", request);
      return planners.answer(request, schedule.question());
    } catch (ArchiveUnavailableException | RuntimeException e) {
      return new RequestState.Failed(e.toString());
    }
  }
}
