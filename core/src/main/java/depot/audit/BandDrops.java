package depot.audit;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Stream;

/// The drops in a narrow band and beyond it, as groups in ascending [#ORDER].
public record BandDrops(List<Group> groups) {
  public static final BandDrops NONE = new BandDrops(List.of());

  public static final Comparator<Group> ORDER =
      Comparator.comparingDouble(Group::distance).thenComparingInt(Group::site);

  /// All the drops at one distance from their nearest site.
  ///
  /// @param distance infinite for all those beyond the band
  /// @param weight in thousandths
  public record Group(double distance, int site, long drops, long weight) {}

  /// Sorts some groups, and unites those that tie.
  static BandDrops of(List<Group> parts) {
    var groups = new ArrayList<Group>();
    for (Group part : parts.stream().sorted(ORDER).toList()) {
      if (groups.isEmpty() || ORDER.compare(groups.getLast(), part) < 0) {
        groups.add(part);
      } else {
        Group last = groups.removeLast();
        groups.add(
            new Group(
                last.distance, last.site, last.drops + part.drops, last.weight + part.weight));
      }
    }
    return new BandDrops(groups);
  }

  public BandDrops merge(BandDrops other) {
    return of(Stream.concat(groups.stream(), other.groups.stream()).toList());
  }

  /// The least distance beyond which at most a weight lies. It must be in the band.
  public double quantile(long allowed) {
    long weight = 0;
    for (Group group : groups.reversed()) {
      weight += group.weight;
      if (weight > allowed && Double.isFinite(group.distance)) {
        return group.distance;
      } else if (weight > allowed) {
        break;
      }
    }
    throw new IllegalStateException(
        "no distance in the band has a weight of %s beyond it".formatted(allowed));
  }

  /// By site, the drops that are farther than a distance in the band.
  public DistanceBins beyond(double distance) {
    var bins = new TreeMap<Integer, DistanceBins.Bin>();
    groups.stream()
        .filter(group -> group.distance > distance)
        .map(it -> new DistanceBins.Bin(BandAudit.BINS + it.site, it.drops, it.weight, 0, 0))
        .forEach(bin -> bins.merge(bin.key(), bin, DistanceBins.Bin::plus));
    return new DistanceBins(List.copyOf(bins.values()));
  }
}
