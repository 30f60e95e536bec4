package depot.cluster.roads;

import depot.cluster.catalog.ClusterMap;
import depot.cluster.catalog.Member;
import depot.cluster.catalog.NodeRole;
import depot.cluster.catalog.Topology;
import depot.cluster.catalog.ZoneSpread;
import depot.cluster.membership.BoundedFanOut;
import depot.cluster.rpc.GroupId;
import depot.cluster.rpc.MessageCodec;
import depot.cluster.rpc.Peers;
import depot.cluster.rpc.RpcMethod;
import depot.cluster.rpc.Timeouts;
import depot.formats.RoadMapBlocks;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Moves blocks between nodes. The *keepers*, which are the catalog's members and the planners,
/// each hold every block. So the catalog's own placement and repair choose the machines for the
/// copies.
final class BlockExchange {
  private static final Logger log = LoggerFactory.getLogger(BlockExchange.class);
  private static final Duration TRANSFER = Timeouts.slowTransfer(RoadMapBlocks.BLOCK_BYTES);

  private static final RpcMethod<byte[], String> PUT =
      new RpcMethod<>("roads.put", MessageCodec.LOG_ENTRY, MessageCodec.json(String.class));
  private static final RpcMethod<String, Optional<byte[]>> GET =
      new RpcMethod<>(
          "roads.get", MessageCodec.json(String.class), MessageCodec.LOG_ENTRY.optional());

  /// Whether a node holds all the blocks of a manifest. The second first fetches what it can.
  private static final RpcMethod<String, Boolean> HOLDS =
      RpcMethod.of("roads.holds", String.class, Boolean.class);

  private static final RpcMethod<String, Boolean> COPY =
      RpcMethod.of("roads.copy", String.class, Boolean.class);

  private final Topology topology;
  private final Peers peers;
  private final BlockFiles files;
  private volatile String lastSource = "";

  BlockExchange(Topology topology, Peers peers, BlockFiles files) {
    this.topology = topology;
    this.peers = peers;
    this.files = files;
    peers.serve(PUT, (block, _) -> files.put(block));
    peers.serve(GET, (id, _) -> files.read(id));
    peers.serve(HOLDS, (manifest, _) -> holds(manifest));
    peers.serve(COPY, (manifest, deadline) -> copy(manifest, deadline::passed));
  }

  List<Member> keepers() {
    ClusterMap map = topology.map();
    return Stream.concat(
            map.replicas(GroupId.CATALOG).stream(), map.membersWith(NodeRole.PLANNER).stream())
        .distinct()
        .toList();
  }

  boolean isKeeper() {
    return keepers().stream().anyMatch(node -> node.id().equals(topology.self().id()));
  }

  /// Sends a block to the keepers that answer. Only [#copyToKeepers] says that it is safe.
  void spread(byte[] block) throws IOException {
    List<String> live = peers.detector().unsuspected(keepers().stream().map(Member::id).toList());
    if (!BoundedFanOut.map(live, node -> peers.tryCall(node, PUT, block, TRANSFER).isPresent())
        .contains(true)) {
      throw new IOException(
          "no planner or member of the catalog stored a block of the road map. See 'depot status' for nodes that are down or full");
    }
  }

  /// From this node's disk, or else from a keeper's.
  byte[] read(String id) throws IOException {
    Optional<byte[]> own = files.read(id);
    return own.isPresent() ? own.get() : fetch(id, keepers());
  }

  /// The same, and it stays on this node's disk.
  byte[] get(String id) throws IOException {
    return get(id, keepers());
  }

  MapManifest manifest(String id) throws IOException {
    return MapManifest.decode(get(id));
  }

  private byte[] get(String id, List<Member> sources) throws IOException {
    Optional<byte[]> own = files.read(id);
    if (own.isPresent()) {
      return own.get();
    }
    byte[] block = fetch(id, sources);
    try {
      var _ = files.put(block);
    } catch (IOException e) {
      log.debug("The block {} is used without being stored: {}", id, e.toString());
    }
    return block;
  }

  private byte[] fetch(String id, List<Member> sources) throws IOException {
    List<String> others =
        Stream.concat(topology.map().member(lastSource).stream(), sources.stream())
            .map(Member::id)
            .filter(node -> !node.equals(topology.self().id()))
            .toList();
    return peers
        .select(() -> topology.nearestFirst(others))
        .firstAnswer(node -> fetchFrom(node, id))
        .orElseThrow(() ->
            new IOException(
                "no node that answers has the block %s of a road map. See 'depot status', or add the map again"
                    .formatted(id)));
  }

  private Optional<byte[]> fetchFrom(String node, String id) {
    Optional<byte[]> block =
        peers
            .tryCallUnless(node, GET, id, TRANSFER, () -> peers.detector().isSuspected(node))
            .flatMap(found -> found)
            .filter(found -> RoadMapBlocks.idOf(found).equals(id));
    block.ifPresent(_ -> lastSource = node);
    return block;
  }

  private boolean holds(String manifest) throws IOException {
    return files.renew(manifest)
        && files
            .read(manifest)
            .filter(block -> MapManifest.decode(block).blocks().stream().allMatch(files::renew))
            .isPresent();
  }

  /// Fetches what this node lacks of a map, and says whether it has all. Former keepers are asked
  /// too.
  boolean copy(String manifest, BooleanSupplier stop) throws IOException {
    List<Member> sources =
        Stream.concat(keepers().stream(), topology.map().members().stream()).toList();
    for (String id : MapManifest.decode(get(manifest, sources)).blocks()) {
      if (!files.renew(id)) {
        var _ = get(id, sources);
        if (stop.getAsBoolean() || !files.renew(id)) {
          return false;
        }
      }
    }
    return files.renew(manifest);
  }

  /// Has the keepers fetch a map, and returns once enough machines hold it. As for a plan, those
  /// must span two zones of three or more.
  void copyToKeepers(String manifest, Duration timeout) throws IOException {
    List<Member> keepers = keepers();
    List<Member> holders = confirming(keepers, COPY, manifest, timeout);
    long machines = machines(holders);
    if (machines < topology.map().copiesToSave()) {
      throw new IOException(
          "the road map is on only %s of the %s machines that it needs. See 'depot status', and add it again"
              .formatted(machines, topology.map().copiesToSave()));
    }
    if (topology.map().copiesToSave() > 1
        && new ZoneSpread(keepers).zones().size() > 2
        && new ZoneSpread(holders).zones().size() == 1) {
      throw new IOException(
          "the road map is only in zone %s, and needs a second. See 'depot status' for nodes that are down or full, and add it again"
              .formatted(holders.getFirst().zone()));
    }
  }

  /// The keepers that hold all of a map, and are not leaving.
  List<Member> holders(String manifest, Predicate<String> worthAsking) {
    List<Member> staying =
        keepers().stream()
            .filter(node -> worthAsking.test(node.id()) && !topology.map().isLeaving(node.id()))
            .toList();
    return confirming(staying, HOLDS, manifest, Timeouts.CALL);
  }

  static long machines(List<Member> nodes) {
    return nodes.stream().map(Member::machine).distinct().count();
  }

  private List<Member> confirming(
      List<Member> nodes, RpcMethod<String, Boolean> method, String manifest, Duration timeout) {
    return BoundedFanOut.map(
            nodes,
            node ->
                peers
                    .tryCallUnless(
                        node.id(),
                        method,
                        manifest,
                        timeout,
                        () -> peers.detector().isSuspected(node.id()))
                    .filter(whole -> whole)
                    .map(_ -> node))
        .stream()
        .flatMap(Optional::stream)
        .toList();
  }
}
