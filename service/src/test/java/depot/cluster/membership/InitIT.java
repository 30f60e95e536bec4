package depot.cluster.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import depot.cluster.TestCluster;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.json.JsonMapper;

/// K6: seeds that find their disks empty, as when their volumes are not mounted.
class InitIT {
  private static final String A = "node-00";
  private static final String B = "node-01";
  private static final String C = "node-02";
  private static final String BATCH = "/v1/partitions/0/batches/a";

  @TempDir Path directory;
  @TempDir Path volumes;

  @Test
  void emptySeedsWaitForTheirDisksOrForAFreshOrder() throws IOException {
    try (var cluster = TestCluster.up(directory, 3, 1)) {
      String first = cluster.status().identity();
      assertThat(cluster.send(A, "PUT", BATCH, "lat,lon\n1,2\n").statusCode()).isEqualTo(200);
      assertInitIsRefused(cluster, B, first);
      cluster.down();
      for (String node : cluster.nodes()) {
        Files.move(directory.resolve(node), volumes.resolve(node));
      }

      TestCluster.Run up = TestCluster.depot("up", "--dir", directory.toString());
      assertThat(up.exitCode()).isEqualTo(1);
      assertThat(up.err()).contains("volume", "depot init");
      assertThat(cluster.send(B, "PUT", BATCH, "lat,lon\n3,4\n").statusCode()).isEqualTo(503);
      String earlier = revision(cluster);

      // The seeds have their identity, and nothing else.
      cluster.killAll();
      for (String node : cluster.nodes()) {
        Files.copy(
            volumes.resolve(node).resolve("identity"), directory.resolve(node).resolve("identity"));
      }
      cluster.start(A, B, C);
      assertThat(revision(cluster)).isNotEqualTo(earlier);
      assertThat(init(cluster, earlier).statusCode()).isEqualTo(412);
      assertThat(cluster.send(A, "GET", "/readyz", "").body()).contains("depot init");

      cluster.kill(C);
      assertThat(init(cluster, "0").body()).contains("waiting for the seeds");

      cluster.killAll();
      for (String node : cluster.nodes()) {
        cluster.wipe(node);
      }
      Files.move(volumes.resolve(C), directory.resolve(C));
      cluster.start(A, B, C);
      assertInitIsRefused(cluster, A, first);

      cluster.killAll();
      for (String node : cluster.nodes()) {
        cluster.wipe(node);
      }
      cluster.start(A, B, C);
      String said = TestCluster.succeed("init", "--url", cluster.url(C).toString());
      cluster.awaitHealthy();
      assertThat(said).contains(cluster.status().identity()).doesNotContain(first);
      assertThat(cluster.status().drops()).isZero();
    }
  }

  @Test
  void underTlsTheOrderNeedsTheAuthorityAndTheSecret() throws IOException {
    try (var cluster = TestCluster.up(directory, 3, 1, "--secure")) {
      String first = cluster.status().identity();
      cluster.killAll();
      for (String node : cluster.nodes()) {
        cluster.wipe(node);
      }
      cluster.start(A, B, C);
      String url = cluster.url(C).toString();
      String authority = directory.resolve("secrets/ca.crt").toString();
      String planToken = directory.resolve("secrets/plan-token").toString();
      String secret = directory.resolve("secrets/secret").toString();

      TestCluster.Run refused =
          TestCluster.depot(
              "init", "--url", url, "--ca-file", authority, "--token-file", planToken);
      assertThat(refused.exitCode()).as(refused.err()).isEqualTo(1);
      assertThat(refused.err()).contains("token");
      String said =
          TestCluster.succeed("init", "--url", url, "--ca-file", authority, "--token-file", secret);
      cluster.awaitHealthy();
      assertThat(said).contains(cluster.status().identity()).doesNotContain(first);
    }
  }

  private static void assertInitIsRefused(TestCluster cluster, String node, String identity)
      throws IOException {
    TestCluster.Run init = TestCluster.depot("init", "--url", cluster.url(node).toString());
    assertThat(init.err()).contains(identity + " exists already");
    assertThat(init.exitCode()).isEqualTo(1);
  }

  private static String revision(TestCluster cluster) {
    HttpResponse<String> reply =
        await()
            .atMost(TestCluster.TIMEOUT)
            .ignoreExceptions()
            .until(() -> init(cluster, "0"), it -> it.statusCode() == 412);
    return JsonMapper.shared().readTree(reply.body()).get("revision").asString();
  }

  private static HttpResponse<String> init(TestCluster cluster, String revision)
      throws IOException {
    return cluster.send(B, "POST", "/v1/admin/init", "", "Depot-If-Revision", revision);
  }
}
