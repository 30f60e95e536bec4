package depot.store;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import depot.index.DamagedSegmentException;
import depot.load.Load;
import depot.load.LoadManifest;
import depot.plan.ShardId;
import depot.shard.ShardState;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;

/// The files of a [PartitionImage] that a restore has brought through the log so far. Not
/// thread-safe; [PartitionStore] guards it.
///
/// A checkpoint may hold only files that never change. So it gets a link to each whole file, and
/// copies of the *pieces* by which the others have grown from one checkpoint to the next:
///
/// ```
/// staged_NAME                 a whole file, which has checksums of its own
/// staged_NAME_OFFSET_CRC      a piece; the offset has 19 digits, so names sort by it
/// ```
final class StagedImage {
  private static final String PREFIX = "staged_";

  /// The copies of whole files are worth a checkpoint from this size.
  private static final long MIN_FREED_BYTES = 4 << 20;

  private static final class GrowingFile {
    final List<Path> pieces = new ArrayList<>();
    long bytesInPieces;

    /// Of the bytes after the pieces.
    final CRC32C checksum = new CRC32C();
  }

  /// What has been found of the files as they are now. For any thread.
  static final class Check {
    private volatile Optional<ShardState> passed = Optional.empty();

    Optional<ShardState> passed() {
      return passed;
    }

    void pass(ShardState state) {
      passed = Optional.of(state);
    }
  }

  private Check check = new Check();

  /// Of the files that have become whole since the last checkpoint.
  private long newWholeBytes;

  private final Path directory;
  private final SortedSet<String> whole = new TreeSet<>();
  private final SortedMap<String, GrowingFile> growing = new TreeMap<>();

  /// @param directory is made once there is a file to put in it
  StagedImage(Path directory, Path checkpoint) throws IOException {
    this.directory = directory;
    for (Path file : DurableFiles.list(checkpoint)) {
      if (isStaged(file)) {
        Files.createDirectories(directory);
        reopen(file);
      }
    }
  }

  private void reopen(Path file) throws IOException {
    String name = fields(file).get(1);
    if (!isPiece(file)) {
      Files.createLink(directory.resolve(name), file);
      whole.add(name);
      return;
    }
    try (OutputStream out = Files.newOutputStream(directory.resolve(name), CREATE, APPEND)) {
      copyPiece(file, out);
    }
    GrowingFile grown = growing.computeIfAbsent(name, _ -> new GrowingFile());
    grown.pieces.add(Files.createLink(directory.resolve(DurableFiles.name(file)), file));
    grown.bytesInPieces += Files.size(file);
  }

  private static boolean isStaged(Path file) {
    return DurableFiles.name(file).startsWith(PREFIX);
  }

  static boolean isPiece(Path file) {
    return isStaged(file) && fields(file).size() > 2;
  }

  /// @throws DamagedSegmentException if it fails its checksum
  static void copyPiece(Path piece, OutputStream out) throws IOException {
    var checksum = new CRC32C();
    Files.copy(piece, new CheckedOutputStream(out, checksum));
    if (!Long.toHexString(checksum.getValue()).equals(fields(piece).getLast())) {
      throw new DamagedSegmentException(piece + " fails its checksum");
    }
  }

  private static List<String> fields(Path file) {
    return List.of(DurableFiles.name(file).split("_", -1));
  }

  /// Adds a chunk if it is the next of its file, and returns how long that file is now.
  long append(ImageChunk chunk) throws IOException {
    Path file = directory.resolve(chunk.file());
    boolean isWhole = whole.contains(chunk.file());
    long length = isWhole || growing.containsKey(chunk.file()) ? Files.size(file) : 0;
    if (isWhole || chunk.offset() != length) {
      return length;
    }
    Files.createDirectories(directory);
    try (var channel = FileChannel.open(file, CREATE, APPEND)) {
      for (ByteBuffer bytes = chunk.bytes().duplicate(); bytes.hasRemaining(); ) {
        length += channel.write(bytes);
      }
    }
    GrowingFile grown = growing.computeIfAbsent(chunk.file(), _ -> new GrowingFile());
    grown.checksum.update(chunk.bytes().duplicate());
    if (length == chunk.fileBytes()) {
      growing.remove(chunk.file());
      whole.add(chunk.file());
      newWholeBytes += length;
      for (Path piece : grown.pieces) {
        Files.delete(piece);
      }
    }
    return length;
  }

  /// Whether the last checkpoint and the log hold much that a new checkpoint would only link to.
  boolean isHeldTwice() {
    return newWholeBytes >= MIN_FREED_BYTES;
  }

  void checkpoint(Path checkpoint) throws IOException {
    newWholeBytes = 0;
    for (String name : whole) {
      Files.createLink(checkpoint.resolve(PREFIX + name), directory.resolve(name));
    }
    for (Map.Entry<String, GrowingFile> file : growing.entrySet()) {
      cutPiece(file.getKey(), file.getValue());
      for (Path piece : file.getValue().pieces) {
        Files.createLink(checkpoint.resolve(DurableFiles.name(piece)), piece);
      }
    }
  }

  private void cutPiece(String name, GrowingFile grown) throws IOException {
    Path file = directory.resolve(name);
    if (Files.size(file) > grown.bytesInPieces) {
      Path piece =
          directory.resolve(
              "%s%s_%019d_%x"
                  .formatted(PREFIX, name, grown.bytesInPieces, grown.checksum.getValue()));
      try (InputStream in = Files.newInputStream(file)) {
        in.skipNBytes(grown.bytesInPieces);
        grown.bytesInPieces += Files.copy(in, piece);
      }
      grown.pieces.add(piece);
      grown.checksum.reset();
    }
  }

  Check check() {
    return check;
  }

  /// Returns a checkpoint of the image, with one more load. That stays open in a sealed root, whose
  /// children have yet to be installed.
  ///
  /// @throws RefusedException if a file is not whole
  Path assemble(ShardId shard, LoadManifest restore) throws IOException {
    requireWhole(List.of(PartitionImage.MANIFEST));
    StoreManifest manifest = StoreManifest.read(shard, directory);
    requireWhole(manifest.runs());
    Path assembled = Files.createTempDirectory(directory, "assembled");
    for (String run : new TreeSet<>(manifest.runs())) {
      Files.createLink(assembled.resolve(run), directory.resolve(run));
    }
    Load.State state =
        shard.isRoot() && manifest.state().isSealed() ? Load.State.OPEN : Load.State.COMPLETE;
    var own = new Load(shard.partition(), restore, state, restore.rows(), new LinkedHashMap<>());
    List<Load> loads = Stream.concat(manifest.loads().stream(), Stream.of(own)).toList();
    Files.write(
        assembled.resolve(PartitionImage.MANIFEST),
        manifest.withOnly(manifest.runs(), loads).encode());
    return assembled;
  }

  private void requireWhole(List<String> files) {
    if (!whole.containsAll(files)) {
      throw new RefusedException("some of the backup's files %s have not arrived".formatted(files));
    }
  }

  void clear() throws IOException {
    check = new Check();
    whole.clear();
    growing.clear();
    DurableFiles.deleteTree(directory);
  }
}
