package depot.cli.plans;

import static depot.cli.CommandRun.depot;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import depot.cli.CommandRun;
import depot.formats.PlanFiles;
import depot.geometry.Space;
import depot.plan.Plan;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/// Files that a planner brings give the true radius, or a refusal that names the cause. Most hold
/// two drops at 60° north, a degree apart: see `planner/make.py`.
class PlannerInputsTest {
  private static final Path INPUTS =
      Path.of(System.getProperty("depot.root"), "service/src/test/resources/planner");
  private static final Path PAIR = INPUTS.resolve("pair.csv");
  private static final double RADIUS_METRES = 27_799;

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          pair.csv                 | ''
          no-line-break.csv        | ''
          wkt.csv                  | ''
          mercator.parquet         | ''
          mercator.parquet         | lon=geometry.x,lat=geometry.y
          geometry-utm.parquet     | ''
          geography-etrs89.parquet | ''
          ed50.parquet             | ''
          compound.parquet         | ''
          agreeing.parquet         | ''
          ewkb.parquet             | lon=geom.x,lat=geom.y
          """)
  void everyFormOfThePairIsPlannedInTrueMetres(String name, String columns) throws IOException {
    Path middle = write("middle.csv", "lat,lon\n60.000945,10.5\n");

    depot("score", middle, INPUTS.resolve(name), "--columns=" + columns, "--out", out()).exits(0);

    assertThat(planned().radius()).isCloseTo(RADIUS_METRES, within(5.0));
    depot("verify", out(), INPUTS.resolve(name)).exits(0);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          height.csv              | x,y,z look like degrees
          geography-grads.parquet | EPSG:4807
          custom-feet.parquet     | --columns x=geometry.x,y=geometry.y
          moved-depot.parquet     | but its geometry says
          moved-xy.parquet        | but its geometry says
          pair.xlsx               | it is a workbook
          """)
  void whatCouldBeMisreadIsRefusedAsDropsAndAsSites(String name, String complaint) {
    plan(INPUTS.resolve(name)).complains(name, complaint);
    depot("score", INPUTS.resolve(name), PAIR)
        .complains(name.equals("height.csv") ? "space" : complaint);
  }

  @Test
  void theUserSaysWhatDoubtfulColumnsMean() throws IOException {
    Path moved = INPUTS.resolve("moved-depot.parquet");
    Path height = INPUTS.resolve("height.csv");

    depot(
            "score",
            moved,
            INPUTS.resolve("mercator.parquet"),
            "--columns=lon=geometry.x,lat=geometry.y",
            "--out",
            out())
        .exits(0);
    assertThat(planned().radius()).isCloseTo(RADIUS_METRES, within(5.0));
    depot("plan", height, "-k=2", "--columns=lon=x,lat=y", "--factor=1.01", "--out", out())
        .exits(0);
    assertThat(planned().radius()).isCloseTo(2780, within(30.0));
    plan(height, "--columns=x=x,y=y,z=z").exits(0);
    assertThat(planned().space()).isEqualTo(Space.EUCLIDEAN_3);
    depot("verify", out(), Files.copy(height, directory.resolve("copy.csv"))).exits(0);
  }

  @ParameterizedTest
  @ValueSource(strings = {"planted-2d", "planted-3d", "uniform-2d", "uniform-3d"})
  void generatedPlanesAreNotTakenForDegrees(String workload) {
    Path drops = directory.resolve("drops");
    depot(
            "generate",
            workload,
            "--points=300",
            "--partitions=2",
            "--seed=1",
            "-k=9",
            "--out",
            drops)
        .exits(0);

    plan(drops).exits(0);
  }

  @Test
  void projectedSitesFollowTheSpaceOfTheDrops() throws IOException {
    Path utm = INPUTS.resolve("geometry-utm.parquet");
    Path plane = write("plane.csv", "x,y\n555776.27,6651932.74\n");

    depot("score", utm, PAIR, "--out", out()).exits(0);
    assertThat(planned().radius()).isLessThan(0.1);
    depot("score", utm, plane, "--out", out()).exits(0);
    assertThat(planned().radius()).isCloseTo(100, within(0.1));
  }

  @Test
  void aEuclideanPlanIsVerifiedAndAssignedOnItsPlane() throws IOException {
    Path utm = INPUTS.resolve("geometry-utm.parquet");
    plan(utm, "--columns=x=geom.x,y=geom.y").exits(0);
    Files.delete(out().resolve(PlanFiles.COLUMNS));

    depot("verify", out(), utm).exits(0);
    depot("assign", out(), utm, "--out", directory.resolve("assigned.csv")).exits(0);
  }

  @Test
  void overOnePerCentOfBadRowsIsARefusal() throws IOException {
    String rejects = "--rejects=" + directory.resolve("bad.csv");
    Path few = write("few.csv", "lat,lon\nx,x\n,\n" + "1,2\n".repeat(99));
    Path many = write("many.csv", "lat,lon\nx,x\n" + "1,2\n".repeat(98));

    plan(few, rejects).exits(0);
    assertThat(plan(many, rejects).exits(2).err()).contains("1 of 99 rows", "many.csv:2");
    assertThat(directory.resolve("bad.csv")).content().contains("many.csv,2");
    plan(many, rejects, "--max-rejects=1").exits(0);
    plan(few, rejects, "--max-rejects=0").exits(2);
    plan(few, rejects, "--max-rejects=0.5").complains("--max-rejects");
    assertThat(plan(few, rejects, "--fixed", many).exits(2).err()).contains("many.csv:2");
    assertThat(plan(INPUTS.resolve("kilograms.csv"), "--count-column=kg", rejects).exits(2).err())
        .contains("3 of 4 rows", "--max-rejects 75%");
  }

  @Test
  void aPlanRecordsItsRejectedRowsAndVerifyCountsThem() throws IOException {
    String rejects = "--rejects=" + directory.resolve("bad.csv");
    Path drops = write("drops.csv", "lat,lon\nx,x\ny,y\n1,2\n3,4\n");
    plan(drops, "-k=2", rejects, "--max-rejects=50%").exits(0);
    Path plan = out().resolve("2");
    String json = Files.readString(plan.resolve(PlanFiles.PLAN));
    String stated = "\"rejectedRows\": 2,";

    assertThat(json).contains(stated);
    assertThat(PlanFiles.read(out().resolve("1")).rejectedRows()).hasValue(2);
    assertThat(depot("verify", plan, drops, rejects).exits(0).out())
        .contains("nothing of 2 bad rows");
    Files.writeString(plan.resolve(PlanFiles.PLAN), json.replace(stated, "\"rejectedRows\": 0,"));
    assertThat(depot("verify", plan, drops, rejects).exits(1).out()).contains("rejectedRows is 0");
    Files.writeString(plan.resolve(PlanFiles.PLAN), json.replace(stated, ""));
    assertThat(depot("verify", plan, drops, rejects).exits(2).err()).contains("2 of 4 rows");
  }

  @Test
  void aStatedNumberOfRowsFindsACutAndAnOverlap() throws IOException {
    Path counted = write("counted.csv", "lat,lon,n\n1,2,40\n,,\n3,4,0\n");

    plan(counted, "--count-column=n", "--rows=2").exits(0);
    plan(PAIR, "--rows=3").complains("2 rows, but --rows says 3", "cut off");
    plan(PAIR, counted, "--rows=3").complains("4 rows, but --rows says 3", "overlap");
  }

  @ParameterizedTest
  @ValueSource(strings = {"1,500", "10,000", "2,050,100"})
  void aCommaInKIsNotTakenForThousandsNorForAList(String k) {
    depot("plan", PAIR, "-k", k, "--out", out()).complains("-k '" + k + "' is ambiguous");
  }

  @Test
  void valuesOfKThatLookLikeThousandsCanBeGivenApart() {
    depot("plan", PAIR, "-k=1", "-k=500", "--seconds=0", "--out", out()).exits(0);
    assertThat(out().resolve("500")).isDirectory();
    depot("plan", PAIR, "-k=10,200", "--seconds=0", "--out", out()).exits(0);
    assertThat(out().resolve("200")).isDirectory();
  }

  private CommandRun plan(Object... more) {
    return depot(
        Stream.concat(Stream.of("plan", "-k=1", "--seconds=0", "--out", out()), Stream.of(more))
            .toArray());
  }

  private Plan planned() throws IOException {
    return PlanFiles.read(out());
  }

  private Path out() {
    return directory.resolve("plan");
  }

  private Path write(String name, String text) throws IOException {
    return Files.writeString(directory.resolve(name), text);
  }
}
