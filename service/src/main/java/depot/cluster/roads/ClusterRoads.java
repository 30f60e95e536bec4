package depot.cluster.roads;

import depot.cluster.catalog.Catalog;
import depot.cluster.catalog.DiskLevel;
import depot.cluster.catalog.ExpectedRevision;
import depot.cluster.catalog.Member;
import depot.cluster.catalog.NodeRole;
import depot.cluster.catalog.Topology;
import depot.cluster.membership.BoundedFanOut;
import depot.cluster.partition.PartitionHost;
import depot.cluster.rpc.Peers;
import depot.cluster.rpc.RpcMethod;
import depot.cluster.rpc.Timeouts;
import depot.formats.BadInputException;
import depot.formats.RoadMapBlocks;
import depot.formats.RoadMapListing;
import depot.geometry.Space;
import depot.plan.ByRoad;
import depot.query.HeapBudget;
import depot.runtime.PeriodicTask;
import depot.runtime.Timing;
import depot.search.Deadline;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/// The cluster's road maps, from any node. An [IOException] says that too few nodes answered, and
/// every call is safe to repeat.
public final class ClusterRoads implements AutoCloseable {
  private static final RpcMethod<RpcMethod.Empty, Boolean> CHANGED =
      RpcMethod.of("roads.changed", Boolean.class);

  private final Topology topology;
  private final Peers peers;
  private final MapList list;
  private final BlockExchange blocks;
  private final LoadedMaps loaded = new LoadedMaps(HeapBudget.OF_PROCESS);
  private final MapPreparer preparer;
  private final NodeSnapper snapper;
  private final MapUpkeep upkeep;
  private final PeriodicTask upkeepTask;

  /// From now on the partitions answer queries for stops.
  public ClusterRoads(
      Topology topology, Peers peers, Catalog catalog, PartitionHost partitions, Path directory) {
    this.topology = topology;
    this.peers = peers;
    var files =
        new BlockFiles(directory, () -> partitions.diskLevel() != DiskLevel.FULL, System::nanoTime);
    list = new MapList(catalog);
    blocks = new BlockExchange(topology, peers, files);
    preparer = new MapPreparer(topology, peers, files, blocks, loaded);
    snapper = new NodeSnapper(topology, partitions, list, blocks);
    partitions.answerAlsoFrom(snapper);
    upkeep = new MapUpkeep(list, files, blocks, this::getReady, System::nanoTime);
    upkeepTask =
        new PeriodicTask(
            "road-maps", Timing.Membership.RECONCILE_PERIOD, topology.onceServed(upkeep::runIfDue));
    peers.serve(
        CHANGED,
        (_, _) -> {
          upkeep.makeDue();
          upkeepTask.wake();
          return true;
        });
  }

  /// As the catalog has them now.
  public List<RoadMapListing> list() throws IOException {
    return list.current();
  }

  /// @param reference a name or a hash
  public Optional<RoadMapListing> find(String reference) throws IOException {
    return list().stream().filter(map -> map.answersTo(reference)).findAny();
  }

  /// What to say of a reference that [#find] does not know.
  public static String unknown(String reference) {
    return "the cluster has no road map %s. See 'depot roads list', and add one with 'depot roads add'"
        .formatted(BadInputException.quote(reference));
  }

  /// The ids of the blocks of a map's file.
  public List<String> blocksOf(RoadMapListing map) throws IOException {
    return blocks.manifest(map.manifest()).file();
  }

  public byte[] block(String id) throws IOException {
    return blocks.read(id);
  }

  /// The bytes of a map's file.
  public InputStream open(RoadMapListing map) throws IOException {
    return RoadMapBlocks.join(blocksOf(map), blocks::read);
  }

  /// Takes a block of a file that is to be added. It is deleted if that has not happened in a day.
  ///
  /// @throws IllegalArgumentException if this cluster cannot plan by road
  public void upload(byte[] block) throws IOException {
    requireUsable();
    blocks.spread(block);
  }

