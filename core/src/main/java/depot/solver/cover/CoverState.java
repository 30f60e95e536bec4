package depot.solver.cover;

import depot.search.IntList;
import depot.search.schedule.ParallelLoop;
import depot.solver.index.BucketIndex;
import depot.solver.index.DropBucket;
import depot.spatial.KdTree;
import depot.spatial.Slack;
import depot.spatial.Vec;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/// Which drops of the working set the sites' balls cover, kept exact while many threads move sites
/// at once.
///
/// A drop's [CoverWord] changes only by atomic addition, and the thread that adds sees it before
/// and after. So each site's *loss*, the weight that it alone covers, is kept without locking any
/// region.
final class CoverState {
  /// The weight that a drop gets first.
  static final int INITIAL_WEIGHT = 8;

  private final BucketIndex drops;
  private final MovableSite[] sites;
  private final double[][] fixed;
  private BucketCounters[] counters = {};
  private double radius = Double.NaN;

  /// Gives a weighted drop its next weight.
  interface WeightUpdate {
    int weight(DropBucket bucket, int drop, long word);
  }

  private static final class MovableSite {
    final AtomicLong loss = new AtomicLong();
    volatile double[] at = {};
  }

  /// A [#recount] must follow.
  ///
  /// @param fixed depots that cover drops as sites do, but never move
  CoverState(BucketIndex drops, int siteCount, double[][] fixed) {
    this.fixed = fixed;
    this.drops = drops;
    sites = new MovableSite[siteCount];
    Arrays.setAll(sites, _ -> new MovableSite());
  }

  BucketIndex drops() {
    return drops;
  }

  double radius() {
    return radius;
  }

  int siteCount() {
    return sites.length;
  }

  double[] site(int site) {
    return sites[site].at;
  }

  double[][] sites() {
    return Arrays.stream(sites).map(site -> site.at).toArray(double[][]::new);
  }

  long loss(int site) {
    return sites[site].loss.get();
  }

  BucketCounters counters(int bucket) {
    return counters[bucket];
  }

  int[] openBuckets() {
    return IntStream.range(0, counters.length)
        .filter(bucket -> counters[bucket].isOpen())
        .toArray();
  }

  /// Puts the sites in place, takes in the drops that have been added, and recounts what may have
  /// changed. Weights stay. Not while sites move.
  void recount(double[][] at, double newRadius, ParallelLoop loop) {
    boolean same = newRadius == radius && Arrays.deepEquals(at, sites());
    radius = newRadius;
    for (int site = 0; site < at.length; site++) {
      sites[site].at = at[site];
    }
    int counted = counters.length;
    counters = Arrays.copyOf(counters, drops.bucketCount());
    Arrays.fill(counters, counted, counters.length, new BucketCounters(new long[0]));
    loop.countWork((same ? 1L : 30L) * drops.netSize());
    var tree = new KdTree(Vec.pack(Vec.concat(at, fixed)));
    loop.forEach(
        counters.length,
        bucket -> {
          if (!same || counters[bucket].size() < drops.bucket(bucket).size()) {
            counters[bucket] = recount(drops.bucket(bucket), counters[bucket], tree);
          }
        });
  }

  private BucketCounters recount(DropBucket bucket, BucketCounters old, KdTree tree) {
    var words = new long[bucket.size()];
    for (int drop = old.size(); drop < words.length; drop++) {
      words[drop] = bucket.alwaysWeighted()[drop] ? INITIAL_WEIGHT : 0;
    }
    for (int drop : old.weighted()) {
      words[drop] = CoverWord.weight(old.get(drop));
      updateLoss(old.get(drop), -1);
    }
    double chord = (radius + bucket.radius()) * Slack.CHORD_SUM;
    tree.within(bucket.centre(), 0, chord, site -> count(bucket, site, words));
    var counted = new BucketCounters(words);
    for (int drop : counted.weighted()) {
      updateLoss(words[drop], 1);
    }
    return counted;
  }

  private void count(DropBucket bucket, int site, long[] words) {
    double[] at = site < sites.length ? sites[site].at : fixed[site - sites.length];
    long increment =
        site < sites.length ? CoverWord.increment(site) : CoverWord.FIXED_DEPOT_INCREMENT;
    double square = radius * radius;
    boolean all = bucket.maxChordFrom(at) < radius;
    for (int drop = 0; drop < words.length; drop++) {
      words[drop] += all || bucket.squaredChord(drop, at) <= square ? increment : 0;
    }
  }

  /// Moves a site, unless another thread has moved it since it stood at `from`.
  ///
  /// @param opened takes the buckets that this opens
  void move(int site, double[] from, double[] to, IntList opened) {
    synchronized (sites[site]) {
      if (!Arrays.equals(sites[site].at, from)) {
        return;
      }
      sites[site].at = to;
      var near = new IntList();
      drops.bucketsNear(to, radius, near);
      for (int i = 0; i < near.size(); i++) {
        updateCounts(near.get(i), to, from, CoverWord.increment(site));
      }
      drops.bucketsNear(from, radius, near);
      for (int i = 0; i < near.size(); i++) {
        if (updateCounts(near.get(i), from, to, -CoverWord.increment(site))
            && counters[near.get(i)].open()) {
          opened.add(near.get(i));
        }
      }
    }
  }

  /// Changes the words of the drops in one ball and not in another, and says if that uncovers any.
  private boolean updateCounts(int index, double[] inside, double[] outside, long change) {
    DropBucket bucket = drops.bucket(index);
    if (bucket.maxChordFrom(outside) < radius || bucket.minChordFrom(inside) > radius) {
      return false;
    }
    double square = radius * radius;
    boolean uncovers = false;
    for (int drop = 0, size = bucket.size(); drop < size; drop++) {
      if (bucket.squaredChord(drop, outside) > square
          && bucket.squaredChord(drop, inside) <= square) {
        uncovers |= CoverWord.count(add(index, drop, change)) == 0;
      }
    }
    return uncovers;
  }

  /// @param more a positive weight; the sum is capped at [CoverWord#MAX_WEIGHT]
  void addWeight(int bucket, int drop, long more) {
    long added =
        Math.min(more, CoverWord.MAX_WEIGHT - CoverWord.weight(counters[bucket].get(drop)));
    if (added > 0 && CoverWord.weight(add(bucket, drop, added)) == added) {
      counters[bucket].markWeighted(drop);
    }
  }

  /// Not while sites move.
  void updateWeights(WeightUpdate update, ParallelLoop loop) {
    loop.forEach(
        counters.length,
        bucket -> {
          for (int drop : counters[bucket].weighted()) {
            long word = counters[bucket].get(drop);
            add(
                bucket,
                drop,
                update.weight(drops.bucket(bucket), drop, word) - CoverWord.weight(word));
          }
          counters[bucket].unmarkWeightless();
        });
  }

  private long add(int bucket, int drop, long change) {
    long before = counters[bucket].add(drop, change);
    updateLoss(before, -1);
    updateLoss(before + change, 1);
    return before + change;
  }

  private void updateLoss(long word, int sign) {
    if (CoverWord.weight(word) > 0 && CoverWord.count(word) == 1) {
      sites[CoverWord.owner(word)].loss.addAndGet((long) sign * CoverWord.weight(word));
    }
  }
}
