package depot.web;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.microsoft.playwright.APIResponse;
import com.microsoft.playwright.Browser;
import com.microsoft.playwright.BrowserType;
import com.microsoft.playwright.Locator;
import com.microsoft.playwright.Mouse;
import com.microsoft.playwright.Page;
import com.microsoft.playwright.Playwright;
import com.microsoft.playwright.Route;
import com.microsoft.playwright.assertions.PlaywrightAssertions;
import com.microsoft.playwright.options.AriaRole;
import com.microsoft.playwright.options.BoundingBox;
import depot.cli.local.LocalCredentials;
import depot.cluster.TestCluster;
import java.awt.image.BufferedImage;
import java.io.ByteArrayInputStream;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.imageio.ImageIO;
import org.assertj.core.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/// The map in headless Chromium. Screenshots are left in `target/screenshots`.
@Execution(ExecutionMode.CONCURRENT)
class MapIT {
  interface Visit {
    void look(Page page) throws IOException;
  }

  private static final String TILE_SERVER = "https://tiles.example";

  @TempDir private Path directory;

  @Test
  void aPlannerAsksComparesAndDownloads() throws IOException {
    try (var cluster = TestCluster.up(directory, 1, 4, "--single-copy")) {
      TestCluster.succeed(
          "generate",
          "courier",
          "--points=200000",
          "--partitions=4",
          "--seed=1",
          "--url=" + cluster.url());
      browse(
          cluster.url().toString(),
          page -> {
            assertThat(page.locator("#no-plan")).isVisible();
            assertThat(page.locator("#health-badge")).hasText("cluster healthy");
            screenshot(page, "", "no-plan");
            ask(page, 300, 3);
            assertThat(page.locator("#progress-words")).containsText("So far: radius");
            assertThat(page.locator("#progress-upper"))
                .hasAttribute("points", Pattern.compile("\\d,\\d"));
            assertThat(page.locator("#headline"))
                .containsText("Every one of 200,000 drops is within");
            assertThat(page.locator("#density-key")).isVisible();

            ask(page, 40, 0);
            assertThat(page.locator("#plan-title")).hasText("Plan 2");
            click(page, "compare");
            assertThat(page.locator("#comparison-table tr").nth(1)).hasText("Depots40300");
            screenshot(page, 2, "compared");
            Path sites = page.waitForDownload(() -> click(page, "sites.csv")).path();
            Assertions.assertThat(Files.readAllLines(sites)).hasSize(41);

            click(page, "1");
            assertThat(page.locator("#plan-title")).hasText("Plan 1");
            askTheOtherQuestions(page);

            page.evaluate("location.hash = 'plan=1&view=40.4,-74.6,41.1,-73.4'");
            assertThat(page.locator("#density-key")).containsText("in a square of 870 m");
            screenshot(page, 1, "new-york");
          });
    }
  }

  @Test
  void aPlanByRoadShowsMinutesAndCreditsItsRoads() throws IOException {
    Path examples = Path.of(System.getProperty("depot.root"), "docs/examples");
    Path map = directory.resolve("andorra.roads");
    Path out = directory.resolve("out");
    TestCluster.succeed(
        "roads", "import", examples.resolve("andorra.osm.pbf").toString(), "--out=" + map);
    TestCluster.succeed(
        "plan",
        examples.resolve("andorra-drops.csv").toString(),
        "-k=4",
        "--seconds=0",
        "--roads=" + map,
        "--out=" + out);
    browse(
        out.resolve("map.html").toUri().toString(),
        page -> {
          assertThat(page.locator("#headline")).containsText("min of one of 4 depots");
          assertThat(page.locator("#site-table")).containsText(" min");
          assertThat(page.locator("#notes")).containsText("Roads © OpenStreetMap contributors");
          screenshot(page, 1, "by-road");
        });
  }

