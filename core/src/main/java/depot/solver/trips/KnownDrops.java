package depot.solver.trips;

import depot.geometry.Points;
import depot.spatial.KdTree;
import depot.spatial.Vectors;
import java.util.stream.IntStream;

/// Some real drops, and how many depots cover each. They say where a site may go.
final class KnownDrops {
  /// A site must stay within a chord of each of some drops.
  @SuppressWarnings("ArrayRecordComponent")
  record Tether(Vectors drops, int[] held, double[] chords) {
    boolean isFree() {
      return held.length == 0;
    }

    /// The index in `held` of the drop that is most out of reach, or -1 if none is.
    int mostStrained(double[] site) {
      int worst = -1;
      double excess = 0;
      for (int i = 0; i < held.length; i++) {
        double beyond = Math.sqrt(drops.squaredChord(held[i], site, 0)) - chords[i];
        if (beyond > excess) {
          excess = beyond;
          worst = i;
        }
      }
      return worst;
    }

    boolean allows(double[] site) {
      return mostStrained(site) < 0;
    }
  }

  private final Vectors drops;
  private final KdTree tree;
  private final int[] covering;
  private final double aim;
  private final double reach;

  /// @param aim a depot covers the drops within this chord
  /// @param reach no drop is farther from its depot than this, which is no less than the aim
  KnownDrops(Points points, Vectors depots, double aim, double reach) {
    this.drops = Vectors.of(points);
    this.tree = new KdTree(drops);
    this.covering = new int[points.size()];
    this.aim = aim;
    this.reach = reach;
    for (int depot = 0; depot < depots.size(); depot++) {
      tree.within(depots.values(), depots.offset(depot), aim, drop -> covering[drop]++);
    }
  }

  void open(double[] site) {
    tree.within(site, 0, aim, drop -> covering[drop]++);
  }

  void close(double[] site) {
    tree.within(site, 0, aim, drop -> covering[drop]--);
  }

  /// The drops that only this open site covers must stay within the aim. Those that it reaches and
  /// nothing covers must get no farther.
  Tether tetherOf(double[] site) {
    IntStream.Builder found = IntStream.builder();
    tree.within(
        site,
        0,
        reach,
        drop -> {
          if (covering[drop] == (drops.squaredChord(drop, site, 0) <= aim * aim ? 1 : 0)) {
            found.add(drop);
          }
        });
    int[] held = found.build().toArray();
    double[] chords =
        IntStream.of(held)
            .mapToDouble(drop -> Math.max(aim, Math.sqrt(drops.squaredChord(drop, site, 0))))
            .toArray();
    return new Tether(drops, held, chords);
  }
}
