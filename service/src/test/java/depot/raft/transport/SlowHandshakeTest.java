package depot.raft.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.awaitility.Awaitility.await;

import depot.raft.RaftMember;
import depot.raft.Replication;
import depot.raft.TestGroup;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.apache.ratis.thirdparty.io.grpc.ConnectivityState;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// The peer's kernel has accepted the connection, and its process has yet to answer.
class SlowHandshakeTest {
  private static final Replication.Settings SETTINGS =
      new Replication.Settings(
          new UUID(0, 0),
          new RaftMember("a", "127.0.0.1:1"),
          new InetSocketAddress(0),
          Path.of(""),
          Optional.empty(),
          Optional.empty());

  @ParameterizedTest
  @CsvSource({"4, true", "16, false"})
  void aCallThatTimesOutLeavesTheHandshakeSomeTime(int ageSeconds, boolean kept)
      throws IOException {
    try (var silent = new ServerSocket(0, 8, InetAddress.ofLiteral("127.0.0.1"));
        NettyResources network = NettyResources.create();
        var client = new ReplicationClient(SETTINGS, network)) {
      client.locate(new RaftMember("b", "127.0.0.1:" + silent.getLocalPort()));
      ReplicationClient.Connection first = client.connection("b");
      await()
          .atMost(TestGroup.TIMEOUT)
          .until(() -> first.channel.getState(true) == ConnectivityState.CONNECTING);
      first.repliedAtNanos = System.nanoTime() - Duration.ofSeconds(ageSeconds).toNanos();
      var nothing = new ReplicationMethod.Groups(List.of());

      assertThatIOException()
          .isThrownBy(() ->
              client.call("b", ReplicationMethod.PEER_STATES, nothing, Duration.ofMillis(100)))
          .withMessageContaining("DEADLINE_EXCEEDED");

      assertThat(client.connection("b").equals(first)).as("it is kept").isEqualTo(kept);
    }
  }
}
