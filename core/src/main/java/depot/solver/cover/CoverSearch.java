package depot.solver.cover;

import depot.plan.Siting;
import depot.search.Problem;
import depot.search.schedule.ParallelLoop;
import depot.solver.index.DropBucket;
import depot.solver.state.SearchState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;

/// Looks for sites that cover the working set at a given radius, with a [BreakoutWorker] on each
/// thread.
///
/// The weights record where there are too few sites. They are kept when the radius changes, and
/// decay as the search goes on.
public final class CoverSearch {
  private static final int STEPS_PER_ROUND = 400;
  private static final int STEPS_PER_STOP_CHECK = 8;
  private static final int SITES_PER_LOW_LOSS_SITE = 64;

  /// Weights decay after this many evaluations of moves for each site, plus a minimum.
  private static final int DECAY_PERIOD_PER_SITE = 20;

  private static final int MIN_DECAY_PERIOD = 2_000;
  private static final double WEIGHT_DECAY = 0.4;

  /// A drop this far inside the one ball that covers it may lose all its weight. Other drops keep
  /// some, because finding them again would cost more than tracking them.
  private static final double INTERIOR_RADII = 0.8;

  private final CoverState cover;
  private final ParallelLoop loop;
  private final List<BreakoutWorker> workers = new ArrayList<>();
  private final LongAdder evaluations = new LongAdder();
  private int[] open = {};

  /// A [#reset] must follow. It uses the state's present index, so a finer net needs a new search.
  public CoverSearch(SearchState state) {
    Problem problem = state.problem();
    cover = new CoverState(state.drops(), problem.k(), state.fixed());
    loop = state.loop();
    for (int thread = 0; thread < loop.threads(); thread++) {
      SplittableRandom random = loop.random().split();
      SitePlacer placer =
          problem.siting() instanceof Siting.Anywhere
              ? new SweepPlacer(problem.space(), random)
              : new DiscretePlacer(state.positions(), random);
      workers.add(new BreakoutWorker(cover, placer, random));
    }
  }

  /// Where the search has left the sites.
  public double[][] sites() {
    return cover.sites();
  }

  /// The number of buckets that the search has left with an uncovered drop.
  public int openBuckets() {
    return open.length;
  }

  /// Sets where the sites start and the radius of their balls, and takes in new drops.
  public void reset(double[][] start, double radius) {
    cover.recount(start, radius, loop);
    open = cover.openBuckets();
  }

  /// Searches until all is covered or `stop` holds, and says whether all is covered.
  public boolean run(MovePolicy policy, BooleanSupplier stop) {
    while (open.length > 0 && !stop.getAsBoolean()) {
      round(policy, stop);
      if (evaluations.sum() > MIN_DECAY_PERIOD + (long) DECAY_PERIOD_PER_SITE * cover.siteCount()) {
        evaluations.reset();
        cover.updateWeights(this::decayedWeight, loop);
      }
    }
    return open.length == 0;
  }

  /// Divides the open buckets in Z-order, so that each thread keeps to its own region.
  private void round(MovePolicy policy, BooleanSupplier stop) {
    int active = Math.min(workers.size(), open.length);
    for (int i = 0; i < open.length; i++) {
      workers.get((int) ((long) i * active / open.length)).openBuckets().add(open[i]);
    }
    int[] lowLossSites = lowLossSites();
    var over = new AtomicBoolean();
    loop.forEach(
        active,
        slot -> {
          BreakoutWorker thread = workers.get(slot);
          for (int step = 1; thread.openBuckets().size() > 0 && !over.get(); step++) {
            if (thread.step(lowLossSites, policy)) {
              evaluations.increment();
            }
            loop.countWork(thread.takeOperations());
            if (step == STEPS_PER_ROUND
                || (step % STEPS_PER_STOP_CHECK == 0 && stop.getAsBoolean())) {
              over.set(true);
            }
          }
        });
    open =
        workers.stream()
            .flatMapToInt(t -> Arrays.stream(t.openBuckets().toArray()))
            .sorted()
            .toArray();
    workers.forEach(thread -> thread.openBuckets().clear());
  }

  /// The sites with the least to lose.
  private int[] lowLossSites() {
    int count = 2 + cover.siteCount() / SITES_PER_LOW_LOSS_SITE;
    var lowest = new PriorityQueue<Long>(Comparator.reverseOrder());
    for (int site = 0; site < cover.siteCount(); site++) {
      long lossAndSite = (Math.min(cover.loss(site), Integer.MAX_VALUE) << 32) | site;
      if (lowest.size() < count) {
        lowest.add(lossAndSite);
      } else if (lossAndSite < lowest.element()) {
        lowest.remove();
        lowest.add(lossAndSite);
      }
    }
    return lowest.stream().mapToInt(Long::intValue).toArray();
  }

  private int decayedWeight(DropBucket bucket, int drop, long word) {
    int weight = CoverWord.weight(word);
    double interiorChord = INTERIOR_RADII * cover.radius();
    boolean interior =
        CoverWord.count(word) == 1
            && bucket.squaredChord(drop, cover.site(CoverWord.owner(word)))
                < interiorChord * interiorChord;
    int minWeight = interior ? 0 : Math.min(weight, CoverState.INITIAL_WEIGHT / 2);
    return Math.max(
        (int) (WEIGHT_DECAY * weight),
        bucket.alwaysWeighted()[drop] ? CoverState.INITIAL_WEIGHT : minWeight);
  }
}
