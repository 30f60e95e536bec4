package depot.web;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static depot.web.MapIT.ask;
import static depot.web.MapIT.click;
import static java.util.Objects.requireNonNull;

import com.microsoft.playwright.Mouse;
import com.microsoft.playwright.options.BoundingBox;
import depot.cluster.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/// The map asks what the form says, and says nothing false of the answer or the cluster.
@Execution(ExecutionMode.CONCURRENT)
class MapWhatIfIT {
  /// Two drops 2 km apart in each of New York, Chicago and Los Angeles.
  private static final String DROPS =
      "[[40.70, -74], [40.72, -74], [41.80, -87.6], [41.82, -87.6], [34.00, -118], [34.02, -118]]";

  @TempDir private Path directory;

  @Test
  void aComparisonInventsNoMoveFromUnrelatedIdsAndListsEachChange() throws IOException {
    String before = score("[40.7, -74], [41.8, -87.6], [34, -118], [25, -80]");
    String after = score("[40.7, -74], [41.81, -87.6], [47, -122], [34, -118]");
    visit(
        "#plan=2&compare=1",
        page -> {
          assertThat(page.locator("#comparison-note"))
              .containsText("1 depot moved by over 222.4 m, 2 stayed, 1 opened and 1 closed");
          assertThat(page.locator("#changes td:last-child"))
              .hasText(new String[] {"moved 1.112 km", "opened", "closed"});
          MapIT.screenshot(page, 2, "changes");
        },
        before,
        after);
  }

  @Test
  void aCoverIsAskedByTheFormAndComparedWithWhatItLeavesOut() throws IOException {
    visit(
        "#plan=1",
        page -> {
          assertThat(page.locator("#headline")).containsText("Every one of 6 drops");
          page.locator("[name=cover]").fill("60%");
          ask(page, 2, 0);
          assertThat(page.locator("#headline")).containsText("All but 2 of 6 drops are within");
          click(page, "compare");
          assertThat(page.locator("#comparison-table tr").nth(3)).hasText("Drops beyond it20");

          page.locator("[name=cover]").fill("");
          page.locator("[name=leaveOut]").fill("4");
          ask(page, 2, 0);
          assertThat(page.locator("#headline")).containsText("All but 4 of 6 drops are within 0 m");
        },
        "{\"k\": 2, \"seconds\": 0}");
  }

  @Test
  void aCapacityIsAskedByTheForm() throws IOException {
    visit(
        "#plan=1",
        page -> {
          assertThat(page.locator("#headline")).containsText("Every one of 6 drops");
          page.locator("[name=capacity]").fill("1x");
          ask(page, 2, 0);
          assertThat(page.locator("#headline")).containsText("No plan within the capacities");
          assertThat(page.locator("body")).containsText("No depot serves more than 3,");
        },
        "{\"k\": 2, \"seconds\": 0}");
  }

  @Test
  void theHeadlineAndTheArchiveSayWhatTheQuestionRuledOut() throws IOException {
    String kept = "{\"k\": 1, \"seconds\": 0, \"fixed\": [[40.7, -74]], \"sites\": \"drops\"}";
    String west =
        """
        {"k": 1, "seconds": 0, "within": {"type": "Polygon",
         "coordinates": [[[-125, 30], [-100, 30], [-100, 45], [-125, 45], [-125, 30]]]}}\
        """;
    visit(
        "#plan=1",
        page -> {
          assertThat(page.locator("#headline"))
              .containsText("No plan that keeps the 1 given depot with new depots only at drops");
          assertThat(page.locator("#archive tr").first()).containsText("New depots");
          assertThat(page.locator("#archive tr").nth(1)).containsText("2 (area)");
          assertThat(page.locator("#warnings")).isEmpty();
        },
        kept,
        west);
  }

  @Test
  void aNameServesOneQuestionAndOnlyAPlanOfThatNameSupersedesIt() throws IOException {
    visit(
        "",
        page -> {
          page.locator("[name=name]").fill("nightly");
          ask(page, 3, 0);
          assertThat(page.locator("#plan-title")).hasText("Plan 1 “nightly”");
          ask(page, 2, 0);
          assertThat(page.locator("#plan-title")).hasText("Plan 2");
          page.locator("[name=name]").fill("nightly");
          ask(page, 3, 0);
          assertThat(page.locator("#plan-title")).hasText("Plan 3 “nightly”");
          click(page, "1 nightly");
          assertThat(page.locator("#warnings")).containsText("SUPERSEDED");
        });
  }

