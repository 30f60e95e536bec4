package depot.cluster.partition;

import depot.cluster.catalog.CatalogClient;
import depot.cluster.catalog.Topology;
import depot.cluster.membership.BoundedFanOut;
import depot.cluster.partition.PartitionReply.Kind;
import depot.cluster.rpc.Timeouts;
import depot.load.Load;
import depot.load.LoadManifest;
import depot.plan.ShardId;
import depot.runtime.Timing;
import depot.shard.ShardState;
import depot.shard.ShardTree;
import depot.store.ImageChunk;
import depot.store.LoadQuery;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;

/// Restores a partition through its shards' logs, whole or not at all, from any node. Every step is
/// safe to repeat, and to run twice at once.
///
/// 1. The caller opens the restore's load in shard 0. Until that is closed, the shard shows no seal
///    and takes no batch. So nothing reaches the others, and none of them splits.
/// 2. [#openShards] opens the backup's tree, and the same load in every child.
/// 3. Each shard's image is [staged][#stage].
/// 4. [#install] checks them all, and then installs shard 0. That entry decides: before it an
///    [abandonment][#abandon] empties every shard, and after it one goes on with the restore.
/// 5. It installs the children, finishes any erasure, recounts the loads, and closes shard 0's
///    load.
///
/// See journal/decisions/backups-of-shards.md.
public record PartitionRestores(Topology topology, PartitionLeaders leaders) {
  private static final PartitionReply DONE = PartitionReply.of(List.of());
  private static final PartitionReply NO_CATALOG =
      PartitionReply.of(Kind.UNKNOWN, "the catalog does not answer");

  /// See [CatalogClient#split].
  public interface Splitter {
    CatalogClient.Outcome split(int partition, ShardTree tree, Duration timeout)
        throws InterruptedException;
  }

  private interface Step {
    PartitionReply on(ShardId shard) throws InterruptedException;
  }

  public PartitionReply openShards(
      int partition, String restoreId, ShardTree tree, Splitter catalog)
      throws InterruptedException {
    if (tree.splitByParent().isEmpty()) {
      return DONE;
    }
    return whileOpen(
        partition,
        restoreId,
        _ ->
            switch (catalog.split(partition, tree, Timing.IMAGE_CHECK)) {
              case CatalogClient.Outcome.Accepted _ -> {
                List<ShardId> children =
                    tree.shards().stream().skip(1).map(it -> new ShardId(partition, it)).toList();
                PartitionReply opened = onEach(children, child -> open(child, restoreId));
                // An abandonment may have ended before it knew of these shards.
                yield whileOpen(partition, restoreId, _ -> opened);
              }
              case CatalogClient.Outcome.Refused(String reason) ->
                  PartitionReply.of(Kind.REJECTED, reason);
              case CatalogClient.Outcome.Unknown _ ->
                  PartitionReply.of(Kind.UNKNOWN, "its shards are still being opened");
            });
  }

  /// A child's load declares no count.
  private PartitionReply open(ShardId child, String restoreId) throws InterruptedException {
    var load = new LoadManifest(restoreId, 0, 1, "0".repeat(64), true);
    return submit(new PartitionCommand.Strict(new LoadCommand.OpenLoad(child, load)));
  }

  /// See [RestoreCommand.StageImage].
  public PartitionReply stage(ShardId shard, String restoreId, ImageChunk chunk, Duration timeout)
      throws InterruptedException {
    return leaders.submitDespiteBusy(
        new RestoreCommand.StageImage(shard, restoreId, chunk), Timeouts.after(timeout));
  }

  /// See [RestoreCommand.CheckImage].
  public PartitionReply check(ShardId shard, String restoreId) throws InterruptedException {
    return readingImage(new RestoreCommand.CheckImage(shard, restoreId), restoreId);
  }

