package depot.bound;

import static depot.bound.Neighbours.square;

import depot.bound.Tiling.Tile;
import depot.geometry.Points;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ConcurrentHashMap;

/// Thins drops to the one nearest each node of a body-centred cubic lattice. Balls then hold nearly
/// equal numbers of them wherever the drops are dense, which a random choice is far from doing.
final class Lattice {
  private record Nearest(int slot, double squaredOffset) {
    Nearest nearer(Nearest other) {
      return squaredOffset <= other.squaredOffset ? this : other;
    }
  }

  private Lattice() {}

  /// @param spacing the side of the lattice's cubes
  static Points thin(Pool pool, double spacing, Workers workers) {
    Tiling tiling = pool.tiling();
    double[] values = tiling.vectors().values();
    int axes = tiling.vectors().components();
    List<Tile> tiles = tiling.tiles();
    var byNode = new ConcurrentHashMap<Long, Nearest>(1 << 18);
    workers.forEach(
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
            var found = new Nearest(slot, Math.min(corner, middle));
            byNode.merge(corner < middle ? cornerNode : middleNode, found, Nearest::nearer);
          }
        });
    int[] slots = byNode.values().stream().mapToInt(Nearest::slot).sorted().toArray();
    return pool.drops().select(Arrays.stream(slots).map(slot -> tiling.sources()[slot]).toArray());
  }

  /// Nodes are known by a hash alone: a collision would cost one row.
  private static long mix(long hash, double index) {
    long mixed = (hash ^ Double.doubleToRawLongBits(index + 0.0)) * 0x9E3779B97F4A7C15L;
    mixed = (mixed ^ mixed >>> 32) * 0x9E3779B97F4A7C15L;
    return mixed ^ mixed >>> 29;
  }
}
