package depot.cli.drops;

import static depot.cli.drops.DiskSearch.filesWith;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import depot.cli.CommandRun;
import depot.cluster.TestCluster;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.json.JsonMapper;

/// Every kind of removal, against every way in which a place enters a plan or a refusal. Partition
/// 0 has drops that stay. Each of the others has one, at longitude 5, which one kind removes.
class PurgeTracesIT {
  private static final List<Double> LATITUDES =
      List.of(11.123456789012, 12.345678901234, 13.987654321098);
  private static final String TRIANGLE =
      "{'type': 'Polygon', 'coordinates': [[[5, LAT], [%s, 0], [20, 0], [5, LAT]]]}";

  /// Each shows one place. Those that give it come first, so that no earlier plan betrays it.
  private static final List<String> QUESTIONS =
      List.of(
          "'only': [0], 'k': 1, 'fixed': [[LAT, 5]]",
          "'only': [0], 'score': [[5, 5], [LAT, 5]]",
          "'only': [0], 'k': 1, 'sites': [[5, 5], [LAT, 5]]",
          "'only': [0], 'k': 1, 'from': [[5, 5], [LAT, 5]]",
          "'only': [0], 'k': 1, 'within': " + TRIANGLE.formatted(-10),
          "'only': [0], 'k': 1, 'exclude': " + TRIANGLE.formatted(10),
          "'only': [OWN], 'k': 1",
          "'only': [0, OWN], 'score': [[5, 5]]",
          "'only': [0, OWN], 'k': [1, 2], 'sites': 'drops'",
          "'only': [0, OWN], 'k': 2, 'oneRound': true",
          "'only': [0, OWN], 'radius': 10000",
          "'only': [0, OWN], 'k': 1, 'cover': 0.99",
          "'only': [0, OWN], 'k': 2, 'capacity': 2");

  private static final List<String> REFUSED =
      List.of(
          "'only': [OWN], 'radius': 1000, 'sites': [[5, 5]]",
          "'only': [OWN], 'k': 1, 'roads': 'town'",
          "'only': [0], 'k': 1, 'roads': 'town', 'sites': [[LAT, 5]]",
          "'only': [0], 'k': 1, 'roads': 'town', 'fixed': [[LAT, 5]]");

  @TempDir private Path input;
  @TempDir private Path disks;

  @Test
  void noFileAndNoReplyHasARemovedPlace() throws IOException {
    String store = "--backup-store=" + Files.createDirectory(disks.resolve("store"));
    try (var cluster =
        TestCluster.up(disks.resolve("cluster"), 1, 4, "--single-copy", "--", store)) {
      addDropsAndRoads(cluster);
      List<String> plans = askEach(cluster, QUESTIONS, 201);
      List<String> refusals = askEach(cluster, REFUSED, 202, "Prefer", "respond-async");
      for (String request : refusals) {
        await()
            .atMost(TestCluster.TIMEOUT)
            .until(
                () -> cluster.ask("node-00", "GET", request, "").statusCode(),
                status -> status == 422);
      }
      depot(cluster, "backups", "take");
      for (double latitude : LATITUDES) {
        assertThat(filesWith(latitude, disks.resolve("store"))).isNotEmpty();
        assertThat(filesWith(latitude, disks)).anyMatch(file -> file.contains("catalog"));
      }

      String square =
          "{\"type\": \"Polygon\", \"coordinates\": [[[4, 11], [6, 11], [6, 11.2], [4, 11.2], [4, 11]]]}";
      depot(cluster, "erase", "--within", Files.writeString(input.resolve("area.geojson"), square));
      depot(cluster, "retract", input.resolve("2.csv"));
      depot(cluster, "expire", "--before=2025-01");
      String revision =
          JsonMapper.shared().readTree(step(cluster, "0").body()).path("revision").asString();
      depot(cluster, "purge");
      assertThat(step(cluster, revision).statusCode())
          .as("the late step of an earlier purge")
          .isEqualTo(412);

      assertThat(plans)
          .map(plan -> cluster.ask("node-00", "GET", plan, "").statusCode())
          .containsOnly(410);
      for (double latitude : LATITUDES) {
        assertThat(filesWith(latitude, disks)).isEmpty();
        assertThat(refusals)
            .map(request -> cluster.ask("node-00", "GET", request, "").body())
            .noneMatch(body -> body.contains(Double.toString(latitude)));
      }
    }
  }

  private static HttpResponse<String> step(TestCluster cluster, String revision)
      throws IOException {
    return cluster.ask(
        "node-00",
        "POST",
        "/v1/admin/nodes/node-00/purge",
        "{\"round\": \"given up\", \"points\": [], \"deleteForeign\": false}",
        "Depot-If-Revision",
        revision);
  }

  private void addDropsAndRoads(TestCluster cluster) throws IOException {
    Path town = Files.writeString(input.resolve("0.csv"), "id,lat,lon\na,5,5\nb,5,5.01\n");
    for (int partition = 1; partition <= LATITUDES.size(); partition++) {
      Files.writeString(
          input.resolve(partition + ".csv"),
          "lat,lon\n%s,5\n".formatted(LATITUDES.get(partition - 1)));
    }
    depot(cluster, "ingest", town, input.resolve("1.csv"), input.resolve("2.csv"));
    depot(cluster, "ingest", input.resolve("3.csv"), "--date=2024-07-01");
    Path arcs = Files.writeString(input.resolve("arcs"), "from,to,seconds\na,b,60\nb,a,60\n");
    Path map = input.resolve("town.roads");
    CommandRun.depot("roads", "import", "--out", map, "--vertices", town, "--arcs", arcs).exits(0);
    depot(cluster, "roads", "add", map, "--name=town");
  }

  /// Asks about each place, and returns the paths of the answers.
  private static List<String> askEach(
      TestCluster cluster, List<String> questions, int status, String... headers)
      throws IOException {
    var paths = new ArrayList<String>();
    for (String question : questions) {
      for (int partition = 1; partition <= LATITUDES.size(); partition++) {
        String body =
            "{'seconds': 0, %s}"
                .formatted(question)
                .replace('\'', '"')
                .replace("LAT", LATITUDES.get(partition - 1).toString())
                .replace("OWN", Integer.toString(partition));
        var reply = cluster.ask("node-00", "POST", "/v1/plans", body, headers);
        assertThat(reply.statusCode()).as("%s: %s", body, reply.body()).isEqualTo(status);
        paths.add(reply.headers().firstValue("Location").orElseThrow());
      }
    }
    return paths;
  }

  private static void depot(TestCluster cluster, Object... arguments) {
    CommandRun.depot(
            Stream.concat(Stream.of(arguments), Stream.of("--url", cluster.url())).toArray())
        .exits(0);
  }
}
