package depot.cli.drops;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import depot.cli.CommandRun;
import depot.client.ClusterConnection;
import depot.client.LoadClient;
import depot.client.PartitionClient;
import depot.client.RowHasher;
import depot.cluster.TestCluster;
import depot.geometry.Drops;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.load.Load;
import depot.load.LoadManifest;
import depot.load.LoadTerms;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// A load is saved whole, or shows as unfinished. Each test has two partitions of its own.
class WholeLoadsIT {
  private static final AtomicInteger NEXT_PARTITION = new AtomicInteger();
  private static final LocalDate DAY = LocalDate.of(2024, 3, 4);

  /// More than one batch has.
  private static final int MANY_ROWS = 200_000;

  private static TestCluster cluster;
  private static ClusterConnection connection;
  private static LoadClient loads;

  private final int first = NEXT_PARTITION.getAndIncrement();
  private final int second = NEXT_PARTITION.getAndIncrement();

  @TempDir private Path root;

  @BeforeAll
  static void start(@TempDir Path directory) throws IOException {
    Path north =
        Files.writeString(
            directory.resolve("north.geojson"),
            "{\"type\":\"Polygon\",\"coordinates\":[[[0,0],[90,0],[90,80],[0,80],[0,0]]]}");
    cluster =
        TestCluster.up(
            directory.resolve("cluster"), 1, 8, "--single-copy", "--", "--allowed-area=" + north);
    connection = cluster.connect();
    loads = new LoadClient(connection);
  }

  @AfterAll
  static void stop() throws IOException {
    connection.close();
    cluster.close();
  }

  /// TL2. The first command leaves what a restore would.
  @Test
  void anUnnamedLoadThatOnePartitionLacksIsFinishedAsItsRefusalSays() throws IOException {
    run("ingest", "1,2,1,%s\n".formatted(first)).exits(0);
    String whole = "1,2,1,%s\n3,4,1,%s\n".formatted(first, second);

    for (String command : List.of("ingest", "retract")) {
      assertThat(run(command, whole).exits(1).err())
          .contains("partition " + second, "--load unnamed")
          .doesNotContain("they are saved already");
    }
    run("ingest", whole, "--load=unnamed").exits(0);

    assertThat(List.of(held(first), held(second))).containsExactly(1L, 1L);
    run("retract", whole).exits(0);
    assertThat(List.of(held(first), held(second))).containsExactly(0L, 0L);
  }

  /// CN5. The second partition has no room for the row's weight, which only its opening shows.
  @Test
  void aRefusedCommandLeavesAnothersLoadOpen() throws IOException {
    var hasher = new RowHasher();
    hasher.add(Points.of(Space.GEO, 1, 2));
    loads.open(first, new LoadManifest("night", 1, 1, hasher.finish(), false));
    new PartitionClient(connection)
        .save(second, "heavy", Drops.weighted(Points.of(Space.GEO, 1, 1), 399_999_932_000.0));

    CommandRun refused =
        run("ingest", "1,2,1,%s\n3,4,900000,%s\n".formatted(first, second), "--load=night");

    assertThat(refused.exits(1).err()).contains("was not opened");
    assertThat(loads.listOpen(OptionalInt.of(first))).map(Load::id).containsExactly("night");
  }

  /// CN6.
  @Test
  void theJavaClientSavesNothingOfALoadWithABadRow() throws IOException {
    assertThat(
            cluster
                .send("node-00", "PUT", "/v1/partitions/%s/expiries/2024-01".formatted(first), "")
                .statusCode())
        .isEqualTo(200);
    Map<String, Drops> byReason =
        Map.of(
            "row 200000, [-5.0, 2.0], is outside the cluster's allowed area", endingWith(-5, DAY),
            "before 2024-01 have expired", endingWith(1, DAY.minusYears(1)),
            "over a year from today", endingWith(1, DAY.plusYears(70)));

    byReason.forEach((reason, rows) ->
        assertThatThrownBy(() -> loads.ingest(first, rows, LoadTerms.named("night")))
            .hasMessageContaining(reason));

    assertThat(loads.listAll(OptionalInt.of(first))).isEmpty();
    assertThat(held(first)).isZero();
  }

  /// CN9.
  @Test
  void twoThreadsCountEachNewRowOnce() throws Exception {
    Drops rows = endingWith(1, DAY);
    Callable<Long> ingestion = () -> loads.ingest(first, rows, LoadTerms.named("night"));

    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Future<Long>> newRows = threads.invokeAll(List.of(ingestion, ingestion));

      assertThat(newRows.getFirst().get() + newRows.getLast().get()).isEqualTo(MANY_ROWS);
    }
  }

  private static Drops endingWith(double latitude, LocalDate day) {
    var days = new LocalDate[MANY_ROWS];
    Arrays.fill(days, DAY);
    days[MANY_ROWS - 1] = day;
    Points usual = Points.of(Space.GEO, 1, 2).select(new int[MANY_ROWS - 1]);
    return Drops.of(usual.concat(Points.of(Space.GEO, latitude, 2))).dated(days);
  }

  private CommandRun run(String command, String rows, String... options) throws IOException {
    Path file = Files.writeString(root.resolve("rows.csv"), "lat,lon,kg,region\n" + rows);
    Stream<Object> usual =
        Stream.of(
            command,
            file,
            "--weight-column=kg",
            "--partition-column=region",
            "--url=" + cluster.url());
    return CommandRun.depot(Stream.concat(usual, Stream.of(options)).toArray());
  }

  private static long held(int partition) throws IOException {
    var drops = new LongAdder();
    new PartitionClient(connection).exportCurrent(partition, page -> drops.add(page.drops()));
    return drops.sum();
  }
}
