package depot.formats;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import depot.geometry.Points;
import depot.geometry.Space;
import depot.plan.Certificate;
import depot.plan.Coverage;
import depot.plan.Plan;
import depot.plan.Question;
import depot.plan.Siting;
import depot.plan.SolidDiscs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class PlanFormatsTest {
  @TempDir Path directory;

  @ParameterizedTest
  @EnumSource(Space.class)
  void plansComeBackBitForBit(Space space) throws IOException {
    for (boolean exact : List.of(true, false)) {
      Plan plan = plan(space, exact);
      PlanFiles.write(plan, directory);

      Plan read = PlanFiles.read(directory);
      assertThat(read).usingRecursiveComparison().isEqualTo(plan);
      assertThat(read.sites()).isEqualTo(plan.sites());
      assertThat(DropCsv.read("sites", SiteFormats.csv(plan))).isEqualTo(plan.sites());
      assertThat(PlanFiles.mismatchedSiteFiles(read, directory)).isEmpty();
    }
  }

  @Test
  void anotherPlanReplacesEveryFile() throws IOException {
    PlanFiles.write(plan(Space.GEO, true), directory);
    PlanFiles.write(plan(Space.EUCLIDEAN_2, true), directory);

    assertThat(directory.toFile().list())
        .containsExactlyInAnyOrder("plan.json", "certificate.csv", "sites.csv");
    Files.writeString(directory.resolve("sites.csv"), "x,y\n");
    assertThat(PlanFiles.mismatchedSiteFiles(PlanFiles.read(directory), directory))
        .containsExactly("sites.csv");
  }

  @Test
  void geoJsonPutsTheLongitudeFirst() {
    Plan plan = plan(Space.GEO, true);
    JsonValue feature = JsonValue.parse(SiteFormats.geoJson(plan)).get("features").list().get(7);

    assertThat(feature.get("geometry").get("coordinates").list().stream().map(JsonValue::number))
        .containsExactly(plan.sites().coordinate(7, 1), plan.sites().coordinate(7, 0));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          "factor": 1.5      | "factor": 1.4      | factor must be radius / lowerBound
          "drops": 70000     | "drops": 70001     | drops must be the partitions' total
          "complete": false  | "complete": true   | complete must be false
          "k": 200           | "k": 100           | k must be the question's 200
          "exact": true      | "exact": false     | farthestDrop is given
          {"partition":5,    | {"partition":0,    | covered twice
          "radius": 3.0      | "radius": "3"      | radius must be a number
          "radius": 3.0      | "id": 3            | Duplicate
          "radius": 3.0      | "other": 3         | radius is missing
          "radius": 3.0      | "radius": null     | radius must be a value, not 'null'
          "k": 200           | "k": 200.5         | k must be a whole number
          "version":41       | "other":41         | partitions[0].version is missing
          "version":41       | "version":1e30     | partitions[0].version must be a whole number
          "at":[-0.0,        | "at":["0",         | sites[0].at[0] must be a number, not '"0"'
          "at":[-0.0,        | "at":[null,        | sites[0].at[0] must be a value
          "at":[-0.0,        | "at":[91,          | sites[0].at: lat 91.0 is outside
          "at":[-0.0,        | "at":[             | sites[0].at must be a point of geo
          "missing": [2,3]   | "missing": 2       | missing must be an array, not '2'
          "openLoads": []    | "openLoads": [7]   | openLoads[0] must be an object
          "name":"pin"       | "name":7           | steps[0].name must be a string
          "moved":4          | "other":4          | movement.moved is missing
          "issuedAt": "2     | "issuedAt": "x     | issuedAt must be a time in ISO 8601
          "epsilon":0.3      | "epsilon":true     | question.epsilon must be a number
          """)
  void aPlanThatContradictsItselfIsRefused(String from, String to, String message) {
    Plan plan = plan(Space.GEO, true);
    byte[] json = new String(PlanJson.write(plan), UTF_8).replace(from, to).getBytes(UTF_8);

    assertThatIllegalArgumentException()
        .isThrownBy(() -> PlanJson.read(json, CertificateCsv.files(plan.certificate())::get))
        .withMessageStartingWith("plan.json: ")
        .withMessageContaining(message);
  }

  @Test
  void aQuestionNeedsOnlyK() {
    assertThat(QuestionJson.read("{\"k\": 3}".getBytes(UTF_8))).isEqualTo(Question.of(3, 10));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {}                          | k is missing
          {"k": 2.5}                  | k must be a whole number
          {"k": 4294967297}           | 4294967297
          {"k": 0}                    | k must be from 1
          {"k": 1, "secs": 1}         | unknown field 'secs'
          {"k": 1, "fresh": "yes"}    | fresh must be true or false
          {"k": 1, "sites": "towns"}  | 'towns'
          {"k": 1, "seconds": 1e999}  | seconds must be
          [1]                         | expected a JSON object
          {"k": 1} {                  | not JSON
          """)
  void aBadQuestionIsExplained(String json, String message) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> QuestionJson.read(json.getBytes(UTF_8)))
        .withMessageContaining(message);
  }

  private static Plan plan(Space space, boolean exact) {
    var random = new SplittableRandom(1);
    int k = 200;
    double[] coordinates =
        random
            .doubles((long) k * space.axes(), -90, 90)
            .map(value -> Math.scalb(value, -random.nextInt(100)))
            .toArray();
    coordinates[0] = -0.0;
    var sites = new Points(space, coordinates);
    long[] counts = random.longs(k, 1, Long.MAX_VALUE).toArray();
    var discs =
        new SolidDiscs(
            Points.of(Space.GEO, 1, 2),
            new double[] {0.7},
            new double[] {1 / 3.0},
            new long[] {9},
            exact ? null : "kernel");
    return Plan.builder(
            Question.of(k, 0.5)
                .withFactor(1.25)
                .withEpsilon(0.3)
                .withSiting(Siting.AT_DROPS)
                .withAllowPartial(true)
                .withFresh(true)
                .withOneRound(!exact)
                .withThreads(3)
                .withName("nightly"),
            sites,
            3)
        .id(17)
        .issuedAt(Instant.parse("2027-01-04T02:00:09.412Z"))
        .coverage(
            Coverage.of(new Coverage.Entry(0, 41, 70_000_000_000L), new Coverage.Entry(5, 0, 0)))
        .missing(List.of(2, 3))
        .certificate(
            space == Space.GEO
                ? new Certificate(sites, counts, 2, discs, Certificate.Centres.DROPS)
                : new Certificate(sites, counts, 2))
        .statistics(
            exact
                ? new Plan.SiteStatistics(sites.at(1), 5, counts, random.doubles(k).toArray())
                : null)
        .movement(exact ? new Plan.Movement(16, 4, 0.1, 0.7) : null)
        .steps(List.of(new Plan.Step("pin", 0.013, 4_096)))
        .build();
  }
}
