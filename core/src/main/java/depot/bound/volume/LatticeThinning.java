package depot.bound.volume;

import static depot.spatial.Vec.square;

import depot.bound.lp.PricingPool;
import depot.bound.tiling.Tiling.Tile;
import depot.geometry.Points;
import depot.search.schedule.ParallelLoop;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.ConcurrentHashMap;

/// Thins drops to the one nearest each node of a body-centred cubic lattice. Balls then hold nearly
/// equal numbers of them wherever the drops are dense, which a random choice is far from doing.
public record LatticeThinning(PricingPool pool, ParallelLoop loop) {
  private static final int BISECTIONS = 8;

  /// The number of nodes is estimated from a sample of one in this many.
  private static final int NODE_SAMPLING_STRIDE = 16;

  private record NodeCandidate(int slot, double squaredOffset) {
    NodeCandidate nearer(NodeCandidate other) {
      return squaredOffset <= other.squaredOffset ? this : other;
    }
  }

  /// @param spacing the side of the lattice's cubes
  public Points thin(double spacing) {
    int[] slots =
        nearestToNodes(spacing, 1).stream().mapToInt(NodeCandidate::slot).sorted().toArray();
    int[] sources = pool.tiling().sources();
    return pool.drops().select(Arrays.stream(slots).map(slot -> sources[slot]).toArray());
  }

  /// The finest spacing in a range that leaves about this many drops, or the coarsest if none does.
  /// It bisects, since no power law holds where drops lie on a sheet or in clusters, or the pool
  /// runs out.
  double spacingFor(double drops, double finest, double coarsest) {
    for (int step = 0; step < BISECTIONS; step++) {
      double spacing = Math.sqrt(finest * coarsest);
      if (NODE_SAMPLING_STRIDE * nearestToNodes(spacing, NODE_SAMPLING_STRIDE).size() > drops) {
        finest = spacing;
      } else {
        coarsest = spacing;
      }
    }
    return coarsest;
  }

  /// @param oneIn a power of two: only one node in this many is looked at
  private Collection<NodeCandidate> nearestToNodes(double spacing, int oneIn) {
    double[] values = pool.tiling().vectors().values();
    int axes = pool.tiling().vectors().components();
    List<Tile> tiles = pool.tiling().tiles();
    loop.countWork(20L * pool.drops().size());
    var byNode = new ConcurrentHashMap<Long, NodeCandidate>((1 << 18) / oneIn);
    loop.forEach(
        tiles.size(),
        index -> {
          for (int slot = tiles.get(index).from(); slot < tiles.get(index).to(); slot++) {
            double corner = 0;
            double middle = 0;
            long cornerNode = 1;
            long middleNode = 2;
            for (int axis = 0; axis < axes; axis++) {
              double at = values[slot * axes + axis] / spacing;
              corner += square(at - Math.rint(at));
              middle += square(at - Math.floor(at) - 0.5);
              cornerNode = mix(cornerNode, Math.rint(at));
              middleNode = mix(middleNode, Math.floor(at));
            }
            long node = corner < middle ? cornerNode : middleNode;
            if ((node >>> 56 & (oneIn - 1)) == 0) {
              byNode.merge(
                  node, new NodeCandidate(slot, Math.min(corner, middle)), NodeCandidate::nearer);
            }
          }
        });
    return byNode.values();
  }

  /// Nodes are known by a hash alone: a collision would cost one row.
  private static long mix(long hash, double index) {
    long mixed = (hash ^ Double.doubleToRawLongBits(index + 0.0)) * 0x9E3779B97F4A7C15L;
    mixed = (mixed ^ mixed >>> 32) * 0x9E3779B97F4A7C15L;
    return mixed ^ mixed >>> 29;
  }
}
