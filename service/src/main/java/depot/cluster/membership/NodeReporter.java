package depot.cluster.membership;

import depot.cluster.catalog.CatalogMap;
import depot.cluster.catalog.FormatLevels;
import depot.cluster.catalog.GroupAssignment;
import depot.cluster.catalog.MapCache;
import depot.cluster.catalog.Member;
import depot.cluster.catalog.NodeRecord;
import depot.cluster.catalog.NodeRole;
import depot.cluster.rpc.Crowd;
import depot.cluster.rpc.GroupId;
import depot.cluster.rpc.RpcEndpoint;
import depot.cluster.rpc.RpcMethod;
import depot.cluster.rpc.RpcTransport;
import depot.cluster.rpc.Timeouts;
import depot.plan.OpenLoad;
import depot.raft.ReplicaStatus;
import depot.runtime.Release;
import depot.runtime.Threads;
import depot.runtime.Timing;
import depot.search.Deadline;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;

/// Produces this node's report and collects those of others. Reports are sent only on request.
public final class NodeReporter {
  static final RpcMethod<GroupId, OneReplica> REPLICA_STATUS =
      RpcMethod.of("node.replica", GroupId.class, OneReplica.class);

  /// Our clients wait 15 s for a reply.
  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(12);

  record OneReplica(Optional<ReplicaStatus> status) {}

  private final RpcTransport transport;
  private final MapCache cache;
  private final AddressAnnouncements announcements;
  private final LocalReplicas replicas;
  private final PartitionLifecycle partitions;
  private final Path directory;
  private final StatusCollector collector;
  private final StoredLoadSurvey storedLoads;
  private final Map<GroupId, Long> leaderlessSinceNanos = new HashMap<>();
  private volatile List<GroupId> longLeaderless = List.of();
  private volatile List<String> stuckNewcomers = List.of();
  private volatile boolean started;

  NodeReporter(
      RpcTransport transport,
      MapCache cache,
      AddressAnnouncements announcements,
      LocalReplicas replicas,
      PartitionLifecycle partitions,
      Path directory) {
    this.transport = transport;
    this.cache = cache;
    this.announcements = announcements;
    this.replicas = replicas;
    this.partitions = partitions;
    this.directory = directory;
    this.collector =
        new StatusCollector(
            transport, cache.self(), this::usable, Timeouts.SUSPECT_AFTER, this::own);
    this.storedLoads = new StoredLoadSurvey(transport, cache, replicas, partitions);
    transport.serve(REPLICA_STATUS, (group, _) -> new OneReplica(status(group)));
  }

  private Optional<ReplicaStatus> status(GroupId group) {
    return replicas.get(group).map(replica -> replica.status());
  }

  public NodeReport own() {
    // Before the replicas, so that a list that lacks some is never taken for the whole.
    Optional<Boolean> starting = started ? Optional.empty() : Optional.of(true);
    List<NodeReport.Held> held =
        replicas.all().entrySet().stream()
            .map(it ->
                new NodeReport.Held(it.getKey(), it.getValue().status(), contents(it.getKey())))
            .toList();
    return new NodeReport(
        cache.self().machine(),
        Optional.of(partitions.allowedAreaDigest()),
        problem(),
        directory.toFile().getUsableSpace(),
        directory.toFile().getTotalSpace(),
        held,
        Optional.of(Release.VERSION),
        Optional.of(stuckNewcomers).filter(nodes -> !nodes.isEmpty()),
        starting);
  }

  public boolean leadsCatalog() {
    return status(GroupId.CATALOG)
        .filter(it -> it.phase() == ReplicaStatus.Phase.LEADING)
        .isPresent();
  }

  /// The node has started the replicas on its disk.
  void noteStarted() {
    started = true;
  }

  void noteStuckNewcomers(Set<String> nodes) {
    stuckNewcomers = List.copyOf(nodes);
  }

  private Optional<PartitionLifecycle.Contents> contents(GroupId group) {
    return cache.map().shardOf(group).flatMap(partitions::contents);
  }

