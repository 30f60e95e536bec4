package depot.cluster.replication;

import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.stream.Collectors;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;

/// Brings a stopped replica's disk up to a peer's: the missing entries if the peer still has them
/// and they are few, else its checkpoint first. The peer needn't lead, or even run.
///
/// This is safe without a leader because a log that is ahead in Raft's order holds every committed
/// entry of one that is behind. No step removes a committed entry from a sound disk, so a crash in
/// the middle loses nothing.
final class CatchUp {
  private static final Duration PATIENCE = Duration.ofSeconds(10);

  /// A leader reports entries that reach its files only with the next sync.
  private static final Duration FLUSH_WAIT = Duration.ofMillis(20);

  private static final int MAX_FLUSH_WAITS = 50;
  private static final int MAX_CHECKPOINTS = 3;

  private final Dialer dialer;
  private final Semaphore transfers;
  private final StoredReplica stored;
  private final String donor;
  private final String group;

  /// @param transfers bounds the node's pieces in flight, and so their memory
  CatchUp(Dialer dialer, Semaphore transfers, StoredReplica stored, String donor) {
    this.dialer = dialer;
    this.transfers = transfers;
    this.stored = stored;
    this.donor = donor;
    this.group = stored.home().group();
  }

  void reach(Position target) throws IOException, InterruptedException {
    if (!stored.whole() || checkpointIsCheaper()) {
      copyCheckpoint();
    }
    // The first attempt fails if this log's tail was never committed; the second if the donor's
    // log is trimmed beyond this checkpoint.
    for (int copied = 0;
        !copyEntries(stored.log().last(), target)
            && !copyEntries(stored.checkpointPosition(), target);
        copied++) {
      if (copied == MAX_CHECKPOINTS) {
        throw new IOException(donor + " trims its log faster than it can be copied");
      }
      copyCheckpoint();
    }
  }

  /// A long log may not fit on the disk, and would have to be replayed as well.
  private boolean checkpointIsCheaper() throws IOException {
    var gap = new Call.EntriesAfter(group, stored.log().last());
    long backlog = dialer.call(donor, Call.BACKLOG, gap, PATIENCE);
    if (backlog < Trimmer.BUSY_BYTES) {
      return false;
    }
    Set<String> held =
        stored.items().stream().map(Manifest.Item::digest).collect(Collectors.toSet());
    return backlog
        > dialer.call(donor, Call.MANIFEST, group, PATIENCE).items().stream()
            .filter(item -> !held.contains(item.digest()))
            .mapToLong(Manifest.Item::bytes)
            .sum();
  }

  /// @return false if the donor's log doesn't continue from `start`
  private boolean copyEntries(Position start, Position target)
      throws IOException, InterruptedException {
    int waits = 0;
    for (Position at = start; stored.log().last().precedes(target); ) {
      transfers.acquire();
      try {
        List<LogEntryProto> entries = fetchEntries(at);
        stored.log().merge(entries);
        if (!entries.isEmpty()) {
          at = Position.of(entries.getLast());
          continue;
        }
      } catch (Refusal e) {
        return false;
      } finally {
        transfers.release();
      }
      if (++waits > MAX_FLUSH_WAITS) {
        throw new IOException(
            "%s has no entry after %s, yet named %s".formatted(donor, at, target));
      }
      Thread.sleep(FLUSH_WAIT);
    }
    return true;
  }

  private List<LogEntryProto> fetchEntries(Position after) throws IOException {
    AppendEntriesRequestProto reply =
        dialer.call(donor, Call.ENTRIES, new Call.EntriesAfter(group, after), PATIENCE);
    Position donorLast = Position.of(TermIndex.valueOf(reply.getPreviousLog()));
    if (!stored.log().last().precedes(donorLast)) {
      throw new IOException("%s has fallen back to %s".formatted(donor, donorLast));
    }
    return reply.getEntriesList();
  }

  private void copyCheckpoint() throws IOException, InterruptedException {
    Manifest manifest = dialer.call(donor, Call.MANIFEST, group, PATIENCE);
    if (stored.whole() && !stored.checkpointPosition().precedes(manifest.position())) {
      throw new IOException(donor + " has neither the entries nor a newer checkpoint");
    }
    Path incoming = Files.createDirectories(stored.home().incoming());
    var local = new HashMap<String, Path>();
    stored.items().forEach(i -> local.put(i.digest(), stored.checkpoint().orElseThrow().file(i)));
    Path files = Checkpoint.begin(stored.home().directory());
    for (Manifest.Item item : manifest.items()) {
      Path source = local.get(item.digest());
      if (source == null || !item.describes(source)) {
        source = incoming.resolve(item.digest());
        download(item, source);
      }
      Files.createLink(files.resolve(item.name()), source);
    }
    stored.install(manifest);
  }

  /// What an interrupted attempt left in `file` is kept.
  private void download(Manifest.Item item, Path file) throws IOException, InterruptedException {
    if (Files.exists(file) && Files.size(file) >= item.bytes() && !item.describes(file)) {
      Files.delete(file);
    }
    try (var out = FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.APPEND)) {
      while (out.size() < item.bytes()) {
        appendPiece(new Call.FileRange(group, item.digest(), out.size()), out);
      }
      out.force(true);
    }
    if (!item.describes(file)) {
      Files.delete(file);
      throw new IOException("%s from %s fails its checksum".formatted(item.name(), donor));
    }
  }

  private void appendPiece(Call.FileRange range, FileChannel out)
      throws IOException, InterruptedException {
    transfers.acquire();
    try {
      ByteString piece = dialer.call(donor, Call.FILE, range, PATIENCE).getValue();
      if (piece.isEmpty()) {
        throw new IOException("%s has nothing at %s".formatted(donor, range));
      }
      piece.newInput().transferTo(Channels.newOutputStream(out));
    } finally {
      transfers.release();
    }
  }
}
