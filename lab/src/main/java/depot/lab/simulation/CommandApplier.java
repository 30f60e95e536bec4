package depot.lab.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;

import depot.cluster.catalog.CatalogState;
import depot.cluster.partition.ReplicatedReply;
import depot.lab.faults.history.Promise;
import depot.raft.StateMachine;
import depot.store.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/// The thread that feeds a real state machine for a [SimulatedReplica]: it restores a checkpoint,
/// applies the committed entries, and takes checkpoints. It also checks that every replica gives
/// the same reply to a command.
final class CommandApplier {
  private static final int MEAN_ENTRIES_PER_CHECKPOINT = 60;

  private final SimulatedReplication node;
  private final SimulatedDisk disk;
  private final SimulatedDisk.LogCopy copy;
  private final StateMachine machine;
  private final BiConsumer<SimulatedGroup.Entry, byte[]> onApplied;
  private final Semaphore work = new Semaphore(0);
  private final ReentrantLock busy = new ReentrantLock();
  private @Nullable Runnable afterRestore;
  private int applied;
  private int committed;
  private boolean checkpointWanted;
  private boolean closed;

  CommandApplier(
      SimulatedReplication node,
      SimulatedDisk.LogCopy copy,
      StateMachine machine,
      BiConsumer<SimulatedGroup.Entry, byte[]> onApplied) {
    this.node = node;
    this.disk = node.process.machine().disk();
    this.copy = copy;
    this.machine = machine;
    this.onApplied = onApplied;
    node.process.start(this::run);
  }

  int applied() {
    return applied;
  }

  int committed() {
    return committed;
  }

  /// Starts over from the checkpoint on the disk.
  void restore(Runnable then) {
    afterRestore = then;
    committed = 0;
    work.release();
  }

  /// Replaces the checkpoint on the disk by a peer's, if that is newer.
  void fetchCheckpoint(SimulatedDisk peer) {
    String group = copy.group.name;
    SimulatedDisk.LogCopy theirs = peer.logs().get(group);
    if (theirs != null && theirs.checkpointed > copy.checkpointed && !busy.isLocked()) {
      try {
        Path fetched = emptyCheckpoint(theirs.checkpointed);
        for (Path file : DurableFiles.list(peer.checkpoint(group, theirs.checkpointed))) {
          Files.createLink(fetched.resolve(DurableFiles.name(file)), file);
        }
        adoptCheckpoint(theirs.checkpointed);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  void applyUpTo(int index) {
    if (index > committed) {
      committed = index;
      work.release();
    }
  }

  void requestCheckpoint() {
    checkpointWanted = true;
    work.release();
  }

  /// Returns once the state machine gets no more calls.
  void close() {
    closed = true;
    work.release();
    var _ = whileIdle(() -> closed);
  }

  <R> R whileIdle(Supplier<R> action) {
    busy.lock();
    try {
      return action.get();
    } finally {
      busy.unlock();
    }
  }

  private void run() {
    while (!closed) {
      work.acquireUninterruptibly();
      busy.lock();
      try {
        while (!closed && step()) {
          work.drainPermits();
        }
      } catch (IOException e) {
        // No simulated disk fails or damages a file.
        throw new UncheckedIOException(e);
      } finally {
        busy.unlock();
      }
    }
  }

  /// @return false if there was nothing to do
  private boolean step() throws IOException {
    Runnable then = afterRestore;
    if (then != null) {
      afterRestore = null;
      applied = copy.checkpointed;
      machine.restore(Files.createDirectories(disk.checkpoint(copy.group.name, applied)));
      then.run();
    } else if (checkpointWanted && applied > copy.checkpointed) {
      checkpointWanted = false;
      Path directory = emptyCheckpoint(applied);
      machine.checkpoint(directory);
      for (Path file : DurableFiles.list(directory)) {
        machine.verify(file);
      }
      adoptCheckpoint(applied);
    } else if (applied < committed) {
      apply(copy.group.log.get(applied));
      checkpointWanted |= EventLoop.current().random().nextInt(MEAN_ENTRIES_PER_CHECKPOINT) == 0;
    } else {
      return false;
    }
    return true;
  }

  private void apply(SimulatedGroup.Entry entry) throws IOException {
    byte[] reply = entry.command.length == 0 ? new byte[0] : machine.apply(entry.command);
    applied++;
    if (entry.reply == null) {
      entry.reply = reply;
    } else if (!Arrays.equals(entry.reply, reply)
        && !describe(entry.reply).equals(describe(reply))) {
      node.report.accept(
          Promise.NEVER_WRONG.broken(
              "entry %d of %s gave %.300s on %s, and %.300s elsewhere",
              applied, copy.group.name, describe(reply), node.self.id(), describe(entry.reply)));
    }
    onApplied.accept(entry, reply);
  }

  private String describe(byte[] reply) {
    return machine instanceof CatalogState
        ? new String(reply, UTF_8)
        : ReplicatedReply.describe(reply);
  }

  private Path emptyCheckpoint(int index) throws IOException {
    Path directory = disk.checkpoint(copy.group.name, index);
    DurableFiles.deleteTree(directory);
    return Files.createDirectories(directory);
  }

  private void adoptCheckpoint(int index) throws IOException {
    DurableFiles.deleteTree(disk.checkpoint(copy.group.name, copy.checkpointed));
    copy.checkpointed = index;
    copy.held = Math.max(copy.held, index);
  }
}
