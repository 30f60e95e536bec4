package depot.raft;

import static depot.raft.Stalls.running;
import static depot.raft.TestGroup.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import depot.raft.TestGroup.Node;
import depot.raft.replica.ReplicaHandle;
import depot.raft.replica.ReplicaLifecycle;
import depot.raft.storage.LogFile;
import depot.raft.storage.LogPosition;
import java.lang.reflect.Method;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/// Files are put back from an old copy while the process lives, and its replica restarts.
@Execution(ExecutionMode.CONCURRENT)
class OldFilesAtRestartTest {
  @TempDir Path root;

  /// A thread of the run before can also write that file late. The log has no list to correct it.
  @Test
  void aReplicaDoesNotRunWithAnOlderListOfMembersThanItsCheckpoints() throws Exception {
    try (var group = new TestGroup(root, 3, 4)) {
      Node a = group.node("a"), b = group.node("b"), d = group.node("d");
      group.assertNothingLost(List.of(a, b));
      Path file = a.replicaDir().membersFile();
      byte[] oldList = Files.readAllBytes(file);
      d.start();
      group.changeMembers(a, b, d);
      group.makeLeader(b);
      eventually(() -> {
        long listed = running(a).members().index();
        if (LogFile.all(a.replicaDir().log()).getFirst().first() > listed) {
          return true;
        }
        group.write(1, 1 << 20);
        a.requestCheckpoint();
        Thread.sleep(1_000);
        return false;
      });

      var putBack = new CompletableFuture<Path>();
      a.machine.duringNextRestore = () -> putBack.complete(Files.write(file, oldList));
      a.replica().reportDamage("a false alarm");
      eventually(() -> putBack.isDone() && a.phase().running());

      assertThat(a.replica().status().members()).map(RaftMember::id).containsExactly("a", "b", "d");
    }
  }

  /// A peer that catches up gives up its own entries for these, if the reply says that they are of
  /// a more advanced log.
  @Test
  void entriesOfAnOldLogAreNotServedAsThoseOfTheLogBefore() throws Exception {
    try (var group = new TestGroup(root, 3, 3)) {
      Node a = group.node("a"), b = group.node("b");
      group.makeLeader(b);
      group.assertNothingLost();
      Callable<Path> oldDisk = a.backUp();
      group.assertNothingLost();
      long lost = running(a).log().getNextIndex() - 1;
      for (Node peer : List.of(b, group.node("c"))) {
        group.link(a, peer).cut(true);
      }
      ReplicaHandle handle = ((ReplicaLifecycle) a.replica()).handle();
      Method serve = ReplicaHandle.class.getDeclaredMethod("entriesAfter", LogPosition.class);
      serve.setAccessible(true);
      var reply =
          new FutureTask<>(
              () -> (AppendEntriesRequestProto) serve.invoke(handle, LogPosition.GENESIS));

      // The call waits for this lock just after it has read where the log ends.
      synchronized (Stalls.read(running(a).appendHandler(), "replacing")) {
        Thread call = Thread.ofPlatform().start(reply);
        eventually(() -> call.getState() == Thread.State.BLOCKED);
        oldDisk.call();
        a.replica().reportDamage("the disk is another");
        eventually(() -> a.replica().status().detail().contains("may have been rolled back"));
      }

      eventually(reply::isDone);
      if (reply.state() == FutureTask.State.SUCCESS) {
        assertThat(reply.get().getPreviousLog().getIndex()).isLessThan(lost);
      }
    }
  }
}
