package depot.cluster.partition;

import depot.cluster.catalog.CatalogClient;
import depot.cluster.catalog.CatalogMap;
import depot.cluster.catalog.FormatLevels;
import depot.cluster.catalog.GroupAssignment;
import depot.cluster.catalog.MapCache;
import depot.cluster.catalog.MapChange;
import depot.cluster.catalog.Member;
import depot.cluster.partition.PartitionReply.Kind;
import depot.cluster.rpc.Backoff;
import depot.cluster.rpc.Peers;
import depot.cluster.rpc.Timeouts;
import depot.plan.ShardId;
import depot.raft.ReplicaStatus.Phase;
import depot.runtime.PeriodicTask;
import depot.runtime.Threads;
import depot.runtime.Timing;
import depot.search.Deadline;
import depot.shard.ShardState;
import depot.shard.ShardTree;
import depot.shard.WriteRules;
import depot.store.PartitionStore;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Splits the shards that this node leads: it asks the catalog for the children of one that is too
/// large, and seals one whose children are open. The shard takes batches until then, so no write
/// waits. It remembers nothing, and whichever node leads next goes on from the map and the log. See
/// journal/decisions/splitting-partitions.md.
public final class ShardSplitter implements AutoCloseable {
  private static final Logger log = LoggerFactory.getLogger(ShardSplitter.class);
  private static final WriteRules RULES = new WriteRules();

  /// It outlasts the founding of two groups, and the next round begins another.
  private static final Duration ATTEMPT = Duration.ofSeconds(10);

  private final MapCache cache;
  private final CatalogClient catalog;
  private final Peers peers;
  private final PartitionHost host;
  private final long splitAtBytes;
  private final Set<ShardId> busy = ConcurrentHashMap.newKeySet();
  private final PeriodicTask task;

  public ShardSplitter(
      MapCache cache, CatalogClient catalog, Peers peers, PartitionHost host, long splitAtBytes) {
    this.cache = cache;
    this.catalog = catalog;
    this.peers = peers;
    this.host = host;
    this.splitAtBytes = splitAtBytes;
    this.task = new PeriodicTask("splitting", Timing.Membership.RECONCILE_PERIOD, this::round);
  }

  private void round() {
    for (ShardId shard : host.shards()) {
      if (ledStore(shard).filter(store -> isDue(cache.map(), store)).isPresent()
          && busy.add(shard)) {
        Threads.virtual("splitting-" + shard.code())
            .start(() -> {
              try {
                split(shard);
              } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
              } finally {
                host.leaders().overdueSeals().end(shard);
                busy.remove(shard);
              }
            });
      }
    }
  }

  private Optional<PartitionStore> ledStore(ShardId shard) {
    return host.find(shard)
        .filter(here -> here.replica().status().phase() == Phase.LEADING)
        .flatMap(here -> here.machine().store());
  }

  /// A child that has had no batch gains nothing by a split, however large removals have made it.
  private boolean isDue(CatalogMap map, PartitionStore store) {
    ShardId shard = store.shard();
    if (store.isSealed()
        || map.formatLevel() < FormatLevels.RELEASE_0_4
        || !map.isOpen(map.groupOf(shard))) {
      return false;
    }
    return map.splitOf(shard).isPresent()
        || (map.splitsLeft() > 0
            && shard.mayHaveChildren()
            && store.bytes() >= splitAtBytes
            && (shard.isRoot() || store.shardState().lineage().isPresent()));
  }

  private void split(ShardId shard) throws InterruptedException {
    Deadline deadline = Timeouts.after(ATTEMPT);
    Optional<PartitionStore> led = ledStore(shard);
    if (led.isEmpty() || !takesBatches(led.get())) {
      return;
    }
    PartitionStore store = led.get();
    if (!treeOf(shard).isSplit(shard.number())) {
      host.leaders().overdueSeals().beginOpening(shard);
    }
    if (cache.map().splitOf(shard).isEmpty()
        && RULES.maySplit(treeOf(shard), shard.number(), store.shardState())) {
      long bytes = store.bytes();
      log.info("partition {} has {} bytes: asking for its children", shard, bytes);
      var step =
          new MapChange.SplitShards.Split(
              shard.partition(),
              shard.number(),
              ThreadLocalRandom.current().nextLong(),
              bytes,
              splitAtBytes);
      catalog.change(new MapChange.SplitShards(List.of(step)), Timing.Membership.BACKGROUND_COMMIT);
    }
    if (awaitChildren(shard, deadline)) {
      seal(store, deadline);
    }
  }

  /// Whether batches reach it. None does during a restore, whose shards must stay as they are.
  private boolean takesBatches(PartitionStore store) {
    for (ShardId at = store.shard(); !at.isRoot(); at = at.parent()) {
      if (host.leaders().stateOf(at.parent()).filter(ShardState::isSealed).isEmpty()) {
        return false;
      }
    }
    return store.openLoads().stream().noneMatch(load -> load.manifest().restore());
  }

  /// Gossip would take seconds on a large cluster, so it asks the nodes that know first.
  private boolean awaitChildren(ShardId shard, Deadline deadline) throws InterruptedException {
    Backoff backoff = peers.detector().backoff();
    while (!treeOf(shard).isSplit(shard.number())) {
      if (cache.map().splitOf(shard).isEmpty() || !backoff.await(deadline)) {
        return false;
      }
      for (ShardId child : shard.children()) {
        Optional<GroupAssignment> group = cache.map().assignment(cache.map().groupOf(child));
        if (group.isEmpty()) {
          cache.doubt();
        } else if (!group.get().founded()) {
          peers.detector().unsuspected(group.get().hosts()).forEach(cache::exchangeWith);
        }
      }
    }
    return true;
  }

  /// From the seal on, writes need both children, so each must first commit an entry. And a seal is
  /// for ever, so its split must be in the catalog's own map, and not only in one that the catalog
  /// has forgotten.
  private void seal(PartitionStore store, Deadline deadline) throws InterruptedException {
    ShardId shard = store.shard();
    for (ShardId child : shard.children()) {
      cache.map().replicasOf(child).stream()
          .map(Member::id)
          .filter(node -> !peers.detector().isSuspected(node))
          .forEach(cache::exchangeWith);
      var probe = new LoadCommand.ListLoads(child, PartitionLeaders.NO_LOAD);
      if (host.leaders().submitDespiteBusy(probe, deadline).kind() != Kind.DONE) {
        return;
      }
    }
    // A node that one of them sends on to a child learns its place from that one.
    peers
        .detector()
        .unsuspected(cache.map().replicasOf(shard).stream().map(Member::id).toList())
        .forEach(cache::exchangeWith);
    if (!cache.confirmPartitions()) {
      return;
    }
    ShardTree tree = treeOf(shard);
    ShardTree.Split split = tree.splitByParent().get(shard.number());
    if (split != null
        && RULES.maySeal(tree, shard.number(), store.shardState())
        && host.leaders().seal(shard, split.id(), Timing.Membership.BACKGROUND_COMMIT).kind()
            == Kind.DONE) {
      log.info("partition {} is sealed at {} bytes", shard, store.bytes());
    }
  }

  private ShardTree treeOf(ShardId shard) {
    return cache.map().tree(shard.partition());
  }

  @Override
  public void close() {
    task.close();
  }
}
