package depot.raft;

import static depot.raft.TestGroup.eventually;
import static depot.raft.TestGroup.holdsThroughout;
import static org.assertj.core.api.Assertions.assertThat;

import depot.raft.ReplicaStatus.Phase;
import depot.raft.TestGroup.Node;
import depot.raft.storage.LogFile;
import depot.runtime.Timing;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/// A group of a, b and c, in which c falls silent. The nodes d and e are spares.
@Execution(ExecutionMode.CONCURRENT)
class FencingTest {
  private final MemoryFenceRegistry registry = new MemoryFenceRegistry();
  private TestGroup group;
  private Node a, b, c, d, e;

  @BeforeEach
  void start(@TempDir Path root) throws IOException {
    group = new TestGroup(root, 3, 5, Optional.of(registry));
    a = group.node("a");
    b = group.node("b");
    c = group.node("c");
    d = group.node("d");
    e = group.node("e");
    group.makeLeader(a);
    group.write(2);
  }

  @AfterEach
  void stop() throws IOException {
    group.close();
  }

  @Test
  void eitherHolderRestartsBesideTheDeadMemberOnAnOldOrEmptyDisk() throws Exception {
    Callable<Path> oldDisk = b.backUp();
    c.stop();
    awaitFence();
    group.write(2);
    restart(b, oldDisk);
    group.write(2);
    restart(a, a::wipe);
    group.write(2);
    a.stop();
    restart(b, () -> b.directory);
    a.start();
    group.assertNothingLost(List.of(a, b));

    // The fenced member needs only one running holder, which then lifts the fence.
    a.stop();
    c.start();
    group.assertNothingLost(List.of(b, c));
    eventually(() -> registry.record().fences("a"));
  }

  @Test
  void aFencedMemberCommitsNothingAndNoStartOmitsTheRegistryUntilTheFenceIsLifted()
      throws Exception {
    Callable<Path> diskWithoutPromise = a.backUp();
    group.isolate(c, true);
    awaitFence();
    Path marker = b.replicaDir().directory().resolve("promised");
    Files.delete(marker);
    eventually(() -> Files.exists(marker));
    registry.down = true;
    group.isolate(c, false);
    group.write(1);

    restart(a, diskWithoutPromise);
    holdsThroughout(() -> a.phase() == Phase.WAITING && !commits(b) && !commits(c));
    assertThat(a.replica().status().detail()).contains("the catalog");

    registry.down = false;
    group.assertNothingLost(List.of(a, b, c));
    eventually(() -> !Files.exists(marker) && a.replica().status().detail().isEmpty());
    registry.down = true;
    restart(b, () -> b.directory);
    group.assertNothingLost(List.of(a, b, c));
  }

  @Test
  void aLeaderDoesNotCountTheRepliesOfAFencedMember() throws Exception {
    group.isolate(c, true);
    awaitFence();
    registry.down = true;
    group.isolate(c, false);
    b.stop();
    holdsThroughout(() -> !commits(a) && !commits(c));
    assertThat(a.replica().readLocally(() -> Optional.of("")).orElseThrow().report().ignored())
        .as("nor may the two confirm a pin")
        .containsExactly("c");
  }

  @Test
  void aFenceThatArrivesAfterAStartHasNoEffect() throws Exception {
    registry.delays = FenceCommand.SetFence.class::isInstance;
    c.stop();
    eventually(registry::hasDelayed);
    restart(b, () -> b.directory);
    eventually(() -> b.replica().status().detail().contains("[c]"));
    registry.deliverDelayed();

    assertThat(registry.record().fence()).isEmpty();
    holdsThroughout(() -> b.phase() == Phase.WAITING);
    c.start();
    group.assertNothingLost(List.of(a, b, c));
  }

  @Test
  void aDeclaredLossDoesNotStandInForTheOtherHolder() throws Exception {
    Callable<Path> oldDisk = b.backUp();
    group.write(2);
    // A write returns once two have it, and only the third's copy is to remain.
    group.assertNothingLost(List.of(a, b, c));
    group.isolate(c, true);
    awaitFence();
    a.stop();
    restart(b, oldDisk);
    b.replication().declareLost("a");
    holdsThroughout(() -> b.phase() == Phase.WAITING);

    group.isolate(c, false);
    group.assertNothingLost(List.of(b, c));
  }

