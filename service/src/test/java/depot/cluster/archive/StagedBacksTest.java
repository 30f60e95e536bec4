package depot.cluster.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import depot.cluster.FakeNetwork;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.plan.Certificate;
import depot.plan.Plan;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// Node `n0` sends a certificate ahead to the two other zones, and then saves a plan.
class StagedBacksTest {
  private static final Plan PLAN = withRows(1);
  private static final PlanBody BODY = PlanBody.of(PLAN);

  private final FakeNetwork network = new FakeNetwork(3, 1, 3);
  private PlanBodyClient planner;

  @TempDir Path directory;

  @BeforeEach
  void startNodes() {
    planner = start("n0");
    start("n1");
    start("n2");
  }

  @Test
  void onlyTheFrontCrossesTheZonesAfterTheAudit() throws Exception {
    PlanBodyClient.Staging staged = stage(PLAN);
    assertThat(directory).isEmptyDirectory();
    assertThat(nodesSentTheWholeBody(staged)).containsExactly("n0");
  }

  @Test
  void aPlanWhoseCertificateHasChangedIsSentWhole() throws Exception {
    assertThat(nodesSentTheWholeBody(stage(withRows(2)))).containsExactly("n0", "n1", "n2");
  }

  @Test
  void aNodeThatHasRestartedSinceGetsTheWholeBody() throws Exception {
    PlanBodyClient.Staging staged = stage(PLAN);
    start("n2");
    assertThat(nodesSentTheWholeBody(staged)).containsExactly("n0", "n2");
  }

  @Test
  void backsTakeOnlyAShareOfTheHeap() {
    var backs = new StagedBacks(16 * 1_000);
    assertThat(backs.add(new byte[600])).isTrue();
    assertThat(backs.add(new byte[601])).isFalse();
  }

  private List<String> nodesSentTheWholeBody(PlanBodyClient.Staging staged) throws Exception {
    for (String node : planner.save(BODY, BODY.key(), staged).orElseThrow().finalHolders().join()) {
      await()
          .untilAsserted(() ->
              assertThat(directory.resolve(node).resolve(BODY.key()))
                  .exists()
                  .hasBinaryContent(BODY.bytes()));
    }
    await().until(() -> network.underWay.get() == 0);
    return network.sent.stream()
        .filter(it -> it.method().equals("archive.put"))
        .map(FakeNetwork.Sent::to)
        .sorted()
        .toList();
  }

  private PlanBodyClient.Staging stage(Plan plan) {
    var staged = planner.stage(() -> PlanBody.back(plan.question(), List.of(), plan.certificate()));
    assertThat(staged.arrivals().values()).allMatch(CompletableFuture::join);
    return staged;
  }

  private PlanBodyClient start(String node) {
    return new PlanBodyClient(
        new PlanBodyStore(directory.resolve(node)),
        network.topologyOf(node),
        network.peersOf(node));
  }

  private static Plan withRows(long seed) {
    Points rows = Points.of(Space.EUCLIDEAN_2, new Random(seed).doubles(20_000).toArray());
    return SamplePlans.at("plan", 1).toBuilder()
        .certificate(new Certificate(rows, LongStream.rangeClosed(1, rows.size()).toArray(), 2))
        .build();
  }
}
