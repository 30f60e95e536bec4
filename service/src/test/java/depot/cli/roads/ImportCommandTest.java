package depot.cli.roads;

import static depot.cli.CommandRun.depot;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import depot.RoadMaps;
import depot.cli.CommandRun;
import depot.plan.RoadMap;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ImportCommandTest {
  private static final Path ANDORRA =
      Path.of(System.getProperty("depot.root"), "docs/examples/andorra.osm.pbf");
  private static final String VERTICES = "id,lat,lon,stop\nå,1.5,2,1\nb,1.6,2,0\nc,1.7,2,1\n";
  private static final String ARCS = "from,to,seconds\nå,b,1.25\nb,c,2\nc,å,3\n";

  @TempDir Path directory;

  @Test
  void anExtractGivesTheRoadsThatCarsCanReachAndLeave() throws IOException {
    assertThat(depot("roads", "import", ANDORRA, "--max-leg=1km", "--out", out()).exits(0).out())
        .contains(
            "3,209 vertices", "3,181 are stops", "LEFT OUT: 121", "OpenStreetMap contributors");

    RoadMap map = RoadMaps.read(out());
    assertThat(map.graph().maxLegMetres()).isEqualTo(1_000);
    assertThat(map.credit()).contains("OpenStreetMap");
  }

  @Test
  void aDamagedExtractIsRefusedAndTheEarlierMapStays() throws IOException {
    Files.writeString(out(), "earlier");
    byte[] whole = Files.readAllBytes(ANDORRA);
    byte[] flipped = whole.clone();
    flipped[whole.length / 2] ^= 1;
    byte[] mistyped = whole.clone();
    mistyped[new String(whole, ISO_8859_1).indexOf("OSMData", 100_000)] ^= 1;
    Path damaged = directory.resolve("damaged.osm.pbf");
    for (byte[] bytes :
        new byte[][] {
          flipped,
          mistyped,
          Arrays.copyOf(whole, whole.length - 9),
          Arrays.copyOf(whole, whole.length + 2),
          {},
          "<osm/>".getBytes(UTF_8)
        }) {
      Files.write(damaged, bytes);
      assertThat(depot("roads", "import", damaged, "--out", out()).exits(2).err())
          .containsPattern("damaged.osm.pbf: .*(ownload it again|not an OpenStreetMap extract)");
    }
    assertThat(out()).hasContent("earlier");
    assertThat(directory.toFile().list()).hasSize(2);
  }

  @Test
  void tablesAsPeopleSaveThemGiveTheSameMap() throws IOException {
    assertThat(tables(VERTICES, ARCS).exits(0).out())
        .contains("3 vertices, of which 2 are stops, and 3 arcs");
    RoadMap clean = RoadMaps.read(out());
    assertThat(clean.graph().arcs().millis()).containsExactlyInAnyOrder(1_250, 2_000, 3_000);

    String saved =
        "Longitude;Latitude;\"ID\";Note;Stop\r\n2;1,5; å ;x;TRUE\r\n2;1,6;b;;no\r\n2;1,7;c;;1\r\n;;;;\r\n";
    Path vertices = Files.writeString(directory.resolve("v.csv"), saved, UTF_16);
    Path arcs = directory.resolve("a.csv.gz");
    try (var zipped = new GZIPOutputStream(Files.newOutputStream(arcs))) {
      zipped.write(("\uFEFF" + ARCS.replace(',', '\t').strip()).getBytes(UTF_8));
    }
    assertThat(
            depot(
                    "roads",
                    "import",
                    "--vertices",
                    vertices,
                    "--arcs",
                    arcs,
                    "--one-way",
                    "--out",
                    out())
                .exits(0)
                .out())
        .contains(clean.hash());
  }

  @Test
  void aTitleAboveTheHeaderIsPassedOverButARowThereIsRefused() throws IOException {
    String clean = tables(VERTICES, ARCS).exits(0).out();

    String vertices =
        "Stops; by the \"fleet\" office\nExported,2026\n\n" + VERTICES.replace(",1\n", ",1.0\n");
    String arcs = "sep=;\r\n" + ARCS.replace(',', ';').replace("from", "\"From\"");
    assertThat(tables(vertices, arcs).exits(0).out()).isEqualTo(clean);
    tables(VERTICES, "Arcs\nc,b,1\n" + ARCS).complains("a.csv:3", "put the header first");
    tables(VERTICES, "c;b;1,5\n" + ARCS).complains("a.csv:2", "put the header first");
  }

  @Test
  void tablesThatCouldBeMisreadAreRefused() throws IOException {
    String named = "from,to,seconds,name\nå,b,1,x\nb,å,1,\"Old Mill\nb,c,2,x\nc,b,2,";
    tables(VERTICES, named + "x\n").complains("a.csv", "quote");
    tables(VERTICES, named + "5\"\n").complains("a.csv:3", "stray quote");
    tables("id,lat,lon,n\nå,1,2,\"x\nb,1,3,x\nc,1,4,x\n", ARCS).complains("v.csv", "quote");
    for (String seconds : new String[] {"1,250", "1.250"}) {
      tables(VERTICES, ARCS.replace(',', '\t').replace("1.25", seconds))
          .complains("a.csv:2", "thousands");
    }
    tables(VERTICES, ARCS + "c,b,6").complains("a.csv:5", "cut off");
    tables(VERTICES + "cc,3,3,1\n", "seconds,from,to\n1,b,c\n1,b,c")
        .complains("a.csv:3", "cut off");
    tables("id,lat,lon\nå,1,2.25\nb,1,2.5\nd,1,2.75\nc,1,2.1", ARCS)
        .complains("v.csv:5", "cut off");
    tables(VERTICES, ARCS + "c,b,6" + "\0".repeat(512) + "\n").complains("a.csv:5", "zero bytes");
    assertThat(out()).doesNotExist();

    tables(VERTICES, "from\tto\tseconds\nå\tc\t1.250\nc\tå\t2.000\n").exits(0);
    assertThat(RoadMaps.read(out()).graph().arcs().millis())
        .containsExactlyInAnyOrder(1_250, 2_000);
  }

  @Test
  void aTableSaysWhichOfItsRoadsAreTwoWay() throws IOException {
    tables(VERTICES, ARCS, false).complains("a.csv", "two-way", "--one-way");
    String header = "from,to,seconds,oneway\n";
    tables(VERTICES, header + "å,b,1,no\nb,c,2,-1\n", false).complains("a.csv:3", "oneway");

    tables(VERTICES, header + "å,b,1,False\nb,c,2,False\nc,å,3,True\n", false).exits(0);
    assertThat(RoadMaps.read(out()).graph().arcs().millis())
        .containsExactlyInAnyOrder(1_000, 1_000, 2_000, 2_000, 3_000);
    tables(VERTICES, header + "å,c,1,False\nc,å,2,False\n", false).exits(0);
    assertThat(RoadMaps.read(out()).graph().arcs().millis())
        .containsExactlyInAnyOrder(1_000, 2_000);

    Files.writeString(directory.resolve("v.prj"), "GEOGCS[\"GCS_Tokyo\"]");
    tables(VERTICES, ARCS).complains("v.prj", "GCS_Tokyo");
  }

  @Test
  void anotherRoadBetweenTheSameJunctionsIsNotTakenForTheWayBack() throws IOException {
    String roads = "from,to,seconds,oneway\nå,b,1,0\nb,c,2,0\nc,å,500,0\n";

    tables(VERTICES, roads + "å,c,10,-1\n", false).complains("a.csv:5", "swap from and to");
    tables(VERTICES, roads + "å,c,10,T\n", false).complains("a.csv:5", "oneway is none of");
    tables(VERTICES, "from,to,seconds,oneway\nå,c,1,1\nc,å,2,-1\n", false).complains("a.csv:3");
    tables(VERTICES, "from,to,seconds,oneway\nå,c,1,\nc,å,2,\n", false).exits(0);
  }

  @Test
  void aBadRowIsNamed() throws IOException {
    tables(VERTICES + "b,3,3,1\n", ARCS).complains("v.csv:5", "'b' is that of an earlier vertex");
    tables(VERTICES + "d,91,3,1\n", ARCS).complains("v.csv:5", "91");
    tables(VERTICES + "d,1,3,maybe\n", ARCS).complains("v.csv:5", "'maybe'");
    tables("id,x,y\n1,2,3\n", ARCS).complains("v.csv:1", "'lat'");
    tables(VERTICES.replace(",1\n", ",0\n"), ARCS).complains("no vertex at which a van may stop");
    tables(VERTICES, ARCS + "c,é,1\n").complains("a.csv:5", "'é' is not the id of any vertex");
    tables(VERTICES, ARCS + "c,b,-1\n").complains("a.csv:5", "negative");
    tables(VERTICES, ARCS + "c,b,1e9\n").complains("a.csv:5", "a week");
    tables(VERTICES, ARCS + "c,b,NaN\n").complains("a.csv:5", "not a number");
    tables(VERTICES, ARCS + "c,b,1,5\n").complains("a.csv:5", "4 fields");
    tables(VERTICES, "from;to;seconds\nb;c;1.250\nc;b;2,5\n")
        .complains("a.csv:3", "'2,5'", "thousands");
    tables(VERTICES, "").complains("a.csv", "from,to,seconds");
    assertThat(out()).doesNotExist();
  }

  @Test
  void badOptionsAreRefusedBeforeAnyWork() {
    depot("roads", "import", "--out", out()).complains("either FILE.osm.pbf");
    depot("roads", "import", ANDORRA, "--arcs=a.csv", "--out", out()).complains("either");
    depot("roads", "import", ANDORRA, "--max-leg=5", "--out", out()).complains("needs a unit");
    depot("roads", "import", ANDORRA, "--max-leg=101km", "--out", out()).complains("100 km");
    depot("roads", "import", ANDORRA, "--out", ANDORRA).complains("it is an input");
    depot("roads", "import", "absent.osm.pbf", "--out", out()).complains("no such file");
  }

  private CommandRun tables(String vertices, String arcs) throws IOException {
    return tables(vertices, arcs, true);
  }

  private CommandRun tables(String vertices, String arcs, boolean oneWay) throws IOException {
    return depot(
        "roads",
        "import",
        "--one-way=" + oneWay,
        "--vertices",
        Files.writeString(directory.resolve("v.csv"), vertices),
        "--arcs",
        Files.writeString(directory.resolve("a.csv"), arcs),
        "--out",
        out());
  }

  private Path out() {
    return directory.resolve("out.roads");
  }
}
