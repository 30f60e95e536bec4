package depot.cluster.membership;

import depot.cluster.catalog.CatalogMap;
import depot.cluster.catalog.MapCache;
import depot.cluster.catalog.Member;
import depot.cluster.rpc.GroupId;
import depot.cluster.rpc.RpcEndpoint;
import depot.cluster.rpc.RpcMethod;
import depot.cluster.rpc.RpcTransport;
import depot.cluster.rpc.Timeouts;
import depot.plan.OpenLoad;
import depot.plan.ShardId;
import depot.raft.Replica;
import depot.runtime.Threads;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Finds the open loads of partitions whose replicas wait to start, as after a power cut. Those
/// have applied nothing, so each replays its log once, when a status first asks.
final class StoredLoadSurvey {
  private static final Logger log = LoggerFactory.getLogger(StoredLoadSurvey.class);

  /// Returns those of the partitions that have been read so far.
  private static final RpcMethod<int[], StoredLoads[]> READ =
      RpcMethod.of("node.stored-loads", int[].class, StoredLoads[].class);

  private static final Duration REPLAY_WAIT = Timeouts.CALL.dividedBy(2);

  private static final Comparator<Log> BY_LENGTH =
      Comparator.comparingLong((Log it) -> it.loads().version())
          .thenComparingLong(it -> it.loads().lastIndex());

  /// What one replica has.
  private record Log(NodeReport.Held replica, StoredLoads loads) {
    static Log appliedBy(int partition, NodeReport.Held replica) {
      PartitionLifecycle.Contents contents = replica.contents().orElseThrow();
      long index = replica.status().appliedIndex();
      return new Log(
          replica, new StoredLoads(partition, contents.version(), index, contents.openLoads()));
    }

    long term() {
      return replica.status().term();
    }
  }

  private final RpcTransport transport;
  private final MapCache cache;
  private final LocalReplicas replicas;
  private final PartitionLifecycle partitions;
  private final Map<Replica, StoredLoads> replayed = new ConcurrentHashMap<>();

  /// One log at a time, so that the recovery keeps the other cores.
  private final Lock replaying = new ReentrantLock();

  StoredLoadSurvey(
      RpcTransport transport,
      MapCache cache,
      LocalReplicas replicas,
      PartitionLifecycle partitions) {
    this.cache = cache;
    this.transport = transport;
    this.replicas = replicas;
    this.partitions = partitions;
    transport.serve(READ, (wanted, _) -> own(wanted));
  }

  /// The open loads of each partition that has no leader, and a waiting replica that has answered.
  Map<Integer, List<OpenLoad>> run(
      CatalogMap map, ReplicaCopies copies, Function<Member, RpcEndpoint> endpoints) {
    return choose(
        BoundedFanOut.map(
                map.members(),
                node -> Map.entry(node.id(), ask(endpoints.apply(node), waitingOn(node, copies))))
            .stream()
            .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue)),
        copies);
  }

  /// The longest log may be a deposed leader's, whose end was never committed. And a replica may be
  /// behind in the latest term. So the loads of both count: of the longest log, and of the longest
  /// among the replicas in that term.
  static Map<Integer, List<OpenLoad>> choose(
      Map<String, List<StoredLoads>> byNode, ReplicaCopies copies) {
    var logs = new TreeMap<Integer, List<Log>>();
    byNode.forEach((node, all) ->
        all.forEach(loads ->
            logs.computeIfAbsent(loads.partition(), _ -> new ArrayList<>())
                .add(
                    new Log(
                        copies
                            .held(copies.groupOf(ShardId.root(loads.partition())), node)
                            .orElseThrow(),
                        loads))));
    var chosen = new TreeMap<Integer, List<OpenLoad>>();
    logs.forEach((partition, ofPartition) -> {
      copies
          .furthestApplied(copies.groupOf(ShardId.root(partition)))
          .map(held -> Log.appliedBy(partition, held))
          .ifPresent(ofPartition::add);
      var byId = new LinkedHashMap<String, OpenLoad>();
      Stream.of(Comparator.comparingLong(Log::term).thenComparing(BY_LENGTH), BY_LENGTH)
          .flatMap(order -> Collections.max(ofPartition, order).loads().openLoads().stream())
          .forEach(load -> byId.putIfAbsent(load.id(), load));
      chosen.put(partition, List.copyOf(byId.values()));
    });
    return chosen;
  }

  private static int[] waitingOn(Member node, ReplicaCopies copies) {
    return copies.report(node.id()).stream()
        .flatMap(report -> report.replicas().stream())
        .filter(held -> held.contents().isEmpty())
        .map(NodeReport.Held::group)
        .filter(group ->
            !group.isCatalog()
                && ShardId.ofCode(group.number()).isRoot()
                && copies.leader(group).isEmpty())
        .mapToInt(GroupId::number)
        .toArray();
  }

  private List<StoredLoads> ask(RpcEndpoint node, int[] wanted) {
    return wanted.length == 0
        ? List.of()
        : transport.tryCall(node, READ, wanted, Timeouts.CALL).map(List::of).orElse(List.of());
  }

  private StoredLoads[] own(int[] numbers) throws InterruptedException {
    List<GroupId> wanted = IntStream.of(numbers).mapToObj(GroupId::of).toList();
    Thread reader = Threads.daemon("replaying-loads").start(() -> replay(wanted));
    var _ = reader.join(REPLAY_WAIT);
    return wanted.stream()
        .map(group -> replicas.get(group).map(replayed::get))
        .flatMap(Optional::stream)
        .toArray(StoredLoads[]::new);
  }

  private void replay(List<GroupId> wanted) {
    if (!replaying.tryLock()) {
      return;
    }
    try {
      replayed.keySet().retainAll(replicas.all().values());
      for (GroupId group : wanted) {
        cache
            .map()
            .shardOf(group)
            .ifPresent(shard ->
                replicas
                    .get(group)
                    .filter(replica ->
                        !replayed.containsKey(replica) && partitions.contents(shard).isEmpty())
                    .ifPresent(replica -> replay(shard, replica)));
      }
    } finally {
      replaying.unlock();
    }
  }

  private void replay(ShardId shard, Replica replica) {
    try {
      replayed.put(replica, partitions.storedLoads(shard, replica));
    } catch (IOException | RuntimeException unreadable) {
      // Its own recovery finds out why, and reports that.
      log.debug("The loads of partition {} cannot be read: {}", shard, unreadable.toString());
    }
  }
}