  /// Why this node is not ready, if it is not. It is ready once it is a member, all its replicas
  /// have caught up and hear from a leader, and it has a sound copy of each of its plans.
  public Optional<String> problem() {
    CatalogMap map = cache.map();
    String self = cache.self().id();
    Optional<NodeRecord> record = map.nodeRecord(self);
    Optional<String> unsupported =
        cache
            .self()
            .formatLevels()
            .objection(map.formatLevel(), self)
            .or(() -> FormatLevels.notServed(map.formatLevel()));
    if (unsupported.isPresent()) {
      return unsupported;
    }
    if (record.isEmpty()) {
      return Optional.of("waiting for the catalog to admit this node");
    }
    if (!record.get().standing().member()) {
      return Optional.of("this node has been declared " + record.get().standing());
    }
    Optional<String> formerMachine = formerMachine();
    if (formerMachine.isPresent()) {
      return Optional.of(
          ("this node has moved from machine %s to %s, and starts no partition until the catalog"
                  + " accepts that. It will not while that puts two replicas of a group on one"
                  + " machine: add a machine, or start this node on one of its own")
              .formatted(formerMachine.get(), cache.self().machine()));
    }
    // Otherwise an upgrade could go on, and raise the level, past a node that was just rolled back.
    if (!record.get().member().formatLevels().equals(cache.self().formatLevels())) {
      return Optional.of("waiting for the catalog to record this node's format levels");
    }
    if (!map.formed()) {
      return Optional.of(
          "the cluster is forming: %s of %s data nodes have joined, and they must span %s machines"
              .formatted(
                  map.nodeRecords().stream().filter(it -> it.member().has(NodeRole.DATA)).count(),
                  map.config().nodesToForm(),
                  map.config().replicas()));
    }
    return map.assignmentsOf(self).stream()
        .filter(group -> group.replicas().contains(self) && group.target().contains(self))
        // Every split would otherwise take six nodes out of a load balancer.
        .filter(group -> !map.isUnopenedChild(group.group()))
        .flatMap(group -> problem(group.group()).stream())
        .findFirst()
        .or(partitions::planProblem);
  }

  /// The machine on which the map has this node, if it runs on another.
  Optional<String> formerMachine() {
    Member self = cache.self();
    return cache
        .map()
        .member(self.id())
        .map(Member::machine)
        .filter(it -> !it.equals(self.machine()));
  }

  private Optional<String> problem(GroupId group) {
    String name = LocalReplicas.name(group);
    Optional<ReplicaStatus> status = status(group);
    if (longLeaderless.contains(group) && status.filter(NodeReporter::lacksLeader).isPresent()) {
      return Optional.of(name + " hears from no leader, so this node may be behind");
    }
    return status.isEmpty()
        ? Optional.of(name + " has not started")
        : status
            .filter(it -> !it.phase().running())
            .map(it -> "%s is %s: %s".formatted(name, ClusterStatus.word(it.phase()), it.detail()));
  }

  /// A replica that runs has caught up once. Only a leader shows that it still keeps up. Call this
  /// about once a second, from one thread.
  void watchLeaders(long nowNanos) {
    List<GroupId> leaderless =
        replicas.all().entrySet().stream()
            .filter(it -> lacksLeader(it.getValue().status()))
            .map(Map.Entry::getKey)
            .toList();
    leaderlessSinceNanos.keySet().retainAll(leaderless);
    long limitNanos = Timing.Replicas.PEER_CHECK_PERIOD.toNanos();
    longLeaderless =
        leaderless.stream()
            .filter(group ->
                nowNanos - leaderlessSinceNanos.computeIfAbsent(group, _ -> nowNanos) >= limitNanos)
            .toList();
  }

  private static boolean lacksLeader(ReplicaStatus status) {
    return status.phase() == ReplicaStatus.Phase.FOLLOWING && status.leader().isEmpty();
  }

  /// Asks every member, and counts the copies that they really have. What cannot be found out
  /// within [#STATUS_TIMEOUT] is listed as a problem.
  public ClusterStatus cluster() {
    return cluster(Timeouts.after(STATUS_TIMEOUT), true);
  }

