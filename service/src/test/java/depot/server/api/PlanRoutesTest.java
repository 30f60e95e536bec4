package depot.server.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import depot.cluster.FakeNetwork;
import depot.cluster.archive.FakeCatalog;
import depot.cluster.archive.PlanArchive;
import depot.cluster.archive.PlanListing;
import depot.cluster.archive.Requester;
import depot.cluster.archive.SamplePlans;
import depot.server.http.ProblemException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class PlanRoutesTest {
  @TempDir Path directory;

  @Test
  void thePlanForOneKHasItsDiscsAndItsPublication() throws Exception {
    var network = new FakeNetwork(3, 1);
    var catalog = new FakeCatalog();
    List<PlanArchive> archives =
        network.members().stream()
            .map(member -> member.id())
            .map(id ->
                new PlanArchive(
                    network.topologyOf(id), network.peersOf(id), catalog, directory.resolve(id), 0))
            .toList();
    var publisher = archives.getFirst().publisherFor("a", Requester.USER);
    assertThat(publisher.publish(SamplePlans.issuedBy(publisher, SamplePlans.withADisc())))
        .isPresent();
    PlanListing listing = publisher.listing().orElseThrow();
    var routes = new PlanRoutes(archives.getFirst());

    JsonNode forK = show(routes, listing, Optional.of(1L));
    JsonNode whole = show(routes, listing, Optional.empty());
    network.members().forEach(member -> network.dead.add(member.id()));
    await().until(() -> network.underWay.get() == 0);

    assertThat(forK.at("/certificate/discs").asInt()).isOne();
    assertThat(forK.toString()).isEqualTo(whole.toString());
  }

  @Test
  void noCacheMayKeepAProblem() {
    assertThat(new ProblemException(410, "deleted").reply().headers())
        .containsEntry("Cache-Control", "no-store");
  }

  private static JsonNode show(PlanRoutes routes, PlanListing listing, Optional<Long> k)
      throws Exception {
    return JsonMapper.shared().readTree(routes.show(listing, k, Duration.ofMinutes(1)).body());
  }
}
