package depot.bound;

import depot.bound.lp.FixedDepotFilter;
import depot.bound.lp.PricingPool;
import depot.bound.tiling.Neighbours;
import depot.plan.Certificate;
import depot.search.schedule.ParallelLoop;
import depot.spatial.BoundingBox;
import depot.spatial.Vectors;
import java.util.Arrays;

/// The first certificate: k+1 drops far apart, taken greedily along a sweep line. Each lies close
/// against the ones before it, which wastes much less space than farthest-first does, and costs
/// milliseconds.
final class GreedyPacking {
  private static final int MAX_PROBES = 14;

  private final PricingPool pool;
  private final Vectors vectors;
  private final int[] sweep;
  private final int k;
  private final FixedDepotFilter filter;
  private final ParallelLoop loop;

  private GreedyPacking(PricingPool pool, int k, FixedDepotFilter filter, ParallelLoop loop) {
    this.pool = pool;
    this.vectors = pool.tiling().vectors();
    this.sweep = alongLongestAxis(vectors);
    this.k = k;
    this.filter = filter;
    this.loop = loop;
  }

  /// The widest packing that a search over the bounds from `lowest` to `highest` finds, if any.
  static Certificate widest(
      PricingPool pool,
      int k,
      FixedDepotFilter filter,
      double lowest,
      double highest,
      ParallelLoop loop) {
    var packing = new GreedyPacking(pool, k, filter, loop);
    int atOnce = Math.min(loop.threads(), MAX_PROBES / 2);
    int[] widest = {};
    double low = lowest;
    double range = highest - lowest;
    for (int tried = 0; tried < MAX_PROBES && range > 0.01 * low; tried += atOnce) {
      double from = low;
      double step = range / (atOnce + 1);
      var packings = new int[atOnce][];
      loop.forEach(atOnce, i -> packings[i] = packing.pack(from + (i + 1) * step));
      for (int i = 0; i < atOnce; i++) {
        if (packings[i].length > k) {
          widest = packings[i];
          low = from + (i + 1) * step;
        }
      }
      range = step;
    }
    Certificate witnesses = Witnesses.of(pool.drops().select(widest), k);
    // The drops may happen to be farther apart than was asked, but not farther from fixed depots.
    double bound = Math.min(witnesses.lowerBound(), filter.isEmpty() ? Double.MAX_VALUE : low);
    return new Certificate(witnesses.rows(), witnesses.weights(), bound);
  }

  /// Up to k+1 drops, each over twice the radius from the others.
  private int[] pack(double radius) {
    double apart = pool.drops().space().toChord(2 * radius);
    loop.countWork(30L * sweep.length);
    var blocked = new boolean[sweep.length];
    var near = new Neighbours();
    var taken = new int[k + 1];
    int count = 0;
    for (int i = 0; i < sweep.length && count <= k; i++) {
      int slot = sweep[i];
      if (!blocked[slot] && filter.admits(pool.tiling(), slot, radius)) {
        loop.abortIfOver();
        taken[count++] = pool.tiling().sources()[slot];
        BoundingBox point =
            BoundingBox.around(vectors.values(), vectors.components(), slot, slot + 1);
        pool.tiling().gather(point, apart, near);
        for (int j = 0; j < near.size; j++) {
          blocked[near.slots[j]] = true;
        }
      }
    }
    return Arrays.copyOf(taken, count);
  }

  private static int[] alongLongestAxis(Vectors vectors) {
    BoundingBox box = BoundingBox.around(vectors.values(), vectors.components(), 0, vectors.size());
    int axis = box.longestAxis();
    var keys = new long[vectors.size()];
    for (int slot = 0; slot < keys.length; slot++) {
      double along =
          (vectors.values()[vectors.offset(slot) + axis] - box.low()[axis]) / box.side(axis);
      keys[slot] = (long) (along * Integer.MAX_VALUE) << Integer.SIZE | slot;
    }
    Arrays.parallelSort(keys);
    return Arrays.stream(keys).mapToInt(key -> (int) key).toArray();
  }
}
