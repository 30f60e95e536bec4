package depot.raft;

import static depot.raft.TestGroup.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import depot.raft.TestGroup.Node;
import depot.raft.ratis.SharedRatisServer;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// A node restarts with an empty disk, and its replicas take turns to copy.
class CopyQueueTest {
  private static final int QUEUED_GROUPS = 18;

  private final AtomicInteger stalledCalls = new AtomicInteger();
  private final CountDownLatch testEnded = new CountDownLatch(1);
  @TempDir private Path root;

  @Test
  void aStalledSourceHoldsUpNoCopyFromAnother() throws Exception {
    try (var nodes = new TestGroup(root, 0, 3)) {
      Node stalled = nodes.node("a");
      Node healthy = nodes.node("b");
      Node restarted = nodes.node("c");
      for (Node node : nodes.nodes()) {
        node.listen();
      }
      List<String> groups = IntStream.range(0, QUEUED_GROUPS).mapToObj(it -> "group" + it).toList();
      groups.forEach(group -> found(group, stalled, restarted));
      found("last", healthy, restarted);
      restartEmpty(restarted);
      stallCopies(stalled);

      for (Replica queued : groups.stream().map(it -> host(it, restarted, stalled)).toList()) {
        eventually(() -> queued.status().phase() == ReplicaStatus.Phase.COPYING);
      }
      Replica last = host("last", restarted, healthy);
      eventually(() -> last.status().phase().running());

      assertThat(stalledCalls).as("copies that were tried first").hasValueLessThan(QUEUED_GROUPS);
    } finally {
      testEnded.countDown();
    }
  }

  @Test
  void theCatalogIsCopiedThoughOtherGroupsHaveEveryTurn() throws Exception {
    try (var nodes = new TestGroup(root, 0, 2)) {
      Node source = nodes.node("a");
      Node restarted = nodes.node("b");
      source.listen();
      restarted.listen();
      found("catalog", source, restarted);
      restartEmpty(restarted);
      var server = (SharedRatisServer) Stalls.read(restarted.replication(), "ratisServer");
      for (int turn = 0; turn < 6; turn++) {
        var _ = server.transfers.acquire("partition", turn < 3 ? source.id() : "another");
      }

      restarted.replication().copyFirst("catalog");
      Replica catalog = host("catalog", restarted, source);

      eventually(() -> catalog.status().phase().running());
    }
  }

  @Test
  void theSmallFilesOfACheckpointAreAskedForSideBySide() throws Exception {
    try (var group = new TestGroup(root, 2, 2)) {
      Node source = group.leader();
      Node restarted = group.followers().getFirst();
      for (int file = 0; file < 8; file++) {
        group.write(1);
        group.assertNothingLost();
        long before = source.replica().checkpoints().latest();
        source.requestCheckpoint();
        eventually(() -> source.replica().checkpoints().latest() > before);
      }
      restarted.stop();
      restarted.wipe();
      var permits = (Semaphore) Stalls.read(source.replication(), "copyPermits");
      int served = permits.drainPermits();

      restarted.start();
      eventually(() -> permits.getQueueLength() == served);

      permits.release(served);
      group.assertNothingLost();
    }
  }

  private static void restartEmpty(Node node) throws IOException {
    node.stop();
    node.wipe();
    node.listen();
  }

  private void found(String group, Node one, Node other) {
    List<Replica> replicas = List.of(host(group, one, one, other), host(group, other, one, other));
    eventually(() ->
        replicas.stream()
            .map(replica -> replica.submit(new byte[0], Duration.ofSeconds(2)).join())
            .anyMatch(RaftReply.Done.class::isInstance));
  }

  private Replica host(String group, Node node, Node... knownMembers) {
    var machine = new LineListMachine(root.resolve(node.id() + "-" + group));
    return node.replication()
        .host(group, TestGroup.peers(List.of(knownMembers)), machine, Optional.empty());
  }

  /// The source answers every call but those for entries and files.
  private void stallCopies(Node source) {
    Stalls.write(
        source.replication(),
        "copyPermits",
        new Semaphore(0) {
          @Override
          public boolean tryAcquire(long timeout, TimeUnit unit) throws InterruptedException {
            stalledCalls.incrementAndGet();
            testEnded.await();
            return false;
          }
        });
  }
}
