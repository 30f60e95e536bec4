package depot.roadsearch;

import static depot.geometry.RoadGraph.UNREACHABLE;

import depot.roadsearch.RoadAudit.Outlier;
import depot.roadsearch.RoadGoal.FewestSites;
import depot.roadsearch.RoadGoal.LeastRadius;
import depot.roadsearch.RoadSolution.Packing;
import depot.search.schedule.Scheduler;
import java.util.Arrays;
import java.util.function.Consumer;

/// Searches for sites and a lower bound by turns. It keeps only sites that it has audited and
/// bounds that it has proved, so it can be stopped at any moment.
///
/// Farthest-first gives a first plan. A rough packing and a quick cover give a fair one. Then each
/// stage of [PackingSearch] and [RoadCoverSearch] is several times as long as all before it.
public final class RoadSearch {
  private static final double STAGE_GROWTH = 3;
  private static final double PACKING_SHARE = 0.55;

  /// Of the time, for fitting earlier sites to the clients that are new.
  private static final double WARM_CLOSING_SHARE = 0.25;

  /// One-way streets can put the best packing far below the best plan, so the guarantee may never
  /// be proved. A late stage counts only if it lowers the factor by less than [#MIN_LATE_GAIN].
  private static final int MAX_LATE_STAGES = 12;

  private static final double MIN_LATE_GAIN = 0.01;

  private static final int TIPS_PER_SITE = 100;
  private static final int MIN_SITES_TO_SPREAD = 64;

  /// With so few sites the best plan is often found early, and a short last stage can prove it.
  private static final int MAX_FEW_SITES = 64;

  private static final int SEEDS_PER_SITE = 4;

  /// Of the radius of farthest-first, which is about twice the optimum.
  private static final double FIRST_TRIAL_SHARE = 0.6;

  /// The first trial radius of a cover, over that of the packing: in the quick cover, and in a
  /// stage.
  private static final double QUICK_COVER_RADII = 1.08;

  private static final double STAGE_COVER_RADII = 1.025;

  private final RoadContext context;
  private final BestSolution best;
  private final Scheduler time;
  private final Scheduler overtime;

  private RoadSearch(RoadContext context, Scheduler time, Scheduler overtime) {
    this.context = context;
    this.best = context.best();
    this.time = time;
    this.overtime = overtime;
  }

  /// The goal must be within reach of the [remotest client][RoadProblem#remotestClient].
  ///
  /// @param start an earlier solution, or [RoadSolution#NONE]. Its sites are distinct allowed
  ///   vertices, its radius is only a guess, and its packing must hold for these clients
  /// @param overtime ends when the search is no longer wanted, even if the guarantee is not kept
  /// @param listener gets each better solution
  public static RoadSolution run(
      RoadProblem problem,
      RoadGoal goal,
      RoadSolution start,
      Scheduler time,
      Scheduler overtime,
      Consumer<RoadSolution> listener) {
    var best = new BestSolution(goal, listener);
    var buckets = new Buckets(problem.hierarchy().nodes().length);
    overtime
        .until(() -> best.isGoodEnough() || (best.keepsGuarantee() && time.isOver()))
        .runAbortably(loop ->
            new RoadSearch(new RoadContext(problem, goal, best, buckets, loop), time, overtime)
                .run(start));
    return best.get();
  }

  private void run(RoadSolution earlier) {
    int[] start = earlier.sites();
    best.offer(earlier.packing());
    // Any rehearsal then ends before the first sweep.
    var _ = context.loops();
    int remotest = context.problem().remotestClient();
    int floor = context.problem().leastMillis(remotest);
    RoadAudit unserved = context.audit(new int[0], -1);
    switch (context.goal()) {
      case LeastRadius goal -> {
        best.offer(new Packing(new int[] {remotest}, new long[] {1}, floor, Integer.MAX_VALUE));
        int[] first =
            start.length > 0
                ? Arrays.copyOf(start, Math.min(start.length, goal.k()))
                : spread(unserved, goal.k());
        RoadAudit connected =
            connect(first.length == 0 ? unserved : context.audit(first, floor), goal.k());
        var _ = best.offer(new GreedySites(context).extend(connected, floor, goal.k()));
      }
      case FewestSites goal -> {
        int[] worst = {unserved.sample(1).getFirst().client()};
        best.offer(new Packing(worst, new long[] {1}, unserved.radius(), 1));
        var _ =
            best.offer(new GreedySites(context).extend(unserved, goal.radius(), goal.maxSites()));
      }
    }
    context.loop().abortIfOver();
    if (best.get().radius() < UNREACHABLE) {
      improve(unserved, earlier);
    }
  }

