package depot.raft.recovery;

import depot.raft.storage.Checkpoint;
import depot.raft.storage.CheckpointManifest;
import depot.raft.storage.LogFile;
import depot.raft.storage.LogPosition;
import depot.raft.storage.ReplicaDirectory;
import depot.raft.transport.PeerRefusedException;
import depot.raft.transport.ReplicationMethod;
import depot.runtime.Timing;
import depot.store.Digest;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;

/// Serves a replica's log and checkpoints to a peer that is [catching up][CatchUp]. It reads the
/// files, so it works alike whether or not Ratis is running them; a read that loses a race with a
/// rename fails, and is asked for again.
///
/// Recovery rule 2: whatever is served is checked as it is read, and a failure is reported as
/// damage.
public final class CatchUpSource {
  static final int PIECE_BYTES = 1 << 20;

  /// As far as a piece can overtake others.
  private static final long MAX_UNHASHED_BYTES = (long) TransferLimit.MAX_READ_AHEAD * PIECE_BYTES;

  private record Offer(CheckpointManifest.Item item, Path file) {}

  private final ReplicaDirectory replicaDir;
  private final Consumer<String> onDamage;
  private volatile long servedAtNanos =
      System.nanoTime() - Timing.Checkpoints.START_AFTER_COPY.toNanos();

  /// By digest: the files of the manifests that have been served recently.
  private final Map<String, Offer> offered = new ConcurrentHashMap<>();

  /// By digest. A copy that is resumed after a pause has none, and is checked by the receiver
  /// alone.
  private final Map<String, RunningHash> hashes = new ConcurrentHashMap<>();

  /// Hashes a file as far as it has been served. Its pieces may be asked for in any order, and by
  /// several peers.
  private static final class RunningHash {
    private final MessageDigest hash = Digest.sha256();
    private long hashedBytes;
    private boolean complete;
    private boolean failed;

    synchronized boolean isComplete() {
      return complete;
    }

    /// Says whether the file may still be sound.
    synchronized boolean passes(Offer offer, long offset, byte[] piece) throws IOException {
      long end = offset + piece.length;
      if (end <= hashedBytes || offset - hashedBytes > MAX_UNHASHED_BYTES) {
        return !failed;
      }
      while (hashedBytes < end) {
        byte[] next = hashedBytes == offset ? piece : read(offer, hashedBytes);
        hash.update(next);
        hashedBytes += next.length;
      }
      complete = hashedBytes == offer.item.bytes();
      failed = complete && !HexFormat.of().formatHex(hash.digest()).equals(offer.item.digest());
      return !failed;
    }
  }

  public CatchUpSource(ReplicaDirectory replicaDir, Consumer<String> onDamage) {
    this.replicaDir = replicaDir;
    this.onDamage = onDamage;
  }

  /// Whether a copy is under way, for which old checkpoints and entries should be kept.
  public boolean isServingCopy() {
    return System.nanoTime() - servedAtNanos < Timing.Checkpoints.COPY_IDLE_TIMEOUT.toNanos();
  }

  /// Whether a peer may still be opening the files that it has copied.
  public boolean hasJustServedCopy() {
    return System.nanoTime() - servedAtNanos < Timing.Checkpoints.START_AFTER_COPY.toNanos();
  }

  public CheckpointManifest manifest() throws IOException {
    if (!isServingCopy()) {
      offered.clear();
      hashes.clear();
    }
    // A file may have been damaged since it was last served whole.
    hashes.values().removeIf(RunningHash::isComplete);
    servedAtNanos = System.nanoTime();
    Checkpoint checkpoint =
        Checkpoint.latest(replicaDir.directory())
            .orElseThrow(() -> new IOException("no checkpoint"));
    try {
      CheckpointManifest manifest = checkpoint.manifest();
      manifest.items().forEach(it -> offered.put(it.digest(), new Offer(it, checkpoint.file(it))));
      return manifest;
    } catch (IOException e) {
      throw reportAsDamage(e);
    }
  }