  @Test
  void backUnpinsADraggedDepot() throws IOException {
    visit(
        "#plan=1&view=40.65,-74.05,40.75,-73.95",
        page -> {
          MapIT.screenshot(page, 1, "before-a-drag");
          BoundingBox map = requireNonNull(page.locator("#map").boundingBox());
          double x = map.x + map.width / 2;
          double y = map.y + map.height / 2;
          click(page, "Edit sites");
          page.mouse().move(x, y);
          page.mouse().down();
          page.mouse().move(x, y + map.height / 3, new Mouse.MoveOptions().setSteps(2));
          page.mouse().up();
          assertThat(page.locator("#pinned")).isVisible();
          assertThat(page.locator("#comparison-note")).containsText("1 depot moved");
          page.goBack();
          assertThat(page.locator("#plan-title")).hasText("Plan 1");
          assertThat(page.locator("#pinned")).isHidden();
        },
        score("[40.7, -74], [41.8, -87.6], [34, -118]"));
  }

  @Test
  void theFormIsReadAsItWasMeant() throws IOException {
    Path mine =
        Files.writeString(
            directory.resolve("mine.csv"),
            "Name;lat;lon;Region\r\n\"The \"\"Big\"\" One\";40,7;-74;East\r\n;;;\r\n");
    visit(
        "",
        page -> {
          page.getByText("My depots, candidates and area").click();
          page.locator("[name=fixed]").setInputFiles(mine);
          page.locator("[name=only]").fill("0 - 2");
          page.locator("[name=k]").fill("0");
          page.locator("[name=goal]").selectOption("radius");
          page.locator("[name=radius]").fill("10km");
          page.getByLabel("Seconds").fill("0");
          page.locator("#ask").click();
          assertThat(page.locator("#warnings")).containsText("ONLY partitions 0, 1, 2,");
          page.locator("#sites summary").click();
          click(page, "○ The \"Big\" One");
          assertThat(page.locator(".maplibregl-popup")).containsText("at 40.7, -74");
          assertThat(page.locator(".maplibregl-popup")).containsText("Region: East");
        });
  }

  @Test
  void aLiveNodeIsExplainedAndAHungOneIsNotHealthy() throws IOException {
    visit(
        "",
        page -> {
          assertThat(page.locator("#health-badge")).hasText("cluster healthy");
          page.locator("#health-badge").click();
          page.locator(".good[title^=node-00]").click();
          assertThat(page.locator("#health-detail")).containsText("is ready. It is in 5 groups");

          page.route("**/v1/status", _ -> {});
          page.locator("#health-badge").click();
          assertThat(page.locator("#health-badge")).hasText("no answer");
          assertThat(page.locator("#health-detail")).isEmpty();
        });
  }

  @Test
  void aTownsDepotIsFoundAndALinkOutlivesItsComparison() throws IOException {
    visit(
        "#plan=1&compare=99&search=boston",
        page -> {
          assertThat(page.locator("#plan-title")).hasText("Plan 1");
          assertThat(page.locator("#trouble")).containsText("to compare with cannot be shown");
          assertThat(page.locator("#town-table")).isVisible();
          assertThat(page.locator("#town-table tr").nth(1)).containsText("Boston (US-MA)#170");
          assertThat(page.locator("#site-table td").first()).hasText("170");
          page.locator("#site-search").fill("Saint Louis, MO");
          assertThat(page.locator("#town-table tr").nth(1)).containsText("Louis (US-MO)#2");
          page.locator("#site-search").fill("#17");
          assertThat(page.locator("#site-count")).hasText("1 of 1 site");

          page.evaluate("location.hash = 'plan=1&view=42.258,-71.16,42.458,-70.96'");
          assertThat(page.locator("#site-search")).isEmpty();
          MapIT.screenshot(page, 1, "boston");
          page.locator("#map").click();
          assertThat(page.locator(".maplibregl-popup")).containsText("Depot 170");
          MapIT.screenshot(page, 1, "depot-of-boston");
        },
        score(
            """
            {"lat": 36.7, "lon": -78.9, "id": "17"}, {"lat": 42.27, "lon": -71.8, "id": "170"},
            {"lat": 41.8, "lon": -87.6, "id": "2"}, {"lat": 34, "lon": -118, "id": "3"}\
            """));
  }

