package depot.cli.plans;

import static depot.cli.CommandRun.depot;
import static org.assertj.core.api.Assertions.assertThat;

import depot.cli.CommandRun;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/// A timestamp has the same day in every format (RW2). All of these are 19:30 on 31 March in
/// Chicago, when it is April in UTC.
class TimeZonesTest {
  private static final String MARCH = "2026-03-31";
  private static final String APRIL = "2026-04-01";
  private static final String CHICAGO = "--time-zone=America/Chicago";

  @TempDir private Path directory;

  @ParameterizedTest
  @CsvSource({
    "zoned, at",
    "zoned, offset",
    "zoned, stop.at",
    "zoned-int96, at",
    "zoned-pandas, at"
  })
  void parquetHasTheZoneThatItsWriterNoted(String name, String column) {
    assertDay(MARCH, parquet(name), column);
    assertDay(APRIL, parquet(name), column, "--time-zone=UTC");
  }

  @ParameterizedTest
  @ValueSource(strings = {"zoned", "zoned-bare", "zoned-int96"})
  void aLocalTimeKeepsItsDay(String name) throws IOException {
    assertDay(MARCH, parquet(name), "local");
    assertDay(MARCH, parquet(name), "local", "--time-zone=Asia/Tokyo");
    assertDay(MARCH, csv("2026-03-31 19:30:00"), "at", "--time-zone=Asia/Tokyo");
  }

  @Test
  void instantsWithNoZoneNeedOne() throws IOException {
    plan(MARCH, parquet("zoned-bare"), "at").complains("'at'", "--time-zone");
    assertDay(MARCH, parquet("zoned-bare"), "at", CHICAGO);
    plan(MARCH, csv("1775003400"), "at", "--date-format=epoch-seconds").complains("--time-zone");
    assertDay(MARCH, csv("1775003400"), "at", "--date-format=epoch-seconds", CHICAGO);
    assertDay(MARCH, geoJson("1775003400000"), "at", "--date-format=epoch-millis", CHICAGO);
    assertDay(
        APRIL, geoJson("1775003400000"), "at", "--date-format=epoch-millis", "--time-zone=UTC");
  }

