package depot.cluster.archive;

import depot.cluster.partition.PartitionHost;
import depot.cluster.partition.PartitionReply;
import depot.cluster.partition.ShardStates;
import depot.cluster.tree.AggregationTree.PinOrder;
import depot.plan.Coverage;
import depot.plan.ShardId;
import depot.query.CoveredResult;
import depot.runtime.Timing;
import depot.shard.CutRules;
import depot.shard.ShardState;
import depot.shard.ShardTree;
import depot.store.BackupReceipt;
import depot.store.Digest;
import depot.store.OffsetSpan;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Function;

/// Makes the shards of a partition agree again, as part of accepting a loss. Each that is sealed
/// gets children, each that has children is sealed, and their descendants take the new lineages. It
/// is safe to repeat. See journal/decisions/cuts-over-shards.md.
record LineageRepair(RecordCheck records, PartitionHost partitions) {

  /// @throws RecordAdministration.SavedTwiceException if any drops would then count twice
  void run(int partition) throws ArchiveUnavailableException, InterruptedException {
    ShardStates states =
        records
            .statesOf(partition)
            .orElseThrow(() -> RecordAdministration.unavailable("partition " + partition));
    ShardTree tree = withLostSplits(partition, states);
    if (tree.splitByParent().isEmpty()) {
      return;
    }
    for (ShardId parent : lostSeals(partition, tree, states)) {
      long split = Objects.requireNonNull(tree.splitByParent().get(parent.number())).id();
      require(
          partitions.leaders().seal(parent, split, Timing.CLIENT_COMMIT).state().isSealed(),
          parent);
    }
    for (int number : brokenLineages(partition, pin(partition)).keySet()) {
      var shard = new ShardId(partition, number);
      require(partitions.leaders().walks().noteEarlierErasures(shard, Timing.CLIENT_COMMIT), shard);
    }
    CoveredResult<ShardStates> cut = pin(partition);
    for (Map.Entry<Integer, Long> broken : brokenLineages(partition, cut).entrySet()) {
      var shard = new ShardId(partition, broken.getKey());
      requireNoneTwice(shard, cut.coverage());
      long compared = cut.coverage().versionOf(shard);
      require(
          partitions
              .leaders()
              .adoptLineage(shard, compared, broken.getValue(), Timing.CLIENT_COMMIT),
          shard);
    }
    PartitionReply walked = partitions.leaders().walks().recover(partition, Timing.CLIENT_COMMIT);
    require(walked.kind() == PartitionReply.Kind.DONE, ShardId.root(partition));
  }

  private static Map<Integer, Long> brokenLineages(int partition, CoveredResult<ShardStates> cut) {
    return CutRules.brokenLineages(cut.result().pinsOf(partition, cut.coverage()));
  }

  /// A split that the catalog has lost opens again under the seal's id, with empty children.
  private ShardTree withLostSplits(int partition, ShardStates states)
      throws ArchiveUnavailableException, InterruptedException {
    ShardTree known = records.map().tree(partition);
    ShardTree all = known;
    for (ShardId shard : states.byShard().keySet()) {
      ShardState.Seal seal = states.get(shard).seal().orElse(null);
      if (seal != null && !known.isSplit(shard.number())) {
        all = all.with(shard.number(), new ShardTree.Split(seal.split()));
      }
    }
    require(
        all.equals(known)
            || records.chain().catalog().openSplits(partition, all, Timing.CLIENT_COMMIT),
        ShardId.root(partition));
    return all;
  }

  private static List<ShardId> lostSeals(int partition, ShardTree tree, ShardStates states) {
    return tree.splitByParent().keySet().stream()
        .map(number -> new ShardId(partition, number))
        .filter(parent -> !states.get(parent).isSealed())
        .toList();
  }

  private CoveredResult<ShardStates> pin(int partition) throws ArchiveUnavailableException {
    return records
        .pinPartition(partition, PinOrder.ROOT_FIRST_DESPITE_LOSSES, Timing.CLIENT_COMMIT)
        .orElseThrow(() -> RecordAdministration.unavailable("partition " + partition));
  }

  /// A store cannot tell one batch's drops from another's, so neither copy can be given up.
  private void requireNoneTwice(ShardId shard, Coverage cut) throws ArchiveUnavailableException {
    var own = new TreeSet<Digest>();
    forEachReceipt(
        shard,
        after -> partitions.exporter().receipts(shard, cut.versionOf(shard), after),
        it -> own.add(it.batch().id()));
    for (ShardId below = shard; !below.isRoot(); below = below.parent()) {
      ShardId above = below.parent();
      var twice = new ArrayList<BackupReceipt>();
      forEachReceipt(
          above,
          after -> partitions.exporter().sealedReceipts(above, cut.versionOf(above), after),
          it -> {
            if (it.mayBeOfBatch() && OffsetSpan.collidesWithAny(it.batch().id(), own)) {
              twice.add(it);
            }
          });
      if (!twice.isEmpty()) {
        throw new RecordAdministration.SavedTwiceException(
            "in partition %s, shard %s lost its seal, and then saved %s drops that shard %s has too. They would count twice, so the loss was not accepted. Restore a backup into a new cluster, and send the later batches again"
                .formatted(
                    shard.partition(),
                    above.number(),
                    twice.stream().mapToLong(BackupReceipt::drops).sum(),
                    shard.number()));
      }
    }
  }

  private static void forEachReceipt(
      ShardId shard,
      Function<Optional<Digest>, Optional<byte[]>> pages,
      Consumer<BackupReceipt> action)
      throws ArchiveUnavailableException {
    Optional<Digest> after = Optional.empty();
    do {
      byte[] bytes =
          pages
              .apply(after)
              .orElseThrow(() -> RecordAdministration.unavailable("partition " + shard));
      List<BackupReceipt> page = BackupReceipt.decode(ByteBuffer.wrap(bytes));
      page.forEach(action);
      after = page.isEmpty() ? Optional.empty() : Optional.of(page.getLast().batch().id());
    } while (after.isPresent());
  }

  private static void require(boolean done, ShardId shard) throws ArchiveUnavailableException {
    if (!done) {
      throw RecordAdministration.unavailable("partition " + shard);
    }
  }
}
