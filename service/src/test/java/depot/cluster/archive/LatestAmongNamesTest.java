package depot.cluster.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import depot.cluster.FakeNetwork;
import depot.plan.Plan;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.TreeSet;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LatestAmongNamesTest {
  private final FakeNetwork network = new FakeNetwork(3, 2);
  private PlanArchive archive;
  private int requests;

  @BeforeEach
  void start(@TempDir Path directory) {
    var catalog = new FakeCatalog();
    archive =
        network.members().stream()
            .map(member -> member.id())
            .map(id ->
                new PlanArchive(
                    network.topologyOf(id), network.peersOf(id), catalog, directory.resolve(id), 0))
            .toList()
            .getFirst();
  }

  @AfterEach
  void stop() {
    network.members().forEach(member -> network.dead.add(member.id()));
    await().until(() -> network.underWay.get() == 0);
  }

  @Test
  void itPassesOverOtherNamesAndPlansThatLeaveDropsOut() throws IOException {
    publish(SamplePlans.leavingOutADrop("city"));
    assertThat(latest().latestId()).isZero();

    publish(SamplePlans.at("city", 1, 1));
    long whole = publish(SamplePlans.at("national", 1, 1));
    publish(SamplePlans.leavingOutADrop("national"));
    publish(SamplePlans.at("hidden", 1, 1));
    publish(SamplePlans.leavingOutADrop("city"));

    assertThat(latest().first().map(PlanListing::id)).hasValue(whole);
  }

  @Test
  void aDeletionBringsNoOlderPlanBack() throws IOException {
    publish(SamplePlans.at("national", 1, 1));
    long served = publish(SamplePlans.at("national", 1, 1));
    assertThat(latest().latestId()).isEqualTo(served);

    publish(SamplePlans.leavingOutADrop("national"));
    archive.delete(served);

    assertThat(latest().latestId()).isEqualTo(served);
    assertThat(latest().first()).isEmpty();
  }

  private PlanChainReply latest() throws IOException {
    return archive.latestAmong(new TreeSet<>(List.of("city", "national")));
  }

  private long publish(Plan plan) {
    var publisher = archive.publisherFor("request-" + ++requests, Requester.USER);
    assertThat(publisher.publish(SamplePlans.issuedBy(publisher, plan))).isPresent();
    return publisher.listing().orElseThrow().id();
  }
}
