package depot.cluster.jobs;

import depot.cluster.archive.ArchiveUnavailableException;
import depot.cluster.archive.PlanArchive;
import depot.plan.Certificate;
import depot.plan.Coverage;
import depot.plan.Plan;
import depot.plan.Question;
import depot.planner.LastStepTimes;
import depot.planner.PlanPublisher;
import depot.planner.SiteIdRequest;
import depot.runtime.Timing;
import depot.search.Deadline;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/// The earlier plan from which a question starts, and whose ids its sites keep. "It cannot be read
/// now" is not "there is none": the next plans would inherit new ids for good.
///
/// A search may begin without it, since that finds out which partitions are missing, and a partial
/// plan hands its ids to no other. But a complete plan passes this publisher only once the earlier
/// one is known, and if there is one, the planner must [start again][#mustRestart] from it.
final class EarlierPlanLookup implements PlanPublisher {
  private final PlanArchive archive;
  private final Question question;
  private final PlanPublisher next;
  private @Nullable Plan earlier;
  private boolean known;
  private String failure = "";
  private volatile boolean mustRestart;

  EarlierPlanLookup(PlanArchive archive, Question question, PlanPublisher next) {
    this.archive = archive;
    this.question = question;
    this.next = next;
    this.known = !question.startsWarm();
  }

  /// Tries at least once. Returns whether the earlier plan is known, or that there is none.
  boolean find(Deadline timeout) {
    mustRestart = false;
    boolean again = !known;
    while (again) {
      again =
          !tryToFind(Timing.Archive.WARM_START_TIMEOUT)
              && !timeout.passed()
              && !Thread.currentThread().isInterrupted();
    }
    return known;
  }

  private boolean tryToFind(Duration timeout) {
    try {
      earlier = archive.earlierPlans().find(question, timeout).orElse(null);
      known = true;
      failure = "";
    } catch (ArchiveUnavailableException e) {
      failure =
          "the earlier plan, whose ids the sites keep, cannot be read (\"fresh\": true does without it): "
              + e.getMessage();
      try {
        Thread.sleep(Timing.Archive.WARM_START_PAUSE);
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
      }
    }
    return known;
  }

  @Nullable Plan earlier() {
    return earlier;
  }

  /// Whether the earlier plan was found only after the search had begun without it.
  boolean mustRestart() {
    return mustRestart;
  }

  /// Why the earlier plan is not known.
  String failure() {
    return failure;
  }

  @Override
  public Optional<Instant> beginCut(InstantSource localClock, Deadline timeout) {
    failure = "";
    return next.beginCut(localClock, timeout);
  }

  @Override
  public Optional<Coverage> reserve(Coverage pinned, Deadline timeout) {
    return next.reserve(pinned, timeout);
  }

  @Override
  public Optional<Plan> publish(Plan plan) {
    if (!known && plan.complete()) {
      // Nothing else is left to do, and a slow catalog may need longer than the first tries had.
      mustRestart = tryToFind(Timing.CLIENT_COMMIT) && earlier != null;
      if (!known) {
        return Optional.empty();
      }
    }
    return mustRestart ? Optional.empty() : next.publish(plan);
  }

  @Override
  public void expectSiteIds(SiteIdRequest request) {
    next.expectSiteIds(request);
  }

  @Override
  public OptionalLong takeSiteIds(SiteIdRequest request, Deadline timeout) {
    return next.takeSiteIds(request, timeout);
  }

  @Override
  public LastStepTimes lastStepTimes() {
    return next.lastStepTimes();
  }

  @Override
  public void expectCertificate(Question asked, Certificate certificate) {
    next.expectCertificate(asked, certificate);
  }

  @Override
  public void release() {
    next.release();
  }

  @Override
  public String lastFailure() {
    return failure.isEmpty() ? next.lastFailure() : failure;
  }
}
