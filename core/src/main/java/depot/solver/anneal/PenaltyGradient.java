package depot.solver.anneal;

import depot.spatial.Vectors;
import java.util.Arrays;

/// The gradient, for each site, of a smooth penalty on the drops of one [BandDrops].
///
/// A drop's *excess* grows with its squared distance from the nearest site: from zero at the start
/// of the band to one at the radius. It attracts that site with the fourth power of its excess. A
/// drop near the radius or past it also attracts other sites that are not much farther away.
/// Otherwise a site in the middle of too large a cluster would have no gradient, and nor would its
/// neighbours.
final class PenaltyGradient {
  /// The excess above which a drop also attracts other sites, and how much farther away they may be
  /// for each unit of excess above it.
  private static final double SHARING_THRESHOLD = 0.8;

  private static final double SHARING_RANGE_PER_EXCESS = 5;

  /// For each site: four components of the negative gradient, the curvature, and the squared chord
  /// to its farthest drop.
  private static final int STRIDE = 6;

  private final double[] sums;
  private final double[] squares = new double[BandDrops.NEAREST_SITES];

  PenaltyGradient(int siteCount) {
    sums = new double[siteCount * STRIDE];
  }

  double descent(int site, int component) {
    return sums[site * STRIDE + component];
  }

  /// An upper bound on the penalty's second derivative at a site.
  double curvature(int site) {
    return sums[site * STRIDE + 4];
  }

  double squaredClusterRadius(int site) {
    return sums[site * STRIDE + 5];
  }

  /// @param sites four components for each
  void evaluate(BandDrops far, double[] sites, double bandStart, double radius) {
    Arrays.fill(sums, 0);
    double[] drops = far.drops();
    double scale = 1 / (radius * radius - bandStart * bandStart);
    for (int drop = 0, size = far.size(); drop < size; drop++) {
      int owner = far.nearestSite(drop, 0);
      double least = square(drops, drop, sites, owner);
      if (least <= bandStart * bandStart) {
        continue;
      }
      squares[0] = least;
      for (int rank = 1; rank < BandDrops.NEAREST_SITES; rank++) {
        int other = far.nearestSite(drop, rank);
        squares[rank] = other < 0 ? Double.POSITIVE_INFINITY : square(drops, drop, sites, other);
        owner = squares[rank] < least ? other : owner;
        least = squares[rank] < least ? squares[rank] : least;
      }
      double excess = (least - bandStart * bandStart) * scale;
      if (excess > 0) {
        double cube = excess * excess * excess;
        double curvature = cube * (excess + 8 * least * scale);
        accumulate(drops, drop, sites, owner, cube * excess, curvature);
        sums[owner * STRIDE + 5] = Math.max(squaredClusterRadius(owner), least);
        for (int rank = 0; excess > SHARING_THRESHOLD && rank < BandDrops.NEAREST_SITES; rank++) {
          double share =
              1
                  - (squares[rank] - least)
                      * scale
                      / (SHARING_RANGE_PER_EXCESS * (excess - SHARING_THRESHOLD));
          if (share > 0 && far.nearestSite(drop, rank) != owner) {
            share *= share;
            accumulate(
                drops,
                drop,
                sites,
                far.nearestSite(drop, rank),
                share * cube * excess,
                share * curvature);
          }
        }
      }
    }
  }

  private void accumulate(
      double[] drops, int drop, double[] sites, int site, double magnitude, double curvature) {
    for (int component = 0; component < 4; component++) {
      sums[site * STRIDE + component] +=
          magnitude * (drops[4 * drop + component] - sites[4 * site + component]);
    }
    sums[site * STRIDE + 4] += curvature;
  }

  private static double square(double[] drops, int drop, double[] sites, int site) {
    return Vectors.squaredChord(drops, 4 * drop, sites, 4 * site, 4);
  }
}
