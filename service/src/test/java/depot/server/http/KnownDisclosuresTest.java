package depot.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import depot.KnownBug;
import depot.cluster.rpc.HttpRpcTransport;
import depot.cluster.rpc.RpcEndpoint;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.index.Segment;
import depot.plan.Question;
import depot.planner.PlanOutcome;
import depot.planner.PlanPublisher;
import depot.planner.Planner;
import depot.query.LocalDropSource;
import depot.query.PartitionSnapshot;
import depot.search.Deadline;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

/// What callers can learn though they should not. See "Known issues" in the README.
class KnownDisclosuresTest {
  @Test
  void whoeverMayOnlyAskForPlansLearnsNoDrop() {
    assertThat(Permission.authorizing("POST", "/v1/plans")).contains(Permission.PLAN);
    Points secret = Points.of(Space.EUCLIDEAN_2, 1.25, 2.5, 30.75, 40.125);
    var drops =
        new LocalDropSource(
            secret.space(),
            List.of(PartitionSnapshot.of(0, 1, List.of(Segment.of(secret)))),
            ForkJoinPool.commonPool());
    var issued =
        (PlanOutcome.Issued)
            new Planner(drops, PlanPublisher.ALONE, () -> Instant.EPOCH, 1)
                .answer(Question.of(2, 0), Deadline.after(0, () -> 0), null, _ -> {});

    KnownBug.expectFailure(
        "SE7",
        "the sites' coordinates",
        () ->
            assertThat(issued.plan().sites().coordinates())
                .as("the sites' coordinates")
                .doesNotContain(secret.coordinates()));
  }

  @Test
  void withoutTlsAStrangerOnANodesPortIsNotSentTheSecret() throws IOException {
    String secret = "the-secret-of-the-cluster";
    try (var stranger = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.1"));
        var node = new HttpRpcTransport("c", "a", Optional.of(secret), Optional.empty())) {
      var peer = new RpcEndpoint("b", "127.0.0.1", stranger.getLocalPort());
      Thread.startVirtualThread(
          new FutureTask<>(() -> node.send(peer, "node.ping", new byte[0], Duration.ofMinutes(1))));
      stranger.setSoTimeout(60_000);
      try (Socket call = stranger.accept()) {
        List<String> headers =
            new BufferedReader(new InputStreamReader(call.getInputStream(), ISO_8859_1))
                .lines()
                .takeWhile(line -> !line.isEmpty())
                .toList();

        KnownBug.expectFailure(
            "KL27",
            "the call's headers",
            () ->
                assertThat(String.join("\n", headers))
                    .as("the call's headers")
                    .doesNotContain(secret));
      }
    }
  }
}