  /// Files that the leader rejects are deleted, so that they can be sent again.
  private PartitionReply readingImage(RestoreCommand command, String restoreId)
      throws InterruptedException {
    PartitionReply reply = leaders.submitDespiteBusy(command, Timeouts.after(Timing.IMAGE_CHECK));
    if (reply.kind() == Kind.REJECTED) {
      // If this fails, the next attempt is rejected too, and tries again.
      var _ = submit(new RestoreCommand.ClearRestore(command.shard(), restoreId, 0));
    }
    return reply;
  }

  /// Returns [Kind#DONE] once the restore has ended, also if it was abandoned.
  public PartitionReply install(int partition, String restoreId) throws InterruptedException {
    return whileOpen(
        partition,
        restoreId,
        root -> {
          var sealed = new ArrayList<ShardId>();
          PartitionReply reply = checkAll(root, restoreId, sealed);
          if (reply.kind() == Kind.DONE) {
            reply = installImage(root, restoreId);
          }
          if (reply.kind() != Kind.DONE || sealed.isEmpty()) {
            return reply;
          }
          // If an abandonment has closed the load, nothing was installed.
          List<ShardId> children = sealed.stream().flatMap(it -> it.children().stream()).toList();
          return whileOpen(
              partition,
              restoreId,
              _ -> finish(root, restoreId, children, child -> installImage(child, restoreId)));
        });
  }

  /// Follows the images' seals down. Each must be of the catalog's split, and each lineage that of
  /// the seals above it.
  ///
  /// @param sealed gets those shards
  private PartitionReply checkAll(ShardId root, String restoreId, List<ShardId> sealed)
      throws InterruptedException {
    Map<ShardId, Long> level = Map.of(root, ShardState.NO_ANCESTORS);
    while (!level.isEmpty()) {
      var states = new ConcurrentHashMap<ShardId, ShardState>();
      List<ShardId> shards = level.keySet().stream().sorted().toList();
      PartitionReply checked =
          onEach(
              shards,
              shard -> {
                PartitionReply reply = check(shard, restoreId);
                states.put(shard, reply.state());
                return reply;
              });
      if (checked.kind() != Kind.DONE) {
        return checked;
      }
      var next = new HashMap<ShardId, Long>();
      for (ShardId shard : shards) {
        ShardState state = Objects.requireNonNull(states.get(shard));
        long lineage = Objects.requireNonNull(level.get(shard));
        if (state.isSealed() && shard.isRoot() && !topology.confirmPartitions()) {
          return NO_CATALOG;
        } else if (state.lineage().orElse(lineage) != lineage || !hasItsSplit(shard, state)) {
          return PartitionReply.of(
              Kind.REJECTED,
              "what partition %s was sent belongs to another tree of shards, so nothing was installed"
                  .formatted(shard));
        }
        state
            .seal()
            .ifPresent(seal -> {
              sealed.add(shard);
              shard.children().forEach(child -> next.put(child, seal.extend(lineage)));
            });
      }
      level = next;
    }
    return DONE;
  }

  private boolean hasItsSplit(ShardId shard, ShardState state) {
    ShardTree.Split split =
        topology.map().tree(shard.partition()).splitByParent().get(shard.number());
    return state.seal().map(seal -> new ShardTree.Split(seal.split()).equals(split)).orElse(true);
  }

  private PartitionReply installImage(ShardId shard, String restoreId) throws InterruptedException {
    return readingImage(new RestoreCommand.InstallImage(shard, restoreId), restoreId);
  }

  /// Once shard 0 has been installed.
  private PartitionReply finish(
      ShardId root, String restoreId, List<ShardId> children, Step install)
      throws InterruptedException {
    PartitionReply reply = onEach(children, install);
    if (reply.kind() == Kind.DONE) {
      reply = leaders.walks().recover(root.partition(), Timing.IMAGE_CHECK);
    }
    return reply.kind() == Kind.DONE
        ? submit(new RestoreCommand.EndRestore(root, restoreId, true))
        : reply;
  }