  @Test
  void theReadTokenOpensOnAReadablePlanThoughThereIsNoSchedule() throws IOException {
    Path tokens = LocalCredentials.directory(directory);
    try (var cluster =
        TestCluster.up(
            directory, 1, 1, "--single-copy", "--secure", "--", "--readable-name=weekly")) {
      String url = cluster.url().toString();
      Path drops = Files.writeString(directory.resolve("drops.csv"), "lat,lon\n40,-74\n34,-118\n");
      TestCluster.succeed(
          "ingest",
          drops.toString(),
          "--partition=0",
          "--url=" + url,
          "--token-file=" + tokens.resolve("ingest-token"),
          "--ca-file=" + tokens.resolve("ca.crt"));
      for (String name : new String[] {"weekly", "what-if"}) {
        TestCluster.succeed(
            "plan",
            "-k=1",
            "--seconds=0",
            "--name=" + name,
            "--out=" + directory.resolve(name),
            "--url=" + url,
            "--token-file=" + tokens.resolve("plan-token"),
            "--ca-file=" + tokens.resolve("ca.crt"));
      }
      browse(
          url,
          page -> {
            signIn(page, "“" + Files.readString(tokens.resolve("read-token")).strip() + "”");
            assertThat(page.locator("#plan-title")).hasText("Plan 1 “weekly”");
            assertThat(page.locator("#archive")).containsText("1 weekly");
            assertThat(page.locator("#archive")).not().containsText("what-if");
            assertThat(page.locator("#login")).isHidden();
            assertThat(page.locator("#trouble")).isHidden();
            page.waitForDownload(() -> click(page, "certificate.csv"));
            click(page, "Sign out");
            assertThat(page.locator("#login")).isVisible();
          });
    }
  }

  @Test
  void onlyThePlanTokenSignsInAndAFailureShowsInTheHealthAndInThePlan() throws IOException {
    Path tokens = LocalCredentials.directory(directory);
    try (var cluster =
        TestCluster.up(directory, 4, 4, "--single-copy", "--space=euclidean:3", "--secure")) {
      String url = cluster.url().toString();
      TestCluster.succeed(
          "generate",
          "uniform-3d",
          "--points=40000",
          "--partitions=4",
          "--seed=1",
          "--url=" + url,
          "--token-file=" + tokens.resolve("ingest-token"),
          "--ca-file=" + tokens.resolve("ca.crt"));
      browse(
          url,
          page -> {
            assertThat(page.locator("#login")).isVisible();
            assertThat(page.locator("#trouble")).isHidden();
            signIn(page, "a guess");
            assertThat(page.locator("#trouble")).isVisible();
            signIn(page, Files.readString(tokens.resolve("ingest-token")).strip());
            assertThat(page.locator("#trouble")).containsText("needs the read token");
            signIn(page, Files.readString(tokens.resolve("plan-token")).strip());
            assertThat(page.locator("#login")).isHidden();
            ask(page, 60, 0);
            assertThat(page.locator("#axes")).containsText("x = 0.4");
            screenshot(page, 1, "euclidean");
            page.waitForDownload(() -> click(page, "certificate.csv"));

            cluster.kill("node-03");
            page.reload();
            page.getByLabel("Allow a partial plan").check();
            ask(page, 60, 0);
            assertThat(page.locator("#warnings .alarm")).containsText("PARTIAL PLAN");
            page.locator("#health-badge").click();
            assertThat(page.locator("#health-words")).containsText("cannot be reached");
            assertThat(page.locator("#health-picture")).isInViewport();
            page.locator(".down[title^=node-03]").click();
            page.locator(".down.marked[title^=Partition]").click();
            assertThat(page.locator("#health-detail")).containsText("is unavailable");
            screenshot(page, 2, "health");
          });
    }
  }

  @Test
  void theMapOpensOnTheSchedulesPlanThoughAWhatIfIsNewer() throws IOException {
    String at = "--nightly-at=%tR UTC".formatted(LocalTime.now(ZoneOffset.UTC).plusHours(12));
    String nightly = "{\"k\": 1, \"seconds\": 0, \"name\": \"nightly\"}";
    String streets = "--basemap=" + TILE_SERVER + "/{z}/{x}/{y}.png";
    try (var cluster =
        TestCluster.up(
            directory, 1, 1, "--single-copy", "--", at, "--nightly-question", nightly, streets)) {
      cluster.ask("node-00", "PUT", "/v1/partitions/0/batches/a", "[[40, -74], [34, -118]]");
      cluster.ask("node-00", "POST", "/v1/plans", nightly);
      cluster.ask("node-00", "POST", "/v1/plans", "{\"k\": 2, \"seconds\": 0}");
      browse(
          cluster.url().toString(),
          TILE_SERVER,
          page -> {
            assertThat(page.locator("#plan-title")).containsText("Plan 1");
            screenshot(page, 1, "tiles");
            Assertions.assertThat(colourOfTheMap(page)).isEqualTo(TestTiles.PICTURE_COLOUR);
            page.evaluate("location.hash = 'plan=2'");
            assertThat(page.locator("#plan-title")).hasText("Plan 2");
          });
    }
  }

