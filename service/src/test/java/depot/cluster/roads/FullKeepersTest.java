package depot.cluster.roads;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import depot.cluster.FakeNetwork;
import depot.cluster.catalog.Member;
import depot.cluster.rpc.GroupId;
import depot.cluster.rpc.JsonCodec;
import depot.cluster.rpc.Peers;
import depot.formats.RoadMapListing;
import depot.query.HeapBudget;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// A road map is added while some disks are full. `n0` to `n3` are planners, and `n0` and `n3`
/// share a zone of three.
class FullKeepersTest {
  private static final MapPreparer.Reply FULL = new MapPreparer.Reply(null, null, "it is full");
  private static final MapPreparer.Reply AT_WORK = new MapPreparer.Reply(null, null, null);

  private final FakeNetwork network = new FakeNetwork(6, 1, 3, 4);
  private final Set<String> full = ConcurrentHashMap.newKeySet();
  @TempDir Path directory;

  @Test
  void aPlannerThatFailsIsPassedOverUntilTheNextHasEnded() throws IOException {
    var listing = new RoadMapListing("hash", List.of(), 1, 1, "", "manifest");
    replies("n0", FULL);
    replies("n1", AT_WORK, new MapPreparer.Reply(listing, null, null));
    MapPreparer preparer = preparer("n5");

    assertThat(preparer.prepare(List.of("block"))).isEmpty();
    assertThat(preparer.prepare(List.of("block"))).contains(listing);

    assertThat(network.sent).map(FakeNetwork.Sent::to).containsExactly("n0", "n1", "n1");
  }

  @Test
  void ifAllFailOneIsNamedAndAllAreAskedTheNextTime() throws IOException {
    List.of("n0", "n1", "n2", "n3").forEach(node -> replies(node, FULL, AT_WORK));
    MapPreparer preparer = preparer("n5");

    assertThatIOException()
        .isThrownBy(() -> preparer.prepare(List.of("block")))
        .withMessage("planner n0: it is full");
    assertThat(preparer.prepare(List.of("block"))).isEmpty();
  }

  @Test
  void twoMachinesInOneZoneAreTooFew() throws IOException {
    network.unplaced.add(GroupId.CATALOG.number());
    BlockExchange first =
        network.members().stream()
            .map(Member::id)
            .map(node -> exchange(node, network.peersOf(node)))
            .toList()
            .getFirst();
    List<String> blocks = List.of(files("n0").put(new byte[] {1}));
    String manifest =
        files("n0").put(JsonCodec.encode(new MapManifest(blocks, 1, List.of(), null)));
    full.addAll(List.of("n1", "n2"));

    assertThatIOException()
        .isThrownBy(() -> first.copyToKeepers(manifest, Duration.ofMinutes(1)))
        .withMessageContaining("only in zone z0");

    full.remove("n1");
    first.copyToKeepers(manifest, Duration.ofMinutes(1));
    assertThat(files("n1").ids()).contains(manifest);
  }

  private void replies(String planner, MapPreparer.Reply... inTurn) {
    var left = new ArrayDeque<>(List.of(inTurn));
    network.peersOf(planner).serve(MapPreparer.PREPARE, (_, _) -> left.remove());
  }

  private MapPreparer preparer(String node) {
    Peers peers = network.peersOf(node);
    return new MapPreparer(
        network.topologyOf(node),
        peers,
        files(node),
        exchange(node, peers),
        new LoadedMaps(new HeapBudget(1)));
  }

  private BlockExchange exchange(String node, Peers peers) {
    return new BlockExchange(network.topologyOf(node), peers, files(node));
  }

  private BlockFiles files(String node) {
    return new BlockFiles(directory.resolve(node), () -> !full.contains(node), System::nanoTime);
  }
}
