package depot.raft.recovery;

import depot.raft.StateMachine;
import depot.raft.storage.AppliedVersion;
import depot.raft.storage.Checkpoint;
import depot.raft.storage.CheckpointManifest;
import depot.raft.storage.LogFile;
import depot.raft.storage.LogPosition;
import depot.raft.storage.SpanDigests;
import depot.raft.storage.StoredLog;
import depot.raft.storage.StoredReplica;
import depot.raft.storage.TermHistory;
import depot.raft.transport.PeerRefusedException;
import depot.raft.transport.ReplicationClient;
import depot.raft.transport.ReplicationMethod;
import depot.runtime.PeriodicTask;
import depot.runtime.Threads;
import depot.runtime.Timing;
import depot.store.DurableFiles;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.protocol.TermIndex;

/// Brings a stopped replica's disk up to a peer's: the missing entries if the peer still has them
/// and they are few, else its checkpoint first. That peer, the *source*, need not lead or even run.
///
/// This is safe without a leader because a log that is ahead in Raft's order holds every committed
/// entry of one that is behind. No step removes a committed entry, so a crash in the middle loses
/// nothing.
public final class CatchUp {

  /// A leader reports entries that reach its files only with the next sync.
  private static final Duration FLUSH_WAIT = Duration.ofMillis(20);

  private static final Duration RENEWAL_PERIOD = Timing.Checkpoints.COPY_IDLE_TIMEOUT.dividedBy(5);
  private static final int MAX_FLUSH_WAITS = 50;
  private static final int MAX_CHECKPOINT_COPIES = 3;

  /// Twice the calls that one source may have in flight, so that syncs overlap with calls.
  private static final int SMALL_FILES_AT_ONCE = 6;

  /// The peer can't supply what is needed. Any other failure is this replica's own.
  public static final class SourceException extends IOException {
    SourceException(String message) {
      super(message);
    }

    SourceException(IOException cause) {
      super(cause.getMessage(), cause);
    }
  }

  private final ReplicationClient peerClient;
  private final TransferLimit transfers;
  private final StoredReplica stored;
  private final StateMachine machine;
  private final String source;
  private final String group;
  private final Runnable onProgress;
  private final Runnable yieldPoint;
  private final boolean urgent;
  private volatile long askedAtNanos = System.nanoTime();

  /// @param onProgress is run whenever entries or a manifest have arrived
  /// @param yieldPoint is run before each piece of a large file, and may block
  /// @param urgent whether the group takes no writes until a copy has ended. It then leaves out
  ///   what only old versions need. Any other copy keeps that, or a series of moves would lose it
  public CatchUp(
      ReplicationClient peerClient,
      TransferLimit transfers,
      StoredReplica stored,
      StateMachine machine,
      String source,
      Runnable onProgress,
      Runnable yieldPoint,
      boolean urgent) {
    this.urgent = urgent;
    this.yieldPoint = yieldPoint;
    this.onProgress = onProgress;
    this.peerClient = peerClient;
    this.transfers = transfers;
    this.stored = stored;
    this.machine = machine;
    this.source = source;
    this.group = stored.replicaDir().group();
  }

  /// The source keeps what a copy needs only while it is called. So it is also called while this
  /// node checks and installs files, or waits for a turn: on a slow machine the copy would
  /// otherwise begin again and again.
  public void reach(LogPosition target) throws IOException, InterruptedException {
    var renewal = new ReplicationMethod.EntriesAfter(group, target);
    try (var _ =
        PeriodicTask.withFixedDelay(
            Threads.virtual("renewing-copy"),
            RENEWAL_PERIOD,
            RENEWAL_PERIOD,
            () -> {
              if (System.nanoTime() - askedAtNanos < Timing.Raft.LOG_SYNC_TIMEOUT.toNanos()) {
                var _ = tryAsk(ReplicationMethod.BACKLOG, renewal);
              }
            })) {
      copyUpTo(target);
    }
  }

  private void copyUpTo(LogPosition target) throws IOException, InterruptedException {
    if (target.precedes(stored.checkpointPosition())) {
      throw new SourceException("the log of %s ends at entry %d".formatted(source, target.index()));
    }
    if (!stored.hasValidCheckpoint() || checkpointIsCheaper()) {
      copyCheckpoint();
    }
    // The first attempt fails if this log's tail was never committed; the second if the source's
    // log is trimmed beyond this checkpoint.
    for (int copied = 0;
        !copyEntries(stored.log(), stored.log().last(), target)
            && !copyEntries(stored.log(), stored.checkpointPosition(), target);
        copied++) {
      if (copied == MAX_CHECKPOINT_COPIES) {
        throw new SourceException(source + " trims its log faster than it can be copied");
      }
      copyCheckpoint();
    }
  }

