package depot.cli.plans;

import static depot.cli.CommandRun.depot;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import depot.cli.CommandRun;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// An output's extension is its format, or is refused (PL3).
class OutputFormatsTest {
  private static final String ASSIGNED = "lat,lon,name,site,distance\n40,-100,Zoë,0,0.0\n";

  @TempDir private Path directory;

  @BeforeEach
  void makeAPlan() throws IOException {
    Files.writeString(path("0.csv"), "lat,lon,name\n40,-100,Zoë\n");
    depot("plan", path("0.csv"), "-k=1", "--seconds=0", "--out", path("plan")).exits(0);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"a.parquet", "a.xlsx", "a.gpkg", "a.tsv", "a.geojson", "a.csv.zip", "a.json.gz"})
  void otherFormatsAreRefusedAndTheirFilesKept(String name) throws IOException {
    Path out = Files.writeString(path(name), "mine");
    Path extract = Path.of(System.getProperty("depot.root"), "docs/examples/andorra.osm.pbf");

    assign(out).complains(name, "--out", ".csv or .csv.gz");
    depot("verify", path("plan"), path("0.csv"), "--rejects", out).exits(2);
    depot("roads", "import", extract, "--out", out).complains(name, ".roads");
    assertThat(out).hasContent("mine");
  }

  @ParameterizedTest
  @ValueSource(strings = {"a.csv", "A.CSV", "a.2026.txt", "assigned"})
  void theseAreCsv(String name) {
    assign(path(name)).exits(0);

    assertThat(path(name)).hasContent(ASSIGNED);
  }

  @Test
  void gzipIsWritten() throws IOException {
    assign(path("a.csv.gz")).exits(0);
    Path bad = Files.writeString(path("1.csv"), "lat,lon\nnorth,1\n" + "40,-100\n".repeat(200));
    depot("score", path("plan"), bad, "--rejects", path("bad.csv.gz")).exits(0);

    assertThat(unpacked("a.csv.gz")).isEqualTo(ASSIGNED);
    assertThat(unpacked("bad.csv.gz")).startsWith("file,line,reason,row\n").contains("north");
  }

  @Test
  void aDashIsTheStandardOutputWhichGetsOnlyTheRows() {
    CommandRun run = assign(Path.of("-")).exits(0);

    assertThat(run.out()).isEqualTo(ASSIGNED);
    assertThat(run.err()).contains("Assigned 1 row");
    depot("score", path("plan"), path("0.csv"), "--rejects=-").complains("--rejects");
  }

  private CommandRun assign(Path out) {
    return depot("assign", path("plan"), path("0.csv"), "--out", out);
  }

  private String unpacked(String name) throws IOException {
    try (var in = new GZIPInputStream(Files.newInputStream(path(name)))) {
      return new String(in.readAllBytes(), UTF_8);
    }
  }

  private Path path(String name) {
    return directory.resolve(name);
  }
}
