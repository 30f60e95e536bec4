package depot.audit;

import java.util.List;
import java.util.TreeMap;
import java.util.stream.Stream;

/// What a [BandAudit] found: groups of drops, by ascending key. Empty groups take no room.
public record DistanceBins(List<Bin> bins) {
  public static final DistanceBins NONE = new DistanceBins(List.of());

  /// Some drops, with the least and the greatest of their distances if those are in the band.
  ///
  /// @param key the number of a bin of the band; beyond the band, [BandAudit#BINS] plus the nearest
  ///   site
  /// @param weight in thousandths
  public record Bin(int key, long drops, long weight, double least, double greatest) {
    public boolean isBeyond() {
      return key >= BandAudit.BINS;
    }

    Bin plus(Bin other) {
      return new Bin(
          key,
          drops + other.drops,
          weight + other.weight,
          Math.min(least, other.least),
          Math.max(greatest, other.greatest));
    }
  }

  public DistanceBins merge(DistanceBins other) {
    var merged = new TreeMap<Integer, Bin>();
    Stream.concat(bins.stream(), other.bins.stream())
        .forEach(bin -> merged.merge(bin.key, bin, Bin::plus));
    return new DistanceBins(List.copyOf(merged.values()));
  }

  public long weightBeyond() {
    return bins.stream().filter(Bin::isBeyond).mapToLong(Bin::weight).sum();
  }
}
