package depot.cluster.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.awaitility.Awaitility.await;

import depot.cluster.FakeNetwork;
import depot.cluster.catalog.Member;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// Node `n0` saves a body in a cluster of nine nodes.
class PlanBodyClientTest {
  @TempDir Path directory;

  @Test
  void aBodyGoesToThreeZones() throws Exception {
    assertThat(zonesSavedIn(3).orElseThrow()).containsExactlyInAnyOrder("z0", "z1", "z2");
  }

  @Test
  void twoZonesOfThreeAreEnough() throws Exception {
    assertThat(zonesSavedIn(3, "z1").orElseThrow()).contains("z0", "z2");
  }

  @Test
  void oneZoneOfThreeIsNot() throws Exception {
    assertThat(zonesSavedIn(3, "z1", "z2")).isEmpty();
  }

  @Test
  void oneZoneOfTwoIsEnoughOnlyIfTheOtherIsDown() throws Exception {
    assertThat(zonesSavedIn(2).orElseThrow().subList(0, 2)).containsOnly("z0", "z1");
    assertThat(zonesSavedIn(2, "z1").orElseThrow()).startsWith("z0", "z0");
  }

  @Test
  void aNodeWhoseDiskLacksRoomIsPassedOver() throws Exception {
    var network = new FakeNetwork(4, 1);
    PlanBody body = PlanBody.of(SamplePlans.at("plan", 1, 1));
    List<PlanBodyClient> clients =
        network.members().stream()
            .map(Member::id)
            .map(node ->
                new PlanBodyClient(
                    new PlanBodyStore(
                        directory.resolve(node),
                        () -> body.bytes().length - (node.equals("n0") ? 1L : 0L)),
                    network.topologyOf(node),
                    network.peersOf(node)))
            .toList();

    PlanBodyClient.Saved saved =
        clients.getFirst().save(body, body.key(), PlanBodyClient.Staging.NONE).orElseThrow();

    assertThat(saved.finalHolders().join()).hasSizeGreaterThan(1).doesNotContain("n0");
    await().until(() -> network.underWay.get() == 0);
    assertThat(directory.resolve("n0").resolve(body.key())).doesNotExist();
  }

  @Test
  void andStaysReady() {
    var store = new PlanBodyStore(directory, () -> 0);

    assertThatIOException().isThrownBy(() -> store.put(PlanBody.of(SamplePlans.at("plan", 1, 1))));

    assertThat(store.countExpectedButLacking()).isZero();
  }

  private Optional<List<String>> zonesSavedIn(int zones, String... deadZones) throws Exception {
    var network = new FakeNetwork(9, 1, zones);
    List<PlanBodyClient> clients =
        network.members().stream()
            .filter(node -> !List.of(deadZones).contains(node.zone()))
            .map(node ->
                new PlanBodyClient(
                    new PlanBodyStore(directory.resolve(node.id())),
                    network.topologyOf(node.id()),
                    network.peersOf(node.id())))
            .toList();
    PlanBody body = PlanBody.of(SamplePlans.at("plan", 1, 1));
    Optional<List<String>> holders =
        clients
            .getFirst()
            .save(body, body.key(), PlanBodyClient.Staging.NONE)
            .map(saved -> saved.finalHolders().join());
    for (String node : holders.orElse(List.of())) {
      if (!List.of(deadZones).contains(network.member(node).orElseThrow().zone())) {
        await()
            .untilAsserted(() -> assertThat(directory.resolve(node).resolve(body.key())).exists());
      }
    }
    await().until(() -> network.underWay.get() == 0);
    return holders.map(nodes -> nodes.stream().map(network.topologyOf("n0")::zoneOf).toList());
  }
}
