package depot.cluster;

import depot.cluster.catalog.ClusterMap;
import depot.cluster.catalog.FormatLevels;
import depot.cluster.catalog.Member;
import depot.cluster.catalog.NodeRole;
import depot.cluster.catalog.PartitionGrowth;
import depot.cluster.catalog.Topology;
import depot.cluster.rpc.GroupId;
import depot.cluster.rpc.Peers;
import depot.cluster.rpc.RpcEndpoint;
import depot.cluster.rpc.RpcException;
import depot.cluster.rpc.RpcTransport;
import depot.cluster.rpc.Timeouts;
import depot.geometry.Space;
import depot.search.Deadline;
import depot.shard.ShardTree;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;

/// Nodes `n0`, `n1`... in one process, each on its own machine; the first three are planners.
/// Partition p is on nodes p, p + 1 and p + 2, wrapping round.
public final class FakeNetwork implements ClusterMap {
  public record Sent(String from, String to, String method) {}

  public final Queue<Sent> sent = new ConcurrentLinkedQueue<>();
  public final Queue<Sent> answered = new ConcurrentLinkedQueue<>();
  public final Set<String> dead = ConcurrentHashMap.newKeySet();
  public final Set<String> draining = ConcurrentHashMap.newKeySet();

  /// Addresses that their nodes have left.
  public final Set<RpcEndpoint> formerEndpoints = ConcurrentHashMap.newKeySet();

  /// No longer members, though the map still knows them.
  public final Set<String> removed = ConcurrentHashMap.newKeySet();

  /// Partitions that have no replicas yet.
  public final Set<Integer> unplaced = ConcurrentHashMap.newKeySet();

  /// How often the replicas of those were looked up.
  public final AtomicInteger unplacedLookups = new AtomicInteger();

  /// Calls to these wait, and are answered if the node wakes in time.
  public final Set<String> paused = ConcurrentHashMap.newKeySet();

  /// Pairs of nodes between which every call is lost.
  public final Set<Set<String>> cutLinks = ConcurrentHashMap.newKeySet();

  public final AtomicInteger exchangesAnswered = new AtomicInteger();

  /// The handlers that are running.
  public final AtomicInteger underWay = new AtomicInteger();

  public final List<PartitionGrowth.ErasureCount> erasures = new CopyOnWriteArrayList<>();

  /// The map shows these once a node has refreshed it.
  public final Map<Integer, ShardTree> treesInCatalog = new ConcurrentHashMap<>();

  public final Map<Integer, ShardTree> trees = new ConcurrentHashMap<>();

  /// That of failure detectors and of callees' deadlines.
  public volatile LongSupplier clock = System::nanoTime;

  private final List<Member> members;
  private volatile int partitions;
  private volatile int partitionsInCatalog;
  private final Map<String, RpcTransport.Handler<byte[], byte[]>> handlers =
      new ConcurrentHashMap<>();
  private volatile int copiesToSave = 2;
  private volatile int formatLevel = FormatLevels.supported().newest();

  public FakeNetwork(int nodes, int partitions) {
    this(nodes, partitions, 1);
  }

  /// The nodes are dealt to zones `z0`, `z1`... in turn.
  public FakeNetwork(int nodes, int partitions, int zones) {
    this(nodes, partitions, zones, 3);
  }

  public FakeNetwork(int nodes, int partitions, int zones, int planners) {
    this(nodes, partitions, zones, planners, _ -> "nowhere");
  }

  public FakeNetwork(
      int nodes, int partitions, int zones, int planners, IntFunction<String> hosts) {
    this.members =
        IntStream.range(0, nodes)
            .mapToObj(i -> numbered(i, i < planners, hosts.apply(i)).inZone("z" + i % zones))
            .toList();
    this.partitions = partitions;
  }

  public Topology topologyOf(String node) {
    Member self = member(node).orElseThrow();
    return new Topology() {
      @Override
      public Member self() {
        return self;
      }

      @Override
      public ClusterMap map() {
        return FakeNetwork.this;
      }

      @Override
      public void doubt() {}

      @Override
      public long exchangesAnswered() {
        return exchangesAnswered.get();
      }

      @Override
      public boolean recordErasure(long erasure) {
        erasures.add(new PartitionGrowth.ErasureCount(erasure, partitions));
        return true;
      }

      @Override
      public void refreshPartitions() {
        partitions = Math.max(partitions, partitionsInCatalog);
        trees.putAll(treesInCatalog);
      }

      @Override
      public boolean confirmPartitions() {
        trees.putAll(treesInCatalog);
        return true;
      }
    };
  }

  /// Starts a node's calls afresh, with a new failure detector.
  public Peers peersOf(String node) {
    return new Peers(
        node,
        transportOf(node),
        id -> member(id).map(Member::endpoint),
        () -> {},
        () -> clock.getAsLong());
  }

