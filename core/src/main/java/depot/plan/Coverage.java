package depot.plan;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Stream;

/// The exact partition versions behind a result, in order of partition.
///
/// @param entries one for each partition
/// @param openLoads the unfinished loads of which these versions hold a part. Only a pin reports
///   them: the coverage of a query has none
public record Coverage(List<Entry> entries, List<OpenLoad> openLoads) {

  /// No partitions.
  public static final Coverage NONE = new Coverage(List.of());

  /// One partition at one version, and how many drops it then held.
  ///
  /// @param partition its number
  /// @param version how many changes had been applied to it
  /// @param drops how many it held
  /// @param digest a hash of the batches up to the version. It distinguishes the version from one
  ///   of the same number that was made after batches were lost. It is 0 outside a cluster
  public record Entry(int partition, long version, long drops, long digest) {

    /// An entry without a digest.
    public Entry(int partition, long version, long drops) {
      this(partition, version, drops, 0);
    }

    /// Checks that no number is negative.
    public Entry {
      if (partition < 0 || version < 0 || drops < 0) {
        throw new IllegalArgumentException(
            "partition %s at version %s with %s drops".formatted(partition, version, drops));
      }
    }

    /// The shard whose version this is.
    public ShardId shard() {
      return ShardId.only(partition);
    }
  }

  /// A coverage without open loads.
  public Coverage(List<Entry> entries) {
    this(entries, List.of());
  }

  /// Sorts the entries. A partition may not repeat, even at the same version: its drops would count
  /// twice.
  public Coverage {
    entries = entries.stream().sorted(Comparator.comparing(Entry::shard)).toList();
    openLoads =
        openLoads.stream()
            .sorted(Comparator.comparingInt(OpenLoad::partition).thenComparing(OpenLoad::id))
            .toList();
    for (int i = 1; i < entries.size(); i++) {
      if (entries.get(i - 1).shard().equals(entries.get(i).shard())) {
        throw new IllegalArgumentException(
            "a partition is covered twice: %s and %s"
                .formatted(entries.get(i - 1), entries.get(i)));
      }
    }
  }

  /// A coverage of these entries, without open loads.
  public static Coverage of(Entry... entries) {
    return new Coverage(List.of(entries));
  }

  /// Combines two coverages.
  ///
  /// @throws IllegalArgumentException if both hold the same partition
  public Coverage disjointUnion(Coverage other) {
    var union = new ArrayList<>(entries);
    union.addAll(other.entries);
    return new Coverage(
        union, Stream.concat(openLoads.stream(), other.openLoads.stream()).toList());
  }

  /// A copy with these open loads.
  public Coverage withOpenLoads(List<OpenLoad> loads) {
    return new Coverage(entries, loads);
  }

  /// The number of drops in all the partitions.
  public long drops() {
    return entries.stream().mapToLong(Entry::drops).sum();
  }

  /// The numbers of the partitions.
  public SortedSet<Integer> partitions() {
    var partitions = new TreeSet<Integer>();
    entries.forEach(entry -> partitions.add(entry.partition()));
    return partitions;
  }

  /// The shards that are covered.
  public SortedSet<ShardId> shards() {
    var shards = new TreeSet<ShardId>();
    entries.forEach(entry -> shards.add(entry.shard()));
    return shards;
  }

  /// The part that concerns these partitions.
  public Coverage restrictedTo(Set<Integer> partitions) {
    return new Coverage(
        entries.stream().filter(entry -> partitions.contains(entry.partition())).toList(),
        openLoads.stream().filter(load -> partitions.contains(load.partition())).toList());
  }

  /// The same partitions, each with the entry and the open loads of whichever coverage has it at
  /// the greater version.
  public Coverage raisedTo(Coverage other) {
    var kept = new TreeSet<Integer>();
    var raised = new TreeSet<Integer>();
    for (Entry entry : entries) {
      (other.versionOf(entry.shard()) > entry.version() ? raised : kept)
          .add(entry.shard().asPartition());
    }
    return raised.isEmpty() ? this : restrictedTo(kept).disjointUnion(other.restrictedTo(raised));
  }

  /// Whether every partition is at least at its version in `earlier`. This compares only numbers:
  /// it does not prove that the earlier drops are still there.
  public boolean isNotBehind(Coverage earlier) {
    return earlier.entries.stream().allMatch(entry -> entry.version() <= versionOf(entry.shard()));
  }

  /// The version of a partition; 0 if it is not covered, as for an empty one.
  public long versionOf(int partition) {
    return versionOf(ShardId.only(partition));
  }

  /// The same for a shard.
  public long versionOf(ShardId shard) {
    return entryOf(shard).map(Entry::version).orElse(0L);
  }

  /// The entry of a partition, if it is covered.
  public Optional<Entry> entryOf(int partition) {
    return entryOf(ShardId.only(partition));
  }

  /// The same for a shard.
  public Optional<Entry> entryOf(ShardId shard) {
    int index =
        Collections.binarySearch(
            entries, new Entry(shard.asPartition(), 0, 0), Comparator.comparing(Entry::shard));
    return index < 0 ? Optional.empty() : Optional.of(entries.get(index));
  }

  /// The entries that have drops, and that `other` does not have with the same version and digest.
  public Coverage differingFrom(Coverage other) {
    return new Coverage(
        entries.stream()
            .filter(entry -> entry.version() > 0)
            .filter(entry ->
                other
                    .entryOf(entry.shard())
                    .filter(same ->
                        same.version() == entry.version() && same.digest() == entry.digest())
                    .isEmpty())
            .toList());
  }

  /// An entry of this coverage that `other` does not hold with the same version, count and digest.
  public Optional<Entry> firstNotIn(Coverage other) {
    var held = Set.copyOf(other.entries);
    return entries.stream().filter(entry -> !held.contains(entry)).findFirst();
  }
}
