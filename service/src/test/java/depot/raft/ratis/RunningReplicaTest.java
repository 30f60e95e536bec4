package depot.raft.ratis;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.awaitility.Awaitility.await;

import depot.raft.LineListMachine;
import depot.raft.RaftMember;
import depot.raft.Replication;
import depot.raft.TestGroup;
import depot.raft.recovery.RecoveryTarget;
import depot.raft.storage.LogPosition;
import depot.raft.storage.ReplicaDirectory;
import depot.raft.storage.StoredReplica;
import depot.raft.transport.NettyResources;
import depot.raft.transport.ReplicationClient;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RunningReplicaTest {
  private static final RaftMember SELF = new RaftMember("only", "127.0.0.1:1");

  @TempDir Path root;

  /// The log had five entries when it was checked, and none when Ratis read it. A sole member needs
  /// no votes, so it leads and appends while the replica's own thread is stalled.
  @Test
  void aSoleMemberThatLedBeforeItsLogWasCheckedStillLacksTheLostEntries() throws IOException {
    var checked = new RecoveryTarget(1, new LogPosition(1, 5));
    var settings = new Replication.Settings(SELF, new InetSocketAddress(0), root, Optional.empty());
    var directory = ReplicaDirectory.of(root, settings.cluster(), TestGroup.GROUP);
    var stored = new StoredReplica(directory);
    stored.foundGroup(List.of(SELF));
    stored.prepareForRatis(checked.term(), SELF.id());
    var machine = new LineListMachine(root.resolve("state"));
    var adapter =
        new RatisStateMachineAdapter(
            directory, machine, stored.checkpoint().orElseThrow(), _ -> false, () -> {});
    NettyResources network = NettyResources.create();
    try (var server =
        new SharedRatisServer(settings, new ReplicationClient(settings, network), network)) {
      var replica = new RunningReplica(server, adapter);
      await().until(() -> replica.leader().isPresent());
      assertThatIOException().isThrownBy(() -> replica.requireLogMatches(checked));
      RunningReplica.FinalState ended = replica.stop();

      var reread = new StoredReplica(directory);
      reread.setAcknowledged(ended.target(checked, reread.log().last()).entry());

      assertThat(reread.lostEntries()).isTrue();
    } finally {
      network.close();
    }
  }
}