  /// A long log may not fit on the disk, and would have to be replayed as well.
  private boolean checkpointIsCheaper() {
    try {
      long backlog =
          ask(
              ReplicationMethod.BACKLOG,
              new ReplicationMethod.EntriesAfter(group, stored.log().last()));
      if (backlog < Checkpoint.MAX_REPLAY_BYTES) {
        return false;
      }
      Set<String> held =
          stored.items().stream().map(CheckpointManifest.Item::digest).collect(Collectors.toSet());
      return backlog
          > ask(ReplicationMethod.MANIFEST, group).items().stream()
              .filter(item -> !held.contains(item.digest()))
              .mapToLong(CheckpointManifest.Item::bytes)
              .sum();
    } catch (SourceException noCheckpoint) {
      return false;
    }
  }

  /// @return false if the source's log doesn't continue from `start`
  private boolean copyEntries(StoredLog log, LogPosition start, LogPosition target)
      throws IOException, InterruptedException {
    int waits = 0;
    for (LogPosition at = start; log.last().precedes(target); ) {
      TransferLimit.Turn turn = transfers.acquire(group, source);
      try {
        AppendEntriesRequestProto reply =
            ask(ReplicationMethod.ENTRIES, new ReplicationMethod.EntriesAfter(group, at));
        LogPosition sourceLast = LogPosition.of(TermIndex.valueOf(reply.getPreviousLog()));
        if (!log.last().precedes(sourceLast)) {
          throw new SourceException("the log of %s now ends at %s".formatted(source, sourceLast));
        }
        if (reply.getEntriesCount() > 0) {
          requireKeepsCommitted(log, reply.getEntriesList());
          onProgress.run();
          log.merge(reply.getEntriesList());
          at = LogPosition.of(reply.getEntriesList().getLast());
          continue;
        }
      } catch (SourceException e) {
        if (e.getCause() instanceof PeerRefusedException) {
          return false;
        }
        throw e;
      } finally {
        turn.release();
      }
      if (++waits > MAX_FLUSH_WAITS) {
        throw new SourceException(
            "%s has no entry after %s, though it reported %s".formatted(source, at, target));
      }
      Thread.sleep(FLUSH_WAIT);
    }
    return true;
  }

  /// The logs are compared before a copy, but the source may not have answered then.
  private void requireKeepsCommitted(StoredLog log, List<LogEntryProto> entries)
      throws SourceException {
    long committed = Math.min(stored.committedIndex(), log.last().index());
    for (LogEntryProto entry : entries) {
      if (entry.getIndex() <= committed && !log.contains(LogPosition.of(entry))) {
        throw new SourceException(
            "its committed entry %d differs from that of %s".formatted(entry.getIndex(), source));
      }
    }
  }

  private void copyCheckpoint() throws IOException, InterruptedException {
    CheckpointManifest offered = ask(ReplicationMethod.MANIFEST, group);
    CheckpointManifest manifest = wantedOf(offered);
    if (stored.hasValidCheckpoint() && !stored.checkpointPosition().precedes(manifest.position())) {
      throw new SourceException(source + " has neither the entries nor a newer checkpoint");
    }
    onProgress.run();
    Files.createDirectories(stored.replicaDir().incoming());
    if (manifest.position().index() + 1 < stored.log().firstIndex()) {
      extendLogBackTo(manifest.position());
    }
    var local = new HashMap<String, Path>();
    stored.items().forEach(i -> local.put(i.digest(), stored.checkpoint().orElseThrow().file(i)));
    downloadSmallFiles(manifest, local.keySet());
    Path files = Checkpoint.begin(stored.replicaDir().directory());
    var pieces = new PieceStream(transfers, group, source);
    for (CheckpointManifest.Item item : manifest.items()) {
      Path localCopy = local.get(item.digest());
      Files.createLink(
          files.resolve(item.name()),
          localCopy != null && item.describes(localCopy)
              ? localCopy
              : download(item, pieces, yieldPoint));
    }
    if (manifest.items().size() < offered.items().size()) {
      manifest = withoutSkipped(files, manifest);
    }
    requireKeepsVersion(files, manifest.position());
    Checkpoint.addHistory(
        stored.replicaDir().directory(),
        manifest,
        tryAsk(ReplicationMethod.TERMS, group).orElse(new TermHistory.Entries(List.of())),
        tryAsk(ReplicationMethod.SPANS, new ReplicationMethod.EntryRange(group, 0, Long.MAX_VALUE))
            .orElse(new SpanDigests.Spans(List.of())));
    stored.install(manifest);
  }

  private CheckpointManifest wantedOf(CheckpointManifest offered) {
    if (!urgent) {
      return offered;
    }
    Set<String> skipped =
        machine.dispensableAmong(
            offered.items().stream().map(CheckpointManifest.Item::name).toList());
    Set<String> held =
        stored.items().stream().map(CheckpointManifest.Item::digest).collect(Collectors.toSet());
    return offered.with(
        offered.items().stream()
            .filter(it -> !skipped.contains(it.name()) || held.contains(it.digest()))
            .toList());
  }

