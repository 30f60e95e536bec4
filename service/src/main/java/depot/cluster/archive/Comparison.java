package depot.cluster.archive;

import depot.cluster.membership.MissingPartitions;
import depot.cluster.partition.Marks;
import depot.cluster.partition.Marks.Mark;
import depot.plan.Coverage;
import depot.plan.OpenLoad;
import depot.plan.ShardId;
import depot.store.RestoreId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;

/// How some partitions stand against the catalog's [PartitionRecords].
///
/// @param compared the versions of those that answered
/// @param lacking the marks from which they do not descend
public record Comparison(PartitionRecords.Snapshot records, Coverage compared, Marks lacking) {
  private static final int MAX_NAMED_PARTITIONS = 10;

  /// The catalog lists a restore's partitions before it opens any. A partition's own open load
  /// covers a restore that the catalog was not told of, as by a client of release 0.1.0.
  SortedSet<Integer> restoring() {
    var restoring = new TreeSet<>(records.restoring());
    openRestores().forEach(load -> restoring.add(load.holder().partition()));
    return restoring;
  }

  List<OpenLoad> openRestores() {
    return compared.openLoads().stream().filter(load -> RestoreId.matches(load.id())).toList();
  }

  /// The partitions that no plan may cover.
  SortedSet<Integer> missing() {
    SortedSet<Integer> missing = restoring();
    missing.addAll(lacking.partitions());
    return missing;
  }

  /// A mark that nothing descends from, for each shard that has lost changes and has none yet. A
  /// restore has yet to reach the versions of its plans.
  Marks unnotedLosses() {
    var losses = new TreeMap<ShardId, Mark>();
    lacking.list().stream()
        .filter(it -> it.digest() != Mark.ANY_DIGEST)
        .forEach(it -> losses.put(it.shard(), Mark.ofLoss(it.shard(), 0, it.digest())));
    lacking.list().stream().filter(Mark::standsForLoss).map(Mark::shard).forEach(losses::remove);
    SortedSet<Integer> restoring = restoring();
    losses.keySet().removeIf(shard -> restoring.contains(shard.partition()));
    return new Marks(List.copyOf(losses.values()));
  }

  /// The same, as if these partitions had not answered.
  Comparison without(Set<Integer> partitions) {
    SortedSet<Integer> rest = compared.partitions();
    return rest.removeAll(partitions)
        ? new Comparison(records, compared.restrictedTo(rest), lacking)
        : this;
  }

  /// The versions that a plan may cover.
  Coverage sound() {
    SortedSet<Integer> sound = compared.partitions();
    sound.removeAll(missing());
    return compared.restrictedTo(sound);
  }

  /// Records those of the sound versions that are not their shards' only marks yet.
  RecordCommand.Advance advance() {
    Coverage sound = sound();
    Map<ShardId, List<Mark>> recorded =
        records.marks().list().stream().collect(Collectors.groupingBy(Mark::shard));
    return new RecordCommand.Advance(
        records.serial(),
        new Marks(
            Marks.of(sound).list().stream()
                .filter(it -> it.version() > 0 && !List.of(it).equals(recorded.get(it.shard())))
                .toList()));
  }

  /// Why those of some partitions are missing that are.
  public List<MissingPartitions> causesAmong(Set<Integer> partitions) {
    var causes = new ArrayList<MissingPartitions>();
    Marks lost = lacking.restrictedTo(partitions);
    if (!lost.list().isEmpty()) {
      Mark example =
          lost.list().stream()
              .filter(it -> it.equals(Mark.ofAbandonedRestore(it.partition())))
              .findFirst()
              .or(() -> lost.list().stream().filter(it -> it.version() > 0).findFirst())
              .orElse(lost.list().getFirst());
      causes.add(
          new MissingPartitions(
              MissingPartitions.Cause.LOSS,
              List.copyOf(lost.partitions()),
              ("saved changes were lost in partitions %s: %s. Accept the"
                      + " loss with 'depot admin accept-loss', and send their batches and removals"
                      + " again")
                  .formatted(named(lost.partitions()), describeLacking(example))));
    }
    List<Integer> restoring = restoring().stream().filter(partitions::contains).toList();
    if (!restoring.isEmpty()) {
      causes.add(
          new MissingPartitions(
              MissingPartitions.Cause.RESTORE,
              restoring,
              ("a restore has not finished partitions %s, and any scheduled plan waits for it. If it"
                      + " was interrupted, run 'depot restore --resume' or 'depot backups restore',"
                      + " or give it up with 'depot admin abandon-restore'")
                  .formatted(named(restoring))));
    }
    return causes;
  }

  private String describeLacking(Mark mark) {
    if (mark.equals(Mark.ofAbandonedRestore(mark.partition()))) {
      return "the restore of partition %s was abandoned".formatted(mark.partition());
    } else if (mark.standsForLoss() && !mark.shard().isRoot()) {
      return "shard %s of partition %s, an ancestor of it or the catalog went on from a replica that was behind"
          .formatted(mark.shard().number(), mark.partition());
    } else if (mark.standsForLoss()) {
      return "partition %s went on from a replica that was behind".formatted(mark.shard());
    }
    return "version %s of partition %s %s"
        .formatted(
            mark.version(),
            mark.shard(),
            compared.versionOf(mark.shard()) < mark.version()
                ? "is gone"
                : "has been used again, for other changes");
  }

  private static String named(Collection<Integer> partitions) {
    int more = partitions.size() - MAX_NAMED_PARTITIONS;
    return partitions.stream().limit(MAX_NAMED_PARTITIONS).toList()
        + (more > 0 ? " and %s more".formatted(more) : "");
  }
}
