package depot.cluster.archive;

import static java.nio.charset.StandardCharsets.US_ASCII;

import depot.cluster.catalog.ClusterMap;
import depot.cluster.catalog.Member;
import depot.cluster.catalog.NodeRole;
import depot.cluster.catalog.Topology;
import depot.cluster.membership.BoundedFanOut;
import depot.cluster.rpc.JsonCodec;
import depot.cluster.rpc.RpcException;
import depot.cluster.rpc.RpcTransport;
import depot.cluster.tree.FailureDetector;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.json.JsonMapper;

/// The [PlanBodyStore] of every node, over the wire.
final class PlanBodyClient {
  /// Two make a body saved; the third lets it be read while any two machines are away.
  static final int COPIES = 3;

  private static final Logger log = LoggerFactory.getLogger(PlanBodyClient.class);
  private static final String PUT = "archive.put";
  private static final String GET = "archive.get";
  private static final String COPY = "archive.copy";
  private static final String KEYS = "archive.keys";
  private static final int MAX_CANDIDATES = 12;
  private static final long SLOWEST_BYTES_PER_MILLISECOND = 20_000;

  /// A node's word on the bodies that it has synced.
  ///
  /// @param machine where it really runs, which the caller's map may have wrong
  record Stored(String machine, BodyLocations.Inventory inventory) {}

  private final PlanBodyStore own;
  private final Topology topology;
  private final RpcTransport wire;
  private final FailureDetector suspects;

  /// One body is fetched at a time, however many nodes ask for it.
  private final Lock fetching = new ReentrantLock(true);

  PlanBodyClient(
      PlanBodyStore own, Topology topology, RpcTransport wire, FailureDetector suspects) {
    this.own = own;
    this.topology = topology;
    this.wire = wire;
    this.suspects = suspects;
    wire.handle(PUT, body -> stored(Set.of(own.put(new PlanBody(body))), false));
    wire.handle(
        COPY, plan -> stored(fetch(JsonMapper.shared().readValue(plan, PlanListing.class)), false));
    wire.handle(
        KEYS,
        _ -> {
          boolean complete = own.scannedOnce();
          return stored(own.soundKeys(), complete);
        });
    for (PlanBody.Extent extent : PlanBody.Extent.values()) {
      wire.handle(
          getMethod(extent),
          key ->
              own.get(new String(key, US_ASCII), extent).map(PlanBody::bytes).orElse(new byte[0]));
    }
  }

  private byte[] stored(Set<String> keys, boolean complete) {
    return JsonCodec.encode(
        new Stored(topology.self().machine(), new BodyLocations.Inventory(keys, complete)));
  }

  /// The plan's key once its body is on this disk; none if no holder can supply it.
  private Set<String> fetch(PlanListing listing) throws IOException {
    String key = listing.header().body();
    fetching.lock();
    try {
      own.retain(key);
      if (own.holds(key)) {
        return Set.of(key);
      }
      Optional<PlanBody> body = load(listing, PlanBody.Extent.WHOLE);
      return body.isPresent() ? Set.of(own.put(body.get())) : Set.of();
    } finally {
      fetching.unlock();
    }
  }

  /// Saves a body on enough machines, turning to a further node when one fails or is slow, and then
  /// starts the remaining copies. Returns the holders, or nothing if too few took it.
  Optional<List<String>> save(PlanBody body, String key) throws InterruptedException {
    record Receipt(String node, boolean saved) {}
    int needed = topology.map().copiesToSave();
    var candidates = new ArrayList<>(candidates(List.of(), _ -> true));
    var receipts = new LinkedBlockingQueue<Receipt>();
    var saved = new ArrayList<String>();
    var underWay = new ArrayList<String>();
    Runnable startNext =
        () -> {
          Member node = candidates.removeFirst();
          underWay.add(node.id());
          Thread.startVirtualThread(
              () -> receipts.add(new Receipt(node.id(), put(node, body, key))));
        };
    int wanted = needed;
    while (saved.size() < needed) {
      while (saved.size() + underWay.size() < wanted && !candidates.isEmpty()) {
        startNext.run();
      }
      if (underWay.isEmpty()) {
        return Optional.empty();
      }
      Receipt receipt = receipts.poll(usualMillis(body.bytes().length), TimeUnit.MILLISECONDS);
      if (receipt == null) {
        underWay.forEach(suspects::check);
        wanted++;
      } else if (underWay.remove(receipt.node()) && receipt.saved()) {
        saved.add(receipt.node());
      }
    }
    while (saved.size() + underWay.size() < COPIES && !candidates.isEmpty()) {
      startNext.run();
    }
    return Optional.of(Stream.concat(saved.stream(), underWay.stream()).limit(COPIES).toList());
  }