  @Test
  void aPlanWhoseCutWentStaleDuringTheWaitIsNotShown() throws IOException {
    try (var cluster = TestCluster.up(directory, 1, 1, "--single-copy")) {
      cluster.ask("node-00", "PUT", "/v1/partitions/0/batches/a", "[[40, -74], [34, -118]]");
      browse(
          cluster.url().toString(),
          page -> {
            assertThat(page.locator("#no-plan")).isVisible();
            page.route(Pattern.compile("/v1/requests/"), MapIT::answerWithAnOldCut);

            ask(page, 1, 0);

            assertThat(page.locator("#trouble")).containsText("Plan 1 is published, but");
            assertThat(page.locator("#no-plan")).isVisible();
          });
    }
  }

  private static void answerWithAnOldCut(Route route) {
    APIResponse reply = route.fetch();
    var headers = new HashMap<>(reply.headers());
    headers.replace("depot-cut-age", "26.0");
    route.fulfill(new Route.FulfillOptions().setResponse(reply).setHeaders(headers));
  }

  @Test
  void aPlannerEditsACityOverItsStreetsAndALinkKeepsTheView() throws IOException {
    Path streets = Files.write(directory.resolve("city.pmtiles"), TestTiles.archiveOfWater());
    try (var cluster =
        TestCluster.up(
            directory.resolve("cluster"), 1, 1, "--single-copy", "--", "--basemap=" + streets)) {
      cluster.ask(
          "node-00",
          "PUT",
          "/v1/partitions/0/batches/a",
          "[[40.70, -74.0], [40.70, -74.0], [40.72, -74.0], [40.80, -73.9]]");
      cluster.ask(
          "node-00",
          "POST",
          "/v1/plans",
          """
          {"score": [{"lat": 40.70, "lon": -74, "name": "<img src=//x.example/>"},
                     {"lat": 40.80, "lon": -73.9, "name": "Bronx"}]}\
          """);
      browse(
          cluster.url() + "#plan=1&view=40.65,-74.05,40.75,-73.95",
          page -> {
            screenshot(page, 1, "city");
            Assertions.assertThat(colourOfTheMap(page)).isEqualTo(TestTiles.WATER_COLOUR);
            searchAndSort(page);
            editSites(page);
            drawAnArea(page);
            page.setViewportSize(390, 800);
            screenshot(page, 5, "phone");
            Assertions.assertThat(page.evaluate("document.documentElement.scrollWidth"))
                .isEqualTo(390);
          });
    }
  }

  private static void searchAndSort(Page page) {
    Locator firstRow = page.locator("#site-table tr").nth(1);
    page.locator("#sites summary").click();
    assertThat(firstRow).containsText("<img src=//x.example/>");
    click(page, "Drops↓");
    assertThat(firstRow).containsText("Bronx");
    page.locator("#site-search").fill("new york");
    assertThat(page.locator("#site-count")).hasText("1 of 1 site");
  }

