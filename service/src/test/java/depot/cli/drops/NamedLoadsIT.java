package depot.cli.drops;

import static depot.cli.CommandRun.depot;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import depot.cli.CommandRun;
import depot.client.ClusterConnection;
import depot.client.ClusterException;
import depot.client.LoadClient;
import depot.client.PartitionClient;
import depot.client.RowHasher;
import depot.cluster.TestCluster;
import depot.geometry.Drops;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.load.Load;
import depot.load.LoadManifest;
import depot.load.LoadPeriod;
import depot.load.LoadTerms;
import depot.store.Digest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDate;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// A load's name, the days that it owns, and where its rows come from. Each test has partitions of
/// its own.
class NamedLoadsIT {
  private static final AtomicInteger NEXT_PARTITION = new AtomicInteger();
  private static final String DATED = "--date-column=day";
  private static final int RACERS = 16;

  private static TestCluster cluster;
  private static ClusterConnection connection;

  private final int partition = NEXT_PARTITION.getAndIncrement();
  private final String here = "--partition=" + partition;

  @TempDir private Path root;

  @BeforeAll
  static void start(@TempDir Path directory) throws IOException {
    cluster = TestCluster.up(directory, 1, 24, "--single-copy");
    connection = cluster.connect();
  }

  @AfterAll
  static void stop() throws IOException {
    connection.close();
    cluster.close();
  }

  @Test
  void aDatedLoadOwnsTheDaysFromItsFirstToItsLastUntilItIsRetracted() throws IOException {
    Path first = days("a.csv", 3, 10);
    Path overlapping = days("b.csv", 10, 15);
    run("ingest", first, here, DATED).exits(0);

    assertThat(run("ingest", overlapping, here, DATED, "--load=b").exits(1).err())
        .contains("2026-12-10..2026-12-15 overlaps 2026-12-03..2026-12-10", "--late");
    run("ingest", days("c.csv", 1, 2), here, DATED, "--load=c").exits(0);
    assertThat(held(partition)).isEqualTo(4);

    run("retract", first, here, DATED).exits(0);
    assertThat(run("ingest", overlapping, here, DATED).exits(1).err()).contains("was retracted");
    run("ingest", overlapping, here, DATED, "--load=b").exits(0);
    assertThat(held(partition)).isEqualTo(4);
  }

  @Test
  void lateRowsAreAdmittedFromBeforeThePeriodWhichStaysGuarded() throws IOException {
    run("ingest", days("a.csv", 1, 10), here, DATED).exits(0);
    Path night = days("night.csv", 5, 11);
    String period = "--period=2026-12-11..2026-12-11";

    run("ingest", night, here, DATED, period, "--load=night").complains("outside the period");
    run("ingest", days("ahead.csv", 11, 12), here, DATED, period, "--late", "--load=night")
        .complains("outside the period");
    run("ingest", night, here, DATED, period, "--late", "--load=night").exits(0);
    assertThat(run("ingest", night, here, DATED, period, "--late", "--load=again").exits(1).err())
        .contains("overlaps");
    assertThat(held(partition)).isEqualTo(4);

    Path stray = days("stray.csv", 2, 20);
    run("ingest", stray, here, DATED, "--late", "--load=stray").exits(0);
    assertThat(run("ingest", stray, here, DATED, "--load=stray").exits(0).out())
        .contains("No row was new");
    run("ingest", days("d.csv", 20, 21), here, DATED, "--load=d").exits(0);
    run("retract", night, here, DATED, period, "--late", "--load=night").exits(0);
    assertThat(held(partition)).isEqualTo(6);
  }

  @Test
  void ofRacingSendersOneOpensAnUnnamedLoadAndOneOwnsADay() throws IOException {
    assertThat(opened(racer -> manifest("%032x".formatted(racer + 1) + "0".repeat(32)))).isOne();

    Optional<LoadPeriod> day = Optional.of(LoadPeriod.parse("2026-12-01..2026-12-01"));
    assertThat(opened(racer -> LoadTerms.named("n" + racer).manifest(1, 1, "a".repeat(64), day)))
        .isOne();
  }

  private static LoadManifest manifest(String sha256) {
    return new LoadManifest(sha256.substring(0, 32), 1, 1, sha256, false);
  }

  private long opened(IntFunction<LoadManifest> manifestOfRacer) {
    return IntStream.range(0, RACERS)
        .mapToObj(manifestOfRacer)
        .gather(Gatherers.mapConcurrent(RACERS, this::opens))
        .filter(Boolean::booleanValue)
        .count();
  }

