package depot.cli.drops;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import depot.cli.CommandRun;
import depot.client.ApiRequest;
import depot.client.ClusterConnection;
import depot.client.ClusterException;
import depot.client.PartitionClient;
import depot.client.RemovalAcknowledgment;
import depot.client.RemovalClient;
import depot.cluster.TestCluster;
import depot.cluster.backup.BackupSummary;
import depot.cluster.backup.Backups;
import depot.geometry.Polygon;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.YearMonth;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.json.JsonMapper;

/// A mistyped erasure or expiry takes nothing (RW3), and one that leaves drops says so (VO8).
class GuardedRemovalsIT {
  private static final String AREA =
      "{\"type\":\"Polygon\",\"coordinates\":[[[1,1],[2,1],[2,2],[1,2],[1,1]]]}";
  private static final List<Polygon> POLYGONS = List.of(Polygon.rectangle(1, 1, 2, 2));
  private static final String OLD_INSIDE = "1.5,1.5,2020-01-15\n";
  private static final String NEW_OUTSIDE = "5,5,2020-06-15\n";

  @TempDir private Path directory;
  private TestCluster cluster;
  private ClusterConnection connection;
  private RemovalClient removals;
  private Path area;

  @BeforeEach
  void start() throws IOException {
    area = Files.writeString(directory.resolve("area.geojson"), AREA);
    cluster =
        TestCluster.up(
            directory.resolve("cluster"),
            1,
            3,
            "--single-copy",
            "--",
            "--backup-store=" + Files.createDirectory(directory.resolve("store")),
            "--backup-every-hours=0");
    connection = cluster.connect();
    removals = new RemovalClient(connection, false);
  }

  @AfterEach
  void stop() throws IOException {
    connection.close();
    cluster.close();
  }

  @Test
  void aLargeExpiryNeedsItsTotalAndReachesTheBackupsOnlyByAPurge() throws IOException {
    save(0, OLD_INSIDE.repeat(10));
    save(1, OLD_INSIDE.repeat(2_000) + NEW_OUTSIDE);
    save(2, OLD_INSIDE.repeat(2_990));
    depot("backups", "take").exits(0);

    assertThat(depot("expire", "--before=2020-02").exits(1).err())
        .contains("would take 5,000 drops in 3 partitions", "--dry-run", "--expect");
    depot("expire", "--before=2020-02", "--expect=4949").exits(1);
    depot("expire", "--before=2020-02", "--expect=5051").exits(1);
    depot("expire", "--before=2020-02", "--expect=5.000").exits(2);
    assertThatThrownBy(() -> removals.expire(1, YearMonth.of(2020, 2)))
        .hasMessageContaining("2,000 drops of partition 1");
    assertThat(drops()).isEqualTo(5_001);

    // As if the command had been interrupted after one partition.
    removals.expecting(2_000).expire(1, YearMonth.of(2020, 2));
    CommandRun dryRun = depot("expire", "--before=2020-02", "--dry-run").exits(0);
    assertThat(dryRun.out()).contains("5,000 drops in 3 partitions, of which it has taken 2,000");
    assertThat(dryRun.err()).contains("--expect 5000");
    assertThat(depot("expire", "--before=2020-02", "--expect=4,950").exits(0).out())
        .contains("Expired 5,000 drops");
    depot("expire", "--before=2020-02").exits(0);
    assertThat(drops()).isEqualTo(1);

    depot("backups", "take").exits(0);
    assertThat(dropsOfBackups()).containsExactly(5_001L, 1L);
    depot("purge").exits(0);
    assertThat(dropsOfBackups()).containsExactly(1L);
  }

  @Test
  void anErasureIsLargeOnlyAboveBothLimits() throws IOException {
    save(0, OLD_INSIDE.repeat(1_000));
    save(1, OLD_INSIDE.repeat(1_001) + NEW_OUTSIDE.repeat(99_099));
    save(2, OLD_INSIDE.repeat(1_001) + NEW_OUTSIDE.repeat(99_098));

    depot("erase", "--within", area).exits(1);
    assertThat(drops()).isEqualTo(201_199);
    assertThat(new RemovalClient(connection, true).erase(2, "e", POLYGONS))
        .isEqualTo(new RemovalAcknowledgment(2, 1, 1_001, 0, 0, true, 0, 0));
    for (RemovalClient refused : List.of(removals, removals.expecting(1_012))) {
      assertThatThrownBy(() -> refused.erase(2, "e", POLYGONS))
          .isInstanceOfSatisfying(
              ClusterException.class, it -> assertThat(it.status()).isEqualTo(409));
    }
    assertThatThrownBy(() -> removals.expecting(5).erase(0, "e", POLYGONS))
        .hasMessageContaining("1,000 drops of partition 0, not 5");
    assertThat(
            cluster
                .ask("node-00", "PUT", "/v1/partitions/0/expiries/2020-01?expect=-1", "")
                .statusCode())
        .isEqualTo(400);

    assertThatThrownBy(() -> removals.atMost(9_999).erase(2, "e", POLYGONS))
        .hasMessageContaining("1,001 drops of partition 2, which is over 1%");
    assertThatThrownBy(() -> removals.atMost(999).erase(0, "e", POLYGONS))
        .hasMessageContaining("not at most 999");
    assertThat(removals.atMost(9_999).erase(0, "e", POLYGONS).removed()).isEqualTo(1_000);
    assertThat(removals.atMost(9_999).erase(1, "e", POLYGONS).removed()).isEqualTo(1_001);
    assertThat(removals.expecting(1_011).erase(2, "e", POLYGONS).removed()).isEqualTo(1_001);
    assertThat(removals.erase(2, "e", POLYGONS).removed()).as("a repeat").isEqualTo(1_001);
  }

