package depot.raft;

import static depot.raft.TestGroup.eventually;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import depot.raft.transport.NettyResources;
import depot.raft.transport.ReplicationClient;
import depot.raft.transport.ReplicationMethod;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LateCallTest {
  /// The node stops between the check that it runs and the call. Callers expect no other failure.
  @Test
  void aCallThatOutlivesItsNodeFailsLikeAnyOther(@TempDir Path root) throws Exception {
    var self = new RaftMember("a", "127.0.0.1:1");
    var settings = new Replication.Settings(self, new InetSocketAddress(0), root, Optional.empty());
    NettyResources stopped = NettyResources.create();
    NettyResources checked = NettyResources.create();
    try (var client = new ReplicationClient(settings, stopped)) {
      client.locate(new RaftMember("b", "127.0.0.1:1"));
      var _ = client.connection("b");
      stopped.close();
      eventually(stopped.loop()::isTerminated);
      Stalls.write(client, "network", checked);

      assertThatThrownBy(
              () -> client.call("b", ReplicationMethod.MANIFEST, "diary", Duration.ofSeconds(30)))
          .isInstanceOf(IOException.class);
    } finally {
      checked.close();
    }
  }
}