  private boolean opens(LoadManifest manifest) {
    try {
      return new LoadClient(connection).open(partition, manifest).isOpen();
    } catch (ClusterException refusal) {
      assertThat(refusal.status()).isEqualTo(409);
      return false;
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /// Otherwise the new partition's file would count again under the name that the refusal asks for.
  @Test
  void filesWithNoNameAreSavedAllOrNone() throws IOException {
    int added = NEXT_PARTITION.getAndIncrement();
    Path old = days(partition + ".csv", 1, 2);
    Path fresh = days(added + ".csv", 3, 4);
    run("ingest", old).exits(0);

    assertThat(run("ingest", old, fresh).exits(1).out())
        .isEqualToIgnoringNewLines("Nothing was saved");
    assertThat(held(added)).isZero();

    run("ingest", old, fresh, "--load=tuesday").exits(0);
    assertThat(List.of(held(partition), held(added))).containsExactly(4L, 2L);
  }

  @Test
  void anUnnamedCommandIsResumedThoughSomeOfItsLoadsAreComplete() throws IOException {
    int other = NEXT_PARTITION.getAndIncrement();
    Path done = write(partition + ".csv", "lat,lon\n1,2\n");
    Path open = write(other + ".csv", "lat,lon\n3,4\n");
    run("ingest", done).exits(0);
    new LoadClient(connection).open(other, manifest(hash(3, 4)).withId(LoadManifest.UNNAMED));

    assertThat(run("ingest", done, open).exits(0).out()).contains("Saved 1 new row");
    assertThat(run("ingest", done, open).exits(1).err()).contains("saved already");
  }

  @Test
  void anotherFileWithTheSameShareDoesNotRetractTheUnnamedLoad() throws IOException {
    run("ingest", write("a.csv", "lat,lon\n1,2\n"), here).exits(0);
    Path other =
        write(
            "b.csv",
            "lat,lon,p\n1,2,%s\n3,4,%s\n".formatted(partition, NEXT_PARTITION.getAndIncrement()));

    run("retract", other, "--partition-column=p").exits(1);

    assertThat(held(partition)).isOne();
  }

  /// Release 0.3.0 made a load of each file, named by a hash of all its shares. It was interrupted
  /// as it opened these.
  @Test
  void filesThatAnEarlierReleaseBeganAreResumedAndRetracted() throws IOException {
    int other = NEXT_PARTITION.getAndIncrement();
    Path a = write("a.csv", "lat,lon,p\n1,2,%s\n3,4,%s\n".formatted(partition, other));
    Path b = write("b.csv", "lat,lon,p\n5,6,%s\n7,8,%s\n".formatted(partition, other));
    var loads = new LoadClient(connection);
    for (int first : List.of(1, 5)) {
      String[] hashes = {hash(first, first + 1), hash(first + 2, first + 3)};
      String lines = "%s %s\n%s %s\n".formatted(partition, hashes[0], other, hashes[1]);
      String id = Digest.of(List.of(lines.getBytes(US_ASCII))).toString();
      loads.open(partition, manifest(hashes[0]).withId(id));
    }

    assertThat(run("ingest", a, b, "--partition-column=p").exits(0).out()).contains("Saved 4 new");
    run("ingest", a, b, "--partition-column=p").exits(1);
    run("retract", b, "--partition-column=p").exits(0);

    assertThat(List.of(held(partition), held(other))).containsExactly(1L, 1L);
  }

  @Test
  void aProgramsOutputIsSavedOnlyIfItExitsWithZero() throws IOException {
    String print = "cat '%s'".formatted(days("export.csv", 1, 2));
    for (String dying : List.of(print + "; exit 3", "(%s; exit 3) | gzip".formatted(print))) {
      assertThat(run("ingest", "--command", dying, here).exits(1).err())
          .contains("exited with 3")
          .doesNotContain("export.csv");
    }
    assertThat(new LoadClient(connection).listAll(OptionalInt.of(partition))).isEmpty();
    run("ingest", "--command", print).complains("--partition");
    run("ingest", "--command", print, root.resolve("export.csv"), here).complains("either");

    assertThat(run("ingest", "--command", print + " | gzip", here).exits(0).out())
        .contains("Saved 2 new rows");
    assertThat(run("retract", "--command", print, here).exits(0).out()).contains("Retracted 2");
  }

  @Test
  void filesAreReadTwiceAtMostWhateverTheirOptions() throws IOException {
    String rows = "1.5,2,2,3,2026-12-01,%s\n".formatted(partition).repeat(20_000);
    String text = "lat,lon,n,kg,day,p\n1,2,1,0,2026-12-01,%s\n".formatted(partition) + rows;
    List<Path> parts = List.of(write("a.csv", text), write("b.csv", text.replace("1.5", "2.5")));
    Path events = root.resolve("reads.jfr");

    try (var recording = new Recording()) {
      recording
          .enable("jdk.FileRead")
          .withThreshold(Duration.ZERO)
          .withoutStackTrace()
          .with("throttle", "off");
      recording.start();
      run(
              "ingest",
              parts.getFirst(),
              parts.getLast(),
              DATED,
              "--count-column=n",
              "--weight-column=kg",
              "--partition-column=p",
              "--period=2026-12-01..2026-12-31",
              "--rejects=" + root.resolve("bad"))
          .exits(0);
      recording.dump(events);
    }

    for (Path part : parts) {
      long bytes =
          RecordingFile.readAllEvents(events).stream()
              .filter(event -> part.toString().equals(event.getString("path")))
              .mapToLong(event -> event.getLong("bytesRead"))
              .sum();
      assertThat(bytes / Files.size(part)).isEqualTo(2);
    }
  }

  @Test
  void aPartitionsEmptiedFileIsNoticedAmongThePartsOfOneLoad() throws IOException {
    Path night = root.resolve("night");
    Path first = Files.createDirectories(night.resolve(partition + ".csv"));
    Path second = Files.createDirectories(night.resolve(NEXT_PARTITION.getAndIncrement() + ".csv"));
    Files.writeString(first.resolve("part-0.csv"), "lat,lon\n1,1\n");
    Files.writeString(first.resolve("part-1.csv"), "lat,lon\n2,2\n");
    Files.writeString(second.resolve("part-0.csv"), "lat,lon\n3,3\n");
    run("ingest", night, "--load=monday").exits(0);

    Files.writeString(second.resolve("part-0.csv"), "lat,lon\n");

    for (String command : List.of("ingest", "retract")) {
      assertThat(run(command, night, "--load=monday").exits(1).err()).contains("has no good row");
    }
    assertThat(held(partition)).isEqualTo(2);
  }

  @Test
  void theJavaClientGivesALoadTheDaysOfItsRows() throws IOException {
    var loads = new LoadClient(connection);
    Drops rows = Drops.of(Points.of(Space.GEO, 1, 2)).on(LocalDate.of(2026, 12, 1));
    LoadTerms late = new LoadTerms(Optional.of("late"), Optional.empty(), true);
    LoadTerms narrow =
        new LoadTerms(
            Optional.of("narrow"), Optional.of(LoadPeriod.parse("2026-12-02..2026-12-31")), false);

    assertThatThrownBy(() -> loads.ingest(partition, rows, narrow)).hasMessageContaining("outside");
    assertThat(loads.ingest(partition, rows, LoadTerms.named("a"))).isOne();
    assertThat(loads.ingest(partition, rows, LoadTerms.named("a"))).isZero();
    assertThatThrownBy(() -> loads.ingest(partition, rows, LoadTerms.named("b")))
        .hasMessageContaining("overlaps 2026-12-01..2026-12-01");
    assertThat(loads.ingest(partition, rows, late)).isOne();
    assertThat(loads.listAll(OptionalInt.of(partition))).map(Load::id).containsExactly("a", "late");
  }

  private static String hash(double lat, double lon) {
    var hasher = new RowHasher();
    hasher.add(Points.of(Space.GEO, lat, lon));
    return hasher.finish();
  }

  /// A file of two rows, on these days of a December.
  private Path days(String name, int first, int last) throws IOException {
    return write(
        name,
        "lat,lon,day\n1,%s,2026-12-%02d\n2,%s,2026-12-%02d\n".formatted(first, first, last, last));
  }

  private Path write(String name, String text) throws IOException {
    return Files.writeString(root.resolve(name), text);
  }

  private static CommandRun run(Object... arguments) {
    return depot(
        Stream.concat(Stream.of(arguments), Stream.of("--url=" + cluster.url())).toArray());
  }

  private static long held(int partition) throws IOException {
    var drops = new long[1];
    new PartitionClient(connection).exportCurrent(partition, page -> drops[0] += page.drops());
    return drops[0];
  }
}