  /// The last piece of a file that fails its checksum is withheld.
  public ByteString piece(ReplicationMethod.FileRange range) throws IOException {
    servedAtNanos = System.nanoTime();
    Offer offer = offered.get(range.digest());
    if (offer == null || range.offset() < 0 || range.offset() >= offer.item.bytes()) {
      throw new IOException("nothing is offered at " + range);
    }
    try {
      byte[] piece = read(offer, range.offset());
      RunningHash hash = hashes.computeIfAbsent(range.digest(), _ -> new RunningHash());
      if (!hash.passes(offer, range.offset(), piece)) {
        throw new IOException("it fails its checksum");
      }
      return UnsafeByteOperations.unsafeWrap(piece);
    } catch (IOException e) {
      hashes.remove(range.digest());
      throw Files.exists(offer.file)
          ? reportAsDamage(new IOException(offer.file + ": " + e, e))
          : e;
    }
  }

  private static byte[] read(Offer offer, long offset) throws IOException {
    var piece = new byte[(int) Math.min(PIECE_BYTES, offer.item.bytes() - offset)];
    try (var in = new RandomAccessFile(offer.file.toFile(), "r")) {
      in.seek(offset);
      in.readFully(piece);
    }
    return piece;
  }

  /// A file that is gone may only have been trimmed.
  private IOException reportAsDamage(IOException failure) {
    if (!(failure instanceof NoSuchFileException)) {
      onDamage.accept(failure.getMessage());
    }
    return failure;
  }

  /// About how many bytes of log the latest checkpoint would spare a replica at `position`. To ask
  /// also keeps a copy alive.
  public long backlogAfter(LogPosition position) throws IOException {
    if (isServingCopy()) {
      servedAtNanos = System.nanoTime();
    }
    long covered =
        Checkpoint.latest(replicaDir.directory()).map(it -> it.position().index()).orElse(0L);
    return LogFile.all(replicaDir.log()).stream()
        .filter(file -> position.index() < file.first() && file.first() <= covered)
        .mapToLong(file -> file.path().toFile().length())
        .sum();
  }

  /// The entries that follow `position` in one file.
  ///
  /// @param inLog whether the replica's log holds an entry now. The files may also hold entries
  ///   that a leader has replaced, until a slow disk has truncated them
  /// @throws PeerRefusedException if this log doesn't hold `position`
  public List<LogEntryProto> entriesAfter(LogPosition position, Predicate<LogPosition> inLog)
      throws IOException {
    servedAtNanos = System.nanoTime();
    List<LogFile> files = LogFile.all(replicaDir.log());
    requireHeld(position, inLog, files);
    long next = position.index() + 1;
    Optional<Path> corrupt = Optional.empty();
    for (LogFile file : files) {
      if (file.first() <= next && next <= file.last()) {
        LogFile.Content content = file.read();
        List<LogEntryProto> entries =
            content.entries().stream()
                .skip(next - file.first())
                .takeWhile(entry -> inLog.test(LogPosition.of(entry)))
                .toList();
        if (!entries.isEmpty()) {
          // Asked again, so that a truncation meanwhile can't join two different logs.
          requireHeld(position, inLog, files);
          return entries;
        }
        // The open file may only seem so, when it is read during a write.
        if (content.corrupt() && !file.open() && Files.exists(file.path())) {
          corrupt = Optional.of(file.path());
        }
      }
    }
    if (corrupt.isPresent()) {
      throw reportAsDamage(new IOException(corrupt.get() + " is corrupt"));
    }
    return List.of();
  }

  private void requireHeld(LogPosition position, Predicate<LogPosition> inLog, List<LogFile> files)
      throws IOException {
    if (!inLog.test(position) && !isCheckpoint(position, files)) {
      throw new PeerRefusedException("no entry at " + position);
    }
  }

  /// Whether the log goes on from a checkpoint at `position`.
  private boolean isCheckpoint(LogPosition position, List<LogFile> files) throws IOException {
    return (files.isEmpty() || files.getFirst().first() <= position.index() + 1)
        && Checkpoint.all(replicaDir.directory()).stream()
            .anyMatch(c -> c.position().equals(position));
  }
}
