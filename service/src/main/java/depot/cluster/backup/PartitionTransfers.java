package depot.cluster.backup;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import depot.cluster.catalog.FormatLevels;
import depot.cluster.catalog.Member;
import depot.cluster.catalog.Topology;
import depot.cluster.objectstore.ObjectStore;
import depot.cluster.partition.Marks;
import depot.cluster.partition.PartitionHost;
import depot.cluster.partition.PartitionImages;
import depot.cluster.partition.PartitionReply;
import depot.cluster.partition.PartitionRestores;
import depot.cluster.rpc.GroupId;
import depot.cluster.rpc.Peers;
import depot.cluster.rpc.ReplicaSelector;
import depot.cluster.rpc.RpcMethod;
import depot.cluster.rpc.Timeouts;
import depot.plan.ShardId;
import depot.runtime.Timing;
import depot.store.ImageChunk;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.SplittableRandom;

/// Moves shards to and from the store, each on one of its replicas' nodes, and on another if that
/// one fails. From any node.
final class PartitionTransfers {
  private static final RpcMethod<Upload, TaskState> UPLOAD =
      RpcMethod.of("backup.upload", Upload.class, TaskState.class);
  private static final RpcMethod<Download, TaskState> DOWNLOAD =
      RpcMethod.of("backup.download", Download.class, TaskState.class);

  /// The reply is -1 if the replica has not reached the mark's version.
  private static final RpcMethod<Marks.Mark, Long> LAST_REMOVAL =
      RpcMethod.of("backup.last-removal", Marks.Mark.class, Long.class);

  private static final RpcMethod<Integer, Long> RETRACTED_LOADS =
      RpcMethod.of("backup.retracted-loads", Integer.class, Long.class);

  /// The reply is -1 unless the node leads the partition.
  private static final RpcMethod<ShardId, Long> READ_INDEX =
      RpcMethod.of("backup.read-index", ShardId.class, Long.class);

  private static final RpcMethod<Claim, Boolean> LACKS_CLAIM =
      RpcMethod.of("backup.lacks-claim", Claim.class, Boolean.class);

  private static final RpcMethod<Marks.Mark, Boolean> HAS_PARTED =
      RpcMethod.of("backup.has-parted", Marks.Mark.class, Boolean.class);

  private static final String BEHIND = "its replica is behind, or does not run";

  /// @param pinned the image descends from it
  /// @param logIndex the image has the log up to here, since a change of a load may make no version
  record Upload(
      Claim claim,
      Marks.Mark pinned,
      Optional<StoredPartition> earlier,
      @JsonInclude(JsonInclude.Include.NON_ABSENT) Optional<Long> logIndex) {}

  /// @param image of that shard alone
  record Download(
      @JsonProperty("partition") ShardId shard, String restoreId, StoredPartition image) {}

  private final String identity;
  private final Topology topology;
  private final Peers peers;
  private final PartitionImages images;
  private final PartitionRestores restores;

  PartitionTransfers(
      String identity,
      Topology topology,
      Peers peers,
      PartitionHost partitions,
      Optional<ObjectStore> store) {
    this.identity = identity;
    this.topology = topology;
    this.peers = peers;
    images = partitions.images();
    restores = partitions.restores();
    peers.serve(LACKS_CLAIM, (claim, _) -> store.isPresent() && !claim.isIn(store.get()));
    peers.serve(RETRACTED_LOADS, (partition, _) -> images.retractedLoads(ShardId.root(partition)));
    peers.serve(HAS_PARTED, (mark, _) -> images.hasPartedFrom(mark));
    peers.serve(
        READ_INDEX, (shard, _) -> images.readIndex(shard, BackupTiming.POLL_TIMEOUT).orElse(-1L));
    var tasks = new PolledTasks("backup-transfer", StoredFile.AT_ONCE);
    peers.serve(
        UPLOAD,
        (request, _) ->
            store.isEmpty()
                ? TaskState.noStore()
                : images.hasApplied(
                        request.pinned().shard(), request.logIndex().orElse(Long.MIN_VALUE))
                    ? tasks.poll(request, task -> uploadHere(store.get(), request, task))
                    : TaskState.of(TaskState.Phase.FAILED, BEHIND));
    peers.serve(
        DOWNLOAD,
        (request, _) ->
            store.isEmpty()
                ? TaskState.noStore()
                : tasks.poll(request, task -> downloadHere(store.get(), request, task)));
    peers.serve(
        LAST_REMOVAL, (mark, _) -> images.lastRemoval(mark.shard(), mark.version()).orElse(-1L));
  }

  /// Checks that no other member of the catalog sees another store. An empty one may be a mount
  /// point.
  void requireShared(Claim claim) throws IOException {
    for (String node : peers.detector().unsuspected(hosts(GroupId.CATALOG, ""))) {
      if (peers.tryCall(node, LACKS_CLAIM, claim, BackupTiming.POLL_TIMEOUT).orElse(false)) {
        throw new IOException(
            "%s does not see what %s writes to the backup store; give every node the same store"
                .formatted(node, topology.self().id()));
      }
    }
  }

  /// The version of a shard's latest removal, or 0. Any one replica may be behind.
  long lastRemoval(ShardId shard) {
    return greatestAmongReplicas(shard, LAST_REMOVAL, new Marks.Mark(shard, 0, 0));
  }

  /// How many loads a partition has retracted.
  long retractedLoads(int partition) {
    return greatestAmongReplicas(ShardId.root(partition), RETRACTED_LOADS, partition);
  }

