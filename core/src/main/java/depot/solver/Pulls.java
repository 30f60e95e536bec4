package depot.solver;

import depot.geometry.Vectors;
import java.util.Arrays;

/// The forces with which the drops of one [Fringe] pull at the sites.
///
/// A drop's *excess* grows with its squared distance from the nearest site: from zero at the free
/// distance to one at the radius. It pulls that site with the fourth power of its excess. A drop
/// near the radius or past it also pulls the rivals that are not much farther away. Without that, a
/// site whose cell is too large sits still in the middle of it, and no neighbour comes to help.
final class Pulls {
  /// The excess from which a drop pulls at rivals, and how fast their allowance grows from there.
  private static final double CALL_FOR_HELP = 0.8;

  private static final double EARSHOT = 5;

  /// For each site: four components of force, their stiffness, and the squared chord to the
  /// farthest drop.
  private static final int STRIDE = 6;

  private final double[] sums;
  private final double[] squares = new double[Fringe.RIVALS];

  Pulls(int siteCount) {
    sums = new double[siteCount * STRIDE];
  }

  double force(int site, int component) {
    return sums[site * STRIDE + component];
  }

  /// How fast the force would fall if the site gave way, at most.
  double stiffness(int site) {
    return sums[site * STRIDE + 4];
  }

  double squaredReach(int site) {
    return sums[site * STRIDE + 5];
  }

  /// @param sites four components for each
  void measure(Fringe fringe, double[] sites, double free, double radius) {
    Arrays.fill(sums, 0);
    double[] drops = fringe.drops();
    double scale = 1 / (radius * radius - free * free);
    for (int drop = 0, size = fringe.size(); drop < size; drop++) {
      int owner = fringe.rival(drop, 0);
      double least = square(drops, drop, sites, owner);
      if (least <= free * free) {
        continue;
      }
      squares[0] = least;
      for (int rank = 1; rank < Fringe.RIVALS; rank++) {
        int rival = fringe.rival(drop, rank);
        squares[rank] = rival < 0 ? Double.POSITIVE_INFINITY : square(drops, drop, sites, rival);
        owner = squares[rank] < least ? rival : owner;
        least = squares[rank] < least ? squares[rank] : least;
      }
      double excess = (least - free * free) * scale;
      if (excess > 0) {
        double cube = excess * excess * excess;
        double stiffness = cube * (excess + 8 * least * scale);
        pull(drops, drop, sites, owner, cube * excess, stiffness);
        sums[owner * STRIDE + 5] = Math.max(squaredReach(owner), least);
        for (int rank = 0; excess > CALL_FOR_HELP && rank < Fringe.RIVALS; rank++) {
          double share = 1 - (squares[rank] - least) * scale / (EARSHOT * (excess - CALL_FOR_HELP));
          if (share > 0 && fringe.rival(drop, rank) != owner) {
            share *= share;
            pull(
                drops,
                drop,
                sites,
                fringe.rival(drop, rank),
                share * cube * excess,
                share * stiffness);
          }
        }
      }
    }
  }

  private void pull(
      double[] drops, int drop, double[] sites, int site, double force, double stiffness) {
    for (int component = 0; component < 4; component++) {
      sums[site * STRIDE + component] +=
          force * (drops[4 * drop + component] - sites[4 * site + component]);
    }
    sums[site * STRIDE + 4] += stiffness;
  }

  private static double square(double[] drops, int drop, double[] sites, int site) {
    return Vectors.squaredChord(drops, 4 * drop, sites, 4 * site, 4);
  }
}
