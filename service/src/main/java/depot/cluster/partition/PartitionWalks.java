package depot.cluster.partition;

import depot.cluster.catalog.Topology;
import depot.cluster.partition.PartitionReply.Kind;
import depot.cluster.partition.ShardWalk.StoppedException;
import depot.geometry.Days;
import depot.load.Load;
import depot.plan.ShardId;
import depot.store.UnfinishedWalks;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/// Brings the shards of a partition into agreement, from any node. Each call is safe to repeat, and
/// does nothing in a partition of one shard.
public final class PartitionWalks {
  private static final PartitionReply DONE = PartitionReply.of(List.of());

  /// Whether an erasure or an expiry was under way during a reading.
  public enum Overlap {
    NONE,
    /// Shard 0 has changed meanwhile.
    POSSIBLE,
    /// Some shard does not answer.
    UNKNOWN
  }

  public interface Reading<E extends Exception> {
    void run() throws E;
  }

  private interface Work {
    /// @param root shard 0's answer to a list of no load
    void run(ShardWalk walk, PartitionReply root) throws StoppedException, InterruptedException;
  }

  private final Topology topology;
  private final LeaderForwarder forwarder;

  PartitionWalks(Topology topology, LeaderForwarder forwarder) {
    this.topology = topology;
    this.forwarder = forwarder;
  }

  /// Ends the erasure and the expiry that shard 0 has begun by now.
  public PartitionReply finish(int partition, Duration timeout) throws InterruptedException {
    return ifSplit(
        partition, timeout, (walk, _) -> new RemovalWalks(walk).finish(ShardId.root(partition)));
  }

  /// Ends the removals so far, and then reads the shards. Every removal begins in shard 0, so none
  /// was under way if that has the same version before the first step and after the last.
  public <E extends Exception> Overlap betweenRemovals(
      int partition, Duration timeout, Reading<E> reading) throws E, InterruptedException {
    var walk = new ShardWalk(topology, forwarder, timeout);
    var pin = new PartitionCommand.Pin(ShardId.root(partition));
    PartitionReply before = walk.submit(pin);
    boolean finished = before.kind() == Kind.DONE && finish(partition, timeout).kind() == Kind.DONE;
    reading.run();
    PartitionReply after = before.kind() == Kind.DONE ? walk.submit(pin) : before;
    if (after.kind() != Kind.DONE) {
      return Overlap.UNKNOWN;
    } else if (after.version() != before.version()) {
      return Overlap.POSSIBLE;
    }
    return finished ? Overlap.NONE : Overlap.UNKNOWN;
  }

  /// Whether shard 0 has an erasure that may not have reached every leaf.
  public boolean isErasing(int partition, Duration timeout)
      throws IOException, InterruptedException {
    var erasing = new boolean[1];
    PartitionReply reply =
        ifSplit(
            partition,
            timeout,
            (walk, _) ->
                erasing[0] =
                    new RemovalWalks(walk)
                        .unfinished(ShardId.root(partition))
                        .erasure()
                        .isPresent());
    if (reply.kind() != Kind.DONE) {
      throw new IOException("partition %s is unavailable: %s".formatted(partition, reply.text()));
    }
    return erasing[0];
  }

  /// After a restore or an accepted loss, which leave shards of different times: ends shard 0's
  /// erasure, takes its expiry to every shard, and counts every load again. Shard 0 may still have
  /// its restore open.
  public PartitionReply recover(int partition, Duration timeout) throws InterruptedException {
    ShardId root = ShardId.root(partition);
    return ifSplit(
        partition,
        timeout,
        (walk, first) -> {
          var removals = new RemovalWalks(walk);
          removals.finish(root);
          // One that is still unfinished has met its limit.
          if (first.drops() != Days.NONE && removals.unfinished(root).expiry() == Days.NONE) {
            var _ =
                removals.expireBelow(root, (int) first.drops(), false, UnfinishedWalks.NO_LIMIT);
          }
          new LoadWalks(walk, root).recount(_ -> true);
        });
  }

  /// Before a shard whose ancestor has lost its seal takes a new lineage; see [ErasureDoubts]. This
  /// may make a version. Returns whether it is known to be done.
  public boolean noteEarlierErasures(ShardId shard, Duration timeout) throws InterruptedException {
    if (!topology.confirmPartitions()) {
      return false;
    }
    var notes = ErasureDoubts.notes(shard, topology.map().growth().erasures().orElse(List.of()));
    return notes.erasures().isEmpty()
        || new ShardWalk(topology, forwarder, timeout).submitBelow(notes).kind() == Kind.DONE;
  }

  /// See [LoadWalks#forgetHashes].
  public PartitionReply forgetHashes(int partition, Map<ShardId, Long> purged, Duration timeout)
      throws InterruptedException {
    return ifSplit(
        partition,
        timeout,
        (walk, _) -> new LoadWalks(walk, ShardId.root(partition)).forgetHashes(purged));
  }

  /// @param unfinished are fenced and counted
  /// @param ended are no longer listed by pins
  PartitionReply advance(int partition, List<Load> unfinished, List<Load> ended, Duration timeout)
      throws InterruptedException {
    var loads = new LoadWalks(new ShardWalk(topology, forwarder, timeout), ShardId.root(partition));
    return ShardWalk.orRefusal(() -> {
      loads.count(unfinished);
      loads.settle(ended);
      return DONE;
    });
  }

  private PartitionReply ifSplit(int partition, Duration timeout, Work work)
      throws InterruptedException {
    var walk = new ShardWalk(topology, forwarder, timeout);
    var probe = new LoadCommand.ListLoads(ShardId.root(partition), PartitionLeaders.NO_LOAD);
    return ShardWalk.orRefusal(() -> {
      PartitionReply root = walk.at(probe);
      if (walk.goesOn(probe, root)) {
        work.run(walk, root);
      }
      return DONE;
    });
  }
}