  public RpcTransport transportOf(String node) {
    return new RpcTransport() {
      @Override
      public byte[] send(RpcEndpoint to, String method, byte[] request, Duration timeout)
          throws RpcException {
        sent.add(new Sent(node, to.node(), method));
        boolean lost =
            formerEndpoints.contains(to) || cutLinks.contains(Set.copyOf(List.of(node, to.node())));
        byte[] reply = deliver(to.node(), lost, method, request, timeout);
        answered.add(new Sent(node, to.node(), method));
        return reply;
      }

      @Override
      public void handle(String method, Handler<byte[], byte[]> handler) {
        handlers.put(node + "/" + method, handler);
      }

      @Override
      public boolean listens(RpcEndpoint other, Duration timeout) {
        return !dead.contains(other.node());
      }
    };
  }

  private byte[] deliver(String node, boolean lost, String method, byte[] request, Duration timeout)
      throws RpcException {
    RpcTransport.Handler<byte[], byte[]> handler = handlers.get(node + "/" + method);
    if (handler == null || dead.contains(node)) {
      throw new RpcException(RpcException.Kind.UNREACHABLE, node + " is dead");
    }
    long endNanos = System.nanoTime() + timeout.toNanos();
    var abandoned = new AtomicBoolean();
    Deadline deadline =
        Deadline.after(Timeouts.forCallee(timeout).secondsLeft(), clock).orWhen(abandoned::get);
    var reply = new FutureTask<>(() -> run(handler, request, deadline));
    try {
      while (paused.contains(node) && System.nanoTime() < endNanos) {
        Thread.sleep(10);
      }
      if (!lost && !paused.contains(node)) {
        Thread.startVirtualThread(reply);
      }
      return reply.get(endNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
    } catch (ExecutionException e) {
      throw new RpcException(RpcException.Kind.FAILED, e.toString());
    } catch (InterruptedException | TimeoutException e) {
      if (e instanceof InterruptedException) {
        Thread.currentThread().interrupt();
      }
      abandoned.set(true);
      throw new RpcException(RpcException.Kind.NO_REPLY, e.toString());
    }
  }

  private byte[] run(
      RpcTransport.Handler<byte[], byte[]> handler, byte[] request, Deadline deadline)
      throws Exception {
    underWay.incrementAndGet();
    try {
      return handler.answer(request, deadline);
    } finally {
      underWay.decrementAndGet();
    }
  }

  private static Member numbered(int number, boolean planner, String host) {
    List<NodeRole> roles =
        planner ? List.of(NodeRole.DATA, NodeRole.PLANNER) : List.of(NodeRole.DATA);
    return new Member("n" + number, host, 1, 2, "m" + number, roles, List.of());
  }

  @Override
  public long epoch() {
    return 1;
  }

  @Override
  public int formatLevel() {
    return formatLevel;
  }

  public void setFormatLevel(int level) {
    formatLevel = level;
  }

  @Override
  public Space space() {
    return Space.EUCLIDEAN_2;
  }

  @Override
  public int partitions() {
    return partitions;
  }

  @Override
  public ShardTree tree(int partition) {
    return trees.getOrDefault(partition, ShardTree.UNSPLIT);
  }

  @Override
  public PartitionGrowth growth() {
    return new PartitionGrowth(partitions, partitions, List.of(), Optional.of(erasures));
  }

  @Override
  public int copiesToSave() {
    return copiesToSave;
  }

  /// The map shows them only once a node has refreshed it.
  public void growUnnoticedTo(int count) {
    partitionsInCatalog = count;
  }

  public void keepSingleCopies() {
    copiesToSave = 1;
  }

  @Override
  public List<Member> members() {
    return members.stream().filter(member -> !removed.contains(member.id())).toList();
  }

  @Override
  public List<Member> formerMembers() {
    return members.stream().filter(member -> removed.contains(member.id())).toList();
  }

  @Override
  public List<Member> membersWith(NodeRole role) {
    return members().stream()
        .filter(member -> member.has(role) && !draining.contains(member.id()))
        .toList();
  }

  @Override
  public Optional<Member> member(String id) {
    return id.isEmpty()
        ? Optional.empty()
        : Optional.of(members.get(Integer.parseInt(id.substring(1))));
  }

  @Override
  public boolean isLeaving(String id) {
    return draining.contains(id) || removed.contains(id);
  }

  @Override
  public List<Member> replicas(GroupId group) {
    int partition = group.number();
    if (unplaced.contains(partition)) {
      unplacedLookups.incrementAndGet();
      return List.of();
    }
    return IntStream.range(partition, partition + 3)
        .mapToObj(node -> members.get(node % members.size()))
        .toList();
  }
}