  /// The first site is in the middle of the view, with a drop 2.224 km to its north.
  private static void editSites(Page page) {
    BoundingBox map = requireNonNull(page.locator("#map").boundingBox());
    double x = map.x + map.width / 2;
    double y = map.y + map.height / 2;
    assertThat(page.locator("#headline")).containsText("within 2.224 km");
    click(page, "Edit sites");
    page.mouse().move(x, y);
    page.mouse().down();
    page.mouse().move(x, y - map.height / 10, new Mouse.MoveOptions().setSteps(2));
    page.mouse().up();
    assertThat(page.locator("#headline")).containsText("within 1.1");
    assertThat(page.locator("#comparison-note")).containsText("1 depot moved");
    screenshot(page, 2, "dragged");

    page.mouse().click(x + 200, y);
    assertThat(page.locator("#comparison-note")).containsText("1 opened and 0 closed");
    String added = "fetch('/v1/plans/3').then(r => r.json()).then(plan => plan.sites[2].%s)";
    Assertions.assertThat((Integer) page.evaluate(added.formatted("id")))
        .as("the added site's id: plans 1 and 2 have taken those up to 3")
        .isGreaterThan(3);
    Assertions.assertThat(page.evaluate(added.formatted("columns"))).isNull();
    page.reload();
    screenshot(page, 3, "reloaded");
    assertThat(page.locator("#comparison-note")).containsText("1 opened and 0 closed");
    assertThat(page.locator("#site-search")).hasValue("new york");
    assertThat(page.locator("#pinned")).containsText("2 pinned depots");
    page.mouse().click(x + 200, y);
    click(page, "Remove");
    assertThat(page.locator("#plan-title")).hasText("Plan 4");
    assertThat(page.locator("#comparison-note")).containsText("0 opened and 0 closed");
    page.goBack();
    assertThat(page.locator("#plan-title")).hasText("Plan 3");
  }

  /// A triangle around the middle of the view leaves out the drop in the Bronx.
  private static void drawAnArea(Page page) {
    BoundingBox map = requireNonNull(page.locator("#map").boundingBox());
    click(page, "Draw an area");
    page.mouse().click(map.x + map.width / 2, map.y + 0.15 * map.height);
    page.mouse().click(map.x + 0.2 * map.width, map.y + 0.8 * map.height);
    page.mouse().click(map.x + 0.8 * map.width, map.y + 0.8 * map.height);
    ask(page, 1, 0);
    assertThat(page.locator("#warnings")).containsText("1 drop outside the area");
    assertThat(page.locator("#notes")).containsText("2 of the depots were given");
  }

  /// The colour of most of the window's right half.
  private static int colourOfTheMap(Page page) throws IOException {
    BufferedImage picture = ImageIO.read(new ByteArrayInputStream(page.screenshot()));
    int half = picture.getWidth() / 2;
    int[] pixels = picture.getRGB(half, 0, half, picture.getHeight(), null, 0, half);
    Arrays.sort(pixels);
    return pixels[pixels.length / 2] & 0xffffff;
  }

  @Test
  void aMapFileNeedsNoNetworkAndShowsASitesDemand() throws IOException {
    Path drops = Files.writeString(directory.resolve("0.csv"), "x,y\n0,0\n6,0\n6,0\n3,0\n");
    TestCluster.succeed(
        "plan", drops.toString(), "-k=1", "--seconds=0", "--sites=drops", "--out=" + directory);
    Path limited = directory.resolve("limited");
    TestCluster.succeed(
        "plan", drops.toString(), "-k=2", "--seconds=0", "--capacity=2", "--out=" + limited);
    browse(
        limited.resolve(MapPage.FILE_NAME).toUri().toString(),
        page -> assertThat(page.locator("#downloads a")).hasAttribute("href", "assignment.csv"));
    browse(
        directory.resolve(MapPage.FILE_NAME).toUri().toString(),
        page -> {
          screenshot(page, 1, "scatter");
          page.locator("#map").click();
          assertThat(page.locator(".maplibregl-popup"))
              .containsText("Depot 0 at 3, 0. It serves 4 drops");
          assertThat(page.locator("#live")).isHidden();
        });
  }

  @Test
  void aPartialPlanIsUnmistakable() throws IOException {
    Path drops =
        Files.writeString(directory.resolve("0.csv"), "lat,lon\n48.9,2.4\n51.5,-0.1\n52.5,13.4\n");
    TestCluster.succeed("plan", drops.toString(), "-k=2", "--seconds=0", "--out=" + directory);
    Path map = directory.resolve(MapPage.FILE_NAME);
    Files.writeString(
        map,
        Files.readString(map)
            .replace("\"complete\":true,\"missing\":[]", "\"complete\":false,\"missing\":[4,7]"));
    browse(
        map.toUri().toString(),
        page -> {
          assertThat(page.locator("#warnings .alarm"))
              .containsText("PARTIAL PLAN: the drops of partitions 4, 7");
          screenshot(page, 1, "partial");
        });
  }

