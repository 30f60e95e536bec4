package depot.cli.plans;

import static depot.cli.CommandRun.depot;
import static org.assertj.core.api.Assertions.assertThat;

import depot.cli.CommandRun;
import depot.client.PartitionClient;
import depot.cluster.TestCluster;
import depot.formats.PlanFiles;
import depot.formats.PlanJson;
import depot.geometry.Points;
import depot.geometry.Space;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/// `depot verify --url` against forgeries that agree with the drops at the versions that they name.
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class VerifyOnClusterIT {
  private Path directory;
  private TestCluster cluster;

  @BeforeAll
  void start(@TempDir Path temporary) throws IOException {
    directory = temporary;
    cluster = TestCluster.up(directory.resolve("cluster"), 1, 2, "--space", "geo", "--single-copy");
    save(0, "east", "[[40, -74], [41, -75], [39, -76]]");
    save(1, "west", "[[34, -118], [37, -122], [47, -122]]");
  }

  @AfterAll
  void stop() throws IOException {
    cluster.close();
  }

  @Test
  void aPartitionForgedAsEmptyIsRejected() throws IOException {
    Path out = plan("--only", 0);
    edit(
        out,
        plan -> {
          plan.remove("only");
          plan.withObject("question").remove("only");
          plan.withArray("partitions")
              .addObject()
              .put("partition", 1)
              .put("version", 0)
              .put("drops", 0);
        });
    assertThat(verify(out).exits(1).out()).contains("REJECTED", "archive", "partitions");

    edit(out, plan -> plan.put("id", 999));
    assertThat(verify(out).exits(1).out()).contains("REJECTED", "no plan 999");
  }

  @Test
  void aPlanFromAClientThatKnewNoSlowestNodesIsAccepted() throws IOException {
    Path out = plan();
    assertThat(PlanFiles.read(out).steps()).anyMatch(step -> step.slowestNode().isPresent());
    edit(out, plan -> plan.path("steps").forEach(it -> ((ObjectNode) it).remove("slowestNode")));
    verify(out).exits(0);

    edit(out, plan -> ((ObjectNode) plan.at("/steps/0")).put("seconds", 99));
    assertThat(verify(out).exits(1).out()).contains("differs in: steps");
  }

  @Test
  void aFalseDigestIsRejected() throws IOException {
    Path out = plan();
    edit(out, plan -> ((ObjectNode) plan.at("/partitions/1")).put("digest", "deadbeefdeadbeef"));

    assertThat(verify(out).exits(1).out()).contains("partition 1 has the digest");
    assertThat(verify(out, "--share", "2/2").exits(1).out()).contains("partition 1 has the digest");
  }

  @Test
  void sharesThatDivideThePartitionsAreJoined() throws IOException {
    Path out = plan();
    for (int number = 1; number <= 5; number++) {
      assertThat(verify(out, "--join").exits(1).out()).contains("share");
      verify(out, "--share", number + "/5").exits(0);
    }

    assertThat(verify(out, "--join").exits(0).out()).isEqualTo(verify(out).exits(0).out());
    assertThat(depot("verify", out, "--join").exits(2).err()).contains("needs its --url");
    var page = cluster.ask("node-00", "GET", "/v1/partitions/0/drops?skip=2", "");
    assertThat(page.headers().firstValue("Depot-Skipped")).hasValue("2");
  }

  @Test
  void twoPlansAreComparedOnTheDropsAsTheyAreNow() throws IOException {
    Path east = plan("--only", 0);
    Path all = plan();
    save(0, "for-comparing", "[[40.5, -74.5]]");

    assertThat(run(Stream.of("compare", east, all), "--bands", "2000km").exits(0).out())
        .contains("the same %s drops".formatted(PlanFiles.read(all).coverage().drops() + 1))
        .containsPattern("Within 2000km +\\d\\d.\\d\\d% +100.00%");
  }

  @Test
  void eachVersionThatLagsIsNamed() throws IOException {
    Path out = plan();
    assertThat(verify(out).exits(0).out()).contains("No partition has changed");
    save(1, "later", "[[35, -119], [36, -120]]");

    assertThat(verify(out).exits(0).out())
        .contains("Partition 1 is now at version 2, 1 ahead of the plan")
        .doesNotContain("Partition 0");
  }

  @Test
  void aPlanThatLeftTheArchivePassesOnlyWhileItsVersionsAreCurrent() throws IOException {
    Path out = plan();
    cluster.ask("node-00", "DELETE", "/v1/plans/" + PlanFiles.read(out).id(), "");
    assertThat(verify(out).exits(0).out()).contains("no longer in the cluster's archive");

    save(0, "later", "[[38, -77]]");
    verify(out).exits(1);
  }

  /// CS4. The plan lists only the sealed shard 0, whose version stays as it is.
  @Test
  void aBatchInAShardThatThePlanDoesNotListIsAChange() throws IOException {
    try (var splitting = TestCluster.up(directory.resolve("splitting"), 1, 1, "--single-copy");
        var connection = splitting.connect()) {
      var client = new PartitionClient(connection);
      String url = "--url=" + splitting.url();
      Path out = directory.resolve("without-children");
      client.save(0, "a", Points.of(Space.GEO, 1, 2, 3, 4));
      splitting.split(0, 2);
      depot("plan", "-k=1", "--seconds=60", "--factor=3", url, "--out", out).exits(0);
      splitting.send("node-00", "DELETE", "/v1/plans/" + PlanFiles.read(out).id(), "");
      edit(
          out,
          plan ->
              plan.withArray("/partitions/0/shards").removeIf(it -> it.path("shard").asInt() > 0));
      assertThat(depot("verify", out, url).exits(0).out()).contains("No partition has changed");

      client.save(0, "b", Points.of(Space.GEO, 50, 60));

      assertThat(depot("verify", out, url).exits(1).out()).contains("no longer in the cluster");
    }
  }

  @Test
  void thePlansQuestionIsCheckedAgainstTheUsersOwnFiles() throws IOException {
    Path trimmed = write("trimmed.csv", "lat,lon\n40,-74\n41,-75\n");
    Path reordered = write("reordered.csv", "lat,lon\n41,-75\n40,-74\n40,-74\n");
    Path full = write("full.csv", "lat,lon\n40,-74\n41,-75\n37,-122\n");
    Path fixed = write("fixed.csv", "lat,lon\n30,-90\n");
    String box =
        "{\"type\": \"Polygon\", \"coordinates\": [[[%1$s,0],[0,0],[0,80],[%1$s,80],[%1$s,0]]]}";
    Path east = write("east.geojson", box.formatted(-100));
    Path all = write("all.geojson", box.formatted(-170));
    Path out = plan("--sites", trimmed, "--fixed", fixed, "--within", east);

    assertThat(verify(out, "--sites", reordered, "--fixed", fixed, "--within", east).exits(0).out())
        .doesNotContain("Not checked");
    assertThat(verify(out).exits(0).out()).contains("Not checked", "--sites, --fixed, --within");
    assertThat(verify(out, "--sites", full).exits(1).out()).contains("lack 1 of");
    verify(out, "--sites", "anywhere").exits(1);
    verify(out, "--fixed", trimmed).exits(1);
    verify(out, "--within", all).exits(1);
    verify(out, "--exclude", east).exits(1);
    verify(out, "--only", 0).exits(1);
  }

  private void save(int partition, String id, String drops) throws IOException {
    String path = "/v1/partitions/%s/batches/%s".formatted(partition, id);
    assertThat(cluster.ask("node-00", "PUT", path, drops).statusCode()).isEqualTo(200);
  }

  private Path plan(Object... options) throws IOException {
    Path out = Files.createTempDirectory(directory, "plan");
    run(Stream.of("plan", "-k", 2, "--seconds", 0, "--out", out), options).exits(0);
    return out;
  }

  private CommandRun verify(Path out, Object... options) {
    return run(Stream.of("verify", out), options);
  }

  private CommandRun run(Stream<Object> command, Object... options) {
    Stream<Object> rest = Stream.concat(Stream.of("--url", cluster.url()), Stream.of(options));
    return depot(Stream.concat(command, rest).toArray());
  }

  private Path write(String name, String text) throws IOException {
    return Files.writeString(directory.resolve(name), text);
  }

  private static void edit(Path out, Consumer<ObjectNode> change) throws IOException {
    Path file = out.resolve("plan.json");
    var plan = (ObjectNode) JsonMapper.shared().readTree(file);
    change.accept(plan);
    Files.write(file, PlanJson.write(plan));
  }
}