  /// LD8, RM7 and RM9. No partition's part is large.
  @Test
  void theTotalOfAllPartitionsIsJudgedToo() throws IOException {
    save(0, OLD_INSIDE);
    save(1, OLD_INSIDE.repeat(500));
    save(2, OLD_INSIDE.repeat(500) + NEW_OUTSIDE.repeat(99_098));
    YearMonth month = YearMonth.of(2020, 2);

    assertThat(depot("erase", "--within", area).exits(1).err())
        .contains("would take 1,001 drops in 3 partitions", "give --id ");
    depot("expire", "--before=2020-02").exits(1);
    assertThat(depot("erase", "--within", area, "--dry-run").exits(0).err())
        .contains("--expect 1001");
    assertThat(new RemovalClient(connection, true).erase(1, "e", POLYGONS).needsExpect()).isTrue();
    assertThatThrownBy(() -> removals.erase(1, "e", POLYGONS))
        .hasMessageContaining("1,001 of all partitions");
    assertThatThrownBy(() -> removals.expire(0, month))
        .hasMessageContaining("1,001 of all partitions");
    assertThat(drops()).isEqualTo(100_099);

    save(2, NEW_OUTSIDE);
    assertThat(removals.erase(1, "e", POLYGONS).removed()).as("just 1%").isEqualTo(500);
    assertThat(depot("erase", "--within", area, "--id=e").exits(0).out())
        .contains("Erased 1,001 drops");
  }

  @Test
  void anInterruptedErasureGoesOnUnderItsIdAndItsTotal() throws IOException {
    save(0, OLD_INSIDE.repeat(2_000));
    save(1, OLD_INSIDE.repeat(3_000));
    depot("backups", "take").exits(0);
    removals.expecting(2_000).erase(0, "ticket", POLYGONS);

    depot("erase", "--within", area, "--id=ticket", "--expect=3000").exits(1);
    assertThat(depot("erase", "--within", area, "--id=ticket", "--expect=5000").exits(0).out())
        .contains("Erased 5,000 drops in 2 partitions");
    assertThat(dropsOfBackups()).containsExactly(0L);
  }

  @Test
  void aRepeatThatLeavesDropsInItsAreaFailsAndANewRunTakesThem() throws IOException {
    save(1, OLD_INSIDE + NEW_OUTSIDE);
    depot("erase", "--within", area, "--id=ticket").exits(0);
    depot("erase", "--within", area, "--id=ticket").exits(0);
    depot("admin", "add-partitions", 1).exits(0);
    save(1, OLD_INSIDE.repeat(2));
    save(3, OLD_INSIDE.repeat(3));

    assertThat(removals.erase(1, "ticket", POLYGONS))
        .isEqualTo(new RemovalAcknowledgment(1, 2, 1, 2, 0, false, 0, 0));
    assertThat(depot("erase", "--within", area, "--id=ticket").exits(1).err())
        .contains("still has 5 drops", "A new run");
    assertThat(drops()).isEqualTo(6);
    assertThat(depot("erase", "--within", area).exits(0).out()).contains("Erased 5 drops");
  }

  private void save(int partition, String rows) throws IOException {
    String path =
        "/v1/partitions/%s/batches/%s?dateColumn=day".formatted(partition, UUID.randomUUID());
    assertThat(
            cluster
                .ask(
                    "node-00",
                    "PUT",
                    path,
                    "lat,lon,day\n" + rows,
                    "Content-Type",
                    "application/vnd.depot.drops+csv")
                .statusCode())
        .isEqualTo(200);
  }

  private long drops() throws IOException {
    long drops = 0;
    for (int partition = 0;
        partition < new PartitionClient(connection).shape().partitions();
        partition++) {
      drops +=
          new RemovalClient(connection, true)
              .erase(partition, "count", List.of(Polygon.rectangle(0, 0, 10, 10)))
              .removed();
    }
    return drops;
  }

  private List<Long> dropsOfBackups() throws IOException {
    return JsonMapper.shared()
        .readValue(
            connection.send(ApiRequest.get("/v1/admin/backups")).body(), Backups.Listing.class)
        .backups()
        .stream()
        .map(BackupSummary::drops)
        .toList();
  }

  private CommandRun depot(Object... arguments) {
    return CommandRun.depot(
        Stream.concat(Stream.of(arguments), Stream.of("--url", cluster.url())).toArray());
  }
}
