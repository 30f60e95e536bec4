package depot.cli.drops;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import depot.cli.CommandRun;
import depot.cli.common.ExitCode;
import depot.client.ClusterConnection;
import depot.client.LoadClient;
import depot.client.PartitionClient;
import depot.client.RowHasher;
import depot.cluster.TestCluster;
import depot.formats.DropCsv;
import depot.formats.PlanFiles;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.load.Load;
import depot.load.LoadManifest;
import depot.plan.Coverage;
import depot.plan.OpenLoad;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalInt;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// Every way in which `depot ingest` once skipped or doubled rows. Each test has a partition of its
/// own.
class IngestIT {
  private static final AtomicInteger NEXT_PARTITION = new AtomicInteger();
  private static final int BATCH_ROWS = 100;

  private static TestCluster cluster;
  private static ClusterConnection connection;

  private final int partition = NEXT_PARTITION.getAndIncrement();
  private final SplittableRandom random = new SplittableRandom(1);
  private LoadClient loads;

  @TempDir private Path root;

  @BeforeAll
  static void start(@TempDir Path directory) throws IOException {
    cluster = TestCluster.up(directory, 1, 20, "--single-copy");
    connection = cluster.connect();
  }

  @BeforeEach
  void connect() {
    loads = new LoadClient(connection);
  }

  @AfterAll
  static void stop() throws IOException {
    connection.close();
    cluster.close();
  }

  @Test
  void aFileThatGrewAfterAnInterruptionIsRefusedWithAdviceThatSavesEveryRowOnce()
      throws IOException {
    Points first = rows(1000);
    Points more = rows(10);
    String id = interrupt(LoadManifest.UNNAMED, first, 0, 3);
    var open = new OpenLoad(partition, id, 1000, 200);
    assertThat(cluster.status().openLoads()).contains(open);
    assertThat(CommandRun.depot("status", "--url", cluster.url()).out())
        .contains(id, "200 of 1,000 rows");
    assertThat(plan().openLoads()).containsExactly(open);

    for (String option : List.of("--parallel=2", "--load=" + id)) {
      assertThat(ingest(first.concat(more), option).exits(ExitCode.FAILED).err())
          .contains("has other rows", "Only the file as it was can finish", id);
    }
    assertThat(held()).isEqualTo(200);

    assertThat(ingest(first).exits(0).out()).contains("Saved 800 new rows");
    assertThat(ingest(more, "--load=more").exits(0).out()).contains("Saved 10 new rows");
    assertThat(plan()).returns(1010L, Coverage::drops).returns(List.of(), Coverage::openLoads);
    assertThat(cluster.status().openLoads()).noneMatch(load -> load.partition() == partition);
  }

  @Test
  void filesThatOnlyBeginAlikeAllCount() throws IOException {
    Points standing = rows(16);
    for (Points day :
        List.of(standing.select(0), standing.concat(rows(500)), standing.concat(rows(500)))) {
      assertThat(newRows(ingest(day, "--load=" + hash(day)).exits(0))).isEqualTo(day.size());
    }
    assertThat(held()).isEqualTo(1 + 2 * 516);
  }

  @Test
  void aRefusedFileDoesNotStopTheOthers() throws IOException {
    int other = NEXT_PARTITION.getAndIncrement();
    ingest(rows(50), "--load=monday").exits(0);
    Path night = Files.createDirectory(root.resolve("night"));
    Files.write(night.resolve(partition + ".csv"), DropCsv.write(rows(50)));
    Files.write(night.resolve(other + ".csv"), DropCsv.write(rows(70)));

    CommandRun run =
        CommandRun.depot("ingest", night, "--load=monday", "--url", cluster.url())
            .exits(ExitCode.FAILED);

    assertThat(run.err())
        .contains("not saved", partition + ".csv has other rows than load 'monday'");
    assertThat(run.out()).contains("Saved 70 new rows from 1 file");
    assertThat(held()).isEqualTo(50);
    CommandRun.depot("ingest", night, "--load=x", "--partition", partition, "--url", cluster.url())
        .exits(0);
    assertThat(loads.find(partition, "x")).map(Load::savedRows).contains(120L);
  }

