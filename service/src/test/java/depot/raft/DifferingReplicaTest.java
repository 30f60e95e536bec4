package depot.raft;

import static depot.raft.TestGroup.eventually;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import depot.raft.ReplicaStatus.Phase;
import depot.raft.TestGroup.Node;
import depot.raft.storage.LogFile;
import depot.raft.storage.ReplicasOnDisk;
import depot.runtime.Timing;
import depot.store.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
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

  /// Like the catalog, it can be compared only by its entries and terms.
  private TestGroup withoutVersions(int members) throws IOException {
    var group = new TestGroup(root, members, members);
    group.nodes().forEach(node -> node.machine.versioned = false);
    return group;
  }

  /// The terms agree, and the replica cannot tell at its start that the entry is committed.
  @Test
  void aRunningReplicaWithOtherContentStopsAndIsKeptUntilAnOperatorMovesIt() throws Exception {
    try (var group = withoutVersions(3)) {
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

  @Test
  void anOverloadedNodeComparesLessOftenAndStillFindsTheDifference() throws Exception {
    try (var group = withoutVersions(3)) {
      Node c = group.node("c");
      group.write(20);
      group.assertNothingLost();
      c.stop();
      alter(c, "line7 ", "other ");
      c.listen();
      Stalls.rememberDelays(c);
      long startNanos = System.nanoTime();
      c.start();

      awaitSetAside(c, "other ");

      assertThat((System.nanoTime() - startNanos) / Timing.Replicas.PEER_CHECK_PERIOD.toNanos())
          .as("periods")
          .isGreaterThanOrEqualTo(4);
    }
  }

  /// Only its memory still shows the difference, so its next start could not find that again.
  @Test
  void aReplicaThatHasTrimmedTheEntryStopsToo() throws Exception {
    try (var group = withoutVersions(3)) {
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
    try (var group = withoutVersions(3)) {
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
      assertThat(ReplicasOnDisk.differing(a.directory)).containsExactly(a.replicaDir().differing());
    }
  }

  /// No log holds the entry any more, and no process that applied it still runs.
  @Test
  void aDifferenceThatEveryMemberHasTrimmedIsFoundAfterARestart() throws Exception {
    try (var group = withoutVersions(3)) {
      Node c = group.node("c");
      long altered = runWithOtherContent(group);
      for (Node node : group.nodes()) {
        trim(node, altered);
      }
      group.stopAll();
      group.link(c, group.node("b")).cut(false);
      for (Node node : group.nodes()) {
        node.start();
      }

      eventually(() -> Files.exists(c.replicaDir().differing()));
      group.assertNothingLost(List.of(group.node("a"), group.node("b")));
    }
  }

  /// The node dies while its replica stops. At the next start there is nobody to compare with.
  @Test
  void aVerdictOutlivesItsProcess() throws Exception {
    try (var group = withoutVersions(3)) {
      Node c = group.node("c");
      var _ = runWithOtherContent(group);
      // A run cannot end while its state machine is being read.
      var diskAtDeath = new AtomicReference<Callable<Path>>();
      eventually(() ->
          c.replica()
              .readLocally(() -> {
                group.link(c, group.node("b")).cut(false);
                eventually(() -> !c.phase().running());
                assertThatCode(() -> diskAtDeath.set(c.backUp())).doesNotThrowAnyException();
                return Optional.of(true);
              })
              .isPresent());
      group.stopAll();
      requireNonNull(diskAtDeath.get()).call();
      assertThat(c.replicaDir().differing()).doesNotExist();
      c.start();

      eventually(() -> Files.exists(c.replicaDir().differing()));
    }
  }

  @Test
  void aGroupMovesBackToANodeThatKeepsAReplicaThatDiffered() throws Exception {
    try (var group = withoutVersions(3)) {
      Node a = group.node("a");
      Node b = group.node("b");
      Node c = group.node("c");
      for (int round = 1; round <= 2; round++) {
        group.makeLeader(a);
        group.write(1);
        eventually(() -> c.machine.lines().equals(a.machine.lines()));
        c.stop();
        alter(c, a.machine.lines().getLast() + " ", "other" + round + " ");
        c.start();
        awaitSetAside(c, "other" + round + " ");
        group.changeMembers(a, b);

        group.changeMembers(a, b, c);

        group.assertNothingLost();
        c.stop();
        c.start();
        group.assertNothingLost();
        assertThat(ReplicasOnDisk.differing(c.directory)).hasSize(round);
      }
    }
  }

  @Test
  void aReplicaWhoseCheckpointHoldsAnEntryThatTheOthersHaveLostIsKept() throws Exception {
    try (var group = withoutVersions(3)) {
      Node a = group.node("a");
      loseAnEntryOfA(group);
      a.start();

      eventually(() -> Files.exists(a.replicaDir().differing()));
    }
  }

  @Test
  void aDifferenceFromLongAgoIsFound() throws Exception {
    try (var group = withoutVersions(3)) {
      Node a = group.node("a");
      loseAnEntryOfA(group);
      outliveDigests(group, List.of(group.node("b"), group.node("c")));
      a.start();
      eventually(() -> Files.exists(a.replicaDir().differing()) || a.phase().running());

      assertThat(a.replicaDir().differing()).as("the only copy of a line").exists();
    }
  }

  @Test
  void aDifferenceIsFoundAfterBothPeersHaveCopiedALaterCheckpoint() throws Exception {
    try (var group = withoutVersions(3)) {
      Node a = group.node("a");
      loseAnEntryOfA(group);
      copyCheckpointsInTurn(group);
      a.start();
      eventually(() -> Files.exists(a.replicaDir().differing()) || a.phase().running());

      assertThat(a.replicaDir().differing()).as("the only copy of a line").exists();
    }
  }

  /// Its log ends with an entry that was replaced, but that it never took for committed.
  @Test
  void aSoundReplicaThatCannotBeComparedByDigestsGoesOn() throws Exception {
    try (var group = withoutVersions(3)) {
      Node a = group.node("a");
      group.makeLeader(a);
      group.assertNothingLost();
      group.isolate(a, true);
      a.replica().submit("uncommitted ".getBytes(ISO_8859_1), Duration.ofMillis(200)).join();
      a.stop();
      group.isolate(a, false);
      group.write(20);
      copyCheckpointsInTurn(group);
      a.start();

      group.assertNothingLost();
      assertThat(a.replicaDir().differing()).doesNotExist();
    }
  }

  @Test
  void otherContentFromLongAgoIsFound() throws Exception {
    try (var group = new TestGroup(root, 3, 3)) {
      Node c = group.node("c");
      trim(c, runWithOtherContent(group));
      c.stop();
      outliveDigests(group, List.of(group.node("a"), group.node("b")));
      group.link(c, group.node("b")).cut(false);
      c.start();
      eventually(() -> Files.exists(c.replicaDir().differing()) || c.phase().running());

      assertThat(c.replicaDir().differing()).as("the only copy of a line").exists();
    }
  }

  /// No checkpoint has the entry, and the peers keep no digest of an entry from that time.
  @Test
  void otherContentThatOnlyTheLogHoldsIsFound() throws Exception {
    try (var group = new TestGroup(root, 3, 3)) {
      Node c = group.node("c");
      var _ = runWithOtherContent(group);
      c.stop();
      copyCheckpointsInTurn(group, group.node("a"), group.node("b"), c);
      group.link(c, group.node("b")).cut(false);
      c.start();

      awaitSetAside(c, "other ");
    }
  }

  @Test
  void otherContentInTheCatalogIsFoundThoughNoPeerHasItsDigest() throws Exception {
    try (var group = withoutVersions(3)) {
      Node c = group.node("c");
      var _ = runWithOtherContent(group);
      assertThat(c.machine.lines()).contains("other");
      c.stop();
      copyCheckpointsInTurn(group, group.node("a"), group.node("b"), c);
      group.link(c, group.node("b")).cut(false);
      c.start();
      eventually(() -> Files.exists(c.replicaDir().differing()) || c.phase().running());

      assertThat(c.replicaDir().differing()).exists();
    }
  }

  /// Its only source tells it no digest, like one that does not run, or runs release 0.1.0.
  @Test
  void noCheckpointIsCopiedOverOtherContent() throws Exception {
    try (var group = new TestGroup(root, 3, 3)) {
      Node a = group.node("a");
      Node c = group.node("c");
      var _ = runWithOtherContent(group);
      c.stop();
      copyCheckpointsInTurn(group, a, group.node("b"), c);
      ((Collection<?>) Stalls.read(Stalls.running(a).adapter().digests().spans(), "spans")).clear();
      a.machine.beforeDigestIsTold =
          _ -> {
            throw new UnsupportedOperationException();
          };
      c.start();
      c.replication().declareLost("b");
      eventually(() -> c.phase().running() || c.replica().status().detail().contains("differs"));

      assertThat(c.replica().status().detail()).contains("differs from that of a");
      a.machine.beforeDigestIsTold = digest -> digest;
      group.link(c, group.node("b")).cut(false);
      awaitSetAside(c, "other ");
    }
  }

  /// The entries agree, as they do once a difference lies far back. The states do not.
  @Test
  void aRunningReplicaWithAnotherStateStops() throws Exception {
    try (var group = new TestGroup(root, 3, 3)) {
      Node c = group.node("c");
      group.assertNothingLost();
      var _ = c.machine.apply("other ".getBytes(ISO_8859_1));
      group.write(2);

      eventually(() -> Files.exists(c.replicaDir().differing()));
      group.assertNothingLost(List.of(group.node("a"), group.node("b")));
    }
  }

  /// The verdict is on what an earlier run held. Here the peers make it up, once.
  @Test
  void aComparisonThatOutlivesItsRunSetsNothingAside() throws Exception {
    try (var group = new TestGroup(root, 3, 3)) {
      Node a = group.node("a");
      Node b = group.node("b");
      Node c = group.node("c");
      group.makeLeader(c);
      // Only c can now ask them.
      group.link(a, b).cut(true);
      group.link(b, a).cut(true);
      var answered = new CompletableFuture<Boolean>();
      a.machine.beforeDigestIsTold = _ -> 1;
      b.machine.beforeDigestIsTold =
          _ -> {
            List.of(a, b).forEach(it -> it.machine.beforeDigestIsTold = digest -> digest);
            var restored = new CompletableFuture<Boolean>();
            c.machine.duringNextRestore = () -> restored.complete(true);
            c.replica().reportDamage("it is to start again");
            answered.complete(restored.join());
            return 1;
          };
      group.write(1);
      eventually(answered::isDone);

      TestGroup.holdsThroughout(() -> !Files.exists(c.replicaDir().differing()));
      group.link(a, b).cut(false);
      group.link(b, a).cut(false);
      group.assertNothingLost();
    }
  }

  private static void outliveDigests(TestGroup group, List<Node> running) {
    while (group.leader().replica().status().appliedIndex() < 66_000) {
      Replica leader = group.leader().replica();
      Stream.generate(() -> leader.submit(new byte[0], TestGroup.TIMEOUT))
          .limit(1000)
          .toList()
          .forEach(CompletableFuture::join);
    }
    group.write(1);
    for (Node node : running) {
      eventually(() -> node.replica().status().appliedIndex() >= 66_000);
    }
  }

  private static void copyCheckpointsInTurn(TestGroup group) throws IOException {
    copyCheckpointsInTurn(group, group.node("b"), group.node("c"), group.node("a"));
  }

  /// While one is down, the other two are emptied and copy from each other, and so keep no digest
  /// of an entry.
  private static void copyCheckpointsInTurn(TestGroup group, Node b, Node c, Node down)
      throws IOException {
    long applied = group.leader().replica().status().appliedIndex();
    eventually(() -> b.replica().status().appliedIndex() >= applied);
    b.requestCheckpoint();
    eventually(() -> Stalls.running(b).adapter().checkpoint().position().index() >= applied);
    for (Node node : List.of(c, b)) {
      node.stop();
      node.wipe();
      node.start();
      List.of(b, c).forEach(it -> it.replication().declareLost(down.id()));
      group.write(1);
    }
  }

  /// Leaves `a` stopped, with a line in its checkpoint that the others have gone on without.
  private static void loseAnEntryOfA(TestGroup group) throws IOException {
    Node a = group.node("a");
    Node b = group.node("b");
    Node c = group.node("c");
    group.write(2);
    group.assertNothingLost();
    c.stop();
    group.write(1);
    eventually(() -> a.machine.lines().contains("line4"));
    long lost = a.replica().status().appliedIndex();
    // Only a closed file is trimmed, and a new term closes one.
    group.makeLeader(b);
    group.makeLeader(a);
    group.makeLeader(b);
    group.write(1);
    eventually(() -> a.machine.lines().contains("line5"));
    trim(a, lost);
    group.stopAll();
    b.wipe();
    for (Node node : List.of(b, c)) {
      node.start();
      node.replication().declareLost("a");
    }
    group.write(20);
    eventually(() -> Stream.of(b, c).allMatch(it -> it.machine.lines().contains("line25")));
  }

  /// Leaves `c` running with another entry than its peers. It hears only one of them, and so is not
  /// outvoted. Returns the last index of the files that may hold that entry.
  private static long runWithOtherContent(TestGroup group) throws IOException {
    Node a = group.node("a");
    Node b = group.node("b");
    Node c = group.node("c");
    group.makeLeader(a);
    group.write(3);
    group.assertNothingLost();
    c.stop();
    alter(c, "line2 ", "other ");
    long altered = LogFile.all(c.replicaDir().log()).getLast().last();
    group.link(c, b).cut(true);
    c.start();
    c.replication().declareLost("b");
    eventually(() -> c.phase().running());
    // If c has won the election, it cannot hand over to b.
    group.makeLeader(a);
    group.makeLeader(b);
    group.makeLeader(a);
    group.write(3);
    eventually(() -> group.nodes().stream().allMatch(it -> it.machine.lines().contains("line7")));
    return altered;
  }

  private static void trim(Node node, long index) {
    node.requestCheckpoint();
    eventually(() -> node.replica().oldFiles(index).filter(it -> it.contains("log")).isEmpty());
  }

  @Test
  void withNoMajorityEitherWayBothGoOnAndSaySo() throws Exception {
    try (var group = withoutVersions(2)) {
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
