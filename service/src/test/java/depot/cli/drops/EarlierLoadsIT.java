package depot.cli.drops;

import static depot.cli.CommandRun.depot;
import static org.assertj.core.api.Assertions.assertThat;

import depot.cli.CommandRun;
import depot.client.ClusterConnection;
import depot.client.LoadClient;
import depot.client.RowHasher;
import depot.cluster.TestCluster;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.load.LoadManifest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// A load that release 0.1 saved keeps its receipt, though its file now reads otherwise. A load is
/// its rows and their hash, so a plain file of the rows that 0.1 read makes the very same one.
class EarlierLoadsIT {
  private static final Path INPUTS =
      Path.of(System.getProperty("depot.root"), "service/src/test/resources/planner");
  private static final String NOTHING_NEW = "No row was new";

  @TempDir Path directory;

  @Test
  void aFileThatReadsOtherwiseNowIsNotSavedTwiceAndCanBeRetracted() throws IOException {
    String rejects = "--rejects=" + directory.resolve("bad.csv");
    String counts = "--count-column=n";
    Path grouped = write("grouped.csv", "lat,lon,n\n1.5,2,3\n5,6,\"1,500\"\n");
    Path stale = write("stale.csv", "lat,lon,WKT\n7,8,POINT (9 9)\n");
    Path shifted =
        write(
            "shifted.geojson",
            "{\"type\": \"Point\", \"coordinates\": [-1, 51], \"crs\": {\"properties\": {\"name\": \"EPSG:4277\"}}}");
    Path dirty = write("dirty.csv", "lat,lon\n11,12\nx,x\n");
    try (var cluster = TestCluster.up(directory.resolve("cluster"), 1, 1, "--single-copy")) {
      String[] to = {"--url=" + cluster.url(), "--partition=0"};
      String lonLat = "--columns=lon=x,lat=y";
      depot("ingest", stale, to[0], to[1]).complains("its geometry says");
      assertThat(depot("ingest", dirty, rejects, to[0], to[1]).exits(2).err()).contains("1 of 2");
      for (String rows : new String[] {"1.5,2\n".repeat(3), "7,8\n", "51,-1\n", "11,12\n"}) {
        assertThat(send(write("as-read.csv", "lat,lon\n" + rows), to)).contains("Saved");
      }

      assertThat(send(grouped, to, counts, rejects)).contains(NOTHING_NEW, "Set 1 bad row");
      assertThat(depot("ingest", grouped, counts, to[0], to[1]).exits(2).err())
          .contains("as depot 0.1 read them", "count '1,500'");
      assertThat(send(stale, to)).contains(NOTHING_NEW);
      assertThat(send(shifted, to, lonLat)).contains(NOTHING_NEW);
      assertThat(send(dirty, to, rejects)).contains(NOTHING_NEW);

      assertThat(depot("retract", grouped, counts, rejects, to[0], to[1]).exits(0).out())
          .contains("Retracted 3 drops");
      assertThat(send(grouped, to, counts, "--load=again")).contains("Saved 1,503 new rows");
      assertThat(send(grouped, to, counts, "--load=again")).contains(NOTHING_NEW);
    }
  }

  @Test
  void aFileThatGrewIsComparedWithItsOpenLoadAsThatWasRead() throws IOException {
    String before = "lat,lon,n\n1.5,2,1\n5,6,\"1,500\"\n3,4,1\n";
    var hasher = new RowHasher();
    hasher.add(Points.of(Space.GEO, 1.5, 2, 3, 4));
    try (var cluster = TestCluster.up(directory.resolve("cluster"), 1, 1, "--single-copy");
        ClusterConnection connection = cluster.connect()) {
      new LoadClient(connection).open(0, new LoadManifest("old", 2, 1, hasher.finish(), false));
      String[] to = {"--url=" + cluster.url(), "--partition=0"};
      String counts = "--count-column=n";

      Path grown = write("grown.csv", before + "7,8,1\n");
      assertThat(depot("ingest", grown, counts, to[0], to[1]).exits(1).err())
          .contains("begins with the 2 rows of load 'old'");
      String rejects = "--rejects=" + directory.resolve("bad.csv");
      assertThat(send(write("before.csv", before), to, counts, rejects, "--load=old"))
          .contains("Saved 2 new rows");
    }
  }

  /// In partition 0 both readings give the same rows.
  @Test
  void aFileOfManyPartitionsKeepsItsReceiptIfOnlyOneReadsOtherwise() throws IOException {
    try (var cluster = TestCluster.up(directory.resolve("cluster"), 1, 2, "--single-copy")) {
      String[] to = {"--url=" + cluster.url(), "--partition-column=p"};
      String counts = "--count-column=n";
      String rejects = "--rejects=" + directory.resolve("bad.csv");
      for (String good : List.of("1.5,2,0,1\n", "1.5,2,0,1\n3,4,1,1\n")) {
        String id = "--load=of" + good.length();
        send(write("as-read.csv", "lat,lon,p,n\n" + good), to, counts, id);
        Path file = write("grouped.csv", "lat,lon,p,n\n" + good + "5,6,1,\"1,500\"\n");

        assertThat(send(file, to, counts, rejects, id)).contains(NOTHING_NEW, "Set 1 bad row");
        assertThat(depot("retract", file, counts, rejects, id, to[0], to[1]).exits(0).out())
            .contains("Retracted %s drop".formatted(good.lines().count()));
      }
    }
  }

  @Test
  void aEuclideanClusterTakesProjectedFilesInTheirOwnUnits() throws IOException {
    Path mercator = INPUTS.resolve("mercator.parquet");
    Path degrees = write("degrees.csv", "x,y\n10.5,60.5\n");
    try (var cluster =
        TestCluster.up(
            directory.resolve("cluster"), 1, 2, "--single-copy", "--space=euclidean:2")) {
      String url = "--url=" + cluster.url();
      depot("ingest", mercator, url, "--partition=0").exits(0);
      depot("ingest", degrees, url, "--partition=1").exits(0);

      assertThat(depot("score", mercator, url, "--only=0").exits(0).out())
          .containsPattern("radius +0(\\.0+)? ");
    }
  }

  private static String send(Path file, String[] to, String... options) {
    var arguments = new ArrayList<Object>(List.of("ingest", file, to[0], to[1]));
    arguments.addAll(List.of(options));
    CommandRun run = depot(arguments.toArray());
    return run.exits(0).out();
  }

  private Path write(String name, String text) throws IOException {
    return Files.writeString(directory.resolve(name), text);
  }
}
