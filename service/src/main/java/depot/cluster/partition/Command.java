package depot.cluster.partition;

import depot.cluster.catalog.FormatLevels;
import depot.store.Digest;
import depot.store.Part;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.Stream;

/// An entry of a partition's log. Each kind may be applied any number of times. Big-endian:
///
/// ```
/// command = format:1 partition:4 ('P' | 'F' marks | 'S' part marks block)    block: see DropBlock
/// marks   = count:1 digest:16*
/// ```
sealed interface Command {
  byte FORMAT = 2;
  int HEADER_BYTES = 6;

  int partition();

  byte[] encode();

  /// The [format level][FormatLevels] that introduced it. It is not appended below that level.
  default int formatLevel() {
    return FormatLevels.FIRST;
  }

  /// Changes no drop. Its answer is the version at its place in the log.
  record Pin(int partition) implements Command {
    @Override
    public byte[] encode() {
      return header(partition, 'P', 0).array();
    }
  }

  /// Changes nothing. Its answer is the first version whose batch carried any of the marks, or 0.
  record Find(int partition, List<Digest> marks) implements Command {
    @Override
    public byte[] encode() {
      return withMarks(header(partition, 'F', bytesOf(marks)), marks).array();
    }
  }

  /// Saves a batch, or a part of one.
  record Save(int partition, Part part, List<Digest> marks, ByteBuffer block) implements Command {
    @Override
    public byte[] encode() {
      ByteBuffer bytes = header(partition, 'S', Part.BYTES + bytesOf(marks) + block.remaining());
      part.write(bytes);
      return withMarks(bytes, marks).put(block.duplicate()).array();
    }
  }

  /// Reads a command without copying its drops.
  ///
  /// @throws IllegalArgumentException if the bytes are not one
  static Command decode(byte[] command) {
    var bytes = ByteBuffer.wrap(command);
    try {
      byte format = bytes.get();
      int partition = bytes.getInt();
      byte kind = bytes.get();
      if (format != FORMAT || (kind != 'P' && kind != 'F' && kind != 'S')) {
        throw new IllegalArgumentException(
            "a command of format %s and kind %s".formatted(format, kind));
      }
      Command decoded =
          switch (kind) {
            case 'P' -> new Pin(partition);
            case 'F' -> new Find(partition, readMarks(bytes));
            default -> new Save(partition, Part.read(bytes), readMarks(bytes), bytes);
          };
      if (!(decoded instanceof Save) && bytes.hasRemaining()) {
        throw new IllegalArgumentException(
            "%s unknown bytes after a command of kind %s".formatted(bytes.remaining(), kind));
      }
      return decoded;
    } catch (BufferUnderflowException e) {
      throw new IllegalArgumentException("a command of only %s bytes".formatted(command.length), e);
    }
  }

  private static ByteBuffer header(int partition, char kind, int moreBytes) {
    return ByteBuffer.allocate(HEADER_BYTES + moreBytes)
        .put(FORMAT)
        .putInt(partition)
        .put((byte) kind);
  }

  private static int bytesOf(List<Digest> marks) {
    return 1 + marks.size() * Digest.BYTES;
  }

  private static ByteBuffer withMarks(ByteBuffer bytes, List<Digest> marks) {
    bytes.put((byte) marks.size());
    marks.forEach(mark -> mark.write(bytes));
    return bytes;
  }

  private static List<Digest> readMarks(ByteBuffer bytes) {
    return Stream.generate(() -> Digest.read(bytes))
        .limit(Byte.toUnsignedInt(bytes.get()))
        .toList();
  }
}
