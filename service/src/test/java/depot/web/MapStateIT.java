package depot.web;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static org.assertj.core.api.Assertions.assertThat;

import com.microsoft.playwright.Page;
import com.microsoft.playwright.Route;
import depot.cluster.TestCluster;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/// The page shows what it will send, and what the cluster is. Partition 0 has three shards.
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class MapStateIT {
  private static final JsonMapper JSON = JsonMapper.shared();

  private TestCluster cluster;

  @BeforeAll
  void start(@TempDir Path directory) throws IOException {
    cluster = TestCluster.up(directory.resolve("cluster"), 1, 2, "--single-copy");
    send(200, "PUT", "/v1/partitions/0/batches/a", "[[42, 1], [43, 2], [44, 3]]");
    send(200, "PUT", "/v1/partitions/1/batches/b", "[[45, 4], [46, 5]]");
    cluster.split(0, 2);
    cluster.awaitHealthy();
  }

  @AfterAll
  void stop() throws IOException {
    cluster.close();
  }

  /// MW1 to MW3. The fault is written into the node's own status.
  @Test
  void thePanelCountsEveryShard() throws IOException {
    JsonNode status = send(200, "GET", "/v1/status", "");
    ((ObjectNode) status.at("/partitions/0")).put("state", "unavailable");
    ((ObjectNode) status.at("/partitions/0/shards/2")).put("state", "unavailable");
    ((ObjectNode) status.at("/partitions/0/shards/2/replicas/0")).put("phase", "unreachable");
    ((ObjectNode) status).putArray("problems").add("a").add("b").add("c").add("d").add("e");
    visit(
        plan(),
        page -> {
          page.route(
              "**/v1/status",
              route -> route.fulfill(new Route.FulfillOptions().setBody(status.toString())));
          page.locator("#health-badge").click();
          assertThat(page.locator("#health-words")).containsText("The others hold 2 drops");
          assertThat(page.locator("#problems li").last()).containsText("And 2 more");

          page.getByTitle("node-00 is").click();
          assertThat(page.locator("#health-detail")).containsText("It is in 5 groups");
          page.getByTitle("Partition 0 is").click();
          assertThat(page.locator("#health-detail"))
              .containsText("Shard 2 is unavailable: node-00 is unreachable");
        });
  }

  /// MW4, MW7 and MW8.
  @Test
  void theFormHidesNoRuleAndNoFault(@TempDir Path directory) throws IOException {
    Path candidates = Files.writeString(directory.resolve("plots.csv"), "lat,lon\n42,1\n");
    visit(
        plan(),
        page -> {
          var dates = page.getByText("Dates", new Page.GetByTextOptions().setExact(true));
          dates.click();
          page.locator("[name=months]").fill("11");
          page.reload();
          assertThat(page.locator("details.in-use > summary")).hasText("Dates");

          dates.click();
          page.locator("[name=months]").fill("");
          page.locator("[name=since]").press("1");
          dates.click();
          page.locator("#ask").click();
          assertThat(page.locator("[name=since]")).isVisible();

          page.reload();
          page.locator("[name=candidates]").setInputFiles(candidates);
          page.locator("[name=sites]").selectOption("drops");
          page.locator("#ask").click();
          assertThat(page.locator("#trouble")).containsText("either at drops or at the candidates");
        });
  }

  /// MW5.
  @Test
  void aLateReplyDoesNotReplaceThePlanOfTheAddress() throws IOException {
    long first = plan();
    long second = plan();
    visit(
        plan(),
        page -> {
          var held = new ArrayList<Route>();
          // The archive reads each plan once, for its rules.
          page.waitForFunction(
              "id => performance.getEntriesByType('resource').some(it => it.name.endsWith(id))",
              "/v1/plans/" + second);
          page.route("**/v1/plans/" + second, held::add);
          // A search makes the page write its address before it has heard of the new one.
          page.evaluate(
              "id => { location.hash = 'plan=' + id; document.getElementById('site-search').dispatchEvent(new Event('input')); }",
              Long.toString(second));
          page.waitForCondition(() -> !held.isEmpty());
          page.evaluate("location.hash = 'plan=%s'".formatted(first));
          assertThat(page.locator("#plan-title")).hasText("Plan " + first);
          long newer = plan();

          // The page lists the archive again once it has dealt with the reply.
          held.getFirst().resume();
          assertThat(page.locator("#archive tr").nth(1).locator("button").first())
              .hasText(Long.toString(newer));

          assertThat(page.locator("#plan-title").textContent()).isEqualTo("Plan " + first);
        });
  }

  /// MW9 and MW10.
  @Test
  void editsOutlastAWhatIfAndOthersPlansAreListed() throws IOException {
    long first = plan();
    visit(
        first,
        page -> {
          var held = new ArrayList<Route>();
          page.route("**/v1/plans/" + (first + 1), held::add, new Page.RouteOptions().setTimes(1));
          page.locator("[name=seconds]").fill("0");
          page.locator("#ask").click();
          page.waitForCondition(() -> !held.isEmpty());
          page.locator("[name=cover]").fill("90%");
          held.getFirst().resume();
          assertThat(page.locator("#plan-title")).hasText("Plan " + (first + 1));
          assertThat(page.locator("[name=cover]")).hasValue("90%");

          var newest = page.locator("#archive tr").nth(1).locator("button").first();
          assertThat(newest).hasText(Long.toString(first + 1));
          long other = plan();
          assertThat(newest).hasText(Long.toString(other));
        });
  }

  private void visit(long plan, MapIT.Visit visit) throws IOException {
    MapIT.browse(
        "%s#plan=%s".formatted(cluster.url(), plan),
        page -> {
          assertThat(page.locator("#plan-title")).hasText("Plan " + plan);
          visit.look(page);
        });
  }

  private long plan() throws IOException {
    return send(201, "POST", "/v1/plans", "{\"k\": 1, \"seconds\": 60, \"factor\": 3}")
        .path("id")
        .asLong();
  }

  private JsonNode send(int status, String method, String path, String body) throws IOException {
    HttpResponse<String> reply = cluster.send("node-00", method, path, body);
    assertThat(reply.statusCode()).as(reply.body()).isEqualTo(status);
    return JSON.readTree(reply.body());
  }
}
