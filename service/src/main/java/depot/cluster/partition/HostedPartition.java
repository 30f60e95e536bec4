package depot.cluster.partition;

import depot.cluster.catalog.FormatLevels;
import depot.cluster.partition.PartitionReply.Kind;
import depot.load.LoadManifest;
import depot.plan.Coverage;
import depot.plan.ShardId;
import depot.query.PartitionSnapshot;
import depot.raft.RaftMember;
import depot.raft.RaftReply;
import depot.raft.Replica;
import depot.raft.ReplicaStatus;
import depot.raft.ReplicaStatus.Phase;
import depot.store.BackupReceipt;
import depot.store.Digest;
import depot.store.LoadQuery;
import depot.store.PartitionStore;
import depot.store.RemovedPlaces;
import depot.store.Salt;
import depot.store.SnapshotHandle;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// This node's replica of one shard.
///
/// @param hasRoomForLoads whether the node of every replica has heap for more loads
record HostedPartition(
    PartitionStateMachine machine,
    Replica replica,
    LongSupplier freeBytes,
    WriteQueue writeQueue,
    BooleanSupplier hasRoomForLoads,
    BegunLoads begunLoads,
    ErasureFence erasures,
    IntSupplier formatLevel) {
  private static final Logger log = LoggerFactory.getLogger(HostedPartition.class);

  /// How long a read waits for its version: a follower hears of a commit a little after the leader
  /// has answered.
  private static final Duration CATCH_UP_TIMEOUT = Duration.ofMillis(200);

  /// With more runs than this, merging has fallen behind and batches must wait for it.
  private static final int MAX_RUNS = 200;

  Optional<String> leader() {
    return replica.status().leader().map(RaftMember::id);
  }

  PartitionReply submit(PartitionCommand command, byte[] encoded, Duration timeout)
      throws InterruptedException {
    // A batch that only passes need not enter the log.
    Optional<PartitionReply> passed =
        BatchGate.batchOf(command.unwrapped())
            .filter(_ -> machine.store().filter(PartitionStore::isSealed).isPresent())
            .flatMap(batch -> lookUp(batch.part().batch().id()))
            .filter(reply -> reply.kind() == Kind.PASSED);
    if (passed.isPresent()) {
      return passed.get();
    }
    ReplicaStatus status = replica.status();
    if (status.phase() != Phase.LEADING) {
      return PartitionReply.of(Kind.NOT_LEADER, status.leader().map(RaftMember::id).orElse(""));
    }
    if (command instanceof LoadCommand.AtRevision change
        && command.unwrapped() instanceof RemovalCommand.Erase) {
      return erasures.submit(change, this, timeout);
    }
    try {
      machine.validate(encoded);
    } catch (IllegalArgumentException malformed) {
      return PartitionReply.of(Kind.REFUSED, "a malformed command: " + malformed.getMessage());
    }
    Optional<PartitionStore> store = machine.store();
    Optional<String> begun = store.flatMap(it -> BegunLoads.begunBy(command.unwrapped(), it));
    if (begun.isPresent() && !begunLoads.tryAcquire(begun.get(), store.orElseThrow())) {
      return PartitionReply.of(
          Kind.REFUSED,
          "it has as many begun and unfinished loads as a plan can list; finish or close some first, and see 'depot loads'");
    }
    try {
      return submitValid(command, encoded, timeout);
    } finally {
      begun.ifPresent(begunLoads::release);
    }
  }

  /// See [BatchGate#lookUp]. Empty unless this replica runs.
  Optional<PartitionReply> lookUp(Digest batchId) {
    try {
      return replica.status().phase().running()
          ? machine.use(store -> Optional.of(BatchGate.lookUp(store, batchId)))
          : Optional.empty();
    } catch (IOException closed) {
      return Optional.empty();
    }
  }

  private PartitionReply submitValid(PartitionCommand command, byte[] encoded, Duration timeout)
      throws InterruptedException {
    PartitionCommand entry = command.unwrapped();
    if (entry instanceof PartitionCommand.Save || entry instanceof RestoreCommand.Restore) {
      return write(salted(entry.shard(), encoded), 0, MAX_RUNS, timeout);
    }
    if (entry instanceof PartitionCommand.Skip
        || entry instanceof RestoreCommand.StageImage
        || (entry instanceof RemovalCommand.Expire expiry && !expiry.dryRun())) {
      return write(encoded, 0, MAX_RUNS, timeout);
    }
    if (isDryRun(entry) || entry instanceof RestoreCommand.CheckImage) {
      // Once a pin has been applied here, so has everything that was acknowledged before it.
      PartitionReply pinned = commit(new PartitionCommand.Pin(entry.shard()).encode(), timeout);
      return pinned.kind() == Kind.DONE ? machine.rehearse(command) : pinned;
    }
    if (entry instanceof RestoreCommand.FinishRestore) {
      // From a node of release 0.3.0, which counts on the leader to check the receipts.
      return PartitionReply.of(
          Kind.REJECTED, "no restore ends during an upgrade; restore into a new cluster");
    }
    if (entry instanceof RestoreCommand.InstallImage) {
      // A new leader may not have applied every chunk yet.
      PartitionReply pinned = commit(new PartitionCommand.Pin(entry.shard()).encode(), timeout);
      if (pinned.kind() != Kind.DONE) {
        return pinned;
      }
    }
    if (entry instanceof RemovalCommand.Erase && !entry.shard().isRoot()) {
      // Shard 0 has made it, and takes no other until every shard has.
      return write(salted(entry.shard(), encoded), 0, MAX_RUNS, timeout);
    }
    if (entry instanceof RemovalCommand.Erase || entry instanceof RestoreCommand.InstallImage) {
      PartitionReply rehearsal = machine.rehearse(command);
      if (rehearsal.kind() != Kind.DONE) {
        return rehearsal;
      }
    }
    if (entry instanceof LoadCommand.OpenLoad open && lacksRoomFor(open.manifest())) {
      return PartitionReply.of(
          Kind.REJECTED,
          "a node of partition %s keeps as many loads as its heap allows; give the nodes more memory, or send plain batches"
              .formatted(entry.shard()));
    }
    if (entry instanceof RemovalCommand.Retract || entry instanceof RemovalCommand.Erase) {
      // The partition may have to be rewritten. Batches keep half of the runs for themselves.
      long neededBytes = machine.store().map(PartitionStore::bytesToRewrite).orElse(0L);
      return write(salted(entry.shard(), encoded), neededBytes, MAX_RUNS / 2, timeout);
    }
    if (entry instanceof RemovalCommand.Purge) {
      return withAppliedIndex(write(encoded, 0, MAX_RUNS, timeout));
    }
    PartitionReply answer = commit(encoded, timeout);
    replica.announceCommits();
    return answer;
  }

  private byte[] salted(ShardId shard, byte[] entry) {
    return formatLevel.getAsInt() >= FormatLevels.RELEASE_0_4
        ? PartitionCommand.Salted.encode(Salt.draw(), shard, entry)
        : entry;
  }

  private static boolean isDryRun(PartitionCommand entry) {
    return (entry instanceof RemovalCommand.Erase erase && erase.dryRun())
        || (entry instanceof RemovalCommand.Expire expiry && expiry.dryRun())
        || (entry instanceof RemovalCommand.Retract retract && retract.dryRun());
  }

  /// A load that is open or has all its rows keeps its answer.
  private boolean lacksRoomFor(LoadManifest manifest) {
    var query = new LoadQuery("", manifest.id(), "", "");
    return !manifest.restore()
        && !hasRoomForLoads.getAsBoolean()
        && machine.store().stream()
            .flatMap(store -> store.loads(query).stream())
            .noneMatch(load -> load.isOpen() || load.hasAllRows());
  }

  private PartitionReply withAppliedIndex(PartitionReply answer) {
    ReplicaStatus status = replica.status();
    if (answer.kind() != Kind.DONE) {
      return answer;
    }
    return status.phase().running()
        ? new PartitionReply(Kind.DONE, answer.version(), status.appliedIndex(), 0, "")
        : PartitionReply.of(Kind.UNKNOWN, "its leader has just stopped");
  }

  /// Takes the next step of a purge, and says what still holds removed drops.
  Optional<String> purge(PurgePoint point) throws IOException {
    if (!replica.status().phase().running()) {
      return Optional.of("a replica that is not running");
    }
    if (!machine.use(store -> Optional.of(store.purges().purge(point.removal()))).orElse(false)) {
      return Optional.of("runs that are still to be rewritten");
    }
    Map<Long, Long> purgedSerials = machine.purgedSerials();
    if (!machine.isPurgedInCheckpoint(point.removal())) {
      replica.requestCheckpoint();
      replica.requestTrim();
      return Optional.of("its checkpoint");
    }
    // A busy replica always has several checkpoints. Only those before a purged one matter.
    Replica.Checkpoints onDisk = replica.checkpoints();
    if (!onDisk.writing()) {
      purgedSerials.putIfAbsent(point.removal(), onDisk.latest());
    }
    Optional<String> left =
        onDisk.oldest() < purgedSerials.getOrDefault(point.removal(), Long.MAX_VALUE)
            ? Optional.of("an earlier checkpoint")
            : replica.oldFiles(point.logIndex());
    left.ifPresent(_ -> replica.requestTrim());
    return left;
  }

  /// This replica's own version, which may be behind, and then its loads. It is busy while it has
  /// only its checkpoint's, which may be far behind its own disk.
  Optional<PartitionReply> readUnconfirmed(LoadQuery query) {
    return machine
        .store()
        .flatMap(store -> {
          if (replica.isReplaying()) {
            return Optional.of(PartitionReply.of(Kind.BUSY, "it has yet to apply its log"));
          }
          PartitionStore.Statistics now = store.statistics();
          return digestAt(now.version())
              .map(digest ->
                  new PartitionReply(
                      Kind.DONE,
                      now.version(),
                      now.drops(),
                      digest,
                      "",
                      false,
                      store.loads(query)));
        });
  }

  Optional<QuorumPins.LocalPin> pinLocally() {
    return replica
        .readLocally(machine::pinLocally)
        .map(reading -> new QuorumPins.LocalPin(reading.report(), reading.value().encode()));
  }

  private PartitionReply write(byte[] encoded, long neededBytes, int maxRuns, Duration timeout)
      throws InterruptedException {
    if (freeBytes.getAsLong() < neededBytes) {
      return PartitionReply.of(Kind.REFUSED, "the disk of its leader is nearly full");
    }
    if (machine.store().filter(store -> store.liveRuns() > maxRuns).isPresent()) {
      return PartitionReply.of(Kind.BUSY, "its leader must compact first");
    }
    long startNanos = System.nanoTime();
    WriteQueue.Submission submission =
        () -> commit(encoded, timeout.minusNanos(System.nanoTime() - startNanos));
    return writeQueue
        .submit(encoded.length, timeout.dividedBy(2), submission)
        .orElseGet(() -> answer(new RaftReply.Overloaded()));
  }

  private PartitionReply commit(byte[] encoded, Duration timeout) throws InterruptedException {
    try {
      return answer(replica.submit(encoded, timeout).get());
    } catch (ExecutionException impossible) {
      throw new IllegalStateException(impossible.getCause());
    }
  }

  private static PartitionReply answer(RaftReply reply) {
    return switch (reply) {
      case RaftReply.Done(byte[] value) -> PartitionReply.decode(value);
      case RaftReply.NotLeader _ ->
          PartitionReply.of(Kind.UNKNOWN, "its leader has just stepped down");
      case RaftReply.Overloaded() ->
          PartitionReply.of(Kind.BUSY, "its leader has too many commands in flight");
      case RaftReply.Unavailable(String reason) -> PartitionReply.of(Kind.UNKNOWN, reason);
    };
  }

  <R> Optional<R> read(long version, Runnable yieldPoint, Function<PartitionSnapshot, R> reader) {
    return use(
        version,
        store -> {
          Optional<SnapshotHandle> snapshot;
          try {
            store.applyRemovals(version, freeBytes, yieldPoint);
            snapshot = store.read(version, yieldPoint);
          } catch (CancellationException _) {
            return Optional.empty();
          } catch (IOException | UncheckedIOException failure) {
            // An interrupt closes the file of the merge. Otherwise the disk is at fault.
            if (!Thread.currentThread().isInterrupted()) {
              log.warn(
                  "A removal is not applied, so other replicas must answer: {}",
                  failure.toString());
            }
            return Optional.empty();
          }
          return snapshot.map(handle -> readAndClose(handle, reader));
        });
  }

  <R> Optional<R> use(long version, PartitionStateMachine.StoreAction<R> action) {
    if (!replica.status().phase().running()) {
      return Optional.empty();
    }
    try {
      return machine.use(store -> {
        store.awaitVersion(version, CATCH_UP_TIMEOUT);
        return action.run(store);
      });
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /// Empty if this replica has not reached the version.
  Optional<List<BackupReceipt>> receipts(long version, Optional<Digest> after) {
    return use(version, store -> store.receipts(version, after));
  }

  /// What this replica holds; empty if it has not reached the version after a short wait.
  Optional<Coverage> currentOnceAt(long version) {
    return use(version, store -> Optional.of(store.current()))
        .filter(current -> current.entries().getFirst().version() >= version);
  }

  /// It does not wait: a version that was lost never comes, and one call may ask for hundreds.
  Optional<Long> digestAt(long version) {
    return use(0, store -> store.digestAt(version));
  }

  boolean hasDisowned(long version) {
    return use(0, store -> store.isDisowned(version)).orElse(false);
  }

  Optional<List<BackupReceipt>> erasures(long version, Optional<Digest> after) {
    return use(version, store -> store.erasures(version, after));
  }

  Optional<RemovedPlaces> removedPlaces(long version) {
    return use(version, store -> store.purges().removedPlaces(version));
  }

  private static <R> R readAndClose(SnapshotHandle handle, Function<PartitionSnapshot, R> reader) {
    try (handle) {
      return reader.apply(handle.snapshot());
    }
  }
}
