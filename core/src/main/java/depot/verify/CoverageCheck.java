package depot.verify;

import depot.plan.Coverage;
import depot.plan.Plan;
import depot.plan.ShardId;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;

/// Counts each partition's drops, and compares the counts with the plan's. Safe for any number of
/// threads.
final class CoverageCheck {
  private final Plan plan;
  private final Set<Integer> missing;
  private final Set<Integer> only;
  private final Map<Integer, Long> dropsByPartition = new ConcurrentHashMap<>();
  private final Map<Integer, Long> leftOutByPartition = new ConcurrentHashMap<>();

  CoverageCheck(Plan plan) {
    this.plan = plan;
    this.missing = Set.copyOf(plan.missing());
    this.only = Set.copyOf(plan.question().scope().only());
  }

  /// Whether the plan must cover a partition: it is in scope, and not listed as missing.
  boolean includes(int partition) {
    return !missing.contains(partition) && isInScope(partition);
  }

  void addDrops(int partition, long drops) {
    dropsByPartition.merge(partition, drops, Long::sum);
  }

  void addLeftOut(int partition, long drops) {
    leftOutByPartition.merge(partition, drops, Long::sum);
  }

  Map<Integer, Long> dropCounts() {
    return Map.copyOf(dropsByPartition);
  }

  void writeShare(DataOutput out) throws IOException {
    out.writeInt(dropsByPartition.size());
    for (Map.Entry<Integer, Long> drops : dropsByPartition.entrySet()) {
      out.writeInt(drops.getKey());
      out.writeLong(drops.getValue());
      out.writeLong(leftOutByPartition.getOrDefault(drops.getKey(), 0L));
    }
  }

  void readShare(DataInput in) throws IOException {
    for (int left = in.readInt(); left > 0; left--) {
      int partition = in.readInt();
      addDrops(partition, in.readLong());
      addLeftOut(partition, in.readLong());
    }
  }

  void report(Set<Integer> partitions, VerificationErrors errors) {
    var unaccounted = new TreeSet<>(only.isEmpty() ? partitions : only);
    unaccounted.addAll(dropsByPartition.keySet());
    unaccounted.removeAll(missing);
    for (int partition : plan.coverage().partitions()) {
      List<Coverage.Entry> shards = plan.coverage().entriesOf(partition);
      long drops = shards.stream().mapToLong(Coverage.Entry::drops).sum();
      reportTree(shards, errors);
      long seen = dropsByPartition.getOrDefault(partition, 0L);
      unaccounted.remove(partition);
      errors.require(
          !missing.contains(partition), "partition %s is both covered and missing", partition);
      errors.require(seen == drops, "partition %s has %s drops, not %s", partition, seen, drops);
      errors.require(isInScope(partition), "partition %s is outside the plan's scope", partition);
      long leftOut = leftOutByPartition.getOrDefault(partition, 0L);
      long stated = plan.leftOut().getOrDefault(partition, 0L);
      errors.require(
          plan.coverage().versionOf(partition) > 0 || seen + leftOut == 0,
          "partition %s has drops, so it is not at version 0",
          partition);
      errors.require(
          leftOut == stated,
          "partition %s has %s drops left out, not %s",
          partition,
          leftOut,
          stated);
    }
    errors.require(
        plan.coverage().partitions().containsAll(plan.leftOut().keySet()),
        "drops are said to be left out of the partitions %s, which are not all covered",
        plan.leftOut().keySet());
    errors.require(
        missing.isEmpty() || plan.question().allowPartial(),
        "the partitions %s are missing, but the question allows no partial plan",
        plan.missing());
    errors.require(
        missing.size() == plan.missing().size()
            && missing.stream().allMatch(partition -> partition >= 0 && isInScope(partition)),
        "the missing partitions %s are not different partitions of the plan's scope",
        plan.missing());
    unaccounted.forEach(partition ->
        errors.require(false, "partition %s is neither covered nor listed as missing", partition));
  }

  /// A shard can have drops only once its parent is sealed, which is a version.
  private void reportTree(List<Coverage.Entry> shards, VerificationErrors errors) {
    for (Coverage.Entry entry : shards) {
      int number = entry.shard().number();
      if (number > 0 && entry.drops() > 0) {
        var parent = new ShardId(entry.partition(), (number - 1) / 2);
        errors.require(
            entry.version() > 0 && plan.coverage().versionOf(parent) > 0,
            "partition %s has drops, so neither it nor its parent is at version 0",
            entry.shard());
      }
    }
  }

  private boolean isInScope(int partition) {
    return only.isEmpty() || only.contains(partition);
  }
}
