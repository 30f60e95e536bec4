package depot.cut;

import depot.audit.BandAudit;
import depot.audit.DistanceBins;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.query.BandQuery;
import java.util.Optional;

/// Finds exactly the least distance from some sites beyond which at most a given weight lies.
///
/// Each [BandAudit] reads only the drops near a narrow band. The band gallops away from a guess and
/// then bisects, until it holds the answer. From there each audit narrows it to one of its bins.
public final class DistanceQuantile {
  /// Distances are searched by their bits, which rise as their logarithms do. This is about 1%.
  private static final long HALF_BAND_BITS = 1L << 46;

  private static final double MAX_DISTANCE = 8 * Space.MAX_MAGNITUDE;
  private static final long MAX_STEP_BITS = 1L << 60;

  private DistanceQuantile() {}

  /// @param allowed in thousandths, and less than the weight of all the drops
  /// @param guess affects only the number of audits
  public static double of(Cut cut, Points sites, long allowed, double guess) {
    long least = 0;
    long greatest = bits(MAX_DISTANCE);
    long middle = Math.clamp(bits(guess), least, greatest);
    for (long step = HALF_BAND_BITS; least < greatest; step = Math.min(4 * step, MAX_STEP_BITS)) {
      long low = Math.max(least, middle - HALF_BAND_BITS);
      long high = Math.min(greatest, middle + HALF_BAND_BITS);
      DistanceBins found =
          cut.ask(
              new BandQuery(
                  new BandAudit(
                      sites, Double.longBitsToDouble(low), Double.longBitsToDouble(high))));
      DistanceBins.Bin bin = firstOver(allowed, found).orElse(null);
      if (bin == null) {
        greatest = low - 1;
        middle = greatest - Math.min(step, (greatest - least) / 2);
      } else if (bin.isBeyond()) {
        least = high + 1;
        middle = least + Math.min(step, (greatest - least) / 2);
      } else {
        least = bits(bin.least());
        greatest = bits(bin.greatest());
        middle = least + (greatest - least) / 2;
      }
    }
    return Double.longBitsToDouble(least);
  }

  /// The drops that are farther than a distance from every site.
  public static DistanceBins beyond(Cut cut, Points sites, double distance) {
    DistanceBins found = cut.ask(new BandQuery(new BandAudit(sites, distance, distance)));
    return new DistanceBins(found.bins().stream().filter(DistanceBins.Bin::isBeyond).toList());
  }

  /// From the farthest inwards, the bin with which the weight passes what is allowed.
  private static Optional<DistanceBins.Bin> firstOver(long allowed, DistanceBins found) {
    long weight = 0;
    for (DistanceBins.Bin bin : found.bins().reversed()) {
      weight += bin.weight();
      if (weight > allowed) {
        return Optional.of(bin);
      }
    }
    return Optional.empty();
  }

  private static long bits(double distance) {
    return Double.doubleToLongBits(distance);
  }
}
