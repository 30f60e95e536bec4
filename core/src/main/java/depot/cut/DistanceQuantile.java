package depot.cut;

import depot.audit.BandAudit;
import depot.audit.BandDrops;
import depot.audit.DistanceBins;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.query.BandDropsQuery;
import depot.query.BandQuery;
import depot.spatial.Rounding;
import java.util.Optional;

/// Finds exactly the least distance from some sites beyond which at most a given weight lies.
///
/// Each [BandAudit] reads only the drops near a narrow band. The band gallops away from a guess and
/// then bisects, until it holds the answer. From there each audit narrows it to one of its bins,
/// until that has so few drops that they can be listed.
public final class DistanceQuantile {
  /// Distances are searched by their bits, which rise as their logarithms do. This is about 1%.
  private static final long HALF_BAND_BITS = 1L << 46;

  private static final long MAX_BITS = bits(8 * Space.MAX_MAGNITUDE);
  private static final long MAX_STEP_BITS = 1L << 60;

  /// The result of one audit. Sites that serve no drop change nothing in it but the keys of the
  /// drops beyond, and those are not used.
  public record Band(double low, double high, DistanceBins found) {}

  /// @param radius the quantile, rounded up
  /// @param beyond the drops that are farther than that, by site
  public record Radius(double radius, DistanceBins beyond) {}

  private final Cut cut;
  private final Points sites;
  private final long allowed;
  private long least;
  private long greatest = MAX_BITS;
  private long middle;
  private long step = HALF_BAND_BITS;

  private DistanceQuantile(Cut cut, Points sites, long allowed) {
    this.cut = cut;
    this.sites = sites;
    this.allowed = allowed;
  }

  /// @param allowed in thousandths, and less than the weight of all the drops
  /// @param guess affects only the number of audits
  public static double of(Cut cut, Points sites, long allowed, double guess) {
    var search = new DistanceQuantile(cut, sites, allowed);
    search.narrowBy(around(cut, sites, guess));
    while (search.least < search.greatest) {
      search.narrowBy(search.nextBand());
    }
    return Double.longBitsToDouble(search.least);
  }

  /// The first audit of a search, for which the weight need not be known yet.
  public static Band around(Cut cut, Points sites, double guess) {
    var search = new DistanceQuantile(cut, sites, 0);
    search.middle = Math.clamp(bits(guess), 0, MAX_BITS);
    return search.nextBand();
  }

  /// The figures that a plan publishes. If the first band holds the radius, that takes one query.
  public static Radius published(Cut cut, Points sites, long allowed, Band first) {
    var search = new DistanceQuantile(cut, sites, allowed);
    for (Band band = first; ; band = search.nextBand()) {
      Optional<BandDropsQuery> listing = search.listingOf(band);
      if (listing.isPresent()) {
        BandDrops drops = cut.ask(listing.get());
        double radius = Rounding.radiusUp(drops.quantile(allowed));
        return new Radius(radius, drops.beyond(radius));
      }
      search.narrowBy(band);
      if (search.least >= search.greatest) {
        double radius = Rounding.radiusUp(Double.longBitsToDouble(search.least));
        return new Radius(radius, beyond(cut, sites, radius));
      }
    }
  }

  /// The drops that are farther than a distance from every site.
  public static DistanceBins beyond(Cut cut, Points sites, double distance) {
    DistanceBins found = cut.ask(new BandQuery(new BandAudit(sites, distance, distance)));
    return new DistanceBins(found.bins().stream().filter(DistanceBins.Bin::isBeyond).toList());
  }

  private Band nextBand() {
    double low = Double.longBitsToDouble(Math.max(least, middle - HALF_BAND_BITS));
    double high = Double.longBitsToDouble(Math.min(greatest, middle + HALF_BAND_BITS));
    return new Band(low, high, cut.ask(new BandQuery(new BandAudit(sites, low, high))));
  }

  private void narrowBy(Band band) {
    DistanceBins.Bin bin = firstOver(band).orElse(null);
    if (bin == null) {
      greatest = bits(band.low) - 1;
      middle = greatest - Math.min(step, (greatest - least) / 2);
    } else if (bin.isBeyond()) {
      least = bits(band.high) + 1;
      middle = least + Math.min(step, (greatest - least) / 2);
    } else {
      least = bits(bin.least());
      greatest = bits(bin.greatest());
      middle = least + (greatest - least) / 2;
    }
    step = Math.min(4 * step, MAX_STEP_BITS);
  }

  /// For the drops from the answer's bin up to its rounded end, if a band shows them to be few.
  private Optional<BandDropsQuery> listingOf(Band band) {
    return firstOver(band)
        .filter(bin -> !bin.isBeyond())
        .map(bin -> new BandAudit(sites, bin.least(), Rounding.radiusUp(bin.greatest())))
        .filter(narrow ->
            narrow.high() <= band.high && dropsIn(narrow, band) <= BandDropsQuery.MAX_DROPS)
        .map(BandDropsQuery::new)
        .filter(query -> query.formatLevel() <= cut.drops().formatLevel());
  }

  /// At most.
  private static long dropsIn(BandAudit narrow, Band band) {
    return band.found.bins().stream()
        .filter(bin ->
            !bin.isBeyond() && bin.greatest() >= narrow.low() && bin.least() <= narrow.high())
        .mapToLong(DistanceBins.Bin::drops)
        .sum();
  }

  /// From the farthest inwards, the bin with which the weight passes what is allowed.
  private Optional<DistanceBins.Bin> firstOver(Band band) {
    long weight = 0;
    for (DistanceBins.Bin bin : band.found.bins().reversed()) {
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