  /// A few of k sites, all over the map. The first steps of farthest-first would each search most
  /// of the core, on one thread.
  private int[] spread(RoadAudit unserved, int k) {
    return k < MIN_SITES_TO_SPREAD
        ? new int[0]
        : unserved.sample(k / 8).stream()
            .mapToInt(it -> context.problem().nearestAllowed(it.client()))
            .distinct()
            .toArray();
  }

  /// Adds sites until every client can be reached. If that takes more than k, it starts anew and
  /// seeks the fewest that do it, since a site up a one-way street may replace several below.
  private RoadAudit connect(RoadAudit start, int k) {
    RoadAudit greedy = new GreedySites(context).extend(start, UNREACHABLE - 1, k);
    if (greedy.radius() < UNREACHABLE) {
      return greedy;
    }
    var goal = new FewestSites(UNREACHABLE - 1, 1_000 + 10 * k, 1);
    var fewest = new BestSolution(goal, _ -> {});
    overtime
        .until(() ->
            fewest.keepsGuarantee()
                && (fewest.get().sites().length <= k || fewest.get().packing().sites() > k))
        .runAbortably(loop ->
            new RoadSearch(
                    new RoadContext(
                        context.problem(),
                        goal,
                        fewest,
                        new Buckets(context.problem().hierarchy().nodes().length),
                        loop),
                    time,
                    overtime)
                .run(RoadSolution.NONE));
    int[] sites = fewest.get().sites();
    return fewest.keepsGuarantee() && sites.length <= k ? context.audit(sites, -1) : greedy;
  }

  /// Ends by being aborted, unless it is long overdue.
  private void improve(RoadAudit unserved, RoadSolution earlier) {
    boolean warm = earlier.packing().clients().length > best.expectedSites();
    var packing =
        new PackingSearch(
            context,
            unserved.sample(TIPS_PER_SITE * best.expectedSites()).stream()
                .mapToInt(Outlier::client)
                .sorted()
                .toArray(),
            warm
                ? Arrays.stream(earlier.packing().clients())
                : unserved.sample(SEEDS_PER_SITE * best.expectedSites()).stream()
                    .mapToInt(Outlier::client),
            warm ? earlier.packing().bound() : FIRST_TRIAL_SHARE * best.get().radius());
    packing.estimate();
    double quick = QUICK_COVER_RADII * packing.radius();
    // A quick cover would undo sites that are better than any that it finds.
    boolean keepsSites = warm && earlier.radius() < quick;
    var cover =
        new RoadCoverSearch(
            context, packing, earlier.sites(), keepsSites ? earlier.radius() : quick);
    if (keepsSites) {
      var _ = cover.close(time.share(WARM_CLOSING_SHARE));
    }
    if (!keepsSites || best.get().radius() > quick) {
      cover.closeQuickly();
    }
    for (int late = 0; late < MAX_LATE_STAGES; ) {
      double before = factor();
      double share = STAGE_GROWTH * time.progress() / Math.max(1e-9, 1 - time.progress());
      boolean leavesSome = best.expectedSites() < MAX_FEW_SITES && time.progress() < 0.6;
      Scheduler stage = time.share(share < 1 / STAGE_GROWTH ? share : leavesSome ? 0.6 : 1);
      packing.improve(stage.share(PACKING_SHARE));
      cover.learnFrom(packing);
      cover.improve(stage.share(1), STAGE_COVER_RADII * packing.radius());
      late += time.isOver() && factor() >= (1 - MIN_LATE_GAIN) * before ? 1 : 0;
    }
  }

  private double factor() {
    return (double) best.get().radius() / Math.max(1, best.get().packing().bound());
  }
}