  /// Ends a restore with the partition empty, or whole if shard 0 has been installed. Its load
  /// there is closed last, so after a failure the restore is still unfinished.
  ///
  /// @param savedDrops see [RestoreCommand.ClearRestore]
  public PartitionReply abandon(int partition, String restoreId, long savedDrops)
      throws InterruptedException {
    var root = ShardId.root(partition);
    if (!topology.confirmPartitions()) {
      return NO_CATALOG;
    }
    List<ShardId> children = childrenOf(partition);
    if (!children.isEmpty()) {
      // No image is installed in a shard that has a version, so this decides.
      PartitionReply reply = submit(new PartitionCommand.Skip(root, 1));
      if (reply.kind() == Kind.DONE) {
        reply = submit(new RestoreCommand.CheckImage(root, restoreId));
      }
      if (reply.kind() == Kind.DONE) {
        return whileOpen(
            partition,
            restoreId,
            _ -> finish(root, restoreId, children, child -> installOrEmpty(child, restoreId)));
      } else if (reply.kind() == Kind.REJECTED) {
        reply = onEach(children, child -> emptyChild(child, restoreId));
      }
      if (reply.kind() != Kind.DONE) {
        return reply;
      }
    }
    return empty(root, restoreId, savedDrops);
  }

  /// Files that have been damaged since their check are a loss of that shard alone.
  private PartitionReply installOrEmpty(ShardId child, String restoreId)
      throws InterruptedException {
    PartitionReply reply = installImage(child, restoreId);
    return reply.kind() == Kind.REJECTED ? emptyChild(child, restoreId) : reply;
  }

  /// The load is opened first, so that no late step can open it afterwards. A child that rejects it
  /// has had other changes, and is no part of the restore.
  private PartitionReply emptyChild(ShardId child, String restoreId) throws InterruptedException {
    PartitionReply opened = open(child, restoreId);
    return switch (opened.kind()) {
      case DONE -> empty(child, restoreId, 0);
      case REJECTED -> DONE;
      default -> opened;
    };
  }

  private PartitionReply empty(ShardId shard, String restoreId, long savedDrops)
      throws InterruptedException {
    PartitionReply cleared = submit(new RestoreCommand.ClearRestore(shard, restoreId, savedDrops));
    return cleared.kind() == Kind.DONE
        ? submit(new RestoreCommand.EndRestore(shard, restoreId, false))
        : cleared;
  }

  /// Runs a step on shard 0 if the restore is open there. If it has ended, so must it in every
  /// child.
  private PartitionReply whileOpen(int partition, String restoreId, Step step)
      throws InterruptedException {
    PartitionReply found = find(ShardId.root(partition), restoreId);
    if (found.kind() != Kind.DONE) {
      return found;
    } else if (found.loads().isEmpty()) {
      return PartitionReply.of(
          Kind.REJECTED, "partition %s has no load '%s'".formatted(partition, restoreId));
    } else if (found.loads().getFirst().isOpen()) {
      return step.on(ShardId.root(partition));
    }
    return onEach(
        childrenOf(partition),
        child -> {
          PartitionReply own = find(child, restoreId);
          return own.loads().stream().anyMatch(Load::isOpen) ? empty(child, restoreId, 0) : own;
        });
  }

  private PartitionReply find(ShardId shard, String restoreId) throws InterruptedException {
    return submit(new LoadCommand.ListLoads(shard, new LoadQuery("", restoreId, "", "")));
  }

  private List<ShardId> childrenOf(int partition) {
    return topology.map().shards(partition).stream().filter(it -> !it.isRoot()).toList();
  }

  private PartitionReply submit(PartitionCommand command) throws InterruptedException {
    return leaders.submitDespiteBusy(command, Timeouts.after(Timing.CLIENT_COMMIT));
  }

  /// The first answer that is not [Kind#DONE], if there is one.
  private static PartitionReply onEach(List<ShardId> shards, Step step) {
    return BoundedFanOut.map(
            shards,
            shard -> {
              try {
                return step.on(shard);
              } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
                return PartitionReply.of(Kind.UNKNOWN, "it was interrupted");
              }
            })
        .stream()
        .filter(reply -> reply.kind() != Kind.DONE)
        .findFirst()
        .orElse(DONE);
  }
}
