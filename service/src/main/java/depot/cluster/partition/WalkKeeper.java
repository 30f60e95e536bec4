package depot.cluster.partition;

import depot.load.Load;
import depot.plan.ShardId;
import depot.raft.ReplicaStatus.Phase;
import depot.runtime.Timing;
import depot.store.PartitionStore;
import depot.store.UnfinishedWalks;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// On the leader of each sealed shard 0: goes on with the walks whose nodes have died, counts the
/// unfinished loads, and ends the listing of the others. One thread calls [#run].
public final class WalkKeeper {
  /// Far longer than the pins of a plan may lie apart. See [depot.load.LoadShares].
  static final Duration LISTING = Duration.ofMinutes(1);

  private static final Logger log = LoggerFactory.getLogger(WalkKeeper.class);

  /// Work that stays as it is, such as an abandoned load, is looked at ever more rarely.
  private static final int MAX_ROUNDS_PER_WALK = 64;

  private record Work(UnfinishedWalks removals, List<Load> unfinished, List<Load> ended) {
    static final Work NONE = new Work(UnfinishedWalks.NONE, List.of(), List.of());
  }

  /// What this node has seen since it began to lead a shard.
  private static final class Watch {
    Work work = Work.NONE;
    int unchangedRounds;
    Map<Load, Long> endedAtNanos = Map.of();
    volatile boolean walking;

    /// Those that a walk has taken as far as they may go: an expiry that has met its limit stays.
    volatile UnfinishedWalks walked = UnfinishedWalks.NONE;
  }

  private final Map<ShardId, HostedPartition> hosted;
  private final PartitionWalks walks;
  private final Duration listing;
  private Map<ShardId, Watch> watches = Map.of();

  /// @param hosted a live view, safe for threads
  WalkKeeper(Map<ShardId, HostedPartition> hosted, PartitionWalks walks, Duration listing) {
    this.hosted = hosted;
    this.walks = walks;
    this.listing = listing;
  }

  public void run() {
    var led = new HashMap<ShardId, Watch>();
    hosted.forEach((shard, here) -> {
      Optional<PartitionStore> store =
          here.machine().store().filter(it -> shard.isRoot() && it.isSealed());
      if (store.isPresent() && here.replica().status().phase() == Phase.LEADING) {
        Watch watch = Optional.ofNullable(watches.get(shard)).orElseGet(Watch::new);
        led.put(shard, watch);
        if (!watch.walking) {
          look(shard.partition(), store.get(), watch);
        }
      }
    });
    watches = led;
  }

  /// The node of a removal ends it within a round, so a new one waits for the next.
  private void look(int partition, PartitionStore store, Watch watch) {
    List<Load> loads = store.unsettledLoads();
    if (loads.stream().anyMatch(load -> load.manifest().restore())) {
      return;
    }
    long now = System.nanoTime();
    var endedAtNanos = new HashMap<Load, Long>();
    loads.stream()
        .filter(load -> !load.isUnfinished())
        .forEach(load -> endedAtNanos.put(load, watch.endedAtNanos.getOrDefault(load, now)));
    watch.endedAtNanos = endedAtNanos;
    var work =
        new Work(
            store.removals().unfinishedWalks(),
            loads.stream().filter(Load::isUnfinished).toList(),
            loads.stream()
                .filter(load -> now - endedAtNanos.getOrDefault(load, now) > listing.toNanos())
                .toList());
    boolean sameRemovals = work.removals().equals(watch.work.removals());
    watch.unchangedRounds = work.equals(watch.work) ? watch.unchangedRounds + 1 : 0;
    watch.work = work;
    boolean removes =
        sameRemovals
            && !work.removals().equals(UnfinishedWalks.NONE)
            && !work.removals().equals(watch.walked);
    boolean counts =
        Integer.bitCount(watch.unchangedRounds) <= 1
            || watch.unchangedRounds % MAX_ROUNDS_PER_WALK == 0;
    if (removes || (counts && !(work.unfinished().isEmpty() && work.ended().isEmpty()))) {
      watch.walking = true;
      Thread.startVirtualThread(() -> walk(partition, work, removes, watch));
    }
  }

  private void walk(int partition, Work work, boolean removes, Watch watch) {
    try {
      PartitionReply reply =
          removes
              ? walks.finish(partition, Timing.CLIENT_COMMIT)
              : walks.advance(partition, work.unfinished(), work.ended(), Timing.CLIENT_COMMIT);
      if (reply.kind() != PartitionReply.Kind.DONE) {
        log.debug("A walk over partition {} is still unfinished: {}", partition, reply.text());
      } else if (removes && work.removals().erasure().isEmpty()) {
        watch.walked = work.removals();
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    } finally {
      watch.walking = false;
    }
  }
}