  private <Q> long greatestAmongReplicas(ShardId shard, RpcMethod<Q, Long> method, Q request) {
    return peers.detector().unsuspected(replicas(shard, "")).stream()
        .flatMap(node -> peers.tryCall(node, method, request, Timeouts.CALL).stream())
        .reduce(0L, Math::max);
  }

  /// Whether the shard is known to have reached the mark's version by another history.
  boolean hasPartedFrom(Marks.Mark mark) {
    return peers
        .select(() -> replicas(mark.shard(), ""))
        .firstAnswer(node -> peers.tryCall(node, HAS_PARTED, mark, Timeouts.CALL))
        .orElse(false);
  }

  StoredPartition upload(Claim claim, Marks.Mark pinned, Optional<StoredPartition> earlier)
      throws IOException, InterruptedException {
    var request = new Upload(claim, pinned, earlier, Optional.of(readIndex(pinned.shard())));
    String preferred = earlier.map(StoredPartition::node).orElse("");
    return run(pinned.shard(), preferred, UPLOAD, request).image().orElseThrow();
  }

  private long readIndex(ShardId shard) throws IOException, InterruptedException {
    for (int round = 0; round < BackupTiming.TRANSFER_ROUNDS; round++) {
      Optional<Long> index =
          peers
              .select(() -> replicas(shard, ""))
              .firstAnswer(node ->
                  peers
                      .tryCall(node, READ_INDEX, shard, BackupTiming.POLL_TIMEOUT)
                      .filter(it -> it >= 0));
      if (index.isPresent()) {
        return index.get();
      }
      topology.doubt();
      Thread.sleep(BackupTiming.RETRY_PAUSE);
    }
    throw new IOException("partition %s has no leader; see 'depot status'".formatted(shard));
  }

  /// Returns once the shard has staged and checked its image.
  void download(Download request) throws IOException, InterruptedException {
    var _ = run(request.shard(), "", DOWNLOAD, request);
  }

  private <Q> TaskState run(
      ShardId shard, String preferred, RpcMethod<Q, TaskState> method, Q request)
      throws IOException, InterruptedException {
    ReplicaSelector selector = peers.select(() -> replicas(shard, preferred));
    String reason = "none of its replicas answers; see 'depot status'";
    for (int round = 0; round < BackupTiming.TRANSFER_ROUNDS; round++) {
      for (String node : selector) {
        Optional<TaskState> state;
        do {
          state = peers.tryCall(node, method, request, BackupTiming.POLL_TIMEOUT);
        } while (state.filter(it -> it.phase() == TaskState.Phase.RUNNING).isPresent());
        if (state.isEmpty()) {
          continue;
        } else if (state.get().phase() == TaskState.Phase.DONE) {
          return state.get();
        } else if (state.get().phase() == TaskState.Phase.REFUSED) {
          throw new BackupRefusedException(
              "partition %s: %s".formatted(shard, state.get().detail()));
        }
        reason = "on %s, %s".formatted(node, state.get().detail());
      }
      topology.doubt();
      Thread.sleep(BackupTiming.RETRY_PAUSE);
    }
    throw new IOException("partition %s: %s".formatted(shard, reason));
  }

  private List<String> replicas(ShardId shard, String preferred) {
    return hosts(topology.map().groupOf(shard), preferred);
  }

  private List<String> hosts(GroupId group, String preferred) {
    var nodes = new ArrayList<>(topology.map().replicas(group).stream().map(Member::id).toList());
    Collections.shuffle(nodes, new SplittableRandom(group.number()));
    nodes.sort(Comparator.comparing(node -> !node.equals(preferred)));
    return nodes;
  }

  private TaskState uploadHere(ObjectStore store, Upload request, PolledTasks.Task task)
      throws IOException {
    request.claim().requireLatest(store);
    StoredPartition.Uploader uploader =
        content -> StoredFile.write(store, request.claim(), content, task::requireCaller);
    return images
        .read(
            request.pinned(),
            image ->
                StoredPartition.of(
                    image, identity, topology.self().id(), request.earlier(), uploader))
        .map(it -> topology.map().formatLevel() >= FormatLevels.RELEASE_0_4 ? it : it.belowLevel7())
        .map(TaskState::done)
        .orElseThrow(() -> new IOException(BEHIND));
  }

  private TaskState downloadHere(ObjectStore store, Download request, PolledTasks.Task task)
      throws IOException, InterruptedException {
    SortedMap<String, StoredPartition.RestoredFile> files =
        request.image().restoredFiles(store, topology.map().space());
    // A file that has been read holds its last block.
    for (var named = files.pollFirstEntry(); named != null; named = files.pollFirstEntry()) {
      ImageChunk.send(
          named.getKey(),
          named.getValue().bytes(),
          named.getValue().content(),
          chunk -> {
            task.requireCaller();
            return requireDone(
                    restores.stage(
                        request.shard(), request.restoreId(), chunk, Timing.CLIENT_COMMIT))
                .drops();
          });
    }
    var _ = requireDone(restores.check(request.shard(), request.restoreId()));
    return TaskState.DONE;
  }

  static PartitionReply requireDone(PartitionReply reply) throws IOException {
    if (reply.kind() == PartitionReply.Kind.REJECTED) {
      throw new BackupRefusedException(reply.text());
    } else if (reply.kind() != PartitionReply.Kind.DONE) {
      throw new IOException(
          "a partition is unavailable: %s. See 'depot status'".formatted(reply.text()));
    }
    return reply;
  }
}