  @Test
  void theSameRoundOnTwoDaysCountsOnceUntilItIsGivenAnId() throws IOException {
    Points round = rows(500);
    assertThat(ingest(round).exits(0).out()).contains("Saved 500 new rows");
    assertThat(ingest(round).exits(ExitCode.FAILED).err()).contains("saved already", "--load");
    assertThat(held()).isEqualTo(500);

    CommandRun tuesday = ingest(round, "--load=tuesday").exits(0);
    assertThat(tuesday.out()).contains("Saved 500 new rows");
    assertThat(tuesday.err()).contains("has exactly the rows of load", "count again");
    assertThat(ingest(round, "--load=tuesday").exits(0).out()).contains("No row was new");
    assertThat(held()).isEqualTo(1000);
  }

  @Test
  void underItsIdAFileThatWasExportedAgainOrLengthenedIsRefused() throws IOException {
    Points day = rows(300);
    ingest(day, "--load=mon day/é?").exits(0);
    var rounded = day.coordinates().clone();
    Arrays.setAll(rounded, i -> Math.rint(rounded[i] * 1e5) / 1e5);

    assertThat(
            ingest(new Points(Space.GEO, rounded), "--load=mon day/é?")
                .exits(ExitCode.FAILED)
                .err())
        .contains("has other rows than", "A saved load cannot be changed");
    assertThat(ingest(day.concat(rows(5)), "--load=mon day/é?").exits(ExitCode.FAILED).err())
        .contains("has other rows than", "under a new id every row counts");
    assertThat(held()).isEqualTo(300);
  }

  /// As docs/reference/formats.md says: nothing tells these rows from new deliveries to the same
  /// places.
  @Test
  void undatedExportsThatOverlapCountInFullUnderANewId() throws IOException {
    Points hour = rows(100);
    ingest(rows(2300).concat(hour)).exits(0);
    Points next = hour.concat(rows(2300));
    ingest(next).exits(ExitCode.FAILED);
    assertThat(newRows(ingest(next, "--load=next").exits(0))).isEqualTo(2400);
    assertThat(held()).isEqualTo(4800);
  }

  @Test
  void anInterruptedLoadIsNotBegunAgainWithoutItsName() throws IOException {
    Points day = rows(300);
    interrupt("monday", day, 1);

    assertThat(ingest(day).exits(ExitCode.FAILED).err()).contains("has load 'monday' already");
    assertThat(ingest(rows(400), "--load=tuesday").exits(0).err())
        .contains("'monday'", "is unfinished");
    assertThat(ingest(day, "--load=monday").exits(0).out()).contains("Saved 200 new rows");
    assertThat(held()).isEqualTo(700);
  }

  @Test
  void aLoadWhoseFileIsGoneIsClosedAsItStands() throws IOException {
    Points day = rows(300);
    interrupt("gone", day, 0);
    assertThat(CommandRun.depot("loads", "--url", cluster.url()).out())
        .contains("'gone': open, 100 of 300");

    for (int run = 0; run < 2; run++) {
      assertThat(CommandRun.depot("loads", "--close=gone", "--url", cluster.url()).exits(0).out())
          .contains("closed as it stood, 100 of 300 rows");
    }

    assertThat(plan()).returns(100L, Coverage::drops).returns(List.of(), Coverage::openLoads);
    assertThatThrownBy(() -> loads.save(partition, "gone", 1, batch(day, 1)))
        .hasMessageContaining("was closed");
    CommandRun.depot("loads", "--close=never", "--url", cluster.url()).complains("no load 'never'");
    assertThat(ingest(day, "--load=gone").exits(0).out()).contains("Saved 200 new rows");
    assertThat(held()).isEqualTo(300);
  }

  @Test
  void twoCommandsAtOnceSaveEachRowOnceAndShareTheCount() throws IOException {
    Points day = rows(20_000);
    interrupt("both", day);
    Path file = Files.write(root.resolve("day.csv"), DropCsv.write(day));

    List<CompletableFuture<CommandRun>> runs =
        Stream.generate(() ->
                CompletableFuture.supplyAsync(
                    () -> ingest(file, "--load=both"), Thread::startVirtualThread))
            .limit(2)
            .toList();

    assertThat(runs.stream().mapToLong(run -> newRows(run.join().exits(0))).sum())
        .isEqualTo(20_000);
    assertThat(held()).isEqualTo(20_000);
  }

  @Test
  void aSenderThatLostAReplyStillKnowsWhichRowsWereItsOwn() throws IOException {
    Points day = rows(300);
    interrupt("day", day, 0, 0, 1);
    var other = new LoadClient(connection);
    other.save(partition, "day", 1, batch(day, 1));
    other.save(partition, "day", 2, batch(day, 2));

    assertThat(loads.rowsSavedByThisClient(partition, "day")).isEqualTo(200);
    assertThat(other.rowsSavedByThisClient(partition, "day")).isEqualTo(100);
  }

