package depot.cli.plans;

import static depot.cli.CommandRun.depot;
import static org.assertj.core.api.Assertions.assertThat;

import depot.cli.CommandRun;
import depot.formats.PlanFiles;
import depot.plan.Plan;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WeightsOverFilesTest {
  private static final String TWO_TOWNS = "lat,lon,kg\n10.5,10,2.5\n10.5,10,\n50.5,10,0.125\n";

  @TempDir private Path directory;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          1.5,2,2.5                   | 2.5
          1.5,2,1e3                   | 1000
          1.5,2,0.30000000000000004   | 0.3
          1.5,2,12.300000190734863    | 12.3
          1.5,2,399999999999.999      | 399999999999.999
          1.5,2,"1,234.5"             | 1234.5
          1.5,2,"1,234"               | 1234
          1.5,2,1.234                 | 1.234
          1,5;2;1.234,5               | 1234.5
          1,5;2;1 234,5               | 1234.5
          1,5;2;1.234                 | 1234
          1,5;2;1,234                 | 1.234
          1.5;2;2,5                   | 2.5
          1.5;2;0.125                 | 0.125
          1.5;2;1.2500                | 1.25
          """)
  void aWeightIsReadAsPeopleWriteIt(String row, BigDecimal weight) throws IOException {
    plan(oneRow(row), "--weight-column=kg").exits(0);

    assertThat(PlanFiles.read(out()).weight()).contains(weight);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          1.5,2,0       | :2: weight '0' is not a number from 0.001
          1.5,2,-1      | weight '-1' is not
          1.5,2,1.2345  | at most three decimals
          1.5,2,524288.0625 | at most three decimals
          1.5,2,1e12    | weight '1e12' is not
          1.5,2,2 kg    | weight '2 kg' is not
          1.5;2;1.250   | three decimals or a thousands separator
          1,5;2;2.5     | another decimal mark
          """)
  void aBadWeightIsNamedAndIsIgnoredUnlessItsColumnIs(String row, String complaint)
      throws IOException {
    assertThat(plan(oneRow(row), "--weight-column=kg").exits(2).err()).contains(complaint);
    plan(oneRow(row)).exits(0);
    assertThat(Files.readString(out().resolve("plan.json")).replace("\"weighted\": false", ""))
        .doesNotContain("weight");
  }

  @Test
  void sitesHaveTheirWeightsInEveryFileAndAForgedOneIsRejected() throws IOException {
    Path file = write("drops.csv", TWO_TOWNS);
    assertThat(plan(file, "--weight-column=kg").exits(0).out()).contains("3.625 in all");
    assertThat(depot("verify", out(), file).exits(0).out()).contains("weigh 3.625");
    assertThat(out().resolve("sites.csv")).content().contains(",id,weight,", ",3.5,", ",0.125,");
    assertThat(out().resolve("sites.geojson")).content().contains("\"weight\":3.5");
    depot("verify", out(), write("renamed.csv", TWO_TOWNS)).exits(0);
    depot("verify", out(), write("unweighted.csv", TWO_TOWNS.replace("kg", "note"))).exits(1);

    Files.delete(out().resolve("sites.csv"));
    Files.delete(out().resolve("sites.geojson"));
    String json = Files.readString(out().resolve("plan.json"));
    String weight = "(\"weight\": ?)";
    for (String forged :
        List.of(
            json.replaceAll(weight + "3.625", "$13.626"),
            json.replaceAll(weight + "3.5", "$13.499").replaceAll(weight + "0.125", "$10.126"),
            json.replaceAll(weight + "0.125", "$10.1251"),
            json.replaceAll(weight + "[\\d.]+,", ""))) {
      write("plan/plan.json", forged);
      assertThat(depot("verify", out(), file).exits(1).out()).containsPattern("REJECTED: .*weigh");
    }
  }

  @Test
  void aWeightIsNotGivenToEachOfSeveralPoints() throws IOException {
    String feature =
        "{\"type\": \"Feature\", \"geometry\": {\"type\": \"MultiPoint\", \"coordinates\": [%s]}, \"properties\": {\"kg\": %s}}\n";
    String clear = feature.formatted("[1, 2]", 10) + feature.formatted("[1, 2], [3, 4]", "null");
    plan(write("clear.geojson", clear), "--weight-column=kg").exits(0);
    assertThat(PlanFiles.read(out()).weight()).contains(new BigDecimal("12"));

    Path unclear = write("unclear.geojson", feature.formatted("[1, 2], [3, 4]", 10));
    assertThat(plan(unclear, "--weight-column=kg").exits(2).err())
        .contains("its 2 points have one weight");
  }

  @Test
  void theWeightOfATiedDropGoesToTheSiteThatCountsIt() throws IOException {
    Path file = write("drops.csv", "x,y,kg\n0,0,5.25\n1,0,3.5\n2,0,5.25\n");
    depot(
            "score",
            write("depots.csv", "x,y\n0,0\n2,0\n"),
            file,
            "--weight-column=kg",
            "--out",
            out())
        .exits(0);
    depot("verify", out(), file).exits(0);

    Files.delete(out().resolve("sites.csv"));
    String json = Files.readString(out().resolve("plan.json"));
    write("plan/plan.json", json.replaceAll("(\"weight\": ?)(8.75|5.25)", "$17"));
    assertThat(depot("verify", out(), file).exits(1).out()).contains("cannot weigh 7");
  }

  @Test
  void aDepotsOwnColumnOfThatNameIsKeptAndAPlansIsComputedAnew() throws IOException {
    Path file = write("drops.csv", TWO_TOWNS);
    Path depots = write("depots.csv", "lat,lon,weight\n10,10,heavy\n");
    Path again = directory.resolve("again");

    depot("score", depots, file, "--out", out()).exits(0);
    assertThat(out().resolve("sites.csv")).content().contains(",unit,weight\n");
    depot("score", out(), file, "--weight-column=kg", "--out", again).exits(0);
    assertThat(again.resolve("sites.csv"))
        .content()
        .contains(",id,weight,", ",unit,input_weight\n", "heavy");
    depot("score", again, file, "--out", out()).exits(0);
    assertThat(out().resolve("sites.csv")).content().doesNotContain("3.625");
  }

  @Test
  void geoJsonAndParquetHaveWeightsToo() throws IOException {
    String feature =
        "{\"type\": \"Feature\", \"geometry\": {\"type\": \"Point\", \"coordinates\": [1, 2]}, \"properties\": %s}\n";
    Path json =
        write(
            "drops.geojson",
            feature.formatted("{}")
                + feature.formatted("{\"kg\": null}")
                + feature.formatted("{\"kg\": 0.25}"));
    plan(json, "--weight-column=kg").exits(0);
    assertThat(PlanFiles.read(out()).weight()).contains(new BigDecimal("2.25"));
    assertThat(plan(json, "--weight-column=kilos").exits(2).err()).contains("the property 'kilos'");

    Path parquet =
        Path.of(
            System.getProperty("depot.root"), "service/src/test/resources/parquet/weights.parquet");
    for (String column : List.of("single", "double", "decimal", "text")) {
      plan(parquet, "--weight-column=" + column).exits(0);
      assertThat(PlanFiles.read(out()).weight()).as(column).contains(new BigDecimal("13.4"));
    }
    plan(parquet, "--weight-column=large").exits(0);
    assertThat(PlanFiles.read(out()).weight()).contains(new BigDecimal("1248577.2"));
  }

  /// One by one, these drops would take days.
  @Test
  void aCountCostsTheSameWhateverItsSizeAndAWeightIsThatOfItsWholeRow() throws IOException {
    var rows = new StringBuilder("lat,lon,n,kg\n0,0,0,0\n");
    for (int row = 0; row < 5_000; row++) {
      rows.append("%s,%s,1000000000,2000000.5\n".formatted(row / 100, row % 100));
    }
    Path file = write("drops.csv", rows.toString());
    plan(file, "--count-column=n", "--weight-column=kg").exits(0);

    assertThat(depot("verify", out(), file).exits(0).out())
        .contains("5,000,000,000,000 drops", "weigh 10,000,002,500,");
    assertThat(
            plan(
                    write("light.csv", "lat,lon,n,kg\n1,1,5,0.004\n"),
                    "--count-column=n",
                    "--weight-column=kg")
                .exits(2)
                .err())
        .contains("5 drops cannot weigh 0.004");
    assertThat(
            plan(
                    write("heavy.csv", "lat,lon,kg\n" + "1,1,4e11\n".repeat(30_000)),
                    "--weight-column=kg")
                .exits(2)
                .err())
        .contains("use a larger unit");
  }

  @Test
  void aTotalWithMoreDigitsThanADoubleIsReadBackExactly() throws IOException {
    Path file =
        write(
            "drops.csv", "lat,lon,kg\n" + "1,1,399999999999.999\n".repeat(301) + "5,5,1\n9,9,1\n");
    depot("plan", file, "-k=2,3", "--seconds=0", "--weight-column=kg", "--out", out()).exits(0);
    Plan read = PlanFiles.read(out().resolve("3"));

    assertThat(read.weight()).contains(new BigDecimal("120400000000001.699"));
    depot("verify", out().resolve("2"), file, "--weight-column=kg").exits(0);
  }

  private Path oneRow(String row) throws IOException {
    return write("drops.csv", (row.contains(";") ? "lat;lon;kg\n" : "lat,lon,kg\n") + row + "\n");
  }

  private CommandRun plan(Path file, String... options) {
    var words = new ArrayList<Object>(List.of("plan", file, "-k=2", "--seconds=0", "--out", out()));
    words.addAll(List.of(options));
    return depot(words.toArray());
  }

  private Path write(String name, String text) throws IOException {
    return Files.writeString(directory.resolve(name), text);
  }

  private Path out() {
    return directory.resolve("plan");
  }
}
