package depot.solver;

import depot.search.Deadline;
import depot.search.schedule.ParallelLoop;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;

/// Looks for sites that cover every known drop at a given radius, with a [Breakout] on each thread.
///
/// The weights are what it has learnt of where sites are short. They outlast a change of radius,
/// and fade as the search goes on.
final class CoverSearch {
  private static final int OPERATIONS_PER_STEP = 8_000;
  private static final int STEPS_IN_A_ROUND = 400;
  private static final int STEPS_BETWEEN_CLOCK_READINGS = 8;
  private static final int SITES_FOR_AN_IDLE_ONE = 64;

  /// After so many weighings of moves for each site, and some more, weights fade to a share.
  private static final int MEMORY_FOR_A_SITE = 20;

  private static final int LEAST_MEMORY = 2_000;
  private static final double FADED = 0.4;

  /// A drop this deep inside the one ball that covers it may lose all its weight. The others have
  /// shown that they matter, and finding them again would cost more than watching them.
  private static final double SAFE_DEPTH = 0.8;

  private final Cover cover;
  private final ParallelLoop loop;
  private final List<Breakout> threads = new ArrayList<>();
  private final LongAdder weighings = new LongAdder();
  private int[] open = {};

  CoverSearch(
      WorkingSet known,
      int siteCount,
      double[][] fixed,
      Function<SplittableRandom, Placer> placers,
      ParallelLoop loop,
      SplittableRandom random) {
    cover = new Cover(known, siteCount, fixed);
    this.loop = loop;
    for (int thread = 0; thread < loop.threads(); thread++) {
      SplittableRandom own = random.split();
      threads.add(new Breakout(cover, placers.apply(own), own));
    }
  }

  /// Where the search has left the sites.
  double[][] sites() {
    return cover.sites();
  }

  /// The number of buckets that the search has left with an uncovered drop.
  int openBuckets() {
    return open.length;
  }

  /// Sets where the sites start and the radius of their balls, and takes in new drops.
  void aim(double[][] start, double radius) {
    cover.recount(start, radius, loop);
    open = cover.openBuckets();
  }

  /// Searches until all is covered, and says whether that was in time.
  boolean run(Manner manner, Deadline deadline) {
    while (open.length > 0 && !deadline.passed()) {
      round(manner, deadline);
      if (weighings.sum() > LEAST_MEMORY + (long) MEMORY_FOR_A_SITE * cover.siteCount()) {
        weighings.reset();
        cover.reweigh(this::faded, loop);
      }
    }
    return open.length == 0;
  }

  /// Deals the open buckets out in Z-order, so that each thread keeps to its own places.
  private void round(Manner manner, Deadline deadline) {
    int hands = Math.min(threads.size(), open.length);
    for (int i = 0; i < open.length; i++) {
      threads.get((int) ((long) i * hands / open.length)).open().add(open[i]);
    }
    int[] idle = idleSites();
    var over = new AtomicBoolean();
    loop.forEach(
        hands,
        hand -> {
          Breakout thread = threads.get(hand);
          for (int step = 1; thread.open().size() > 0 && !over.get(); step++) {
            loop.countWork(OPERATIONS_PER_STEP);
            if (thread.step(idle, manner)) {
              weighings.increment();
            }
            if (step == STEPS_IN_A_ROUND
                || (step % STEPS_BETWEEN_CLOCK_READINGS == 0 && deadline.passed())) {
              over.set(true);
            }
          }
        });
    open = threads.stream().flatMapToInt(t -> Arrays.stream(t.open().toArray())).sorted().toArray();
    threads.forEach(thread -> thread.open().clear());
  }

  /// The sites with the least to lose.
  private int[] idleSites() {
    int count = 2 + cover.siteCount() / SITES_FOR_AN_IDLE_ONE;
    var idlest = new PriorityQueue<Long>(Comparator.reverseOrder());
    for (int site = 0; site < cover.siteCount(); site++) {
      long lossAndSite = (Math.min(cover.loss(site), Integer.MAX_VALUE) << 32) | site;
      if (idlest.size() < count) {
        idlest.add(lossAndSite);
      } else if (lossAndSite < idlest.element()) {
        idlest.remove();
        idlest.add(lossAndSite);
      }
    }
    return idlest.stream().mapToInt(Long::intValue).toArray();
  }

  private int faded(Bucket bucket, int drop, long tally) {
    int weight = Tally.weight(tally);
    double depth = SAFE_DEPTH * cover.radius();
    boolean safe =
        Tally.count(tally) == 1
            && bucket.squaredChord(drop, cover.site(Tally.owner(tally))) < depth * depth;
    int least = safe ? 0 : Math.min(weight, Cover.FIRST_WEIGHT / 2);
    return Math.max((int) (FADED * weight), bucket.landmarks()[drop] ? Cover.FIRST_WEIGHT : least);
  }
}
