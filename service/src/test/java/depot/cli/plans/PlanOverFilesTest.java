package depot.cli.plans;

import static depot.cli.CommandRun.depot;
import static org.assertj.core.api.Assertions.assertThat;

import depot.formats.DropCsv;
import depot.formats.PlanFiles;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.geometry.Sphere;
import depot.plan.Coverage;
import depot.plan.Plan;
import depot.workload.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/// Every plan here goes through `depot plan` and then through `depot verify`.
class PlanOverFilesTest {
  private static final String BRIEFLY = "--seconds 0.15";

  @TempDir Path drops;
  @TempDir Path out;

  static List<String> workloads() {
    return Workload.NAMES;
  }

  @ParameterizedTest
  @MethodSource("workloads")
  void everyWorkloadIsWrittenExactlyAndPlanned(String name) throws IOException {
    depot(
            "generate",
            name,
            "--points",
            5_000,
            "--partitions",
            7,
            "--seed",
            9,
            "-k",
            11,
            "--out",
            drops)
        .exits(0);
    Workload workload = Workload.named(name, 5_000, 7, 9, 11);

    assertThat(DropCsv.read("0.csv", Files.readAllBytes(drops.resolve("0.csv"))))
        .isEqualTo(workload.partition(0));
    Plan plan = plan(11, BRIEFLY);
    assertThat(plan.coverage().drops()).isEqualTo(workload.drops());
    workload.optimum().ifPresent(best -> assertBrackets(plan, best));
  }

  @Test
  void theChunksOfAFileAreWrittenInOrder() throws IOException {
    depot(
            "generate",
            "courier",
            "--points",
            900_000,
            "--partitions",
            3,
            "--only",
            1,
            "--threads",
            4,
            "--out",
            drops)
        .exits(0);

    assertThat(drops.toFile().list()).containsExactly("1.csv");
    assertThat(DropCsv.read("1.csv", Files.readAllBytes(drops.resolve("1.csv"))))
        .isEqualTo(Workload.named("courier", 900_000, 3, 1).partition(1));
  }

  @Test
  void oneFileOfManyChunksIsMergedAndSharedAmongThreads() throws IOException {
    Points all = Workload.named("courier", 40_000, 1, 5).partition(0);
    String padding = "-".repeat(3_900);
    try (var csv = Files.newBufferedWriter(drops.resolve("0.csv"))) {
      csv.write("lat,note,lon\n");
      for (int drop = 0; drop < all.size(); drop++) {
        csv.write(all.coordinate(drop, 0) + "," + padding + "," + all.coordinate(drop, 1) + "\n");
      }
    }

    assertThat(plan(50, BRIEFLY).coverage().drops()).isEqualTo(40_000);
  }

  @Test
  void errorDoesNotAccumulateOverSixHundredPartitions() throws IOException {
    depot("generate", "drift", "--partitions", 600, "-k", 2_000, "--out", drops).exits(0);

    assertBrackets(plan(2_000, "--seconds 0"), 501);
    assertBrackets(plan(2_000, "--one-round --seconds 0"), 501);
    assertThat(PlanFiles.read(out).statistics()).isNull();
  }

