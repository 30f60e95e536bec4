package depot.cli.drops;

import static depot.cli.CommandRun.depot;
import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16BE;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import depot.cli.CommandRun;
import depot.formats.DropCsv;
import depot.formats.PlanFiles;
import depot.geometry.Points;
import depot.geometry.Space;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/// The fixtures were written by DuckDB, Arrow and GeoPandas: see `parquet/make.py`.
class InputFormatsTest {
  private static final Path FIXTURES =
      Path.of(System.getProperty("depot.root"), "service/src/test/resources/parquet");
  private static final Path CSV = FIXTURES.resolve("drops.csv");

  @TempDir Path directory;

  /// With a site for each drop, the plan's sites are the drops that were read, to the last bit.
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
              duckdb-uncompressed.parquet |
              duckdb-snappy.parquet       |
              duckdb-zstd.parquet         |
              duckdb-gzip.parquet         |
              arrow-groups.parquet        |
              arrow-lz4.parquet           |
              arrow-indexed.parquet       |
              decimal-and-text.parquet    |
              duckdb-geometry.parquet     |
              geometry-type.parquet       |
          geo-wkb.parquet             |
              geo-native.parquet          |
              geo-unknown.parquet         | lon=geometry.x,lat=geometry.y
              nested.parquet              | lat=pickup.north,longitude=pickup.east
              drops.csv                   | lat=latitude,lon=Longitude
          """)
  void everyFormatGivesTheSameDrops(String name, @Nullable String columns) throws IOException {
    String option = "--columns=" + Objects.requireNonNullElse(columns, "");
    plan(40, FIXTURES.resolve(name), option).exits(0);
    assertThat(places(out().resolve("sites.csv"))).isEqualTo(places(CSV)).hasSize(40);
    depot("verify", out(), CSV).exits(0);
    depot("verify", out(), FIXTURES.resolve(name), option).exits(0);
  }

  @Test
  void aProjectedGeometryIsEuclideanOnRequestAndALongFileIsReadToItsEnd() throws IOException {
    plan(40, FIXTURES.resolve("geo-projected.parquet")).exits(0);
    depot("score", out(), CSV, "--out", directory.resolve("score")).exits(0);
    assertThat(PlanFiles.read(directory.resolve("score")).radius()).isLessThan(3);
    plan(2, FIXTURES.resolve("geo-projected.parquet"), "--columns=x=geometry.x,y=geometry.y")
        .exits(0);
    assertThat(PlanFiles.read(out()).space()).isEqualTo(Space.EUCLIDEAN_2);

    var grid = new StringBuilder("x,y\n");
    IntStream.range(0, 300_000)
        .forEach(i -> grid.append(i % 1000).append(',').append(i / 1000).append('\n'));
    plan(7, FIXTURES.resolve("grid.parquet")).exits(0);
    assertThat(depot("verify", out(), write("grid.csv.gz", gzip(grid.toString()))).exits(0).out())
        .contains("300,000 drops");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          dirty.parquet         | --columns=                       | dirty.parquet:2: lat 'null' is not a finite number
          geo-dirty.parquet     | --columns=                       | :2: the geometry is a line, not a point
          geo-unknown.parquet   | --columns=                       | 'geometry' is not known to be in degrees
          boolean.parquet       | --columns=                       | 'lat' is not of a type for numbers
          duckdb-brotli.parquet | --columns=                       | compressed with BROTLI
          nested.parquet        | --columns=                       | 'pickup.north,pickup.east,seen,due' names neither
          drops.csv             | --columns=lat=north,lon=east     | drops.csv:1: the header 'note,Longitude,Latitude,region' has no column 'north'
          drops.csv             | --columns=lat=note,lon=note      | 'note' is given two uses
          drops.csv             | --columns=lat=a,y=b              | not for 'lat,y'
          drops.csv             | --columns=north,east             | not 'north,east'
          drops.csv             | --partition-column=note          | drops.csv:2: partition 'n0' is not a whole number
          duckdb-zstd.parquet   | --partition-column=depot         | has no column 'depot'
          """)
  void aBadFileOrOptionGetsOneLine(String name, String option, String complaint) {
    plan(1, FIXTURES.resolve(name), option).complains(complaint);
  }

  @Test
  void aCutOrDamagedFileIsAnErrorEvenWithRejects() throws IOException {
    byte[] first = gzip("lat,lon\n1,2\n");
    byte[] both = concat(first, gzip("3,4\n"));
    assertThat(plan(1, write("whole.csv.gz", both)).exits(0).out()).contains("for 2 drops");
    for (int length = 2; length < both.length; length++) {
      if (length != first.length) {
        plan(1, write("cut.csv.gz", Arrays.copyOf(both, length)), "--rejects", rejects())
            .complains("cut.csv.gz: ", "gzip");
      }
    }
    both[first.length] ^= 1;
    plan(1, write("bad.csv.gz", both), "--rejects", rejects()).complains("gzip is damaged");

    byte[] parquet = Files.readAllBytes(FIXTURES.resolve("arrow-groups.parquet"));
    plan(1, write("cut.parquet", Arrays.copyOf(parquet, 2000)), "--rejects", rejects())
        .complains("cut.parquet: it is damaged");
    parquet[indexOf(parquet, -118.8766)] ^= 1;
    plan(1, write("bad.parquet", parquet), "--rejects", rejects())
        .complains("bad.parquet: it is damaged");
    plan(
            1,
            write("quotes.csv", "lat,lon\n1,2\n\"3,4\n5,6\n".getBytes(UTF_8)),
            "--rejects",
            rejects())
        .complains("quotes are broken");
  }

  @Test
  void badRowsAreSetAsideWithTheirReasonsAndCounted() throws IOException {
    Path csv =
        write(
            "0.csv",
            "lat,lon,note\r\n1,2,\r\n91,2,\"two\r\nlines\"\r\n\r\n3,4\r\n5,6,ok\r\n"
                .getBytes(UTF_8));
    Path parquet = Files.copy(FIXTURES.resolve("dirty.parquet"), directory.resolve("1.parquet"));
    Path shapes = Files.copy(FIXTURES.resolve("geo-dirty.parquet"), directory.resolve("2.parquet"));
    CommandRun run =
        plan(2, csv, parquet, shapes, "--rejects", rejects(), "--max-rejects=8", "--threads", 1)
            .exits(0);
    assertThat(run.out()).contains("Set 8 bad rows aside in " + rejects(), "for 5 drops");
    assertThat(Files.readString(rejects()).replace(directory + "/", ""))
        .isEqualTo(
            """
            file,line,reason,row
            0.csv,3,lat '91' is outside ±90,"91,2,""two
            lines\"""
            0.csv,6,"expected 3 columns, as in the header, but found 2 in '3,4'","3,4"
            1.parquet,2,lat 'null' is not a finite number,lat=null lon=3.0
            1.parquet,3,lat '91.0' is outside ±90,lat=91.0 lon=4.0
            1.parquet,4,lat 'NaN' is not a finite number,lat=NaN lon=5.0
            2.parquet,2,"the geometry is a line, not a point",geometry.y=a line geometry.x=a line
            2.parquet,3,"the geometry is empty, not a point",geometry.y=empty geometry.x=empty
            2.parquet,4,lat 'null' is not a finite number,geometry.y=null geometry.x=null
            """);

    depot("verify", out(), csv, parquet, shapes).complains("0.csv:3: ");
    depot("verify", out(), csv, parquet, shapes, "--rejects", rejects(), "--max-rejects=8")
        .exits(0);
    plan(2, csv, "--rejects", csv).complains("among the files of drops");
    plan(2, csv, parquet, "--only", 1, "--rejects", csv).complains("among the files of drops");
    assertThat(Files.readString(csv)).endsWith("5,6,ok\r\n");
    assertThat(plan(2, CSV, "--rejects", rejects()).exits(0).out()).contains("Set 0 bad rows");
    assertThat(Files.readAllLines(rejects())).hasSize(1);
  }

  @Test
  void aColumnAssignsTheRowsOfAllFilesToPartitions() throws IOException {
    Path parquet = FIXTURES.resolve("arrow-groups.parquet");
    Path more = write("9.csv", "region,lat,lon\n2,40,-100\n7.0,41,-101\n".getBytes(UTF_8));
    plan(3, parquet, more, "--partition-column", "region").exits(0);
    assertThat(PlanFiles.read(out()).coverage().entries())
        .extracting(entry -> entry.partition() + ":" + entry.drops())
        .containsExactly("0:14", "1:13", "2:14", "7:1");
    depot("verify", out(), more, CSV, "--partition-column", "region").exits(0);
    depot("verify", out(), parquet, more).exits(0);
    Files.delete(out().resolve("columns.json"));
    depot("verify", out(), parquet, more).exits(1);

    assertThat(
            plan(3, parquet, more, "--partition-column", "region", "--only", "2,7").exits(0).out())
        .contains("15 drops");
    depot("verify", out(), more, CSV, "--partition-column", "region").exits(0);
    plan(3, parquet, more, "--partition-column", "region", "--only", 9).complains("9");
    depot("verify", out(), "--url", "http://localhost:1", "--partition-column", "region")
        .complains("for files");
  }

  @Test
  void aDirectoryStandsForEveryFormatButNotForTwoOfOneName() throws IOException {
    Path files = Files.createDirectory(directory.resolve("files"));
    Files.copy(FIXTURES.resolve("geo-wkb.parquet"), files.resolve("4.parquet"));
    Files.write(files.resolve("17.csv.gz"), gzip("lat,lon\n1,2\n"));
    plan(2, files).exits(0);
    assertThat(PlanFiles.read(out()).coverage().partitions()).containsExactly(4, 17);
    Files.copy(CSV, files.resolve("4.csv"));
    plan(2, files).complains("may hold the same drops as");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Ort;lat;lon\n\"a;b\";1,5;-2\nc, d;3;4,25\n",
        "name\tLatitude\tLongitude\na,b\t1,5\t-2\n\t3\t4,25\n",
        "lon|lat\n-2|1.5\n4.25|3\n",
        "\"lat\";\"lon\"\r\n\"1,5\";\"-2\"\r\n3;4,25\r\n",
        "lat,lon\n\"1,5\",-2\n3,\"4,25\"\n",
        """
        {"features": [{"geometry": {"coordinates": [-2, 1.5, 9], "type": "Point"}, "properties": {"n": "\uD83D\uDE9A"}},
        {"type": "Feature", "geometry": {"type": "Point", "coordinates": [4.25, 3]}}], "type": "FeatureCollection"}
        """,
        """
        {"type": "Feature", "geometry": {"type": "Point", "coordinates": [-2, 1.5]}}
        {"type": "Point", "coordinates": [4.25, 3]}
        """,
        "{\"type\": \"MultiPoint\", \"coordinates\": [[-2, 1.5], [4.25, 3]]}"
      })
  void otherSeparatorsDecimalCommasAndGeoJsonAreReadInAnyEncoding(String text) throws IOException {
    Path plain = write("plain.csv", "lat,lon\n1.5,-2\n3,4.25\n".getBytes(UTF_8));
    String marked = "\uFEFF" + text;
    for (byte[] file :
        List.of(
            gzip(text),
            marked.getBytes(UTF_8),
            marked.getBytes(UTF_16LE),
            marked.getBytes(UTF_16BE))) {
      plan(2, write("drops", file)).exits(0);
      assertThat(places(out().resolve("sites.csv"))).isEqualTo(places(plain));
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '@',
      quoteCharacter = '`',
      textBlock =
          """
          Ort;Breite;Laenge~a;1;2~                    @ with --columns
          lat,lon,note~1,2,a~,,b~                     @ with --rejects
          x,y~"1,234",5~                              @ x '1,234' is not a finite number
          x;y~1.234,5;5~                              @ x '1.234,5' is not a finite number
          lat;lon~1,25;2,25~1,25;2,25~1,25;2,2        @ seems cut off
          {"features": [{"geometry": null}]}          @ :1: the geometry is 'null', not a point
          {"type": "Point", "coordinates": [2, 91]}   @ lat '91' is outside
          {"features": [                              @ cut off or not JSON
          {"features": [], "crs": {"properties": {"name": "EPSG:2263"}}} @ 'EPSG:2263' is declared after
          """)
  void textThatCouldBeMisreadIsRefused(String text, String complaint) throws IOException {
    plan(1, write("drops", text.replace('~', '\n').getBytes(UTF_8))).complains(complaint);
  }

  @Test
  void utf16ThatEndsWithinACharacterIsRefused() throws IOException {
    byte[] whole = "\uFEFFlat,lon\n1,2\n3,4\n".getBytes(UTF_16LE);
    plan(1, write("cut.csv", Arrays.copyOf(whole, whole.length - 1))).complains("UTF-16");
  }

  @Test
  void aCountWhosePointMayGroupThousandsIsRefused() throws IOException {
    Path german = write("plz.csv", "lat;lon;n\n48.1;11.6;2.0\n52.5;13.4;12.000\n".getBytes(UTF_8));
    plan(1, german, "--count-column=n").complains("plz.csv:3", "count '12.000'");
  }

  @Test
  void aRowStandsForAsManyDropsAsItsCountAndVerifyReadsTheSameColumns() throws IOException {
    Path counted = write("zips.csv", "n,e,people\n1,2,1200000\n50,2,0\n3,4,7\n".getBytes(UTF_8));
    plan(2, counted, "--columns=lat=n,lon=e", "--count-column=people").exits(0);
    assertThat(PlanFiles.read(out()).radius()).isZero();
    assertThat(depot("verify", out(), counted).exits(0).out()).contains("1,200,007 drops");
    plan(2, CSV, "--count-column=note").complains("count 'n0' is not a whole number");
  }

  @Test
  void nestedDirectoriesAreReadAndTheirNamesCanGivePartitions() throws IOException {
    for (String name :
        List.of("year=1/zone=7/a", "year=2/zone=7/a", "year=2/zone=3/b", "_temporary/c")) {
      Path file = directory.resolve("table/" + name + ".parquet");
      Files.createDirectories(file.getParent());
      Files.copy(FIXTURES.resolve("geo-wkb.parquet"), file);
    }
    Path table = directory.resolve("table");
    assertThat(plan(2, table, "--partition-column=zone").exits(0).out()).contains("120 drops");
    assertThat(PlanFiles.read(out()).coverage().partitions()).containsExactly(3, 7);
    Files.createDirectory(table.resolve("_delta_log"));
    plan(2, table).complains("Delta table");
  }

  @Test
  void aPolygonThatCrossesItselfIsRepairedOnRequest() throws IOException {
    Path drops = write("drops.csv", "lat,lon\n2,0.5\n2,3.5\n0.5,2\n".getBytes(UTF_8));
    String bowTie = "{\"type\": \"Polygon\", \"coordinates\": [[[0,0],[4,4],[4,0],[0,4],[0,0]]]}";
    String within = "--within=" + write("area.geojson", bowTie.getBytes(UTF_8));
    plan(1, drops, within).complains("--repair-polygons");
    assertThat(plan(1, drops, within, "--repair-polygons").exits(0).out()).contains("for 2 drops");
  }

  private CommandRun plan(int k, Object... more) {
    return depot(
        Stream.concat(Stream.of("plan", "-k", k, "--seconds", 0, "--out", out()), Stream.of(more))
            .toArray());
  }

  private static Set<String> places(Path csv) throws IOException {
    Points points = DropCsv.read("places", Files.readAllBytes(csv));
    return IntStream.range(0, points.size())
        .mapToObj(i -> Arrays.toString(points.at(i)))
        .collect(Collectors.toSet());
  }

  private static int indexOf(byte[] file, double value) {
    byte[] bits = ByteBuffer.allocate(Double.BYTES).order(LITTLE_ENDIAN).putDouble(value).array();
    return new String(file, ISO_8859_1).indexOf(new String(bits, ISO_8859_1));
  }

  static byte[] gzip(String text) throws IOException {
    var bytes = new ByteArrayOutputStream();
    try (var gzip = new GZIPOutputStream(bytes)) {
      gzip.write(text.getBytes(UTF_8));
    }
    return bytes.toByteArray();
  }

  private static byte[] concat(byte[] head, byte[] tail) {
    return ByteBuffer.allocate(head.length + tail.length).put(head).put(tail).array();
  }

  private Path write(String name, byte[] bytes) throws IOException {
    return Files.write(directory.resolve(name), bytes);
  }

  private Path out() {
    return directory.resolve("out");
  }

  private Path rejects() {
    return directory.resolve("rejects.csv");
  }
}
