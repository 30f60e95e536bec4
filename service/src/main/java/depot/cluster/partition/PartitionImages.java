package depot.cluster.partition;

import depot.cluster.rpc.Timeouts;
import depot.plan.ShardId;
import depot.raft.RaftReply;
import depot.raft.Replica;
import depot.raft.ReplicaStatus;
import depot.store.PartitionImage;
import depot.store.PartitionStore;
import depot.store.RestoreGap;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/// Whole shards as files, for backups, read from this node's replicas. [PartitionRestores] brings
/// them back.
public final class PartitionImages {
  public interface Reader<R> {
    R read(PartitionImage image) throws IOException;
  }

  /// A follower hears of a commit within a tenth of a second.
  private static final Duration LOOK_PAUSE = Duration.ofMillis(20);

  private static final int MAX_LOOKS = 100;

  private final PartitionLeaders leaders;
  private final Function<ShardId, Optional<HostedPartition>> local;

  PartitionImages(PartitionLeaders leaders, Function<ShardId, Optional<HostedPartition>> local) {
    this.leaders = leaders;
    this.local = local;
  }

  /// Reads the current version of this node's replica. Empty unless that is sound, and descends
  /// from the mark.
  public <R> Optional<R> read(Marks.Mark mark, Reader<R> reader) {
    return local
        .apply(mark.shard())
        .flatMap(here ->
            here.use(
                mark.version(),
                store -> {
                  if (store.isRestoring()
                      || !store.digestAt(mark.version()).equals(Optional.of(mark.digest()))) {
                    return Optional.empty();
                  }
                  try (PartitionImage image = store.image()) {
                    return Optional.of(reader.read(image));
                  }
                }));
  }

  /// The version of the latest removal in this node's replica, or 0. Empty unless that has reached
  /// the version given.
  public Optional<Long> lastRemoval(ShardId shard, long version) {
    return local
        .apply(shard)
        .flatMap(here ->
            here.use(
                version,
                store ->
                    store.version() < version
                        ? Optional.empty()
                        : Optional.of(store.lastRemoval())));
  }

  /// See [StorePurges#lastUnrecordedExpiry]. Of this node's replica.
  public Optional<Long> lastUnrecordedExpiry(ShardId shard, long version) {
    return local
        .apply(shard)
        .flatMap(here -> here.use(version, store -> store.purges().lastUnrecordedExpiry(version)));
  }

  /// How many loads this node's replica has retracted; 0 if it does not run.
  public long retractedLoads(ShardId shard) {
    return local
        .apply(shard)
        .flatMap(here -> here.machine().store())
        .map(PartitionStore::retractedLoads)
        .orElse(0L);
  }

  /// On the partition's leader: an index of its log with every command acknowledged so far.
  public Optional<Long> readIndex(ShardId shard, Duration timeout) {
    return local
        .apply(shard)
        .map(HostedPartition::replica)
        .filter(replica -> replica.status().phase() == ReplicaStatus.Phase.LEADING)
        .filter(replica -> replica.submit(new byte[0], timeout).join() instanceof RaftReply.Done)
        .map(Replica::status)
        .filter(status -> status.phase().running())
        .map(ReplicaStatus::appliedIndex);
  }

  /// Whether this node's replica has applied its log up to an index, after a short wait.
  public boolean hasApplied(ShardId shard, long index) throws InterruptedException {
    for (int look = 0; look < MAX_LOOKS; look++) {
      if (local
          .apply(shard)
          .filter(it -> it.replica().status().appliedIndex() >= index)
          .isPresent()) {
        return true;
      }
      Thread.sleep(LOOK_PAUSE);
    }
    return false;
  }

  /// Whether this node's replica has reached the mark's version by another history.
  public boolean hasPartedFrom(Marks.Mark mark) {
    return local
        .apply(mark.shard())
        .flatMap(here -> here.digestAt(mark.version()))
        .filter(digest -> digest != mark.digest())
        .isPresent();
  }

  /// Notes what an abandoned restore has left a partition without. From any node.
  public PartitionReply note(ShardId shard, List<RestoreGap> gaps, Duration timeout)
      throws InterruptedException {
    return leaders.submitDespiteBusy(
        new RemovalCommand.Exempt(shard, gaps.stream().map(RestoreGap::hash).toList()),
        Timeouts.after(timeout));
  }

  /// The answer's `drops` is above 0 if the partition has that note. From any node.
  public PartitionReply findNote(ShardId shard, RestoreGap gap, Duration timeout)
      throws InterruptedException {
    return leaders.submitDespiteBusy(
        new RemovalCommand.ReadErasureScope(shard, gap.key()), Timeouts.after(timeout));
  }
}