  @Test
  void theMembersChangeOnlyOnceTheFenceIsLifted() throws Exception {
    c.stop();
    awaitFence();
    d.start();
    registry.delays = FenceCommand.Lift.class::isInstance;
    var _ = a.replica().changeMembers(TestGroup.peers(List.of(a, b, d)), Duration.ofSeconds(30));
    eventually(registry::hasDelayed);
    holdsThroughout(() -> !a.replica().status().members().toString().contains("id=d"));

    registry.delays = _ -> false;
    group.changeMembers(a, b, d);
    group.assertNothingLost(List.of(a, b, d));
    assertThat(registry.record().fences("c")).isFalse();
    eventually(() -> b.replica().status().detail().isEmpty());
  }

  @Test
  void oneSurvivorRebuildsTheGroupAndTheFormerMembersCommitNothing() throws Exception {
    group.isolate(c, true);
    awaitFence();
    group.write(3);
    b.requestCheckpoint();
    offerSparesTo(b);
    group.isolate(a, true);
    group.assertNothingLost(List.of(b, d, e));
    assertThat(registry.record().rebuild()).isPresent();

    group.link(a, c).cut(false);
    group.link(c, a).cut(false);
    eventually(() -> !a.phase().running());
    restart(a, () -> a.directory);
    holdsThroughout(() -> !commits(a) && !commits(c));

    group.isolate(a, false);
    group.isolate(c, false);
    group.changeMembers(b, d, a);
    restart(b, b::wipe);
    group.assertNothingLost(List.of(b, d, a));
  }

  @Test
  void aRebuildThatArrivesAfterTheSurvivorHasResumedHasNoEffect() throws Exception {
    c.stop();
    awaitFence();
    registry.delays = FenceCommand.SetRebuild.class::isInstance;
    offerSparesTo(a);
    group.isolate(b, true);
    eventually(registry::hasDelayed);
    registry.successors = _ -> Optional.empty();
    group.isolate(b, false);
    group.write(2);
    registry.deliverDelayed();

    assertThat(registry.record().rebuild()).isEmpty();
    group.assertNothingLost(List.of(a, b));
  }

  @Test
  void theCopiesOutliveASurvivorThatDiesJustAsItRebuilds() throws Exception {
    c.stop();
    awaitFence();
    group.write(2);
    registry.delays =
        command -> {
          registry.down = command instanceof FenceCommand.SetRebuild;
          return registry.down;
        };
    offerSparesTo(a);
    b.stop();
    eventually(registry::hasDelayed);
    a.stop();
    registry.deliverDelayed();
    registry.delays = _ -> false;
    registry.down = false;

    d.replication().declareLost("a");
    e.replication().declareLost("a");
    group.assertNothingLost(List.of(d, e));
  }

  @Test
  void aChangeThatCannotCommitLeavesTheFenceForTheOtherHoldersStart() throws Exception {
    c.stop();
    awaitFence();
    group.makeLeader(a);
    var done = new CompletableFuture<Void>();
    Stalls.keepLeading(Stalls.running(a), done);
    b.stop();

    a.replica().changeMembers(TestGroup.peers(List.of(a, b)), Duration.ofSeconds(2)).join();
    done.complete(null);

    assertThat(registry.record().fences("c")).isTrue();
    b.start();
    group.assertNothingLost(List.of(a, b));
  }

  @Test
  void aHolderThatHasRestartedAloneProvesNothingAndWaits() throws Exception {
    c.stop();
    awaitFence();
    b.stop();
    restart(a, () -> a.directory);
    offerSparesTo(a);

    holdsThroughout(() -> a.phase() == Phase.WAITING && registry.record().rebuild().isEmpty());
  }

