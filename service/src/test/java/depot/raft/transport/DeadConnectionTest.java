package depot.raft.transport;

import static org.assertj.core.api.Assertions.assertThat;

import depot.raft.RaftMember;
import depot.raft.Replication;
import depot.runtime.Timing;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.UUID;
import javax.net.ssl.SSLContext;
import org.apache.ratis.thirdparty.io.grpc.Status;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DeadConnectionTest {
  private static final Duration STALL = Duration.ofMillis(800);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aStarvedNodeKeepsASilentConnectionLongerOnlyUnderTls(boolean tls) throws Exception {
    var settings =
        new Replication.Settings(
            new UUID(1, 2),
            new RaftMember("a", "127.0.0.1:1"),
            new InetSocketAddress(0),
            Path.of(""),
            Optional.empty(),
            Optional.of(SSLContext.getDefault()).filter(_ -> tls));
    try (NettyResources network = NettyResources.create();
        var client = new ReplicationClient(settings, network)) {
      for (int stalls = 0; stalls < 3; stalls++) {
        // Stalls that overlap count as one.
        Thread.sleep(STALL.plusMillis(1));
        client.adaptiveTimeout().noteArrival(System.nanoTime() - STALL.toNanos());
      }
      client.locate(new RaftMember("b", "127.0.0.1:1"));
      ReplicationClient.Connection neverDialled = client.connection("b");

      neverDialled.repliedAtNanos = System.nanoTime() - Timing.Raft.DEAD_CONNECTION.toNanos() - 1;
      assertThat(neverDialled.brokenBy(Status.Code.DEADLINE_EXCEEDED)).isEqualTo(!tls);

      neverDialled.repliedAtNanos =
          System.nanoTime() - Timing.Raft.MAX_DEAD_CONNECTION.toNanos() - 1;
      assertThat(neverDialled.brokenBy(Status.Code.DEADLINE_EXCEEDED)).isTrue();
    }
  }
}
