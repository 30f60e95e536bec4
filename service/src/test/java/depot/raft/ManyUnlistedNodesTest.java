package depot.raft;

import static org.assertj.core.api.Assertions.assertThat;

import depot.raft.TestGroup.Node;
import depot.raft.replica.RatisReplication;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// A zone of a large cluster was down when a node was declared lost, and has come back since.
class ManyUnlistedNodesTest {
  @TempDir Path root;
  private final List<Replication> started = new ArrayList<>();

  @AfterEach
  void stop() {
    started.parallelStream().forEach(Replication::close);
  }

  @Test
  void aStartHearsFromEveryNodeThatItAwaits() throws Exception {
    try (var group = new TestGroup(root, 3, 3)) {
      group.write(1);
      group.stopAll();
      var zone = new ArrayList<RaftMember>();
      for (int i = 0; i < 66; i++) {
        zone.add(startOutsider("outsider-" + i, group.node("a")));
      }

      List<Node> survivors = List.of(group.node("a"), group.node("b"));
      for (Node node : survivors) {
        node.start();
        node.replication().declareLost("c", System.nanoTime(), _ -> List.of(), _ -> zone);
      }

      group.assertNothingLost(survivors);
    }
  }

  /// It answers that the group is elsewhere. Another test may take its port before it listens.
  private RaftMember startOutsider(String id, Node member) throws IOException {
    for (int attempt = 0; ; attempt++) {
      InetSocketAddress bind;
      try (var probe = new ServerSocket(0)) {
        bind = new InetSocketAddress(InetAddress.getLoopbackAddress(), probe.getLocalPort());
      }
      var self = new RaftMember(id, "127.0.0.1:" + bind.getPort());
      try {
        started.add(
            RatisReplication.start(
                new Replication.Settings(
                    member.cluster,
                    self,
                    bind,
                    root.resolve(id),
                    member.secret,
                    Optional.empty())));
      } catch (IOException portTaken) {
        assertThat(attempt).as("%s", portTaken).isLessThan(3);
        continue;
      }
      started.getLast().discard(TestGroup.GROUP, member.knownMembers);
      return self;
    }
  }
}
