package depot.solver.cover;

import depot.search.IntList;
import depot.solver.index.DropBucket;
import depot.spatial.Vec;
import java.util.SplittableRandom;

/// One thread of Morris's breakout method, a weighted local search, applied to a [CoverState].
///
/// A step picks an uncovered drop, the *target*, and looks for a move that covers it and raises the
/// covered weight. It tries the sites nearby, and one from anywhere that has a low loss. If no move
/// gains, the target's weight rises. So weight builds up where there are too few sites, until it
/// attracts one from where there are too many.
///
/// A drop has no weight, and costs no time, until it is the farthest uncovered one of its bucket.
final class BreakoutWorker {
  private static final int MAX_NEARBY_SITES = 4;
  private static final int MIN_OPERATIONS_PER_STEP = 8_000;
  private static final int OPERATIONS_PER_BUCKET = 12;

  /// If no move gains, the target's weight rises by this, and by this share of the best move's
  /// deficit.
  private static final int MIN_WEIGHT_INCREMENT = 2;

  private static final double INCREMENT_PER_MISSING_GAIN = 0.3;

  /// Targets come from this many of the latest open buckets, whose neighbours are still in the
  /// processor's cache.
  private static final int RECENT_BUCKETS = 8;

  private final CoverState cover;
  private final SitePlacer placer;
  private final SplittableRandom random;
  private final LocalCoverage local;
  private final IntList openBuckets = new IntList();
  private long bucketsCharged;

  private record SiteMove(int site, double[] from, double[] to, long gain) {}

  BreakoutWorker(CoverState cover, SitePlacer placer, SplittableRandom random) {
    this.cover = cover;
    this.placer = placer;
    this.random = random;
    local = new LocalCoverage(cover);
  }

  /// The buckets that this thread must close.
  IntList openBuckets() {
    return openBuckets;
  }

  /// The work of the step that has just ended. A ball holds very many buckets if k is small, or if
  /// it is near a pole, where the cells are narrow.
  long takeOperations() {
    long buckets = local.bucketsRead() - bucketsCharged;
    bucketsCharged += buckets;
    return Math.max(MIN_OPERATIONS_PER_STEP, OPERATIONS_PER_BUCKET * buckets);
  }

  /// Works on one open bucket, and says whether it evaluated moves.
  ///
  /// @param lowLossSites sites that had a low loss a moment ago
  boolean step(int[] lowLossSites, MovePolicy policy) {
    int slot =
        openBuckets.size() - 1 - random.nextInt(Math.min(openBuckets.size(), RECENT_BUCKETS));
    int bucket = openBuckets.get(slot);
    int drop = pickWeightedUncovered(cover.counters(bucket));
    if (drop >= 0) {
      SiteMove best =
          bestMove(Vec.at(cover.drops().bucket(bucket).vectors(), drop), lowLossSites, policy);
      if (best.gain() > 0) {
        cover.move(best.site(), best.from(), best.to(), openBuckets);
      } else {
        cover.addWeight(
            bucket, drop, MIN_WEIGHT_INCREMENT - (long) (INCREMENT_PER_MISSING_GAIN * best.gain()));
      }
    } else if (cover.counters(bucket).close()) {
      openBuckets.removeAt(slot);
    } else {
      weightFarthestUncovered(bucket);
    }
    return drop >= 0;
  }

  /// Any uncovered drop that has a weight, or -1.
  private int pickWeightedUncovered(BucketCounters counters) {
    int target = -1;
    int seen = 0;
    for (int drop : counters.weighted()) {
      if (CoverWord.count(counters.get(drop)) == 0 && random.nextInt(++seen) == 0) {
        target = drop;
      }
    }
    return target;
  }

  private void weightFarthestUncovered(int index) {
    DropBucket bucket = cover.drops().bucket(index);
    local.gather(bucket.centre(), bucket.radius() + cover.radius() / 2);
    int farthest = -1;
    double greatest = -1;
    for (int drop = 0; drop < bucket.size(); drop++) {
      if (CoverWord.count(cover.counters(index).get(drop)) == 0
          && squaredChordToSites(bucket, drop) > greatest) {
        greatest = squaredChordToSites(bucket, drop);
        farthest = drop;
      }
    }
    if (farthest >= 0) {
      cover.addWeight(index, farthest, CoverState.INITIAL_WEIGHT);
    }
  }

  private double squaredChordToSites(DropBucket bucket, int drop) {
    IntList sites = local.owners();
    double square = Double.MAX_VALUE;
    for (int i = 0; i < sites.size(); i++) {
      square = Math.min(square, bucket.squaredChord(drop, cover.site(sites.get(i))));
    }
    return square;
  }

  /// A ball that covers the target reaches at most two radii from it.
  private SiteMove bestMove(double[] target, int[] lowLossSites, MovePolicy policy) {
    local.gather(target, 2 * cover.radius());
    placer.setTarget(target, cover.radius(), policy);
    SiteMove best = relocation(target, lowLossSites, policy);
    for (int rank = 0; rank < Math.min(local.owners().size(), MAX_NEARBY_SITES); rank++) {
      int site = local.owners().get(rank);
      WeightedOffsets weighted = local.coveredOnlyBy(site);
      weighted.addAll(local.uncovered());
      long loss = cover.loss(site);
      if (weighted.total() - loss > best.gain()) {
        double[] from = cover.site(site);
        SitePlacer.WeightedPosition placement = placer.place(from, weighted, loss + best.gain());
        long gain = placement.weight() - loss - moveCost(from, placement.at(), policy);
        if (gain > best.gain()) {
          best = new SiteMove(site, from, placement.at(), gain);
        }
      }
    }
    return best;
  }

  /// Of two random sites, the one with the lower loss gives up all its drops and moves next to the
  /// target.
  private SiteMove relocation(double[] target, int[] lowLossSites, MovePolicy policy) {
    int one = lowLossSites[random.nextInt(lowLossSites.length)];
    int other = lowLossSites[random.nextInt(lowLossSites.length)];
    int site = cover.loss(one) <= cover.loss(other) ? one : other;
    double[] to = placer.nearestToTarget();
    long won = local.uncovered().weightWithin(Vec.plus(to, -1, target), cover.radius(), 0);
    return new SiteMove(site, cover.site(site), to, won - cover.loss(site) - policy.costPerRadius);
  }

  private long moveCost(double[] from, double[] to, MovePolicy policy) {
    double radii = Math.sqrt(Vec.squaredChord(from, to)) / cover.radius();
    return (long) (policy.costPerRadius * Math.min(1, radii));
  }
}
