package depot.planner;

import depot.audit.AuditResult;
import depot.cut.Cut;
import depot.cut.NetCache;
import depot.cut.NetFetcher;
import depot.geometry.Points;
import depot.plan.Plan;
import depot.plan.PlanProgress;
import depot.plan.Question;
import depot.search.Auditor.AuditFindings;
import depot.search.Deadline;
import depot.search.NetSource;
import depot.search.Problem;
import depot.search.schedule.Scheduler;
import depot.search.workingset.NetSizes;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/// Finds the smallest radius for k sites. Its draft outlives any one cut, so that a lost partition
/// or a failed publication costs only the step that it interrupted.
final class MinRadiusStrategy implements PlanStrategy {
  /// Searched sites have no slack, so drops that arrived during the search can cost them several
  /// per cent. A little more search on the final cut wins that back, within the tenth that a plan
  /// may be late.
  private static final double MIN_GROWTH_TO_REPAIR = 1.003;

  private static final double REPAIR_SHARE = 0.05;
  private static final double MAX_REPAIR_SECONDS = 1;

  /// A warm start with less time than this would spend most of it on bringing nets up to date.
  private static final double MIN_SECONDS_TO_UPDATE_NETS = 3;

  /// A slower pin waited for an election or for cold code, which the next will not.
  private static final double TYPICAL_PIN_SECONDS = 0.1;

  private static final double PUBLISHED_ROWS_PER_SECOND = 2e6;
  private static final double CERTIFICATE_SHARE = 0.01;
  private static final double MAX_CERTIFICATE_SECONDS = 0.5;

  private final Question question;
  private final Problem problem;
  private final Deadline deadline;
  private final StepTimer timer;
  private final Consumer<PlanProgress> progress;
  private final int threads;
  private final long seed;
  private final NetCache cache;
  private final int maxCells;
  private @Nullable DraftPlan draft;

  /// What the latest search reached on its own cut.
  private double searchedRadius = Double.POSITIVE_INFINITY;

  MinRadiusStrategy(
      Question question,
      Problem problem,
      @Nullable Plan earlier,
      Deadline deadline,
      StepTimer timer,
      Consumer<PlanProgress> progress,
      Planner planner) {
    this.question = question;
    this.problem = problem;
    this.deadline = deadline;
    this.timer = timer;
    this.progress = progress;
    this.threads = question.effectiveThreads();
    this.seed = planner.seed();
    this.cache = planner.cache();
    this.maxCells = planner.maxCells();
    this.draft =
        earlier == null
            ? null
            : new DraftPlan(
                problem, earlier.newSites(), earlier.certificate(), earlier.coverage(), true);
  }

  /// Summarises, solves and audits on an early cut, for as long as the question allows.
  @Override
  public void search(Cut cut, double pinSeconds) {
    DraftPlan start = draftOn(cut);
    if (deadline.passed()) {
      return;
    }
    boolean brief = start.searched() && deadline.secondsLeft() < MIN_SECONDS_TO_UPDATE_NETS;
    NetFetcher nets = brief ? NetFetcher.fromCache(cut, cache, maxCells) : nets(cut);
    // A trial of the final audit tells how much time to leave for it.
    AuditResult tally = cut.tally(start.allSites());
    double reserve = timer.charge("audit") + secondsToPinAndPublish(pinSeconds, start);
    var searches = new Searches(start, tally.radius(), cut, nets, question.factor(), progress);
    try {
      searches.run(scheduler(deadline.secondsLeft() - reserve));
    } finally {
      draft = searches.best();
      searchedRadius = searches.radius();
      timer.charge("search");
    }
  }

  /// Publishing takes the time of the certificate's bytes: those of the earlier plan's, or of one
  /// that grows with the time given. Its few fixed hundredths of a second may make the plan late.
  private double secondsToPinAndPublish(double pinSeconds, DraftPlan start) {
    double earlier = start.certificate().rows().size() / PUBLISHED_ROWS_PER_SECOND;
    double grown = Math.min(CERTIFICATE_SHARE * question.seconds(), MAX_CERTIFICATE_SECONDS);
    return Math.min(pinSeconds, TYPICAL_PIN_SECONDS) + Math.max(earlier, grown);
  }

  /// Audits and repairs on the final cut until the guaranteed factor holds.
  @Override
  public SiteEvaluation evaluate(Cut cut) {
    DraftPlan last = draftOn(cut);
    Deadline repairWindow = deadline.fromNow(MAX_REPAIR_SECONDS / 2);
    AuditResult tally = cut.tally(last.allSites());
    // After a slow tally no audit would end in time, and the next tally would queue behind it.
    if (tally.radius() > MIN_GROWTH_TO_REPAIR * searchedRadius && !repairWindow.passed()) {
      var repair = new Searches(last, tally.radius(), cut, nets(cut), question.factor(), progress);
      repair.shrinkRadius(
          scheduler(Math.min(MAX_REPAIR_SECONDS, REPAIR_SHARE * question.seconds())));
      if (repair.radius() < tally.radius()) {
        last = repair.best();
        draft = last;
        tally = cut.tally(last.allSites());
      }
      searchedRadius = tally.radius();
    }
    if (!last.meetsFactor(question.guaranteedFactor(), tally.radius())) {
      var findings = new AuditFindings(tally.radius(), tally.drops(problem.space()));
      last = last.repaired(question.guaranteedFactor(), findings, nets(cut), cut);
      draft = last;
      tally = cut.tally(last.allSites());
    }
    return SiteEvaluation.exact(cut, last.allSites(), last.certificate(), tally);
  }

  private DraftPlan draftOn(Cut cut) {
    if (draft == null && question.seconds() == 0) {
      NetSource.Coreset net =
          NetFetcher.fromCache(cut, cache, maxCells).fetch(0, NetSizes.coarse(problem.k()));
      timer.charge("summarise");
      draft = DraftPlan.solveUnsearched(problem, net, cut);
      timer.charge("solve");
    } else if (draft == null) {
      Points net = DraftPlan.coarseNet(problem, nets(cut));
      timer.charge("summarise");
      draft = DraftPlan.solve(problem, net, cut);
      timer.charge("solve");
    }
    draft = draft.movedTo(cut, scheduler(2));
    return draft;
  }

  private NetFetcher nets(Cut cut) {
    return new NetFetcher(cut, cache, maxCells);
  }

  private Scheduler scheduler(double seconds) {
    return new Scheduler(threads, deadline.fromNow(seconds), seed);
  }
}
