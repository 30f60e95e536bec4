package depot.server.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import depot.cluster.FakeNetwork;
import depot.cluster.archive.FakeCatalog;
import depot.cluster.archive.PlanArchive;
import depot.cluster.archive.PlanListing;
import depot.cluster.archive.Requester;
import depot.cluster.archive.SamplePlans;
import depot.plan.OpenLoad;
import depot.plan.Plan;
import depot.server.http.Aliases;
import depot.server.http.ProblemException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class PlanRoutesTest {
  private static final LoadPrivacy SEES_ALL = new LoadPrivacy(Optional.empty(), true);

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

  /// Each of those who wait for one plan gets a copy of it, which stays until it has been read.
  @Test
  void thoseWhoWaitForALargePlanGetItInTurn() throws Exception {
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
    var versions = new long[20_000];
    Arrays.fill(versions, 1);
    assertThat(publisher.publish(SamplePlans.issuedBy(publisher, SamplePlans.at(null, versions))))
        .isPresent();
    PlanListing listing = publisher.listing().orElseThrow();
    var routes = new PlanRoutes(archives.getFirst());
    Duration ample = Duration.ofMinutes(1);
    var unread = new ArrayList<>(List.of(routes.created(listing, false, SEES_ALL, ample)));
    int copiesIn64MiB = (64 << 20) / unread.getFirst().body().length;

    assertThatThrownBy(
            () -> {
              while (unread.size() <= copiesIn64MiB) {
                unread.add(routes.created(listing, false, SEES_ALL, Duration.ZERO));
              }
            })
        .hasMessageContaining("/v1/plans/" + listing.id());
    assertThat(routes.created(listing, true, SEES_ALL, ample).status())
        .as("an administrator")
        .isEqualTo(201);
    var waiting = new FutureTask<>(() -> routes.created(listing, false, SEES_ALL, ample));
    Thread.startVirtualThread(waiting);
    unread.forEach(reply -> reply.whenSent().run());
    assertThat(waiting.get().status()).isEqualTo(201);
    network.members().forEach(member -> network.dead.add(member.id()));
    await().until(() -> network.underWay.get() == 0);
  }

  @Test
  void aPlanShowsTheHashOfASmallOpenLoadOnlyToThoseWhoMaySeeDrops() throws Exception {
    var network = new FakeNetwork(1, 1);
    network.keepSingleCopies();
    var archive =
        new PlanArchive(
            network.topologyOf("n0"), network.peersOf("n0"), new FakeCatalog(), directory, 0);
    String small = "ab".repeat(16);
    String large = "cd".repeat(16);
    Plan plan = SamplePlans.at(null, 1);
    var loads =
        List.of(
            new OpenLoad(0, small, 2, 1),
            new OpenLoad(0, large, 500, 1),
            new OpenLoad(0, "März", 2, 1));
    var publisher = archive.publisherFor("a", Requester.USER);
    var _ =
        publisher.publish(
            SamplePlans.issuedBy(
                publisher,
                plan.toBuilder().coverage(plan.coverage().withOpenLoads(loads)).build()));
    PlanListing listing = publisher.listing().orElseThrow();
    var routes = new PlanRoutes(archive);
    var aliases = new Aliases("secret");
    var reader = new LoadPrivacy(Optional.of(aliases), false);
    Duration ample = Duration.ofMinutes(1);

    for (var reply :
        List.of(
            routes.created(listing, false, reader, ample),
            routes.show(listing, Optional.empty(), reader, ample),
            routes.show(listing, Optional.of(1L), reader, ample))) {
      assertThat(
              JsonMapper.shared().readTree(reply.body()).path("openLoads").findValuesAsString("id"))
          .containsExactly("März", large, aliases.of(small));
    }
    assertThat(show(routes, listing, Optional.empty()).toString()).contains(small);
  }

  @Test
  void noCacheMayKeepAProblem() {
    assertThat(new ProblemException(410, "deleted").reply().headers())
        .containsEntry("Cache-Control", "no-store");
  }

  private static JsonNode show(PlanRoutes routes, PlanListing listing, Optional<Long> k)
      throws Exception {
    return JsonMapper.shared()
        .readTree(routes.show(listing, k, SEES_ALL, Duration.ofMinutes(1)).body());
  }
}
