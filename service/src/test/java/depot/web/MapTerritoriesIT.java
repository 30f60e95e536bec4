package depot.web;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;

import com.microsoft.playwright.Page;
import depot.cluster.TestCluster;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import javax.imageio.ImageIO;
import org.assertj.core.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/// The map shows who serves a place, how full each depot is, and a report.
@Execution(ExecutionMode.CONCURRENT)
class MapTerritoriesIT {
  private static final Path EXAMPLES = Path.of(System.getProperty("depot.root"), "docs/examples");

  @TempDir private Path directory;

  @Test
  void aNodeDrawsTheTerritoriesAndMarksFullAndEmptyDepots() throws IOException {
    try (var cluster = TestCluster.up(directory, 1, 1, "--single-copy")) {
      cluster.send(
          "node-00",
          "PUT",
          "/v1/partitions/0/batches/a?weightColumn=kg",
          "lat,lon,kg\n40.7,-74,100\n41.8,-87.6,20\n41.9,-87.6,20\n34,-118,1\n",
          "Content-Type",
          "application/vnd.depot.drops+csv");
      cluster.send(
          "node-00",
          "POST",
          "/v1/plans",
          "{\"score\": [[40.7, -74], [41.8, -87.6], [34, -118]], \"capacity\": 100}");
      MapIT.browse(
          cluster.url() + "#plan=1&site=0",
          page -> {
            assertThat(page.locator("#full-key")).isVisible();
            assertThat(page.locator("#empty-key")).isVisible();
            MapIT.screenshot(page, 1, "full");
            int bare = colourAtTheRight(page);
            page.locator("#show-territories").check();
            page.reload();
            assertThat(page.locator("#show-territories")).isChecked();
            MapIT.screenshot(page, 1, "territories");
            Assertions.assertThat(colourAtTheRight(page)).isNotEqualTo(bare);

            page.locator("#sites summary").click();
            page.locator("#site-search").fill("full");
            assertThat(page.locator("#site-count")).hasText("1 of 1 site");
            page.locator("#site-table td button").click();
            assertThat(page.locator(".maplibregl-popup"))
                .containsText("100% of its capacity of 100");
          });
    }
  }

  @Test
  void aFileDrawsOnlyItsOwnPlansTerritories() throws IOException {
    Path map = directory.resolve("andorra.roads");
    TestCluster.succeed(
        "roads", "import", EXAMPLES.resolve("andorra.osm.pbf").toString(), "--out=" + map);
    Path plan = directory.resolve("plan");
    Path own = directory.resolve("territories.geojson");
    String drops = EXAMPLES.resolve("andorra-drops.csv").toString();
    TestCluster.succeed("plan", drops, "-k=6", "--seconds=0", "--roads=" + map, "--out=" + plan);
    TestCluster.succeed("territories", plan.toString(), "--roads=" + map, "--out=" + own);
    Path other =
        Files.writeString(
            directory.resolve("other.geojson"),
            Files.readString(own).replace("\"issuedAt\":\"2", "\"issuedAt\":\"1"));
    MapIT.browse(
        plan.resolve(MapPage.FILE_NAME).toUri().toString(),
        page -> {
          MapIT.screenshot(page, 1, "no-territories");
          int bare = colourAtTheRight(page);
          page.locator("#show-territories").check();
          page.locator("#territory-file").setInputFiles(other);
          assertThat(page.locator("#trouble")).containsText("does not have the territories");
          page.locator("#territory-file").setInputFiles(own);
          assertThat(page.locator("#trouble")).isHidden();
          MapIT.screenshot(page, 1, "territories-by-road");
          Assertions.assertThat(colourAtTheRight(page)).isNotEqualTo(bare);
        });
  }

  @Test
  void aComparisonPrintsWithItsMapAndAllItsRows() throws IOException {
    String drops = EXAMPLES.resolve("andorra-drops.csv").toString();
    for (String k : List.of("12", "15")) {
      TestCluster.succeed("plan", drops, "-k=" + k, "--seconds=0", "--out=" + directory.resolve(k));
    }
    Path districts =
        Files.writeString(
            directory.resolve("north.geojson"),
            """
            {"type": "Feature", "properties": {"name": "<img src=//x.example/>"}, "geometry":
             {"type": "Polygon", "coordinates": [[[1, 42.55], [2, 42.55], [2, 43], [1, 42.55]]]}}
            """);
    TestCluster.succeed(
        "compare",
        directory.resolve("12").toString(),
        directory.resolve("15").toString(),
        drops,
        "--districts=" + districts,
        "--out=" + directory);
    MapIT.browse(
        directory.resolve(MapPage.FILE_NAME).toUri().toString(),
        page -> {
          MapIT.screenshot(page, 1, "report");
          assertThat(page.locator("#report")).containsText("<img src=//x.example/>");
          assertThat(page.locator("#report tbody").last().locator("tr")).hasCount(10);
          page.pdf(new Page.PdfOptions().setPath(Path.of("target/screenshots/report.pdf")));
          assertThat(page.locator("#report tbody").last().locator("tr")).hasCount(16);
          String colours =
              "map => new Set(map.getContext('2d').getImageData(0, 0, map.width, map.height).data).size";
          Assertions.assertThat((Integer) page.locator("#paper-map").evaluate(colours))
              .isGreaterThan(100);
        });
  }

  /// A little to the right of the map's middle.
  private static int colourAtTheRight(Page page) throws IOException {
    var picture = ImageIO.read(new ByteArrayInputStream(page.locator("#map").screenshot()));
    return picture.getRGB(picture.getWidth() * 3 / 5, picture.getHeight() / 2);
  }
}
