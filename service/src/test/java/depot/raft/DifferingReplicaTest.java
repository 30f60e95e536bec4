package depot.raft;

import static depot.raft.TestGroup.eventually;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import depot.raft.ReplicaStatus.Phase;
import depot.raft.TestGroup.Node;
import depot.raft.storage.LogFile;
import depot.store.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/// Replicas that differ in a committed entry, as a bug or a fault beyond the model may leave them.
@Execution(ExecutionMode.CONCURRENT)
class DifferingReplicaTest {
  @TempDir Path root;

  /// The terms agree, and the replica cannot tell at its start that the entry is committed.
  @Test
  void aRunningReplicaWithOtherContentStopsAndIsKeptUntilAnOperatorMovesIt() throws Exception {
    try (var group = new TestGroup(root, 3, 3)) {
      Node c = group.node("c");
      group.write(20);
      group.assertNothingLost();
      c.stop();
      alter(c, "line7 ", "other ");
      c.start();

      awaitSetAside(c, "other ");
      List<Node> others = List.of(group.node("a"), group.node("b"));
      group.assertNothingLost(others);

      // It stays so through restarts, and its peers do not wait for it.
      group.stopAll();
      for (Node node : group.nodes()) {
        node.start();
      }
      group.assertNothingLost(others);
      awaitSetAside(c, "other ");

      Files.move(c.replicaDir().differing(), root.resolve("examined"));
      group.assertNothingLost();
    }
  }

  /// Only its memory still shows the difference, so its next start could not find that again.
  @Test
  void aReplicaThatHasTrimmedTheEntryStopsToo() throws Exception {
    try (var group = new TestGroup(root, 3, 3)) {
      Node b = group.node("b");
      Node c = group.node("c");
      group.makeLeader(group.node("a"));
      group.write(3);
      group.assertNothingLost();
      c.stop();
      alter(c, "line2 ", "other ");
      long altered = LogFile.all(c.replicaDir().log()).getLast().last();
      // While it hears only one peer, it is not outvoted.
      group.link(c, b).cut(true);
      c.start();
      c.replication().declareLost("b");
      eventually(() -> c.phase().running());
      group.makeLeader(group.node("a"));
      group.write(3);
      eventually(() -> c.machine.lines().contains("line7"));
      c.requestCheckpoint();
      eventually(() -> c.replica().oldFiles(altered).filter(it -> it.contains("log")).isEmpty());

      group.link(c, b).cut(false);

      eventually(() -> Files.exists(c.replicaDir().differing()));
      group.assertNothingLost(List.of(group.node("a"), b));
      Files.move(c.replicaDir().differing(), root.resolve("examined"));
      group.assertNothingLost();
    }
  }

  /// A copy from its peers would overwrite the only copy of an acknowledged entry.
  @Test
  void aStartingReplicaKeepsAnEntryThatTheOthersHaveLost() throws Exception {
    try (var group = new TestGroup(root, 3, 3)) {
      Node a = group.node("a");
      Node b = group.node("b");
      Node c = group.node("c");
      group.write(2);
      group.assertNothingLost();
      c.stop();
      group.write(1);
      eventually(() -> a.machine.lines().contains("line4"));
      group.stopAll();
      b.wipe();
      for (Node node : List.of(b, c)) {
        node.start();
        node.replication().declareLost("a");
      }
      group.write(3);
      eventually(() -> Stream.of(b, c).allMatch(it -> it.machine.lines().contains("line7")));

      a.start();

      awaitSetAside(a, "line4 ");
      group.write(1);
      a.replication().discard(TestGroup.GROUP, TestGroup.peers(List.of(b, c)));
      assertThat(Replication.differingOnDisk(a.directory))
          .containsExactly(a.replicaDir().differing());
    }
  }

  @Test
  void withNoMajorityEitherWayBothGoOnAndSaySo() throws Exception {
    try (var group = new TestGroup(root, 2, 2)) {
      Node a = group.node("a");
      Node b = group.node("b");
      group.write(3);
      group.assertNothingLost();
      b.stop();
      alter(b, "line2 ", "other ");
      b.start();
      group.write(1);

      eventually(() -> a.replica().status().detail().contains("differs from that of [b]"));
      eventually(() -> b.replica().status().detail().contains("differs from that of [a]"));
      group.write(1);
    }
  }

  private static void awaitSetAside(Node node, String command) throws IOException {
    Path kept = node.replicaDir().differing();
    eventually(() -> node.replica().status().detail().contains(kept.toString()));
    assertThat(node.phase()).isEqualTo(Phase.FAILED);
    Path log = kept.resolve(node.replicaDir().directory().relativize(node.replicaDir().log()));
    var text = new StringBuilder();
    for (LogFile file : LogFile.all(log)) {
      text.append(Files.readString(file.path(), ISO_8859_1));
    }
    assertThat(text.indexOf(command)).as("where the kept log has '%s'", command).isPositive();
  }

  /// Leaves sound checksums, and no note of what was applied.
  private static void alter(Node node, String command, String replacement) throws IOException {
    Path log = node.replicaDir().log();
    for (LogFile file : LogFile.all(log)) {
      List<LogEntryProto> entries =
          file.read().entries().stream().map(it -> altered(it, command, replacement)).toList();
      Files.delete(file.path());
      if (!entries.isEmpty()) {
        LogFile.write(log, entries);
      }
    }
    for (Path path : DurableFiles.list(log.resolveSibling(""))) {
      if (DurableFiles.name(path).startsWith("applied-")) {
        Files.delete(path);
      }
    }
  }

  private static LogEntryProto altered(LogEntryProto entry, String command, String replacement) {
    if (!entry.getStateMachineLogEntry().getLogData().toStringUtf8().equals(command)) {
      return entry;
    }
    LogEntryProto.Builder copy = entry.toBuilder();
    copy.getStateMachineLogEntryBuilder().setLogData(ByteString.copyFromUtf8(replacement));
    return copy.build();
  }
}
