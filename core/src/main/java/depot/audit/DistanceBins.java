package depot.audit;

import java.util.ArrayList;
import java.util.List;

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
    var merged = new ArrayList<Bin>(Math.max(bins.size(), other.bins.size()));
    int mine = 0;
    int theirs = 0;
    while (mine < bins.size() && theirs < other.bins.size()) {
      Bin a = bins.get(mine);
      Bin b = other.bins.get(theirs);
      merged.add(a.key < b.key ? a : b.key < a.key ? b : a.plus(b));
      mine += a.key <= b.key ? 1 : 0;
      theirs += b.key <= a.key ? 1 : 0;
    }
    merged.addAll(bins.subList(mine, bins.size()));
    merged.addAll(other.bins.subList(theirs, other.bins.size()));
    return new DistanceBins(merged);
  }

  public long weightBeyond() {
    return bins.stream().filter(Bin::isBeyond).mapToLong(Bin::weight).sum();
  }
}
