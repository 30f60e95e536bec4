package depot.cluster.purge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import depot.cluster.FakeNetwork;
import depot.cluster.archive.FakeCatalog;
import depot.cluster.archive.PlanArchive;
import depot.cluster.archive.Requester;
import depot.cluster.archive.SamplePlans;
import depot.cluster.partition.PartitionHost;
import depot.cluster.partition.PurgePoint;
import depot.geometry.Points;
import depot.index.Segment;
import depot.plan.Plan;
import depot.query.DropSource;
import depot.query.LocalDropSource;
import depot.query.PartitionSnapshot;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PurgeRoundsTest {
  @TempDir Path directory;
  private final FakeNetwork network = new FakeNetwork(2, 1);

  @Test
  void aPlanThatHasPassedOnePurgeIsWithdrawnByTheNextForALaterRemoval() throws IOException {
    var catalog = new FakeCatalog();
    var archives = new ArrayList<PlanArchive>();
    for (String node : List.of("n0", "n1")) {
      archives.add(
          new PlanArchive(
              network.topologyOf(node),
              network.peersOf(node),
              catalog,
              directory.resolve(node),
              1 << 20));
    }
    var publisher = archives.getFirst().publisherFor("a", Requester.USER);
    Plan plan =
        publisher.publish(SamplePlans.issuedBy(publisher, SamplePlans.at(null, 3))).orElseThrow();
    Points rows = plan.certificate().rows();
    var drops = new AtomicReference<>(afterRemoval(5, rows.concat(plan.sites())));
    var peers = network.peersOf("n0");
    Path none = directory.resolve("none");
    try (var partitions =
        new PartitionHost(
            network.topologyOf("n0"), peers, directory.resolve("work"), InstantSource.system())) {
      var purge =
          new NodePurge(peers, partitions, archives.getFirst(), drops::get, _ -> false, none, none);

      assertThat(withdrawn(purge, "first", 5)).isEmpty();
      drops.set(afterRemoval(6, rows));

      assertThat(withdrawn(purge, "second", 5)).isEmpty();
      assertThat(withdrawn(purge, "of the next purge", 6)).containsExactly(plan.id());
    }
  }

  private static List<Long> withdrawn(NodePurge purge, String round, long removal) {
    var request = new NodePurge.Request(round, List.of(new PurgePoint(0, removal, 9)), false);
    return await()
        .atMost(Duration.ofMinutes(2))
        .until(
            () -> purge.ask("n0", request),
            report ->
                report.remaining().equals(List.of("partition 0: a replica that has not started")))
        .withdrawn();
  }

  private static DropSource afterRemoval(long version, Points left) {
    var layer = new PartitionSnapshot.Layer(Segment.of(left), version);
    var snapshot = new PartitionSnapshot(0, version, List.of(layer), _ -> 0, version);
    return new LocalDropSource(left.space(), List.of(snapshot), ForkJoinPool.commonPool());
  }
}
