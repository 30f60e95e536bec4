package depot.cli.plans;

import static depot.cli.CommandRun.depot;
import static org.assertj.core.api.Assertions.assertThat;

import depot.cli.CommandRun;
import depot.formats.PlanFiles;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WindowsOverFilesTest {
  private static final String ROWS =
      """
      lat,lon,day
      10,10,2025-11-30
      10,10,2025-12-01 00:00:00
      11,10,2025-12-31T23:59:59-08:00
      12,10,2026-01-01
      13,10,2026-06-15
      14,10,2026-12-24
      """;

  @TempDir private Path directory;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          -k=2                                             | 6
          -k=2 --since=2025-12-01                          | 5
          -k=1,2 --until=2025-12-31                        | 3
          -k=2 --sites=drops --months=12                   | 3
          -k=1 --one-round --months=11,12 --until=2026-01-01 | 3
          --radius=50km --last=1mo --until=2025-12-31      | 2
          -k=1 --last=2d --until=2026-01-01 --shorten-trips=5% | 2
          """)
  void everyKindOfQuestionTakesAWindow(String options, long drops) throws IOException {
    Path file = write("drops.csv", ROWS);
    plan(file, options + " --date-column=day").exits(0);
    Path plan = options.contains("1,2 ") ? out().resolve("2") : out();
    assertThat(PlanFiles.read(plan).coverage().drops()).isEqualTo(drops);
    assertThat(PlanFiles.read(plan).dropsLeftOut()).isEqualTo(6 - drops);
    depot("verify", plan, file).exits(0);
  }

  @Test
  void theVerifierFiltersTheRowsItself() throws IOException {
    Path file = write("drops.csv", ROWS);
    assertThat(plan(file, "-k=1 --date-column=day --since=2026-01-01").exits(0).out())
        .contains("since 2026-01-01", "LEFT OUT by the window: 3 drops");
    depot("verify", out(), file, "--since=2026-01-01").exits(0);
    assertThat(depot("verify", out(), file, "--since=2025-01-01").exits(1).out())
        .contains("the plan's window");
    Path assigned = directory.resolve("assigned.csv");
    assertThat(depot("assign", out(), write("orders.csv", ROWS), "--out", assigned).exits(0).out())
        .contains("Assigned 3 rows", "left out 3");

    String json = Files.readString(out().resolve("plan.json"));
    for (String forged : List.of("2025-12-31", "2026-01-02")) {
      write("plan/plan.json", json.replace("2026-01-01", forged));
      depot("verify", out(), file).exits(1);
    }
  }

  @Test
  void aLengthBecomesADateInThePlan() throws IOException {
    LocalDate today = LocalDate.now(ZoneId.systemDefault());
    Path file =
        write(
            "drops.csv",
            "lat,lon,day\n1,1,%s\n2,2,%s\n".formatted(today.minusDays(80), today.minusDays(95)));
    plan(file, "-k=1 --date-column=day --last=90d").exits(0);
    assertThat(PlanFiles.read(out()).question().scope().window().since())
        .isBetween(today.minusDays(89), today.minusDays(88));
    assertThat(depot("verify", out(), file, "--last=90d").exits(0).out())
        .contains("each of 1 drop");
    depot("verify", out(), file, "--last=85d").exits(1);
  }

  @Test
  void undatedDropsNeedADecision() throws IOException {
    Path file = write("drops.csv", ROWS + "50,50,\n");
    String window = "-k=1 --date-column=day --since=2026-01-01";
    assertThat(plan(file, window).exits(1).err()).contains("--undated");
    assertThat(plan(file, "-k=1 --since=2026-01-01").exits(1).err()).contains("--date-column");
    plan(file, window + " --undated=include").exits(0);
    assertThat(depot("verify", out(), file).exits(0).out()).contains("each of 4 drops");
    plan(file, window + " --undated=exclude").exits(0);
    assertThat(depot("verify", out(), file).exits(0).out()).contains("each of 3 drops");

    String json = Files.readString(out().resolve("plan.json"));
    write("plan/plan.json", json.replaceAll(",\\s*\"undated\": ?\"exclude\"", ""));
    assertThat(depot("verify", out(), file).exits(1).out()).contains("some drops have no date");
  }

  @Test
  void theOrderOfDayAndMonthIsTakenFromTheFileOrElseAskedFor() throws IOException {
    String options = "-k=1 --date-column=day --months=4 --rejects=" + directory.resolve("bad.csv");
    String ambiguous = "lat,lon,day\n1,1,03/04/2026\n";
    assertThat(plan(write("a.csv", ambiguous), options).exits(2).err())
        .contains("a.csv:2", "--date-format");
    plan(write("a.csv", ambiguous), options + " --date-format=dd/MM/yyyy").exits(0);
    plan(write("a.csv", ambiguous + "2,2,13/04/2026\n"), options).exits(0);
    assertThat(PlanFiles.read(out()).coverage().drops()).isEqualTo(2);
    assertThat(
            plan(write("a.csv", ambiguous + "2,2,13/04/2026\n2,2,04/13/2026\n"), options)
                .exits(2)
                .err())
        .contains("a.csv:4", "--date-format");
  }

  @ParameterizedTest
  @CsvSource({
    "dates, date",
    "dates, local",
    "dates, utc",
    "dates, nanos",
    "dates, text",
    "dates, key",
    "dates-int96, nanos"
  })
  void parquetHasDatesOfManyTypes(String name, String column) {
    Path file =
        Path.of(
            System.getProperty("depot.root"),
            "service/src/test/resources/parquet",
            name + ".parquet");
    assertThat(
            plan(
                    file,
                    "-k=1 --last=1d --until=2026-03-04 --undated=include --time-zone=UTC --date-column="
                        + column)
                .exits(0)
                .out())
        .contains("LEFT OUT by the window: 1 drop ");
  }

  @Test
  void geoJsonHasDatesInAPropertyAndAnyFileCanHaveOneDate() throws IOException {
    String feature =
        "{\"type\":\"Feature\",\"geometry\":{\"type\":\"Point\",\"coordinates\":[1,2]},\"properties\":{%s}}\n";
    Path file =
        write(
            "drops.geojson",
            feature.formatted("\"day\":\"2026-03-04\",\"kg\":2")
                + feature.formatted("\"day\":\"2026-04-04\"")
                + feature.formatted(""));
    plan(file, "-k=1 --date-column=day --weight-column=kg --months=3 --undated=include").exits(0);
    assertThat(PlanFiles.read(out()).weight()).contains(new BigDecimal(3));
    assertThat(plan(file, "-k=1 --date-column=date").exits(2).err()).contains("property 'date'");
    plan(file, "-k=1 --date=2026-05-01 --months=5").exits(0);
    assertThat(depot("verify", out(), file).exits(0).out()).contains("each of 3 drops");
    assertThat(plan(file, "-k=1 --date=2026-05-01 --months=6").exits(1).err())
        .contains("leaves out all 3 drops");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          --since=2026-02-30                    | such as 2026-12-31
          --since=2026-02-02 --until=2026-02-01 | is after until
          --since=2026-02-02 --last=3d          | either since or last
          --last=12m                            | 12mo or 90d
          --months=13                           | from 1 to 12
          --undated=maybe                       | include or exclude
          --date=2026-01-01 --date-column=day   | either --date-column or --date
          --date-format=dd/MM/yyyy              | needs --date-column
          --date-column=when                    | no column
          """)
  void badOptionsAreNamed(String options, String complaint) throws IOException {
    assertThat(plan(write("drops.csv", ROWS), "-k=1 " + options).exits(2).err())
        .contains(complaint);
  }

  private CommandRun plan(Path file, String options) {
    return depot(
        Stream.concat(
                Stream.of("plan", file, "--seconds=0", "--out", out()),
                Stream.of(options.split(" ")))
            .toArray());
  }

  private Path write(String name, String text) throws IOException {
    return Files.writeString(directory.resolve(name), text);
  }

  private Path out() {
    return directory.resolve("plan");
  }
}
