package depot.lab.faults.rig;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/// What a stopped node wrote but never synced, from the notes that `hardware.c` keeps.
///
/// ```
/// names-0   pairs of paths, each ended by a zero byte: moving the first to the second undoes one
///           creation, removal or renaming
/// inode-N   for each write: the size before, an offset, the number of bytes overwritten, the
///           time, the write's length, and the bytes overwritten. A size of -1 instead marks a
///           sync of all before that time, and -2 a failed sync
/// failed-N  a link to a file whose sync has failed
/// ```
final class UnsyncedWrites {
  private static final int SECTOR_BYTES = 512;

  private static final long FAILED_SYNC = -2;

  private record Write(
      long sizeBefore, long offset, byte[] bytesBefore, long atNanos, long length) {}

  /// @param pending the writes that no sync has covered yet
  /// @param dropped by offset, what the disk holds in place of bytes that a failed sync dropped
  private record FileNotes(List<Write> pending, NavigableMap<Long, Byte> dropped) {}

  private final Path notes;
  private final Path disk;

  UnsyncedWrites(Path notes, Path disk) throws IOException {
    this.notes = Files.createDirectories(notes);
    this.disk = disk;
  }

  /// Keeps all unsynced writes.
  void keep() throws IOException {
    FileTrees.empty(notes);
  }

  /// Loses all unsynced writes.
  void loseAll() throws IOException {
    undoNames(moves(), 0);
    for (Path file : FileTrees.files(disk)) {
      FileNotes noted = takeNotes(file);
      undoWrites(file, noted.pending, 0, 0);
      loseDropped(file, noted);
    }
    keep();
  }

  /// Keeps the changes of names up to a random point; and of each file, the writes up to a random
  /// point, with the first sectors of the next.
  void loseSome(RandomGenerator random) throws IOException {
    List<Path> moves = moves();
    undoNames(moves, 2 * random.nextInt(moves.size() / 2 + 1));
    for (Path file : FileTrees.files(disk)) {
      FileNotes noted = takeNotes(file);
      undoWrites(file, noted.pending, random.nextInt(noted.pending.size() + 1), random.nextInt(3));
      loseDropped(file, noted);
    }
    keep();
  }

  private List<Path> moves() throws IOException {
    String text = new String(take("names-0"), UTF_8);
    var paths = new ArrayList<Path>();
    for (int from = 0, end; (end = text.indexOf(0, from)) >= 0; from = end + 1) {
      paths.add(Path.of(text.substring(from, end)));
    }
    return paths.subList(0, paths.size() / 2 * 2);
  }

  /// A note is written before its change, which may have failed or never happened. In that case the
  /// move is skipped.
  private static void undoNames(List<Path> moves, int kept) throws IOException {
    for (int i = moves.size() - 2; i >= kept; i -= 2) {
      if (Files.exists(moves.get(i)) && !Files.exists(moves.get(i + 1))) {
        Files.move(moves.get(i), moves.get(i + 1));
      }
    }
  }

  /// Replaces the bytes that are only in the page cache, because their sync failed, by what the
  /// disk holds there. Returns whether that changed any.
  boolean revertDropped(Path file, byte[] content) throws IOException {
    long inode = FileTrees.inode(file);
    return Files.exists(notes.resolve("failed-" + inode))
        && revert(parse(Files.readAllBytes(notes.resolve("inode-" + inode))), content);
  }

  private static boolean revert(FileNotes noted, byte[] content) {
    boolean changed = false;
    for (var dropped : noted.dropped.headMap((long) content.length).entrySet()) {
      changed |= content[dropped.getKey().intValue()] != dropped.getValue();
      content[dropped.getKey().intValue()] = dropped.getValue();
    }
    return changed;
  }

  private static void loseDropped(Path file, FileNotes noted) throws IOException {
    if (!noted.dropped.isEmpty()) {
      byte[] content = Files.readAllBytes(file);
      revert(noted, content);
      Files.write(file, content);
    }
  }

  private FileNotes takeNotes(Path file) throws IOException {
    return parse(take("inode-" + FileTrees.inode(file)));
  }

  private static FileNotes parse(byte[] note) {
    var bytes = ByteBuffer.wrap(note).order(ByteOrder.nativeOrder());
    var noted = new FileNotes(new ArrayList<>(), new TreeMap<>());
    while (bytes.remaining() >= 5 * Long.BYTES) {
      var write =
          new Write(
              bytes.getLong(),
              bytes.getLong(),
              new byte[(int) bytes.getLong()],
              bytes.getLong(),
              bytes.getLong());
      if (bytes.remaining() < write.bytesBefore.length) {
        break;
      }
      bytes.get(write.bytesBefore);
      if (write.sizeBefore >= 0) {
        noted.pending.add(write);
        continue;
      }
      while (!noted.pending.isEmpty() && noted.pending.getFirst().atNanos < write.atNanos) {
        Write covered = noted.pending.removeFirst();
        if (write.sizeBefore == FAILED_SYNC) {
          for (int i = 0; i < covered.length; i++) {
            byte before = i < covered.bytesBefore.length ? covered.bytesBefore[i] : 0;
            noted.dropped.putIfAbsent(covered.offset + i, before);
          }
        } else {
          noted.dropped.subMap(covered.offset, covered.offset + covered.length).clear();
        }
      }
    }
    return noted;
  }

  private static void undoWrites(Path path, List<Write> writes, int kept, int sectorsKept)
      throws IOException {
    for (int i = writes.size() - 1; i >= kept; i--) {
      Write write = writes.get(i);
      try (var file = new RandomAccessFile(path.toFile(), "rw")) {
        boolean torn = i == kept && sectorsKept > 0 && file.length() >= write.sizeBefore;
        long tear =
            torn ? (write.offset / SECTOR_BYTES + sectorsKept) * SECTOR_BYTES : write.offset;
        int skipped = (int) Math.min(tear - write.offset, write.bytesBefore.length);
        long size = Math.max(write.sizeBefore, torn ? Math.min(tear, file.length()) : 0);
        file.seek(write.offset + skipped);
        file.write(write.bytesBefore, skipped, write.bytesBefore.length - skipped);
        file.setLength(size);
      }
    }
  }

  /// Deletes the note, so that a file with two names is not undone twice.
  private byte[] take(String name) throws IOException {
    Path note = notes.resolve(name);
    byte[] bytes = Files.exists(note) ? Files.readAllBytes(note) : new byte[0];
    Files.deleteIfExists(note);
    return bytes;
  }
}