  @ParameterizedTest
  @ValueSource(strings = {"anywhere", "drops"})
  void plansAreCorrectAcrossThePolesAndTheAntimeridian(String sites) throws IOException {
    write(0, Points.of(Space.GEO, 89.999, 0, 89.999, 180, 90, 33, -90, 0, -90, -170));
    write(1, Points.of(Space.GEO, 0, 179.999, 0, -179.999, 0, 180, 0, -180));

    assertBrackets(plan(3, BRIEFLY + " --sites " + sites), 0.001 * Sphere.METRES_PER_DEGREE);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 5})
  void dropsAllOverTheGlobeNeedRadiiOfAHemisphereAndMore(int k) throws IOException {
    var random = new SplittableRandom(k);
    write(
        0,
        new Points(
            Space.GEO,
            IntStream.range(0, 600)
                .mapToDouble(i -> random.nextDouble(-90, 90) * (1 + i % 2))
                .toArray()));

    assertThat(plan(k, BRIEFLY).radius()).isGreaterThan(Sphere.RADIUS_METRES * 2.5 / k);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4})
  void coordinatesMayDwarfTheRadius(int axes) throws IOException {
    var random = new SplittableRandom(axes);
    for (int partition = 0; partition < 3; partition++) {
      double centre = (partition - 1) * 1e15;
      write(
          partition,
          new Points(
              Space.euclidean(axes),
              random.doubles(300L * axes, centre - 4, centre + 4).toArray()));
    }

    assertThat(plan(12, BRIEFLY).radius()).isLessThan(16);
  }

  @Test
  void duplicatesAreCountedAndEmptyPartitionsNamed() throws IOException {
    write(3, Points.of(Space.EUCLIDEAN_2, 1, 1, 1, 1, -0.0, 5, 0, 5));
    write(17, Points.of(Space.EUCLIDEAN_2));
    write(20, Points.of(Space.EUCLIDEAN_2, 1, 1));

    for (int k : List.of(2, 50)) {
      Plan plan = plan(k, BRIEFLY);
      assertThat(List.of(plan.radius(), plan.lowerBound(), plan.factor()))
          .containsExactly(0.0, 0.0, 1.0);
      assertThat(plan.coverage())
          .isEqualTo(
              Coverage.of(
                  new Coverage.Entry(3, 1, 4),
                  new Coverage.Entry(17, 0, 0),
                  new Coverage.Entry(20, 1, 1)));
    }
    assertBrackets(plan(1, BRIEFLY), Math.sqrt(17) / 2);
  }

  @Test
  void aTinyPartitionDecidesTheRadius() throws IOException {
    depot("generate", "uniform-2d", "--points", 50_000, "--partitions", 5, "--out", drops).exits(0);
    write(5, Points.of(Space.EUCLIDEAN_2, 1_000, 0, 1_100, 0));

    Plan plan = plan(2, BRIEFLY);
    assertBrackets(plan, 50);
    assertThat(plan.statistics()).extracting("farthestPartition").isEqualTo(5);
  }

  @Test
  void aLatticeIsFullOfTies() throws IOException {
    write(
        0,
        new Points(
            Space.EUCLIDEAN_2,
            IntStream.range(0, 7_200)
                .mapToDouble(i -> i % 2 == 0 ? i / 2 % 60 : i / 120)
                .toArray()));

    assertThat(plan(300, "--seconds 0 --sites drops").sites().size()).isEqualTo(300);
  }

  @Test
  void aPlanStartsFromAnotherAndMovesAtMostSoManySites(@TempDir Path earlier) throws IOException {
    depot("generate", "courier", "--points", 5_000, "--partitions", 3, "--out", drops).exits(0);
    Plan first = plan(40, "--seconds 0");

    PlanFiles.write(first, earlier);
    Plan next = plan(40, "--seconds 0.5 --max-moved 3 --from " + earlier);

    assertThat(next.question().from()).isEqualTo(first.sites());
    assertThat(next.question().maxMoved()).isEqualTo(3);
    assertThat(next.movement()).matches(movement -> movement != null && movement.moved() <= 3);
    depot("plan", drops, "-k", 40, "--max-moved", 3, "--out", out).exits(2);
  }

  @Test
  void kMayBeAHundredThousand() throws IOException {
    depot("generate", "uniform-2d", "--points", 130_000, "--partitions", 2, "--out", drops)
        .exits(0);

    assertThat(plan(100_000, "--seconds 0").sites().size()).isEqualTo(100_000);
  }

  @Test
  void verifyRejectsAlteredFiles() throws IOException {
    depot("generate", "courier", "--points", 5_000, "--partitions", 3, "--out", drops).exits(0);
    plan(20, "--seconds 0");

    assertRejected("but a drop is", json -> scale(json, "radius", 0.9999, 0.9999));
    assertRejected("is not proved", json -> scale(json, "lowerBound", 1.01, 1 / 1.01));
    assertRejected("factor must be", json -> json.put("factor", 1.0));
    assertRejected(
        "covered twice", json -> json.withArray("partitions").add(json.path("partitions").path(0)));
    assertRejected(
        "partition 2 is neither covered",
        json ->
            json.put(
                "drops", 5_000 - json.withArray("partitions").remove(2).path("drops").asInt()));
    Path certificate = out.resolve("certificate.csv");
    Files.writeString(
        certificate, Files.readString(certificate).replaceFirst("\n.*\n", "\n0,0,1\n"));
    assertRejected("row [0.0, 0.0] is not a covered drop", _ -> {});
  }

  private void assertRejected(String complaint, Consumer<ObjectNode> change) throws IOException {
    Path file = out.resolve("plan.json");
    byte[] original = Files.readAllBytes(file);
    var json = (ObjectNode) JsonMapper.shared().readTree(original);
    change.accept(json);
    Files.writeString(file, json.toString());

    assertThat(depot("verify", out, drops).exits(1).out()).contains(complaint);
    Files.write(file, original);
  }

  /// Keeps the factor in step, as a careful forger would.
  private static void scale(ObjectNode json, String field, double by, double factorBy) {
    json.put(field, json.path(field).asDouble() * by);
    json.put("factor", json.path("factor").asDouble() * factorBy + 1e-9);
  }

  private static void assertBrackets(Plan plan, double optimum) {
    assertThat(optimum).isBetween(plan.lowerBound(), plan.radius());
    assertThat(plan.radius()).isLessThanOrEqualTo(2.1 * plan.lowerBound());
  }

  private Plan plan(int k, String options) throws IOException {
    Stream<Object> usual = Stream.of("plan", drops, "-k", k, "--threads", 2, "--out", out);
    depot(Stream.concat(usual, Stream.of(options.split(" "))).toArray()).exits(0);
    depot("verify", out, drops, "--threads", 2).exits(0);
    return PlanFiles.read(out);
  }

  private void write(int partition, Points points) throws IOException {
    Files.write(drops.resolve(partition + ".csv"), DropCsv.write(points));
  }
}
