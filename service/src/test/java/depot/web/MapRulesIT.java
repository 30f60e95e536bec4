package depot.web;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static depot.web.MapIT.ask;
import static depot.web.MapIT.click;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.microsoft.playwright.Page;
import com.microsoft.playwright.Route;
import depot.cli.CommandRun;
import depot.cluster.TestCluster;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/// The map asks again by the shown plan's rules, and says only what is true under them.
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class MapRulesIT {
  private static final List<String> OF_ONE_SEARCH = List.of("k", "seconds");
  private static final List<String> OF_THE_DEPOTS =
      List.of(
          "k",
          "radius",
          "score",
          "fixed",
          "sites",
          "space",
          "seconds",
          "epsilon",
          "from",
          "maxMoved",
          "shortenTrips",
          "fixedCapacities",
          "candidateCapacities");

  @SuppressWarnings("NullAway.Init")
  private TestCluster cluster;

  @BeforeAll
  void start(@TempDir Path directory) throws IOException {
    cluster = TestCluster.up(directory.resolve("cluster"), 1, 2, "--single-copy");
    String url = "--url=" + cluster.url();
    Path drops =
        Files.writeString(
            directory.resolve("0.csv"),
            """
            id,lat,lon,kg,day
            a,42.5,1.5,10,2026-04-01
            b,42.5,1.55,20,2026-04-02
            c,42.55,1.5,30,2026-05-01
            d,42.55,1.55,40,2026-05-02
            """);
    Path arcs =
        Files.writeString(
            directory.resolve("arcs.csv"), "from,to,seconds\na,b,300\nb,d,400\nd,c,500\nc,a,600\n");
    Path map = directory.resolve("square.roads");
    CommandRun.depot("ingest", drops, "--weight-column=kg", "--date-column=day", url).exits(0);
    CommandRun.depot(
            "roads", "import", "--vertices", drops, "--arcs", arcs, "--one-way", "--out", map)
        .exits(0);
    CommandRun.depot("roads", "add", map, "--name=square", url).exits(0);
  }

  @AfterAll
  void stop() throws IOException {
    cluster.close();
  }

  /// MP1, MP2 and RV4.
  @ParameterizedTest
  @ValueSource(
      strings = {
        "'roads': 'square', 'direction': 'to', 'offMap': 'skip', 'only': [0], 'allowPartial': true",
        "'capacity': 45, 'cover': 0.9, 'fixed': [[42.5, 1.5]], 'fixedCapacities': [5], 'since': '2026-04-01', 'until': '2026-05-31', 'months': [4, 5], 'undated': 'exclude'",
        "'capacity': 'column', 'leaveOut': 50, 'sites': [[42.5, 1.5], [42.55, 1.55], [42.55, 1.5]], 'candidateCapacities': [60, 70, 80]",
        "'shortenTrips': 0.05, 'epsilon': 0.2, 'sites': 'drops', 'within': AREA, 'exclude': {'type': 'Polygon', 'coordinates': [[[0, 0], [1, 0], [1, 1], [0, 0]]]}",
        "'from': [[42.5, 1.5], [42.55, 1.55]], 'maxMoved': 1"
      })
  void aWhatIfAndAnEditKeepEveryRule(String rules) throws IOException {
    JsonNode first =
        plan(
            "'k': 2, 'seconds': 0, "
                + rules.replace(
                    "AREA",
                    "{'type': 'Polygon', 'coordinates': [[[1, 42], [2, 42], [2, 43], [1, 43], [1, 42]]]}"));
    JsonNode removed = first.path("sites").get(first.path("sites").size() - 1);
    visit(
        first,
        "&site=" + removed.path("id"),
        page -> {
          JsonNode next = answerTo(page, first, () -> ask(page, 3, 0));
          assertThat(question(next, OF_ONE_SEARCH)).isEqualTo(question(first, OF_ONE_SEARCH));

          page.goBack();
          if (!rules.contains("'fixed'")) {
            JsonNode score = answerTo(page, first, () -> click(page, "Remove"));
            assertThat(question(score, OF_THE_DEPOTS)).isEqualTo(question(first, OF_THE_DEPOTS));
            assertThat(score.at("/question/fixedCapacities/0").asString(""))
                .isEqualTo(first.at("/sites/0/columns/capacity").asString(""));
          }
        });
  }

  /// TH5. Each candidate is nearest to two of the drops, so the second plan needs both.
  @Test
  void keptCandidatesKeepTheirNamesAndCodes(@TempDir Path directory) throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("plots.csv"),
            "lat,lon,name,code\n42.5,1.525,South,DEP-1\n42.55,1.525,North,DEP-2\n");
    JsonNode first =
        plan(
            "'k': 1, 'seconds': 0, 'sites': [[42.5, 1.525], [42.55, 1.525]], 'columns': {'sites': {'name': ['South', 'North'], 'code': ['DEP-1', 'DEP-2']}}");
    visit(
        first,
        "",
        page -> {
          assertThat(page.locator("#kept")).containsText("candidate sites");
          ask(page, 2, 0);
          assertThat(page.locator("#trouble")).containsText("Choose their file again");

          page.locator("[name=candidates]").setInputFiles(file);
          JsonNode second = answerTo(page, first, () -> ask(page, 1, 0));
          JsonNode sites = answerTo(page, second, () -> ask(page, 2, 0)).path("sites");
          assertThat(sites.findValuesAsString("name")).containsExactlyInAnyOrder("South", "North");
          assertThat(sites.findValuesAsString("code")).containsExactlyInAnyOrder("DEP-1", "DEP-2");
        });
  }

  /// MQ1.
  @Test
  void anEditKeepsTheGivenDepotsAndTheCandidates() throws IOException {
    JsonNode first =
        plan(
            "'k': 2, 'seconds': 0, 'capacity': 90, 'perCandidate': 2, 'fixed': [[42.5, 1.5]], 'fixedCapacities': [15], 'sites': [[42.5, 1.55], [42.55, 1.55], [42.55, 1.5]]");
    visit(
        first,
        "&site=" + first.at("/sites/1/id"),
        page -> {
          JsonNode score = answerTo(page, first, () -> click(page, "Remove"));
          page.reload();
          JsonNode next = answerTo(page, score, () -> ask(page, 2, 0));
          assertThat(question(next, OF_ONE_SEARCH)).isEqualTo(question(first, OF_ONE_SEARCH));
        });
  }

  /// MQ2.
  @Test
  void onlyTheDropsInTheDrawnAreaCount() throws IOException {
    JsonNode first = plan("'k': 1, 'seconds': 0");
    visit(
        first,
        "&area=42,1,42,2,43,2,43,1",
        page -> {
          JsonNode wide = answerTo(page, first, () -> ask(page, 1, 0));
          assertThat(wide.path("drops").asInt()).isEqualTo(4);
          page.evaluate(
              "hash => { location.hash = hash; }",
              "plan=" + wide.path("id") + "&area=42,1,42,2,42.52,2,42.52,1");
          assertThat(page.locator("#drawn")).isVisible();
          JsonNode narrow = answerTo(page, wide, () -> ask(page, 1, 0));
          assertThat(narrow.path("drops").asInt()).isEqualTo(2);
          page.getByLabel("Keep this plan's area").uncheck();
          assertThat(answerTo(page, narrow, () -> ask(page, 1, 0)).path("drops").asInt())
              .isEqualTo(4);
        });
  }

  /// MQ3.
  @Test
  void aFileOfDepotsServesOneQuestion(@TempDir Path directory) throws IOException {
    Path mine = Files.writeString(directory.resolve("mine.csv"), "lat,lon\n42.5,1.5\n");
    JsonNode first = plan("'k': 1, 'seconds': 0");
    visit(
        first,
        "",
        page -> {
          page.locator("[name=fixed]").setInputFiles(mine);
          JsonNode given = answerTo(page, first, () -> ask(page, 1, 0));
          assertThat(given.path("sites")).hasSize(2);
          page.getByLabel("Keep this plan's given depots").uncheck();
          assertThat(answerTo(page, given, () -> ask(page, 1, 0)).path("sites")).hasSize(1);
        });
  }

  /// MQ4.
  @Test
  void aPlanFromTheArchiveFillsTheWholeForm() throws IOException {
    JsonNode older = plan("'k': 1, 'seconds': 0, 'since': '2026-04-02'");
    JsonNode newer = plan("'k': 2, 'seconds': 0, 'since': '2026-04-02'");
    visit(
        newer,
        "",
        page -> {
          assertThat(page.locator("[name=k]")).hasValue("2");
          page.getByText("Dates", new Page.GetByTextOptions().setExact(true)).click();
          page.locator("[name=since]").fill("");
          page.getByLabel("Seconds").fill("0");
          page.locator("#archive button")
              .getByText(Pattern.compile("^" + older.path("id") + " "))
              .click();
          JsonNode next = answerTo(page, older, () -> page.locator("#ask").click());
          assertThat(question(next, List.of())).isEqualTo(question(older, List.of()));
        });
  }

  /// MQ5.
  @Test
  void aReloadKeepsTheQuestion() throws IOException {
    JsonNode first = plan("'k': 1, 'seconds': 0");
    visit(
        first,
        "&area=42,1,42,1.52,42.52,1.52,42.52,1",
        page -> {
          page.locator("[name=drawn]").selectOption("exclude");
          page.reload();
          JsonNode second = answerTo(page, first, () -> ask(page, 1, 0));
          assertThat(second.path("drops").asInt()).isEqualTo(3);
          page.reload();
          assertThat(answerTo(page, second, () -> ask(page, 1, 0)).path("drops").asInt())
              .isEqualTo(3);
        });
  }

  /// MQ6.
  @Test
  void aTownIsFoundInTheStateOrCountryThatIsNamed() throws IOException {
    visit(
        plan("'k': 1, 'seconds': 0"),
        "&search=Jackson,%20Missouri",
        page -> {
          var towns = page.locator("#town-table td:first-child");
          assertThat(towns).hasText(new String[] {"Jackson (US-MO)"});
          page.locator("#site-search").fill("Marion, Indiana");
          assertThat(towns).hasText(new String[] {"Marion (US-IN)"});
          page.locator("#site-search").fill("Munich, Germany");
          assertThat(towns).hasText(new String[] {"Munich (DE)"});
        });
  }

  /// MP3, MP4, MP5, MP7, MP8, MP11 and MP12.
  @Test
  void underACapacityAndACoverItSpeaksOfWeightAndOfWhoIsServed() throws IOException {
    JsonNode plan =
        plan("'k': 2, 'seconds': 0, 'capacity': 35, 'cover': 0.7, 'fixed': [[1.5, 42.5]]");
    visit(
        plan,
        "&search=Portland,%20Maine&site=" + plan.at("/sites/1/id"),
        page -> {
          assertThat(page.locator("#headline")).containsText("drops are served within");
          assertThat(page.locator("#spread")).containsText("Weight a depot0 to 35");
          assertThat(page.locator("#warnings")).containsText("Are its coordinates swapped");
          assertThat(page.locator(".maplibregl-popup")).containsText("They weigh 35.");
          assertThat(page.locator(".maplibregl-popup-close-button"))
              .not()
              .hasCSS("color", "rgb(255, 255, 255)");
          assertThat(page.locator("#site-table tr").first()).containsText("Weight");
          assertThat(page.locator("#town-table td").first()).hasText("Portland (US-ME)");
          assertThat(page.locator("#town-table caption"))
              .containsText("other depots than the nearest");
          page.locator("#site-search").fill("Washington, DC");
          assertThat(page.locator("#town-table td").first()).containsText("US-DC");
          assertThat(page.locator("#headline")).containsText("for 70% of the weight can do better");
        });
  }

  /// TL3 and TL10.
  @Test
  void aDoubtfulFileOfDepotsIsRefusedByItsCause(@TempDir Path directory) throws IOException {
    Map<String, String> causeByFile =
        Map.of(
            "lat;lon;capacity\n42,5;1,5;1.200\n", "may be in thousands",
            "lat,lon,code\n42.5,1.5,MÜN\n", "is not UTF-8",
            "lat,lon,WKT\n42.5,1.5,POINT (-100.5 40.5)\n", "may not be the point",
            "lat,lon,name\n42,1,\"Dock\n43,2,Bay 12\"\n", "stray quote",
            "lat,lon,Latitude\n42,1,43\n", "each once");
    visit(
        plan("'k': 1, 'seconds': 0"),
        "",
        page -> {
          for (var file : new TreeMap<>(causeByFile).entrySet()) {
            page.locator("[name=fixed]")
                .setInputFiles(
                    Files.writeString(
                        Files.createTempFile(directory, "", ".csv"), file.getKey(), ISO_8859_1));
            ask(page, 1, 0);
            assertThat(page.locator("#trouble")).containsText(file.getValue());
          }
        });
  }

  /// TL4 and TL9.
  @Test
  void aDrawnAreaIsShownAsItIsAskedAndJoinsThatOfAFile(@TempDir Path directory) throws IOException {
    Path south =
        Files.writeString(
            directory.resolve("south.json"),
            "{\"type\": \"Polygon\", \"coordinates\": [[[1, 42], [2, 42], [2, 42.52], [1, 42.52], [1, 42]]]}");
    JsonNode first = plan("'k': 1, 'seconds': 0");
    visit(
        first,
        "&area=25,1.52,49,1.52,25,-40",
        page -> {
          page.locator("[name=exclude]").setInputFiles(south);
          page.locator("[name=drawn]").selectOption("exclude");
          assertThat(answerTo(page, first, () -> ask(page, 1, 0)).path("drops").asInt()).isOne();

          String shapes =
              new String(
                  requireNonNull(MapPage.class.getResourceAsStream("shapes.js")).readAllBytes(),
                  UTF_8);
          assertThat(
                  page.evaluate(
                      "() => {"
                          + shapes
                          + "return String(outline([[25, -120], [49, -75]], sphere).geometry.coordinates.map(at => `(${at})`))}"))
              .asString()
              .contains("(-97.5,37)");
        });
  }

  /// TH4.
  @Test
  void aDrawnAreaJoinsThePlansOwn() throws IOException {
    JsonNode first =
        plan(
            "'k': 1, 'seconds': 0, 'exclude': {'type': 'Polygon', 'coordinates': [[[1, 42], [2, 42], [2, 42.52], [1, 42.52], [1, 42]]]}");
    visit(
        first,
        "&area=25,1.52,49,1.52,25,-40",
        page -> {
          assertThat(page.locator("#kept")).containsText("excluded area");
          page.locator("[name=drawn]").selectOption("exclude");
          assertThat(answerTo(page, first, () -> ask(page, 1, 0)).path("drops").asInt()).isOne();
        });
  }

  /// MP6.
  @Test
  void aDraggedDepotIsPairedByItsIdWithoutItsPin() throws IOException {
    String stays = "{'lat': 42.55, 'lon': 1.55, 'id': '1'}, ";
    JsonNode before = plan("'score': [" + stays + "{'lat': 42.5, 'lon': 1.5, 'id': '2'}]");
    JsonNode after =
        plan(
            "'score': ["
                + stays
                + "{'lat': 42.5, 'lon': 0.5, 'id': '2'}, {'lat': 42.5, 'lon': 1.52, 'id': '3'}]");
    visit(
        after,
        "&compare=" + before.path("id"),
        page -> {
          assertThat(page.locator("#changes td:first-child")).hasText(new String[] {"2", "3"});
          assertThat(page.locator("#changes td:last-child"))
              .containsText(new String[] {"moved", "opened"});
        });
  }

  /// TL11.
  @Test
  void anAnswerThatArrivesAfterANewerOneIsNotShown() throws IOException {
    JsonNode first = plan("'k': 2, 'seconds': 0");
    long score = first.path("id").asLong() + 1;
    visit(
        first,
        "&site=" + first.at("/sites/0/id"),
        page -> {
          var held = new ArrayList<Route>();
          page.route("**/v1/plans/" + score, held::add);
          click(page, "Remove");
          page.waitForCondition(() -> !held.isEmpty());
          ask(page, 1, 0);
          assertThat(page.locator("#plan-title")).hasText("Plan " + (score + 1));

          held.getFirst().resume();

          assertThat(page.locator("#trouble")).containsText("arrived after a newer plan");
          assertThat(page.locator("#plan-title")).hasText("Plan " + (score + 1));
        });
  }

  /// TL12.
  @Test
  void aWhatIfIsFollowedThroughTheTroubleOfOneNode() throws IOException {
    JsonNode first = plan("'k': 1, 'seconds': 0");
    visit(
        first,
        "",
        page -> {
          page.route(
              "**/v1/requests/**",
              route -> route.fulfill(new Route.FulfillOptions().setStatus(502)),
              new Page.RouteOptions().setTimes(1));
          assertThat(answerTo(page, first, () -> ask(page, 2, 0)).path("sites")).hasSize(2);
        });
  }

  @Test
  void theArchiveNamesEachPlansRulesAndTheFormItsRoadMap() throws IOException {
    plan("'k': 1, 'seconds': 0, 'since': '2026-04-02'");
    plan(
        "'k': 2, 'seconds': 0, 'capacity': 60, 'cover': 0.9, 'fixed': [[42.5, 1.5]], 'fixedCapacities': [5]");
    visit(
        plan("'k': 1, 'seconds': 0, 'roads': 'square'"),
        "",
        page -> {
          assertThat(page.locator("[name=roads]")).hasValue("square");
          assertThat(page.locator("#road-maps option")).hasAttribute("value", "square");
          assertThat(page.locator("#archive tr").nth(2)).containsText("(cover, capacity)");
          assertThat(page.locator("#archive tr").nth(3)).containsText("(dates)");
          page.locator("#archive tr").nth(2).locator("button").first().click();
          assertThat(page.locator("#notes")).containsText("which is 60 unless it has its own");
          page.locator("#archive tr").nth(3).locator("button").first().click();
          assertThat(page.locator("#density-key")).containsText("those that the plan leaves out");
          page.setViewportSize(390, 800);
          MapIT.screenshot(page, get("/v1/plans?limit=3").at("/plans/2/id").asInt(), "banners");
          assertThat(Objects.requireNonNull(page.locator("#warnings").boundingBox()).height)
              .isLessThan(60);
        });
  }

  @Test
  void aNewLengthOfTimeReplacesThePlansDates() throws IOException {
    JsonNode first = plan("'k': 1, 'seconds': 0, 'last': '600mo'");
    visit(
        first,
        "",
        page -> {
          page.getByText("Dates", new Page.GetByTextOptions().setExact(true)).click();
          page.locator("[name=last]").fill("500mo");
          assertThat(page.locator("[name=since]")).hasValue("");
          JsonNode next = answerTo(page, first, () -> ask(page, 1, 0));
          assertThat(next.at("/question/since").asString())
              .isGreaterThan(first.at("/question/since").asString());
        });
  }

  /// MP9.
  @Test
  void theArchiveListsTheFactorThatAPlanByRoadHas() throws IOException {
    JsonNode plan = plan("'k': 1, 'seconds': 60, 'roads': 'square', 'sites': [[42.5, 1.5]]");

    assertThat(plan.path("factor").asDouble()).isOne();
    assertThat(get("/v1/plans?limit=1").at("/plans/0/factor").asDouble()).isOne();
  }

  private JsonNode answerTo(Page page, JsonNode shown, Runnable action) throws IOException {
    assertThat(page.locator("#plan-title")).hasText("Plan " + shown.path("id"));
    long next = get("/v1/plans?limit=1").at("/plans/0/id").asLong() + 1;
    action.run();
    assertThat(page.locator("#plan-title")).hasText("Plan " + next);
    return get("/v1/plans/" + next);
  }

  private static String question(JsonNode plan, List<String> ignored) {
    return ((ObjectNode) plan.path("question").deepCopy()).without(ignored).toString();
  }

  private void visit(JsonNode plan, String address, MapIT.Visit visit) throws IOException {
    MapIT.browse("%s#plan=%s%s".formatted(cluster.url(), plan.path("id"), address), visit);
  }

  private JsonNode plan(String fields) throws IOException {
    HttpResponse<String> reply =
        cluster.ask("node-00", "POST", "/v1/plans", "{" + fields.replace('\'', '"') + "}");
    assertThat(reply.statusCode()).as(reply.body()).isEqualTo(201);
    return JsonMapper.shared().readTree(reply.body());
  }

  private JsonNode get(String path) throws IOException {
    return JsonMapper.shared().readTree(cluster.ask("node-00", "GET", path, "").body());
  }
}