  /// @param mapMayBeOld whether it may lack shards that were open before the status was asked for
  private ClusterStatus cluster(Deadline limit, boolean mapMayBeOld) {
    CatalogMap map = cache.map();
    // In a crowd this takes as long as the reports. It stands if every group proves to be led.
    Optional<CompletableFuture<ClusterStatus.Records>> early =
        Crowd.isCrowd(map.nodeRecords().size()) && map.formed()
            ? Optional.of(inBackground(() -> records(map, _ -> true, limit)))
            : Optional.empty();
    ReplicaCopies copies = CopySurvey.of(map, this::of);
    Predicate<GroupId> isLed = group -> copies.leader(group).isPresent();
    Map<Integer, List<OpenLoad>> stored = storedLoads.run(map, copies, this::endpointOf);
    Optional<PlanCopies> plans = planCopies(copies, limit);
    ClusterStatus.Records records =
        plans.isEmpty()
            ? ClusterStatus.Records.NOTHING_FOUND
            : early
                .filter(_ -> map.assignments().stream().map(GroupAssignment::group).allMatch(isLed))
                .map(CompletableFuture::join)
                .orElseGet(() -> records(map, isLed, limit));
    // The search for losses brings the map up to date if it meets an unknown seal.
    if (mapMayBeOld && cache.map().openSplits() > map.openSplits()) {
      if (limit.timeLeft().compareTo(STATUS_TIMEOUT.dividedBy(2)) > 0) {
        return cluster(limit, false);
      }
      records =
          new ClusterStatus.Records(
              records.missing(),
              records
                  .failure()
                  .or(() ->
                      Optional.of("the counts lack shards that have just opened; ask again")));
    }
    return ClusterStatus.of(map, copies, plans, records, partitions.clockProblem(), transport::url)
        .withStoredLoads(stored);
  }

  private static <T> CompletableFuture<T> inBackground(Supplier<T> step) {
    return CompletableFuture.supplyAsync(step, Thread::startVirtualThread);
  }

  private static <T> T within(Deadline limit, Callable<T> step) throws IOException {
    try {
      return Threads.awaitAtMost(limit.timeLeft(), IOException.class, step)
          .orElseThrow(() -> new IOException("some nodes did not answer in time"));
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
  }

  private ClusterStatus.Records records(CatalogMap map, Predicate<GroupId> isLed, Deadline limit) {
    if (!cache.isServed()) {
      return new ClusterStatus.Records(List.of(), FormatLevels.notServed(map.formatLevel()));
    }
    try {
      return new ClusterStatus.Records(
          within(
              limit,
              () ->
                  partitions.missing(shard ->
                      shard.partition() >= map.partitions() || isLed.test(map.groupOf(shard)))),
          Optional.empty());
    } catch (IOException silent) {
      return new ClusterStatus.Records(
          List.of(), Optional.of("losses cannot be looked for: " + silent.getMessage()));
    }
  }

  private Optional<PlanCopies> planCopies(ReplicaCopies copies, Deadline limit) {
    try {
      return copies.leader(GroupId.CATALOG).isPresent()
          ? Optional.of(within(limit, () -> partitions.countPlanCopies(copies.answering())))
          : Optional.empty();
    } catch (IOException catalogSilent) {
      return Optional.empty();
    }
  }

  /// Those of the nodes that do not answer.
  List<Member> silent(List<Member> nodes) {
    Set<String> answering = of(nodes).keySet();
    return nodes.stream().filter(node -> !answering.contains(node.id())).toList();
  }

  /// The reports of those that answer, by name.
  Map<String, NodeReport> of(List<Member> nodes) {
    return of(nodes, Timeouts.CALL);
  }

  private Map<String, NodeReport> of(List<Member> nodes, Duration timeout) {
    return collector.of(nodes.stream().map(announcements::actual).toList(), timeout);
  }

  private List<Member> usable() {
    return cache.map().nodeRecords().stream()
        .filter(NodeRecord::usable)
        .map(record -> announcements.actual(record.member()))
        .toList();
  }

  Optional<NodeReport> of(Member node) {
    return collector.of(announcements.actual(node));
  }

  /// Where to reach a node, even while the catalog cannot record its new address.
  RpcEndpoint endpointOf(Member node) {
    return announcements.endpoint(node);
  }

  /// Empty if the node is silent or does not host the group.
  Optional<ReplicaStatus> of(Member node, GroupId group) {
    return transport
        .tryCall(endpointOf(node), REPLICA_STATUS, group, Timeouts.CALL)
        .flatMap(OneReplica::status);
  }
}
