package depot.cli.plans;

import static depot.cli.CommandRun.depot;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import depot.cli.CommandRun;
import depot.client.ClusterConnection;
import depot.client.PartitionClient;
import depot.client.PlanClient;
import depot.cluster.TestCluster;
import depot.formats.DropCsv;
import depot.formats.PlanFiles;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.plan.Plan;
import depot.plan.SiteLabel;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.json.JsonMapper;

/// Each question, put to real nodes and verified against their drops.
class QuestionsIT {
  @TempDir Path directory;

  @Test
  void everyQuestionIsAnsweredAndOnlyWholePlansAreLatest() throws IOException {
    Path today =
        Files.writeString(directory.resolve("today.csv"), "lat,lon\n40.71,-74.01\n34.05,-118.24\n");
    Path plots = Files.write(directory.resolve("plots.csv"), DropCsv.write(plots()));
    Path zero =
        Files.writeString(
            directory.resolve("zero.geojson"),
            "{\"type\": \"Polygon\", \"coordinates\": [[[-1,-1],[1,-1],[1,1],[-1,1],[-1,-1]]]}");
    try (var cluster = TestCluster.up(directory.resolve("cluster"), 3, 4, "--space", "geo");
        ClusterConnection connection = cluster.connect()) {
      URI url = cluster.url();
      depot("generate", "courier", "--points", 50_000, "--partitions", 4, "--seed", 1, "--url", url)
          .exits(0);
      new PartitionClient(connection).save(2, "bad", Points.of(Space.GEO, 0, 0));

      Plan dirty = verified(url, "plan", "-k", 40, "--seconds", 0.5);
      Object[] whatIf = {
        "plan", "-k", 40, "--seconds", 0.5, "--exclude", zero, "--fixed", today, "--sites", plots
      };
      Plan clean = verified(url, whatIf);
      assertThat(clean.leftOut()).containsOnlyKeys(2).containsValue(1L);
      assertThat(clean.movement()).isNull();
      assertThat(verified(url, whatIf).movement()).isNotNull();
      Plan fewest = verified(url, "plan", "--radius", "300km", "--seconds", 1);
      assertThat(fewest.coverage()).isEqualTo(dirty.coverage());

      Plan some = verified(url, "plan", "-k", 40, "--seconds", 0.5, "--only", "1,3");
      assertThat(some.coverage().partitions()).containsExactly(1, 3);
      assertThat(verified(url, "score", today).radius()).isGreaterThan(dirty.radius());
      assertThat(new PlanClient(connection).latest().map(Plan::id)).hasValue(fewest.id());
      depot("plan", "-k", 1, "--only", 4, "--url", url, "--out", directory)
          .complains("partition 4");

      movesAreLimited(url, connection, dirty);
      plansAreHandedOn(cluster);
    }
  }

  private void plansAreHandedOn(TestCluster cluster) throws IOException {
    URI url = cluster.url();
    Path curve = directory.resolve("curve");
    CommandRun.ask("plan", "-k", "10,20,30", "--seconds", 1, "--url", url, "--out", curve).exits(0);
    Plan greatest = PlanFiles.read(curve.resolve("30"));
    for (String k : List.of("10", "20", "30")) {
      depot("verify", curve.resolve(k), "--url", url).exits(0);
      assertThat(PlanFiles.read(curve.resolve(k)).coverage()).isEqualTo(greatest.coverage());
    }
    String node = cluster.nodes().getFirst();
    String path = "/v1/plans/" + greatest.id();
    assertThat(cluster.ask(node, "GET", path + "/sites.csv?k=10", "").body())
        .isEqualTo(Files.readString(curve.resolve("10/sites.csv")));
    assertThat(cluster.ask(node, "GET", path + "/curve.csv", "").body()).hasLineCount(4);
    assertThat(cluster.ask(node, "GET", path + "?k=11", "").statusCode()).isEqualTo(404);

    Path named =
        Files.writeString(directory.resolve("named.csv"), "name,lat,lon,id\nx,40,-100,500\n");
    Plan first = verified(url, "plan", "-k", 9, "--seconds", 0, "--fixed", named);
    assertThat(first.labels().getFirst()).isEqualTo(new SiteLabel(500, Map.of("name", "x")));
    String question =
        "{\"k\": 9, \"seconds\": 0, \"fixed\": [{\"lat\": 40, \"lon\": -100, \"name\": \"y\"}]}";
    String second = cluster.ask(node, "POST", "/v1/plans", question).body();
    assertThat(second).contains("{\"id\":500,\"name\":\"y\"");
    assertThat(
            JsonMapper.shared()
                .readTree(second)
                .path("sites")
                .valueStream()
                .map(site -> site.path("id").asLong()))
        .hasSize(10)
        .containsExactlyInAnyOrderElementsOf(first.labels().stream().map(SiteLabel::id).toList());
  }

  /// @param earlier the cluster's last plan for 40 sites
  private void movesAreLimited(URI url, ClusterConnection connection, Plan earlier)
      throws IOException {
    Path start = directory.resolve("start");
    PlanFiles.write(earlier, start);
    new PartitionClient(connection).save(1, "far", Points.of(Space.GEO, -40, 100, -40, -100));

    assertThat(refusal(url, 40, 1)).contains("moves at most 1", "422");
    assertThat(refusal(url, 41, 3)).contains("no earlier plan", "422");

    Plan warm = verified(url, "plan", "-k", 40, "--seconds", 0.5, "--max-moved", 3);
    assertThat(requireNonNull(warm.movement()).fromPlan()).isEqualTo(earlier.id());
    assertThat(warm.movement().moved()).isBetween(2, 3);

    Plan given =
        verified(url, "plan", "-k", 42, "--seconds", 0.5, "--from", start, "--max-moved", 2);
    assertThat(given.question().from()).isEqualTo(earlier.sites());
    assertThat(requireNonNull(given.movement()).moved()).isEqualTo(2);
    assertThat(new PlanClient(connection).latest().map(Plan::question)).hasValue(given.question());
  }

  private String refusal(URI url, int k, int maxMoved) {
    Path out = directory.resolve("refused");
    return depot(
            "plan", "-k", k, "--seconds", 0.5, "--max-moved", maxMoved, "--url", url, "--out", out)
        .exits(1)
        .err();
  }

  private Plan verified(URI url, Object... command) throws IOException {
    Path out = directory.resolve("out");
    CommandRun.ask(
            Stream.concat(Stream.of(command), Stream.of("--url", url, "--out", out)).toArray())
        .exits(0);
    depot("verify", out, "--url", url).exits(0);
    return PlanFiles.read(out);
  }

  /// Too many for the catalog's log.
  private static Points plots() {
    var random = new SplittableRandom(1);
    return new Points(
        Space.GEO,
        random
            .doubles(100_000, 15, 72)
            .flatMap(lat -> DoubleStream.of(lat, random.nextDouble(-180, -60)))
            .toArray());
  }
}