  private void askTheOtherQuestions(Page page) throws IOException {
    Path mine =
        Files.writeString(
            directory.resolve("mine.csv"),
            "name,lon,lat\n\"Troy, NY\",-73.7,42.7\nReno,-119.8,39.5\n");
    Path west =
        Files.writeString(
            directory.resolve("west.json"),
            "{\"type\":\"Polygon\",\"coordinates\":[[[-180,0],[-125,0],[-125,80],[-180,80],[-180,0]]]}");
    page.getByText("My depots, candidates and area").click();
    page.locator("[name=fixed]").setInputFiles(mine);
    page.locator("[name=exclude]").setInputFiles(west);
    page.locator("[name=goal]").selectOption("radius");
    page.locator("[name=radius]").fill("400km");
    page.locator("#ask").click();
    assertThat(page.locator("#headline")).containsText("Reaching 400 km takes at least");
    assertThat(page.locator("#notes")).containsText("2 of the depots were given");
    assertThat(page.locator("#warnings")).containsText("are left out");
    assertThat(page.locator("#headline")).isInViewport();
    assertThat(page.locator("#site-table")).containsText("Troy, NY");
    screenshot(page, 3, "fewest");
    page.locator("[name=goal]").selectOption("score");
    page.locator("#ask").click();
    assertThat(page.locator("#headline")).containsText("one of 2 depots");
  }

  static void ask(Page page, int k, int seconds) {
    page.locator("[name=k]").fill(Integer.toString(k));
    page.getByLabel("Seconds").fill(Integer.toString(seconds));
    page.locator("#ask").click();
  }

  private static void signIn(Page page, String token) {
    page.locator("[name=token]").fill(token);
    click(page, "Sign in");
  }

  static void click(Page page, String button) {
    page.getByRole(AriaRole.BUTTON, new Page.GetByRoleOptions().setName(button).setExact(true))
        .click();
  }

  static void screenshot(Page page, int plan, String name) {
    screenshot(page, Integer.toString(plan), name);
  }

  private static void screenshot(Page page, String plan, String name) {
    assertThat(page.locator("body")).hasAttribute("data-drawn", plan);
    page.screenshot(
        new Page.ScreenshotOptions().setPath(Path.of("target", "screenshots", name + ".png")));
  }

  /// Fails too if the page throws, or asks for anything from elsewhere.
  static void browse(String url, Visit visit) throws IOException {
    browse(url, url.split("#", -1)[0], visit);
  }

  /// @param streets the one other place that the page may ask for anything
  private static void browse(String url, String streets, Visit visit) throws IOException {
    var troubles = new CopyOnWriteArrayList<String>();
    var launch =
        new BrowserType.LaunchOptions()
            .setExecutablePath(chromium())
            .setArgs(List.of("--enable-unsafe-swiftshader"));
    try (var playwright =
        Playwright.create(
            new Playwright.CreateOptions()
                .setEnv(Map.of("PLAYWRIGHT_SKIP_BROWSER_DOWNLOAD", "1")))) {
      Page page =
          playwright
              .chromium()
              .launch(launch)
              .newPage(new Browser.NewPageOptions().setIgnoreHTTPSErrors(true));
      page.setDefaultTimeout((double) TestCluster.TIMEOUT.toMillis());
      PlaywrightAssertions.setDefaultAssertionTimeout((double) TestCluster.TIMEOUT.toMillis());
      page.onPageError(troubles::add);
      page.route(
          TILE_SERVER + "/**",
          route ->
              route.fulfill(
                  new Route.FulfillOptions()
                      .setHeaders(Map.of("Access-Control-Allow-Origin", "*"))
                      .setBodyBytes(TestTiles.picture())));
      String node = url.split("#", -1)[0];
      page.onRequest(request -> {
        if (Stream.of(node, streets, "blob:", "data:").noneMatch(request.url()::startsWith)) {
          troubles.add(request.url());
        }
      });
      page.navigate(url);
      visit.look(page);
    }
    Assertions.assertThat(troubles).isEmpty();
  }

  private static Path chromium() {
    Optional<Path> found =
        Stream.of(System.getenv("PATH").split(File.pathSeparator, -1))
            .flatMap(
                folder -> Stream.of("chromium", "google-chrome").map(name -> Path.of(folder, name)))
            .filter(Files::isExecutable)
            .findFirst();
    assumeTrue(found.isPresent() || System.getenv("CI") != null, "no chromium is on the PATH");
    return found.orElseThrow();
  }
}
