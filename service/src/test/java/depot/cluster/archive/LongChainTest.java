package depot.cluster.archive;

import static org.assertj.core.api.Assertions.assertThat;

import depot.cluster.FakeNetwork;
import depot.cluster.catalog.Catalog;
import depot.cluster.catalog.LeaderTime;
import depot.cluster.rpc.JsonCodec;
import depot.legacy.Level4Subject;
import depot.plan.Plan;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/// Named plans never expire, so their listings outgrow any one reply of the catalog.
class LongChainTest {
  private static final int PLANS = 70_000;

  record Verdict(byte[] reply) {}

  @TempDir Path directory;

  @Test
  void everyPlanIsCountedAndRepairedHoweverManyThereAre() throws IOException {
    PlanChain chain = chainOfNamedPlans();
    Catalog catalog =
        new FakeCatalog()
            .withLog((_, command, _) -> {
              byte[] sent = JsonCodec.encode(new Verdict(chain.apply(command, LeaderTime.NONE)));
              return Optional.of(JsonCodec.decode(sent, Verdict.class).reply());
            });
    var network = new FakeNetwork(3, 2);
    var archive =
        new PlanArchive(network.topologyOf("n0"), network.peersOf("n0"), catalog, directory, 1);

    assertThat(archive.countCopies(Set.of("n0")).count()).isEqualTo(PLANS);
    archive.maintain();
    assertThat(archive.problem().orElseThrow()).contains("sound copy of " + PLANS + " plans");
  }

  private static PlanChain chainOfNamedPlans() {
    JsonMapper json = JsonMapper.shared();
    Plan plan = SamplePlans.at("nightly", 1, 1);
    PlanHeader header =
        PlanHeader.of("request", Level4Subject.of(plan.question()), plan, PlanBody.of(plan));
    var chain = new PlanChain();
    var saved = (ObjectNode) json.readTree(chain.save());
    var listings = saved.put("newestId", PLANS).putArray("listings");
    for (int id = 1; id <= PLANS; id++) {
      listings.addPOJO(new PlanListing(id, Instant.EPOCH, header, List.of("n0", "n1"), true));
    }
    chain.restore(json.writeValueAsBytes(saved));
    return chain;
  }
}
