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

/// The exact versions behind a result, in order of partition and shard. A partition has one shard
/// until a cluster splits it.
///
/// @param entries one for each shard
/// @param openLoads the unfinished loads of which these versions hold a part. Only a pin reports
///   them: the coverage of a query has none
public record Coverage(List<Entry> entries, List<OpenLoad> openLoads) {

  /// No partitions.
  public static final Coverage NONE = new Coverage(List.of());

  /// One shard at one version, and how many drops it then held.
  ///
  /// @param shard which one
  /// @param version how many changes had been applied to it
  /// @param drops how many it held
  /// @param digest a hash of the batches up to the version. It distinguishes the version from one
  ///   of the same number that was made after batches were lost. It is 0 outside a cluster
  public record Entry(ShardId shard, long version, long drops, long digest) {

    /// An entry of a partition's first shard.
    public Entry(int partition, long version, long drops, long digest) {
      this(ShardId.root(partition), version, drops, digest);
    }

    /// The same without a digest.
    public Entry(int partition, long version, long drops) {
      this(partition, version, drops, 0);
    }

    /// Checks that no number is negative.
    public Entry {
      if (shard.partition() < 0 || version < 0 || drops < 0) {
        throw new IllegalArgumentException(
            "partition %s at version %s with %s drops".formatted(shard, version, drops));
      }
    }

    /// The partition that the shard is part of.
    public int partition() {
      return shard.partition();
    }

    /// A copy with another count.
    public Entry withDrops(long count) {
      return new Entry(shard, version, count, digest);
    }
  }

  /// A coverage without open loads.
  public Coverage(List<Entry> entries) {
    this(entries, List.of());
  }

  /// Sorts the entries. A shard may not repeat, even at the same version: its drops would count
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
  /// @throws IllegalArgumentException if both hold the same shard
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
        openLoads.stream().filter(load -> partitions.contains(load.holder().partition())).toList());
  }

  /// The part that concerns these shards.
  public Coverage restrictedToShards(Set<ShardId> shards) {
    return new Coverage(
        entries.stream().filter(entry -> shards.contains(entry.shard())).toList(),
        openLoads.stream().filter(it -> shards.contains(it.holder())).toList());
  }

  /// The partitions of which `found` lacks a shard that is here.
  public SortedSet<Integer> partitionsIncompleteIn(Coverage found) {
    var incomplete = new TreeSet<Integer>();
    entries.stream()
        .filter(entry -> found.entryOf(entry.shard()).isEmpty())
        .forEach(entry -> incomplete.add(entry.partition()));
    return incomplete;
  }

  /// The partitions that are here with all the shards that were asked for.
  public Coverage wholePartitionsOf(Coverage asked) {
    SortedSet<Integer> whole = partitions();
    return whole.removeAll(asked.partitionsIncompleteIn(this)) ? restrictedTo(whole) : this;
  }

  /// The same partitions, each shard with the entry and the open loads of whichever cut has it at
  /// the greater version. A partition whose shards might not agree after that stays as it is.
  public Coverage raisedTo(Coverage other) {
    var raised = new TreeSet<ShardId>();
    for (int partition : partitions()) {
      List<Entry> theirs = other.entriesOf(partition);
      if (theirs.stream().allMatch(entry -> other.keepsAncestorsOf(entry, this))
          && entriesOf(partition).stream().allMatch(entry -> keepsAncestorsOf(entry, other))) {
        theirs.stream()
            .filter(entry -> entry.version() > versionOf(entry.shard()))
            .forEach(entry -> raised.add(entry.shard()));
      }
    }
    SortedSet<ShardId> kept = shards();
    kept.removeAll(raised);
    return raised.isEmpty()
        ? this
        : restrictedToShards(kept).disjointUnion(other.restrictedToShards(raised));
  }

  /// A cut's shards that have drops were checked against their ancestors' seals. That check holds
  /// for a mixture if both cuts made it, or if the ancestors come from the one that did.
  private boolean keepsAncestorsOf(Entry own, Coverage other) {
    if (own.drops() == 0 || other.entryOf(own.shard()).filter(it -> it.drops() > 0).isPresent()) {
      return true;
    }
    for (ShardId above = own.shard(); !above.isRoot(); ) {
      above = above.parent();
      if (other.versionOf(above) >= versionOf(above)
          && !other.entryOf(above).equals(entryOf(above))
          && other.entryOf(above).isPresent()) {
        return false;
      }
    }
    return true;
  }

  /// Whether every shard is at least at its version in `earlier`. This compares only numbers: it
  /// does not prove that the earlier drops are still there.
  public boolean isNotBehind(Coverage earlier) {
    return earlier.entries.stream().allMatch(entry -> entry.version() <= versionOf(entry.shard()));
  }

  /// The sum of the versions of a partition's shards; 0 if it is not covered, as for an empty one.
  public long versionOf(int partition) {
    return entriesOf(partition).stream().mapToLong(Entry::version).sum();
  }

  /// The version of one shard, or 0.
  public long versionOf(ShardId shard) {
    return entryOf(shard).map(Entry::version).orElse(0L);
  }

  /// The entry of a partition's first shard, if it is covered. See [#entriesOf] for all.
  public Optional<Entry> entryOf(int partition) {
    return entryOf(ShardId.root(partition));
  }

  /// The same for any shard.
  public Optional<Entry> entryOf(ShardId shard) {
    int index = indexOf(shard);
    return index < 0 ? Optional.empty() : Optional.of(entries.get(index));
  }

  /// The entries of a partition's shards.
  public List<Entry> entriesOf(int partition) {
    int found = indexOf(ShardId.root(partition));
    int first = found < 0 ? -found - 1 : found;
    int end = first;
    while (end < entries.size() && entries.get(end).partition() == partition) {
      end++;
    }
    return entries.subList(first, end);
  }

  private int indexOf(ShardId shard) {
    return Collections.binarySearch(
        entries, new Entry(shard, 0, 0, 0), Comparator.comparing(Entry::shard));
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
