package depot.raft.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import depot.raft.RaftMember;
import depot.raft.Replication;
import depot.raft.recovery.PeerStateCollector;
import depot.raft.storage.PeerState;
import depot.runtime.Timing;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import org.apache.ratis.thirdparty.com.google.common.util.concurrent.Uninterruptibles;
import org.junit.jupiter.api.Test;

/// The peer is alive, and always needs longer for an answer than its caller waits at first.
class LateAnswersTest {
  @Test
  void aStartingReplicaLearnsToWaitForThem() throws IOException {
    try (NettyResources network = NettyResources.create();
        var server = new ReplicationServer();
        var client = new ReplicationClient(settingsOf("a"), network)) {
      server.on(
          ReplicationMethod.PEER_STATES,
          _ -> {
            Uninterruptibles.sleepUninterruptibly(Timing.Raft.PROBE.plusMillis(500));
            return new ReplicationMethod.PeerStates(
                Map.of("group", PeerState.UNREADABLE), Optional.empty());
          });
      server.start(settingsOf("b"), network, new StartTable("b"), _ -> {});
      client.locate(new RaftMember("b", "127.0.0.1:" + server.port()));
      var collector = new PeerStateCollector(client, "a");

      assertThat(collector.askOne("group", "b")).isEmpty();

      await()
          .atMost(Duration.ofSeconds(90))
          .until(() -> collector.askOne("group", "b").isPresent());
    }
  }

  private static Replication.Settings settingsOf(String node) {
    return new Replication.Settings(
        new UUID(0, 0),
        new RaftMember(node, "127.0.0.1:1"),
        new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0),
        Path.of(""),
        Optional.empty(),
        Optional.empty());
  }
}
