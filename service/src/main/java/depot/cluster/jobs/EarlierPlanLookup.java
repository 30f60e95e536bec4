package depot.cluster.jobs;

import depot.cluster.archive.ArchiveUnavailableException;
import depot.cluster.archive.EarlierPlans;
import depot.cluster.archive.PlanArchive;
import depot.cluster.rpc.Timeouts;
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
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// The earlier plan from which a question starts, and whose ids its sites keep. "It cannot be read
/// now" is not "there is none": the next plans would inherit new ids for good.
///
/// So it is given up only if no node that answers has it, after a wait, and only when the plan is
/// ready. The sites then get new ids. A limit on moves never does without it.
///
/// A search may begin without it, since that finds out which partitions are missing, and a partial
/// plan hands its ids to no other. But a complete plan passes this publisher only once the earlier
/// one is known, and if there is one, the planner must [start again][#mustRestart] from it.
final class EarlierPlanLookup implements PlanPublisher {
  private static final Logger log = LoggerFactory.getLogger(EarlierPlanLookup.class);

  /// With the time that it takes to find them down, this leaves a question of no seconds its plan.
  static final Duration MAX_WAIT_FOR_HOLDERS = Duration.ofSeconds(3);

  private final PlanArchive archive;
  private final Question question;
  private final PlanPublisher next;
  private final Deadline waitForHolders = Timeouts.after(MAX_WAIT_FOR_HOLDERS);
  private @Nullable Plan earlier;
  private boolean known;
  private boolean holdersStayDown;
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
              && !holdersStayDown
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
      holdersStayDown =
          e instanceof EarlierPlans.HoldersDownException
              && waitForHolders.passed()
              && !limitsMoves(question);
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

  static boolean limitsMoves(Question question) {
    return question.maxMoved() < question.k();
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
        if (!holdersStayDown) {
          return Optional.empty();
        }
        log.warn("The sites get new ids, since {}", failure);
        known = true;
        failure = "";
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
    OptionalLong first = next.takeSiteIds(request, timeout);
    if (first.isEmpty() || !question.startsWarm()) {
      return first;
    }
    try {
      long least = archive.earlierPlans().leastNewSiteId(question, timeout.timeLeft());
      return OptionalLong.of(Math.max(first.getAsLong(), least));
    } catch (ArchiveUnavailableException e) {
      failure = String.valueOf(e.getMessage());
      return OptionalLong.empty();
    }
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