  @Test
  void twoFilesAreNotConfusedBecauseTheyBringAPartitionTheSameRow() throws IOException {
    int other = NEXT_PARTITION.getAndIncrement();
    for (int night = 1; night <= 2; night++) {
      Path file =
          Files.writeString(
              root.resolve("night.csv"),
              "lat,lon,region\n40,-74,%s\n4%s,-80,%s\n".formatted(partition, night, other));
      for (long expected : List.of(2L, 0L)) {
        CommandRun run =
            CommandRun.depot(
                "ingest",
                file,
                "--partition-column=region",
                "--load=" + night,
                "--url",
                cluster.url());
        assertThat(newRows(run.exits(0))).isEqualTo(expected);
      }
    }
    assertThat(held()).isEqualTo(2);
  }

  @Test
  void aGrownFileIsRefusedInEveryPartition() throws IOException {
    int other = NEXT_PARTITION.getAndIncrement();
    ingest(Points.of(Space.GEO, 40, -74), "--load=night").exits(0);
    loads.open(other, new LoadManifest("night", 1, 1, hash(Points.of(Space.GEO, 41, -75)), false));
    Path grown =
        Files.writeString(
            root.resolve("night.csv"),
            "lat,lon,region\n40,-74,%s\n41,-75,%s\n42,-76,%s\n"
                .formatted(partition, other, partition));

    CommandRun run =
        CommandRun.depot(
            "ingest", grown, "--partition-column=region", "--load=night", "--url", cluster.url());

    assertThat(run.exits(ExitCode.FAILED).err()).contains("has other rows");
    assertThat(loads.find(other, "night")).map(Load::savedRows).contains(0L);
  }

  @Test
  void aLongListOfLoadsComesInPages() throws IOException {
    List<String> ids = IntStream.range(0, 520).mapToObj(i -> "day: %03d".formatted(i)).toList();
    ids.parallelStream()
        .forEach(id -> {
          try {
            loads.open(partition, new LoadManifest(id, 1, 1, "0".repeat(64), false));
            loads.close(partition, id);
          } catch (IOException e) {
            throw new AssertionError(e);
          }
        });

    assertThat(loads.listAll(OptionalInt.of(partition))).map(Load::id).isEqualTo(ids);
    assertThat(loads.listAll(OptionalInt.empty()))
        .filteredOn(load -> load.partition() == partition)
        .hasSize(520);
  }

  /// Leaves the load as a command would that was killed when it had saved these batches.
  private String interrupt(String id, Points rows, int... batches) throws IOException {
    loads.open(partition, new LoadManifest(id, rows.size(), BATCH_ROWS, hash(rows), false));
    for (int index : batches) {
      loads.save(partition, id, index, batch(rows, index));
    }
    return id;
  }

  private static Points batch(Points rows, int index) {
    return rows.select(IntStream.range(index * BATCH_ROWS, (index + 1) * BATCH_ROWS).toArray());
  }

  private static String hash(Points rows) {
    var hasher = new RowHasher();
    hasher.add(rows);
    return hasher.finish();
  }

  private CommandRun ingest(Points rows, Object... more) throws IOException {
    return ingest(Files.write(root.resolve("f.csv"), DropCsv.write(rows)), more);
  }

  private CommandRun ingest(Path file, Object... more) {
    var usual = Stream.<Object>of("ingest", "--partition", partition, "--url", cluster.url(), file);
    return CommandRun.depot(Stream.concat(usual, Stream.of(more)).toArray());
  }

  private static long newRows(CommandRun run) {
    Matcher count = Pattern.compile("([\\d,]+) new row").matcher(run.out());
    assertThat(count.find()).as(run.out()).isTrue();
    return Long.parseLong(count.group(1).replace(",", ""));
  }

  private long held() throws IOException {
    var drops = new long[1];
    new PartitionClient(connection).exportCurrent(partition, page -> drops[0] += page.drops());
    return drops[0];
  }

  private Coverage plan() throws IOException {
    Path out = root.resolve("plan");
    CommandRun.ask(
            "plan",
            "--url",
            cluster.url(),
            "-k=1",
            "--seconds=0",
            "--only",
            partition,
            "--out",
            out)
        .exits(0);
    return PlanFiles.read(out).coverage();
  }

  private Points rows(int count) {
    return new Points(Space.GEO, random.doubles(2L * count, 30, 50).toArray());
  }
}
