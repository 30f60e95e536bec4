package depot.cluster.partition;

import static org.assertj.core.api.Assertions.assertThat;

import depot.cluster.FakeNetwork;
import depot.cluster.catalog.ExpectedRevision;
import depot.cluster.partition.PartitionReply.Kind;
import depot.geometry.Drops;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.load.LoadManifest;
import depot.plan.ShardId;
import depot.store.LoadBatch;
import depot.store.PartitionStore;
import depot.store.StoreSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// One of 600 partitions, whose share has room for 22 begun loads with such long ids.
class BegunLoadsTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final int PARTITIONS = 600;
  private static final int ROOM = 22;

  private final FakeNetwork network = new FakeNetwork(3, PARTITIONS);
  @TempDir Path root;
  private PartitionHost host;

  @BeforeEach
  void start() throws IOException {
    Path empty = Files.createDirectory(root.resolve("empty"));
    host =
        new PartitionHost(
            network.topologyOf("n0"),
            network.peersOf("n0"),
            root.resolve("n0"),
            InstantSource.system(),
            new DiskSpaceGuard(() -> Long.MAX_VALUE, 0));
    host.host(ShardId.root(0), machine -> new FakeGroup().join("n0", machine, empty));
  }

  @AfterEach
  void stop() throws IOException {
    host.close();
    host.release(ShardId.root(0));
  }

  @Test
  void aLoadBeyondThePartitionsShareBeginsOnlyOnceAnotherHasEnded() throws Exception {
    fill();
    assertThat(open(ROOM, 2)).isEqualTo(Kind.DONE);

    assertThat(save(ROOM, 0)).isEqualTo(Kind.REFUSED);
    assertThat(host.pin(ShardId.root(0), TIMEOUT).orElseThrow().openLoads()).hasSize(ROOM);

    assertThat(save(0, 1)).isEqualTo(Kind.DONE);
    assertThat(save(ROOM, 0)).isEqualTo(Kind.DONE);
  }

  @Test
  void norIsAClosedOneResumed() throws Exception {
    open(ROOM, 2);
    save(ROOM, 0);
    host.leaders().closeLoad(0, id(ROOM), new ExpectedRevision(1), TIMEOUT);
    fill();

    assertThat(open(ROOM, 2)).isEqualTo(Kind.REFUSED);
  }

  @Test
  void repeatsAndLoadsOfOneBatchNeedNoRoom() throws Exception {
    fill();

    assertThat(open(0, 2)).isEqualTo(Kind.DONE);
    assertThat(save(0, 0)).isEqualTo(Kind.DONE);
    assertThat(open(ROOM, 1)).isEqualTo(Kind.DONE);
    assertThat(save(ROOM, 0)).isEqualTo(Kind.DONE);
    assertThat(save(ROOM, 0)).isEqualTo(Kind.DONE);
  }

  @Test
  void firstBatchesThatAreUnderWayCount() throws IOException {
    var loads = new BegunLoads(() -> PARTITIONS);
    try (var store =
        new PartitionStore(
            1,
            Space.EUCLIDEAN_2,
            root.resolve("empty"),
            Files.createDirectory(root.resolve("scratch")),
            StoreSettings.DEFAULT,
            InstantSource.system())) {
      for (int load = 0; load < ROOM; load++) {
        assertThat(loads.tryAcquire(id(load), store)).isTrue();
      }
      assertThat(loads.tryAcquire(id(0), store)).isTrue();
      loads.release(id(0));
      assertThat(loads.tryAcquire(id(ROOM), store)).isFalse();

      loads.release(id(0));
      assertThat(loads.tryAcquire(id(ROOM), store)).isTrue();
    }
  }

  private void fill() throws InterruptedException {
    for (int load = 0; load < ROOM; load++) {
      assertThat(open(load, 2)).isEqualTo(Kind.DONE);
      assertThat(save(load, 0)).isEqualTo(Kind.DONE);
    }
  }

  private Kind open(int load, int batches) throws InterruptedException {
    return host.leaders()
        .openLoad(0, new LoadManifest(id(load), batches, 1, "0".repeat(64), false), TIMEOUT)
        .kind();
  }

  private Kind save(int load, int index) throws InterruptedException {
    var batch = new Batch.Builder(Space.EUCLIDEAN_2);
    batch.add(Drops.of(Points.of(Space.EUCLIDEAN_2, load, index)));
    return host.leaders()
        .save(0, batch.build("a"), new LoadBatch(id(load), index, 1, ""), TIMEOUT)
        .kind();
  }

  private static String id(int load) {
    return "€".repeat(126) + (10 + load);
  }
}
