package depot.cluster.replication;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;

/// Serves a replica's log and checkpoints to a peer that is [catching up][CatchUp]. It reads the
/// files, so it works alike whether or not Ratis is running them; a read that loses a race with a
/// rename fails, and is asked for again.
final class Donor {
  private static final int PIECE_BYTES = 1 << 20;
  private static final long LOAN_NANOS = Duration.ofSeconds(5).toNanos();

  private final Home home;
  private volatile long lentAtNanos = System.nanoTime() - LOAN_NANOS;

  /// By digest: the files of the manifests that have been lent lately.
  private final Map<String, Path> offered = new ConcurrentHashMap<>();

  Donor(Home home) {
    this.home = home;
  }

  /// Whether a copy is under way, for which old checkpoints and entries should be kept.
  boolean lending() {
    return System.nanoTime() - lentAtNanos < LOAN_NANOS;
  }

  Manifest manifest() throws IOException {
    if (!lending()) {
      offered.clear();
    }
    lentAtNanos = System.nanoTime();
    Checkpoint checkpoint =
        Checkpoint.latest(home.directory()).orElseThrow(() -> new IOException("no checkpoint"));
    Manifest manifest = checkpoint.manifest();
    manifest.items().forEach(item -> offered.put(item.digest(), checkpoint.file(item)));
    return manifest;
  }

  ByteString piece(String digest, long offset) throws IOException {
    lentAtNanos = System.nanoTime();
    Path file = offered.get(digest);
    if (file == null) {
      throw new IOException("no file with digest " + digest);
    }
    try (InputStream in = Files.newInputStream(file)) {
      in.skipNBytes(offset);
      return UnsafeByteOperations.unsafeWrap(in.readNBytes(PIECE_BYTES));
    }
  }

  /// About how many bytes of log the latest checkpoint would spare a replica at `position`.
  long backlogAfter(Position position) throws IOException {
    long covered = Checkpoint.latest(home.directory()).map(it -> it.position().index()).orElse(0L);
    return LogFile.all(home.log()).stream()
        .filter(file -> position.index() < file.first() && file.first() <= covered)
        .mapToLong(file -> file.path().toFile().length())
        .sum();
  }

  /// The entries that follow `position` in one file.
  ///
  /// @throws Refusal if this log doesn't hold `position`
  List<LogEntryProto> entriesAfter(Position position) throws IOException {
    lentAtNanos = System.nanoTime();
    List<LogFile> files = LogFile.all(home.log());
    List<LogEntryProto> entries = entriesOfFileWith(position.index() + 1, files);
    // The predecessor is read last, so that a truncation in between can't go unnoticed.
    if (!holds(position, entries)
        && !isCheckpoint(position, files)
        && !holds(position, entriesOfFileWith(position.index(), files))) {
      throw new Refusal("no entry at " + position);
    }
    return entries.stream().filter(entry -> entry.getIndex() > position.index()).toList();
  }

  private static List<LogEntryProto> entriesOfFileWith(long index, List<LogFile> files)
      throws IOException {
    for (LogFile file : files.reversed()) {
      if (file.first() <= index) {
        return file.read().entries();
      }
    }
    return List.of();
  }

  private static boolean holds(Position position, List<LogEntryProto> entries) {
    return entries.stream().map(Position::of).anyMatch(position::equals);
  }

  /// Whether the log goes on from a checkpoint at `position`.
  private boolean isCheckpoint(Position position, List<LogFile> files) throws IOException {
    return (files.isEmpty() || files.getFirst().first() <= position.index() + 1)
        && Checkpoint.all(home.directory()).stream().anyMatch(c -> c.position().equals(position));
  }
}