  /// Lists the map whose blocks were uploaded, once it is on enough machines. Empty if that takes
  /// longer than a few seconds: call again.
  ///
  /// @param name the map's own hash gives it no name
  /// @throws IllegalArgumentException if the name or the file is refused
  public Optional<RoadMapListing> add(String name, List<String> file, ExpectedRevision expected)
      throws IOException {
    ByRoad.requireReference(name);
    requireUsable();
    list.require(
        expected,
        maps -> maps.stream().anyMatch(it -> it.answersTo(name) && isKnownToBe(file, it)));
    RoadMapListing map = preparer.prepare(file).orElse(null);
    if (map == null) {
      return Optional.empty();
    }
    if (RoadMapBlocks.isHash(name) && !map.answersTo(name)) {
      throw new IllegalArgumentException(
          "this map's hash is %s, so it cannot be named %s".formatted(map.hash(), name));
    }
    RoadMapListing named = map.answersTo(name) ? map : map.withNames(List.of(name));
    Predicate<RoadMapListing> isAdded = it -> it.hash().equals(map.hash()) && it.answersTo(name);
    var command = new RoadMapTable.Command(Optional.of(named), Optional.empty());
    RoadMapListing listed =
        change(command, expected, maps -> maps.stream().anyMatch(isAdded)).stream()
            .filter(isAdded)
            .findAny()
            .orElseThrow(() ->
                new IllegalArgumentException(
                    "a cluster holds at most %s road maps, each with as many names. Remove one with 'depot roads remove'"
                        .formatted(RoadMapTable.MAX_ENTRIES)));
    // Only now does nothing delete its blocks, however long this node was paused.
    blocks.copyToKeepers(map.manifest(), Timeouts.SLOW_CALL);
    return Optional.of(listed);
  }

  private boolean isKnownToBe(List<String> file, RoadMapListing map) {
    try {
      return blocksOf(map).equals(file);
    } catch (IOException _) {
      return false;
    }
  }

  /// Uploads and adds a file, however long that takes.
  public RoadMapListing add(String name, InputStream file) throws IOException {
    List<String> ids = RoadMapBlocks.split(file, (_, block) -> upload(block));
    ExpectedRevision expected = ExpectedRevision.NONE;
    Optional<RoadMapListing> added = Optional.empty();
    while (added.isEmpty()) {
      try {
        added = add(name, ids, expected);
      } catch (ExpectedRevision.StaleException stale) {
        expected = new ExpectedRevision(stale.current());
      }
    }
    return added.get();
  }

  public void remove(RoadMapListing map, ExpectedRevision expected) throws IOException {
    Predicate<List<RoadMapListing>> isRemoved =
        maps -> maps.stream().noneMatch(it -> it.hash().equals(map.hash()));
    list.require(expected, isRemoved);
    var command = new RoadMapTable.Command(Optional.empty(), Optional.of(map.hash()));
    var _ = change(command, expected, isRemoved);
  }

  /// The nodes that answer and are known to hold all of a map.
  public List<String> holders(RoadMapListing map) {
    return blocks.holders(map.manifest(), _ -> true).stream().map(Member::id).toList();
  }

  /// The maps that are on fewer machines than they should be, counting only these nodes.
  public List<String> lackingCopies(Set<String> nodes) throws IOException {
    return list().stream()
        .filter(map ->
            BlockExchange.machines(blocks.holders(map.manifest(), nodes::contains))
                < topology.map().copiesToKeep())
        .map(RoadMapListing::hash)
        .toList();
  }

  /// On a planner: a map, and the heap for some searches on it and for `otherBytes`.
  ///
  /// @throws IllegalArgumentException if there is no such map, or the heap can never be enough
  public LoadedMaps.Lease lease(String reference, int searches, long otherBytes, Deadline deadline)
      throws IOException, InterruptedException {
    RoadMapListing map =
        find(reference).orElseThrow(() -> new IllegalArgumentException(unknown(reference)));
    List<String> file = blocksOf(map);
    return loaded.lease(
        file, map.bytes(), preparer.loader(file, map.bytes()), searches, otherBytes, deadline);
  }

  @Override
  public void close() {
    upkeep.close();
    upkeepTask.close();
    snapper.close();
  }

  private void getReady(List<RoadMapListing> maps) throws IOException {
    snapper.wake();
    if (topology.self().has(NodeRole.PLANNER)) {
      var files = new HashSet<List<String>>();
      for (RoadMapListing map : maps) {
        List<String> file = blocksOf(map);
        files.add(file);
        if (!map.names().isEmpty()) {
          loaded.preload(file, map.bytes(), preparer.loader(file, map.bytes()));
        }
      }
      loaded.unloadAllBut(files);
    }
  }

  /// A node that misses the news finds it in its next round of upkeep.
  private List<RoadMapListing> change(
      RoadMapTable.Command command,
      ExpectedRevision expected,
      Predicate<List<RoadMapListing>> isMade)
      throws IOException {
    List<RoadMapListing> maps = list.change(command, expected, isMade);
    Thread.startVirtualThread(() -> {
      var _ =
          BoundedFanOut.map(
              topology.map().members(),
              node -> peers.tryCall(node.id(), CHANGED, new RpcMethod.Empty(), Timeouts.CALL));
    });
    return maps;
  }

  private void requireUsable() {
    Space space = topology.map().space();
    if (space != Space.GEO) {
      throw new IllegalArgumentException(
          "roads need drops with a latitude and a longitude, and this cluster's are of space "
              + space);
    }
  }
}
