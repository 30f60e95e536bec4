package depot.solver.capacity;

import depot.geometry.Points;
import depot.search.cells.CellBalls;
import depot.search.cells.Clamp;
import depot.search.schedule.ParallelLoop;
import depot.spatial.KdTree;
import depot.spatial.Vectors;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/// The drops that audits have found near the edge of a cover. Each costs its stiffness times the
/// square of its *excess*: the share of the radius by which its nearest depot is too far. The
/// stiffness grows while that is more than is tolerated.
final class RimDrops {
  /// Audits look for drops within this share of the radius from the rim.
  private static final double AUDITED_SHARE = 0.02;

  /// Drops that are this much of the radius inside the rim are forgotten.
  private static final double FORGOTTEN_SHARE = 0.1;

  private static final double MAX_GROWTH_PER_ROUND = 0.1;
  private static final double FADE_PER_ROUND = 0.01;
  private static final double MAX_BOOST = 1e3;

  /// What a drop with the tolerated excess adds to its depot's earnings, before its boost.
  private static final double EARNINGS_PER_DROP = 0.3;

  /// One drop, as one of its two nearest depots sees it.
  ///
  /// @param otherChord to the other of those
  @SuppressWarnings("ArrayRecordComponent")
  record Pull(double[] drop, double otherChord, double radius, double stiffness) {
    double costWithout() {
      return costAt(otherChord);
    }

    double cost(double[] site) {
      return costAt(Math.sqrt(Vectors.squaredChord(drop, 0, site, 0, 3)));
    }

    private double costAt(double chord) {
      double excess = (chord < otherChord ? chord : otherChord) / radius - 1;
      return excess > 0 ? stiffness * excess * excess : 0;
    }
  }

  private final CapacityProblem problem;
  private final Map<Points, Drop> byPlace = new LinkedHashMap<>();
  private List<Drop> drops = List.of();
  private @Nullable Pull costliest;

  private static final class Drop {
    final double[] vector;
    double boost = 1;
    int first;
    int second;
    double firstChord;
    double secondChord;

    Drop(Points place) {
      vector = CellBalls.vectorOf(place, 0);
    }
  }

  RimDrops(CapacityProblem problem) {
    this.problem = problem;
  }

  long depotsWithExcess(double excess, double radius) {
    return drops.stream()
        .filter(drop -> drop.firstChord > (1 + excess) * radius)
        .mapToInt(drop -> drop.first)
        .distinct()
        .count();
  }

  /// The drop that costs most, as a new depot would see it.
  Optional<Pull> costliest() {
    return Optional.ofNullable(costliest);
  }

  /// @param radius a chord
  void audit(Points depots, double radius) {
    byPlace.values().removeIf(drop -> drop.firstChord < (1 - FORGOTTEN_SHARE) * radius);
    var found =
        problem.auditor().audit(depots, problem.space().toDistance((1 - AUDITED_SHARE) * radius));
    for (int drop = 0; drop < found.violators().size(); drop++) {
      byPlace.computeIfAbsent(found.violators().select(drop), Drop::new);
    }
    drops = List.copyOf(byPlace.values());
  }

  /// Gives each depot the pulls that a move may feel, and returns what all earn from them.
  ///
  /// @param move as a share of the radius, like the tolerated excess
  double pullAt(
      List<SoftDepot> depots, double radius, double tolerated, double move, ParallelLoop loop) {
    if (drops.isEmpty()) {
      return 0;
    }
    KdTree tree = Blockage.treeOf(depots.stream().map(depot -> depot.site));
    loop.forEach(
        drops.size(),
        index -> {
          Drop drop = drops.get(index);
          drop.first = tree.nearest(drop.vector, 0);
          drop.firstChord = chord(drop, depots, drop.first);
          drop.second =
              drop.firstChord > (1 - move) * radius
                  ? tree.nearestExcept(drop.vector, 0, drop.first)
                  : -1;
          drop.secondChord = chord(drop, depots, drop.second);
        });
    loop.countWork(300L * drops.size());
    double earnings = 0;
    costliest = null;
    for (Drop drop : drops) {
      double excess = drop.firstChord / radius - 1;
      drop.boost =
          Clamp.between(
              1,
              drop.boost
                  * (1
                      + Clamp.between(
                          -FADE_PER_ROUND,
                          MAX_GROWTH_PER_ROUND * (excess / tolerated - 1),
                          MAX_GROWTH_PER_ROUND)),
              MAX_BOOST);
      if (excess > -move) {
        double stiffness = drop.boost * EARNINGS_PER_DROP / tolerated;
        earnings += Clamp.between(0, stiffness * excess, SupplyAnnealer.MAX_EARNINGS);
        depots
            .get(drop.first)
            .pulls
            .add(new Pull(drop.vector, drop.secondChord, radius, stiffness));
        var pull = new Pull(drop.vector, drop.firstChord, radius, stiffness);
        if (drop.second >= 0 && excess > 0) {
          depots.get(drop.second).pulls.add(pull);
        }
        costliest =
            costliest == null || pull.costWithout() > costliest.costWithout() ? pull : costliest;
      }
    }
    return earnings;
  }

  private static double chord(Drop drop, List<SoftDepot> depots, int depot) {
    return depot < 0
        ? Double.POSITIVE_INFINITY
        : Math.sqrt(Vectors.squaredChord(drop.vector, 0, depots.get(depot).site, 0, 3));
  }
}
