package depot.plan;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;

/// The exact partition versions behind a result, in order of partition.
public record Coverage(List<Entry> entries) {
  public static final Coverage NONE = new Coverage(List.of());

  /// One partition at one version, and how many drops it then held.
  public record Entry(int partition, long version, long drops) {
    public Entry {
      if (partition < 0 || version < 0 || drops < 0) {
        throw new IllegalArgumentException(
            "partition %s at version %s with %s drops".formatted(partition, version, drops));
      }
    }
  }

  /// Even a repeat at the same version is refused: its drops would count twice.
  public Coverage {
    entries = entries.stream().sorted(Comparator.comparingInt(Entry::partition)).toList();
    for (int i = 1; i < entries.size(); i++) {
      if (entries.get(i - 1).partition() == entries.get(i).partition()) {
        throw new IllegalArgumentException(
            "a partition is covered twice: %s and %s"
                .formatted(entries.get(i - 1), entries.get(i)));
      }
    }
  }

  public static Coverage of(Entry... entries) {
    return new Coverage(List.of(entries));
  }

  /// Combines two coverages.
  ///
  /// @throws IllegalArgumentException if both hold the same partition
  public Coverage disjointUnion(Coverage other) {
    var union = new ArrayList<>(entries);
    union.addAll(other.entries);
    return new Coverage(union);
  }

  public long drops() {
    return entries.stream().mapToLong(Entry::drops).sum();
  }

  public SortedSet<Integer> partitions() {
    var partitions = new TreeSet<Integer>();
    entries.forEach(entry -> partitions.add(entry.partition()));
    return partitions;
  }

  public Coverage restrictedTo(Set<Integer> partitions) {
    return new Coverage(
        entries.stream().filter(entry -> partitions.contains(entry.partition())).toList());
  }

  /// Whether every drop of `earlier` is a drop of this: partitions only ever grow.
  public boolean includes(Coverage earlier) {
    var versions = new HashMap<Integer, Long>();
    entries.forEach(entry -> versions.put(entry.partition(), entry.version()));
    return earlier.entries.stream()
        .allMatch(entry -> entry.version() <= versions.getOrDefault(entry.partition(), 0L));
  }

  /// An entry of this coverage that `other` does not hold with the same version and count.
  public Optional<Entry> firstNotIn(Coverage other) {
    var held = Set.copyOf(other.entries);
    return entries.stream().filter(entry -> !held.contains(entry)).findFirst();
  }
}