  /// Reads from this node if it is a holder, else from the first holder that has a sound copy.
  Optional<PlanBody> load(PlanListing listing, PlanBody.Extent extent) {
    String key = listing.header().body();
    long bytes = extent == PlanBody.Extent.WHOLE ? listing.header().bodyBytes() : 0;
    var holders = new ArrayList<>(listing.holders());
    Set<String> suspect = holders.stream().filter(suspects::contains).collect(Collectors.toSet());
    holders.sort(
        Comparator.comparingInt(node -> isSelf(node) ? 0 : suspect.contains(node) ? 2 : 1));
    // First briefly, in case a holder is paused; then patiently, in case all are slow.
    for (long millis : new long[] {usualMillis(bytes), longestMillis(bytes)}) {
      for (String node : holders) {
        Optional<PlanBody> body =
            call(node, getMethod(extent), key.getBytes(US_ASCII), millis)
                .map(PlanBody::new)
                .filter(reply -> reply.matches(key, extent));
        if (body.isPresent()) {
          return body;
        }
      }
    }
    return Optional.empty();
  }

  /// Whether the node has synced the very bytes that were sent.
  private boolean put(Member node, PlanBody body, String key) {
    return ask(node, PUT, body.bytes(), longestMillis(body.bytes().length))
        .filter(receipt -> receipt.keys().contains(key))
        .isPresent();
  }

  /// Has a node fetch a plan's body from its holders, unless it has it. Returns whether it does
  /// now.
  boolean copyTo(String node, PlanListing listing) {
    byte[] request = JsonMapper.shared().writeValueAsBytes(listing);
    long millis = 2 * longestMillis(listing.header().bodyBytes());
    return topology
        .map()
        .member(node)
        .flatMap(member -> ask(member, COPY, request, millis))
        .filter(receipt -> receipt.keys().contains(listing.header().body()))
        .isPresent();
  }

  /// Asks these nodes what they hold.
  BodyLocations locate(List<String> nodes) {
    ClusterMap map = topology.map();
    var inventories = new ConcurrentHashMap<String, BodyLocations.Inventory>();
    BoundedFanOut.map(
        nodes,
        node ->
            map.member(node)
                .flatMap(member -> ask(member, KEYS, new byte[0], longestMillis(0)))
                .map(inventory -> inventories.put(node, inventory)));
    return new BodyLocations(map, inventories);
  }

  /// Copies are placed and counted by the map's machines, so a node that runs on another has none.
  private Optional<BodyLocations.Inventory> ask(
      Member node, String method, byte[] request, long millis) {
    return call(node.id(), method, request, millis)
        .map(reply -> JsonCodec.decode(reply, Stored.class))
        .filter(stored -> stored.machine().equals(node.machine()))
        .map(Stored::inventory);
  }

  /// Nodes for further copies, on machines apart from each other and from the holders: this one,
  /// then the planners, which read plans most, then the data nodes; suspects come last.
  List<Member> candidates(List<String> holders, Predicate<String> allowed) {
    ClusterMap map = topology.map();
    var dataNodes = new ArrayList<>(map.membersWith(NodeRole.DATA));
    Collections.rotate(dataNodes, topology.self().id().hashCode());
    var nodes = new ArrayList<>(map.membersWith(NodeRole.PLANNER));
    nodes.addAll(dataNodes);
    nodes.removeIf(node -> !allowed.test(node.id()));
    nodes.sort(Comparator.comparing(node -> !isSelf(node.id())));
    var machines = new HashSet<String>();
    holders.forEach(node -> map.member(node).ifPresent(member -> machines.add(member.machine())));
    return Stream.concat(nodes.stream().filter(n -> !suspects.contains(n.id())), nodes.stream())
        .filter(node -> machines.add(node.machine()))
        .limit(MAX_CANDIDATES)
        .toList();
  }

  private Optional<byte[]> call(String node, String method, byte[] request, long millis) {
    Optional<Member> member = topology.map().member(node);
    if (member.isEmpty()) {
      topology.doubt();
      return Optional.empty();
    }
    try {
      return Optional.of(
          wire.call(member.get().endpoint(), method, request, Duration.ofMillis(millis)));
    } catch (RpcException e) {
      suspects.check(node);
      if (e.kind() == RpcException.Kind.FAILED) {
        log.warn("{} failed on {}: {}", method, node, e.getMessage());
      }
      return Optional.empty();
    }
  }

  private boolean isSelf(String node) {
    return node.equals(topology.self().id());
  }

  private static String getMethod(PlanBody.Extent extent) {
    return extent == PlanBody.Extent.FRONT ? GET + "-front" : GET;
  }

  private static long usualMillis(long bytes) {
    return 500 + bytes / SLOWEST_BYTES_PER_MILLISECOND;
  }

  private static long longestMillis(long bytes) {
    return 8 * usualMillis(bytes);
  }
}