  @Test
  void aSurvivorRebuildsThoughBothOtherNodesAnswerForReplicasThatHaveFailed() throws Exception {
    registry.repairDelay = Duration.ofSeconds(2);
    c.machine.outdated = true;
    group.write(1);
    awaitFence();
    b.machine.outdated = true;
    group.write(1);
    eventually(() -> b.phase() == Phase.FAILED && c.phase() == Phase.FAILED);

    offerSparesTo(a);
    group.assertNothingLost(List.of(a, d, e));

    b.machine.outdated = false;
    c.machine.outdated = false;
    restart(b, () -> b.directory);
    restart(c, () -> c.directory);
    holdsThroughout(() -> !commits(b) && !commits(c));
    group.assertNothingLost(List.of(a, d, e));
  }

  /// The new members hear from a majority, but only one runs, and c is on their map.
  @Test
  void aSurvivorRebuildsBesideADeadMemberAndOneThatHasFailed() throws Exception {
    registry.repairDelay = Duration.ofSeconds(2);
    c.stop();
    awaitFence();
    b.machine.outdated = true;
    group.write(1);
    eventually(() -> b.phase() == Phase.FAILED);

    offerSparesTo(a);

    group.assertNothingLost(List.of(a, d, e));
  }

  @Test
  void aSurvivorRebuildsThoughTheOtherHolderStartsAndFailsInTurn() throws Exception {
    registry.repairDelay = Timing.Replicas.RELAPSE_DELAY.plusSeconds(4);
    c.stop();
    awaitFence();
    offerSparesTo(a);
    b.machine.failing = true;
    group.write(1);

    eventually(() -> registry.record().rebuild().isPresent());
    group.assertNothingLost(List.of(a, d, e));
  }

  /// As in a repair, between adding the newcomer and removing the dead member.
  @Test
  void twoOfFourMembersWaitUntilAThirdStartsOnAnyDisk() throws Exception {
    c.stop();
    awaitFence();
    d.start();
    group.changeMembers(a, b, c, d);
    group.write(2);
    a.stop();
    e.start();
    registry.successors = _ -> Optional.of(TestGroup.peers(List.of(b, d, e)));
    holdsThroughout(() -> !commits(b) && !commits(d));
    assertThat(registry.record().rebuild()).isEmpty();

    restart(a, a::wipe);
    a.replication().declareLost("c");
    group.assertNothingLost(List.of(a, b, d));
  }

  /// The record can supply the rebuild's two entries again, but not those that followed them.
  @Test
  void aRebuildsRecordDoesNotHideLaterDamageToBothHolders() throws Exception {
    c.stop();
    awaitFence();
    offerSparesTo(b);
    a.stop();
    group.assertNothingLost(List.of(b, d, e));
    e.stop();
    eventually(() -> registry.record().fences("e"));
    group.write(2);
    group.stopAll();

    Path repairable = fileOfRebuild(b);
    TestGroup.flipBit(repairable, 12);
    TestGroup.flipBit(fileOfRebuild(d), 12);
    b.start();
    d.start();
    holdsThroughout(() -> !b.phase().running() && !d.phase().running());

    restart(
        b,
        () -> {
          TestGroup.flipBit(repairable, 12);
          return repairable;
        });
    group.assertNothingLost(List.of(b, d));
  }

  private Path fileOfRebuild(Node node) throws IOException {
    long first = registry.record().rebuild().orElseThrow().lastIndex() + 1;
    return LogFile.all(node.replicaDir().log()).stream()
        .filter(file -> file.first() == first)
        .findFirst()
        .orElseThrow()
        .path();
  }

  private void awaitFence() {
    eventually(() -> registry.record().fences("c"));
  }

  private void offerSparesTo(Node survivor) throws IOException {
    d.start();
    e.start();
    registry.successors =
        silent ->
            Optional.of(TestGroup.peers(List.of(survivor, d, e)))
                .filter(_ -> !silent.contains(survivor.id()));
  }

  private static void restart(Node node, Callable<Path> changeDisk) throws Exception {
    node.stop();
    changeDisk.call();
    node.start();
  }

  private static boolean commits(Node node) {
    return node.replica().submit(new byte[0], Duration.ofMillis(300)).join()
        instanceof RaftReply.Done;
  }
}
