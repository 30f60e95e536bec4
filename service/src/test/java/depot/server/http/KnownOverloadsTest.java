package depot.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import depot.KnownBug;
import depot.client.tls.TlsContexts;
import depot.cluster.tls.CertificateAuthority;
import depot.cluster.tls.HostNames;
import depot.cluster.tls.NodeTls;
import depot.cluster.tls.TlsFiles;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.index.Segment;
import depot.plan.Coverage;
import depot.plan.Question;
import depot.planner.PlanOutcome;
import depot.planner.PlanPublisher;
import depot.planner.Planner;
import depot.query.CoveredResult;
import depot.query.DropSource;
import depot.query.LocalDropSource;
import depot.query.PartitionQuery;
import depot.query.PartitionSnapshot;
import depot.search.Deadline;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedSet;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.atomic.AtomicLong;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// Where a lack of processor time is not handled. See "Known issues" in the README.
class KnownOverloadsTest {
  private static final String HOST = "127.0.0.1";
  private static final int HANDSHAKES = 200;

  @Test
  void aStrangerCannotMakeANodeShakeHandsWithoutEnd(@TempDir Path directory) throws IOException {
    TlsFiles files =
        CertificateAuthority.in(directory, InstantSource.system()).issue(HostNames.parse(HOST), 30);
    try (var tls = new NodeTls(files, HOST, InstantSource.system());
        var server =
            new HttpServer(
                new InetSocketAddress(InetAddress.ofLiteral(HOST), 0),
                new Credentials(Optional.of("the-secret-of-the-cluster"), Map.of()),
                Optional.of(tls.context()),
                new Router(),
                new PrometheusRegistry())) {
      SSLContext stranger = TlsContexts.trusting(files.authorities());
      int completed = 0;
      for (int attempt = 0; attempt < HANDSHAKES; attempt++) {
        completed += shakesHands(stranger, server.port()) ? 1 : 0;
      }
      // Far from either end, so that a handshake that fails by chance changes nothing.
      boolean limited = completed < HANDSHAKES / 2;

      KnownBug.expectFailure(
          "KL27",
          "most handshakes are refused",
          () -> assertThat(limited).as("most handshakes are refused").isTrue());
    }
  }

  private static boolean shakesHands(SSLContext client, int port) {
    try (var socket = (SSLSocket) client.getSocketFactory().createSocket(HOST, port)) {
      socket.setSoTimeout(60_000);
      socket.startHandshake();
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  /// The clock moves only while the partitions work, and each query takes them six seconds.
  @Test
  void aStarvedClusterIssuesItsFirstPlan() {
    var nanos = new AtomicLong();
    Points points = Points.of(Space.EUCLIDEAN_2, 0, 0, 1, 0, 30, 40, 31, 40);
    var drops =
        new LocalDropSource(
            points.space(),
            List.of(PartitionSnapshot.of(0, 1, List.of(Segment.of(points)))),
            ForkJoinPool.commonPool());
    // As a cluster does, this ends the work on a question that is overdue.
    Deadline deadline =
        Deadline.after(0, nanos::get).orWhen(() -> nanos.get() > Duration.ofSeconds(10).toNanos());

    PlanOutcome outcome =
        new Planner(new Starved(drops, nanos), PlanPublisher.ALONE, () -> Instant.EPOCH, 1)
            .answer(Question.of(2, 0), deadline, null, _ -> {});

    KnownBug.expectFailure(
        "KL25",
        "the first plan",
        () -> assertThat(outcome).as("the first plan").isInstanceOf(PlanOutcome.Issued.class));
  }

  private record Starved(DropSource drops, AtomicLong nanos) implements DropSource {
    @Override
    public Space space() {
      return drops.space();
    }

    @Override
    public SortedSet<Integer> partitions() {
      return drops.partitions();
    }

    @Override
    public Coverage pin(Deadline deadline) {
      return drops.pin(deadline);
    }

    @Override
    public <R> CoveredResult<R> ask(Coverage cut, PartitionQuery<R> query, Deadline deadline) {
      CoveredResult<R> result = drops.ask(cut, query, deadline);
      nanos.addAndGet(Duration.ofSeconds(6).toNanos());
      return result;
    }

    @Override
    public long bytesMoved() {
      return 0;
    }
  }
}