  /// Has the state machine make a whole checkpoint of the files that were copied.
  private CheckpointManifest withoutSkipped(Path files, CheckpointManifest copied)
      throws IOException {
    Set<String> replaced = machine.forgetAbsent(files);
    var items = new ArrayList<CheckpointManifest.Item>();
    for (CheckpointManifest.Item item : copied.items()) {
      Path file = files.resolve(item.name());
      items.add(replaced.contains(item.name()) ? Checkpoint.describeNew(file, machine) : item);
    }
    return copied.with(items);
  }

  /// A file of one piece costs a round trip and a sync, and little work. So these are fetched side
  /// by side, and do not give way to other work.
  private void downloadSmallFiles(CheckpointManifest manifest, Set<String> heldDigests)
      throws IOException, InterruptedException {
    var byDigest = new LinkedHashMap<String, Callable<Path>>();
    for (CheckpointManifest.Item item : manifest.items()) {
      if (item.bytes() <= CatchUpSource.PIECE_BYTES && !heldDigests.contains(item.digest())) {
        byDigest.put(
            item.digest(),
            () -> download(item, new PieceStream(transfers, group, source), () -> {}));
      }
    }
    Threads.runAll("copy-" + group, SMALL_FILES_AT_ONCE, IOException.class, byDigest.values());
  }

  /// The copy itself is read, so this needs no answer from a source that does not run.
  private void requireKeepsVersion(Path files, LogPosition position) throws IOException {
    AppliedVersion held = stored.heldVersion(machine);
    if (!held.initial()
        && held.isExcludedBy(
            new AppliedVersion(position, machine.latestIn(files, held.version())))) {
      throw new SourceException(
          "its version %d differs from that of %s".formatted(held.version(), source));
    }
  }

  /// Empty if the source is silent, or of a version that does not know the call.
  private <Q, R> Optional<R> tryAsk(ReplicationMethod<Q, R> call, Q request) {
    try {
      return Optional.of(peerClient.call(source, call, request, Timing.Raft.SMALL_CALL));
    } catch (IOException silent) {
      return Optional.empty();
    }
  }

  /// Lets an older checkpoint replace a damaged one with the log kept: copies the entries between
  /// the two. They join the log only once they have led to the damaged checkpoint's own entry,
  /// which proves that they are committed.
  private void extendLogBackTo(LogPosition start) throws IOException, InterruptedException {
    Path staging = stored.replicaDir().incoming().resolve("log");
    DurableFiles.deleteTree(staging);
    var copied = new StoredLog(Files.createDirectories(staging), start);
    LogPosition own = stored.checkpointPosition();
    if (!copyEntries(copied, start, own) || !copied.contains(own)) {
      throw new SourceException("the log of %s does not reach entry %s".formatted(source, own));
    }
    copied.truncateFrom(stored.log().firstIndex());
    stored.prependLog(LogFile.all(staging));
  }

  /// The file is `DIGEST.partial` while it grows, and an interrupted attempt is resumed. It is
  /// `DIGEST.syncing` during its one sync, and never taken up again from there, since a second sync
  /// would hide a failure of the first. Only a synced and verified file is named `DIGEST`.
  private Path download(CheckpointManifest.Item item, PieceStream pieces, Runnable beforePiece)
      throws IOException, InterruptedException {
    Path file = stored.replicaDir().incoming().resolve(item.digest());
    if (item.describes(file)) {
      return file;
    }
    Path partial = file.resolveSibling(item.digest() + ".partial");
    Path syncing = file.resolveSibling(item.digest() + ".syncing");
    Files.deleteIfExists(syncing);
    try (var out =
        FileChannel.open(partial, StandardOpenOption.CREATE, StandardOpenOption.APPEND)) {
      pieces.copy(
          offset ->
              ask(
                      ReplicationMethod.FILE,
                      new ReplicationMethod.FileRange(group, item.digest(), offset))
                  .getValue(),
          out.size(),
          item.bytes(),
          Channels.newOutputStream(out),
          beforePiece);
      Files.move(partial, syncing, StandardCopyOption.ATOMIC_MOVE);
      out.force(true);
    }
    item.verify(syncing, _ -> {});
    return Files.move(syncing, file, StandardCopyOption.ATOMIC_MOVE);
  }

  private <Q, R> R ask(ReplicationMethod<Q, R> call, Q request) throws SourceException {
    askedAtNanos = System.nanoTime();
    try {
      return peerClient.call(source, call, request, Timing.Raft.BULK_CALL);
    } catch (IOException e) {
      throw new SourceException(e);
    }
  }
}