  @Test
  void utcIsAZoneLikeAnyOther() throws IOException {
    for (Path file :
        new Path[] {csv("2026-04-01T00:30:00Z"), geoJson("\"2026-04-01T00:30:00+00:00\"")}) {
      assertDay(APRIL, file, "at");
      assertDay(MARCH, file, "at", CHICAGO);
    }
    assertDay(APRIL, parquet("zoned"), "utc");
    assertDay(MARCH, parquet("zoned"), "utc", CHICAGO);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          2026-03-31 19:30:00-05:00                 |
          2026/03/31 19:30:00-05                    |
          2026-04-01 00:30:00.123456 UTC            |
          20260401T003000Z                          |
          2026-04-01 06:00:00.000 +0530             |
          2026-04-01T02:30+02:00[Europe/Paris]      |
          2026-04-01 09:30:00 Asia/Tokyo            |
          31-MAR-26 07.30.00.000000 PM -05:00       |
          Apr 1 2026 12:30AM GMT                    |
          Wed Apr 01 2026 02:30:00 GMT+0200 (CEST)  |
          01/04/2026 00:30 +00:00                   | dd/MM/yyyy
          01/04/2026 02:30 +0200                    | %d/%m/%Y %H:%M %z
          2026-04-01T00:30:00Z                      | yyyy-MM-dd'T'HH:mm:ss'Z'
          Wed Apr 01 00:30:00 +0000 2026            | %a %b %d %H:%M:%S +0000 %Y
          Wed Apr 01 00:30:00 UTC 2026              | %a %b %d %H:%M:%S UTC %Y
          Wed Apr 01 00:30:00 UTC 2026              | EEE MMM dd HH:mm:ss zzz yyyy
          Wed Apr 01 00:30:00 GMT 2026              | %a %b %d %H:%M:%S %Z %Y
          Wed Apr 01 06:00:00 GMT+05:30 2026        | EEE MMM dd HH:mm:ss zzz yyyy
          Wed Apr 01 2026 02:30:00 GMT+0200         | EEE MMM dd yyyy HH:mm:ss 'GMT'Z
          01/04/2026 06:00 +0530 IST                | dd/MM/yyyy HH:mm Z z
          01/04/2026 09:30 Asia/Tokyo               | dd/MM/yyyy HH:mm VV
          01/04/2026 09:30 Asia/Tokyo               | %d/%m/%Y %H:%M Asia/Tokyo
          31/03/2026 19:30:00-05                    | dd/MM/yyyy HH:mm:ss-05
          01/04/2026 02:30 GMT+2                    | dd/MM/yyyy HH:mm 'GMT+2'
          01/04/2026 00:30:00 +0000                 | dd/MM/yyyy HH:mm
          01/04/2026 00:30:00.123Z                  | dd/MM/yyyy HH:mm
          """)
  void aGivenZoneAppliesToEveryWayOfWritingAnOffset(String text, @Nullable String format)
      throws IOException {
    Path file = csv(text);
    String written = format == null ? "--threads=1" : "--date-format=" + format;

    assertDay(MARCH, file, "at", written, CHICAGO);
    assertDay(APRIL, file, "at", written, "--time-zone=UTC");
  }

  @Test
  void unclearZonesAreRefused() throws IOException {
    Path file = csv("2026-04-01 06:00:00 IST");

    plan(MARCH, file, "at", CHICAGO).complains("IST", "offset");
    plan(MARCH, file, "at", "--time-zone=Chicago").complains("'Chicago'", "America/Chicago");
    assertDay(APRIL, file, "at");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          Wed Apr 01 06:00:00 IST 2026  | EEE MMM dd HH:mm:ss zzz yyyy
          01/04/2026 08:30 CST          | %d/%m/%Y %H:%M %Z
          01/04/2026 06:00 IST          | dd/MM/yyyy HH:mm 'IST'
          01/04/2026 06:00:00 IST       | dd/MM/yyyy HH:mm
          01/04/2026 06:00 +0530        | dd/MM/yyyy HH
          """)
  void soAreTheyUnderAPattern(String text, String format) throws IOException {
    plan(MARCH, csv(text), "at", "--date-format=" + format, CHICAGO).complains("unclear", "offset");
    assertDay(APRIL, csv(text), "at", "--date-format=" + format);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          31/03/2026 23:30:00      | dd/MM/yyyy HH:mm
          2026-03-31-23-30-00      | yyyy-MM-dd-HH-mm-00
          2026-03-31T23:30         | yyyy-MM-ddTHH:mm
          31.03.2026 um 23:30 Uhr  | %d.%m.%Y um %H:%M Uhr
          31/Mar/2026:11:30 PM     | dd/MMM/yyyy:hh:mm a
          """)
  void aLocalTimeKeepsItsDayUnderAPattern(String text, String format) throws IOException {
    assertDay(MARCH, csv(text), "at", "--date-format=" + format, "--time-zone=Asia/Tokyo");
  }

  @Test
  void aPlansZoneAppliesToAColumnOfAnotherName() throws IOException {
    assertDay(MARCH, csv("2026-04-01T00:30:00Z"), "at", CHICAGO);
    Path scans =
        Files.writeString(
            directory.resolve("scans.csv"), "lat,lon,scanned\n1,4,2026-04-01T00:30:00Z\n");

    assertThat(
            depot("assign", directory.resolve("plan"), scans, "--date-column=scanned", "--out=-")
                .exits(0)
                .out())
        .endsWith(",false\n");
  }

  @Test
  void aPlanNotesItsZoneAndAssignKeepsEachTimestampsOffset() throws IOException {
    Path plan = directory.resolve("plan");
    Path assigned = directory.resolve("assigned.csv");
    assertDay(MARCH, parquet("zoned"), "utc", CHICAGO);

    depot("verify", plan, parquet("zoned")).exits(0);
    depot("verify", plan, parquet("zoned"), "--date-column=utc").exits(0);
    assertThat(depot("assign", plan, parquet("zoned"), "--out", assigned).exits(0).out())
        .contains("Assigned 1 row");
    assertThat(Files.readString(assigned)).contains("2026-03-31T19:30:00-05:00");
    assertDay(MARCH, assigned, "at");
  }

  private void assertDay(String day, Path file, String column, String... options) {
    plan(day, file, column, options).exits(0);
  }

  /// There is no plan unless the file's one drop has this day.
  private CommandRun plan(String day, Path file, String column, String... options) {
    Stream<Object> command =
        Stream.of(
            "plan",
            file,
            "-k=1",
            "--seconds=0",
            "--date-column=" + column,
            "--since=" + day,
            "--until=" + day,
            "--out",
            directory.resolve("plan"));
    return depot(Stream.concat(command, Stream.of(options)).toArray());
  }

  private Path csv(String time) throws IOException {
    return Files.writeString(directory.resolve("0.csv"), "lat,lon,at\n1,4,%s\n".formatted(time));
  }

  private Path geoJson(String time) throws IOException {
    return Files.writeString(
        directory.resolve("0.geojsonl"),
        "{\"type\":\"Feature\",\"geometry\":{\"type\":\"Point\",\"coordinates\":[4,1]},\"properties\":{\"at\":%s}}\n"
            .formatted(time));
  }

  private static Path parquet(String name) {
    return Path.of(
        System.getProperty("depot.root"), "service/src/test/resources/parquet", name + ".parquet");
  }
}