  @Test
  void anEmptyPageFollowsItsClusterAndAReloadKeepsTheRunningWhatIf() throws IOException {
    try (var cluster = TestCluster.up(directory.resolve("cluster"), 1, 1, "--single-copy")) {
      MapIT.browse(
          cluster.url().toString(),
          page -> {
            page.route("**/v1/partitions", route -> route.abort());
            page.reload();
            assertThat(page.locator("#trouble")).containsText("does not answer");
            page.unroute("**/v1/partitions");
            assertThat(page.locator("#no-drops")).isVisible();

            cluster.ask("node-00", "PUT", "/v1/partitions/0/batches/a", DROPS);
            ask(page, 2, 0);
            assertThat(page.locator("#density-key")).isVisible();
            assertThat(page.locator("#no-drops")).isHidden();
            cluster.ask(
                "node-00",
                "PUT",
                "/v1/partitions/0/batches/b",
                "[" + "[30, -90], ".repeat(6) + "[30, -90]]");
            page.route("**/v1/requests/*", route -> route.abort());
            page.waitForRequest("**/v1/requests/*", () -> ask(page, 3, 0));
            page.reload();
            assertThat(page.locator("#withdraw")).isVisible();
            page.unroute("**/v1/requests/*");
            assertThat(page.locator("#withdraw")).isHidden();
            assertThat(page.locator("#archive tr")).hasCount(3);

            cluster.ask("node-00", "PUT", "/v1/partitions/0/batches/c", "[[30, -90]]");
            ask(page, 3, 0);
            assertThat(page.locator("#densest")).containsText("8 drops");
          });
    }
  }

  @Test
  void theFormAsksForAWindow() throws IOException {
    visit(
        "",
        page -> {
          page.locator("summary:text-is('Dates')").click();
          page.locator("[name=until]").fill("2026-12-31");
          page.locator("[name=last]").fill("12mo");
          page.locator("[name=months]").fill("11-12");
          page.locator("[name=undated]").selectOption("include");
          ask(page, 2, 0);
          assertThat(page.locator("#warnings"))
              .containsText(
                  "since 2026-01-01, until 2026-12-31, in the months 11, 12, and those without a date");
        });
  }

  @Test
  void aPageWithNoLatestPlanPointsToTheArchive() throws IOException {
    visit(
        "",
        page -> assertThat(page.locator("#no-plan")).containsText("Open one from the archive"),
        score("[40.7, -74]"));
  }

  @Test
  void aDepotThatWasDraggedALittleHasMovedAndNoLengthIsBelowAMillimetre() throws IOException {
    visit(
        "#plan=2&compare=1&pins=0&site=1",
        page -> {
          assertThat(page.locator("#comparison-note")).containsText("1 depot moved by hand or by");
          assertThat(page.locator(".maplibregl-popup")).containsText("from 0.001 m");
        },
        score(depot(0, "40.7", -74) + "," + depot(1, "34.00000000001", -118)),
        score(depot(0, "40.701", -74) + "," + depot(1, "34.00000000001", -118)));
  }

  @Test
  void theProgressBarMovesBeforeAnyDraft() throws IOException {
    visit(
        "",
        page -> {
          page.route(Pattern.compile("/v1/requests/"), _ -> {});
          ask(page, 2, 60);
          page.waitForFunction("() => document.getElementById('progress-bar').value > 0.5");
          assertThat(page.locator("#progress-words")).containsText("Waiting for the first draft");
        });
  }

  private static String depot(int id, String lat, int lon) {
    return "{\"id\": \"%s\", \"lat\": %s, \"lon\": %s}".formatted(id, lat, lon);
  }

  private static String score(String sites) {
    return "{\"score\": [%s]}".formatted(sites);
  }

  /// Opens the page of a new cluster, once that has answered the questions.
  private void visit(String address, MapIT.Visit visit, String... questions) throws IOException {
    try (var cluster = TestCluster.up(directory.resolve("cluster"), 1, 4, "--single-copy")) {
      cluster.ask("node-00", "PUT", "/v1/partitions/0/batches/a", DROPS);
      for (String question : questions) {
        cluster.ask("node-00", "POST", "/v1/plans", question);
      }
      MapIT.browse(cluster.url() + address, visit);
    }
  }
}
