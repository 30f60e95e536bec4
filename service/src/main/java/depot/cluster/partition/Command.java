package depot.cluster.partition;

import depot.store.Part;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;

/// An entry of a partition's log. Either kind may be applied any number of times. Big-endian:
///
/// ```
/// command = format:1 partition:4 ('P' | 'S' part block)         block: see DropBlock
/// ```
sealed interface Command {
  byte FORMAT = 1;
  int HEADER_BYTES = 6;

  int partition();

  byte[] encode();

  /// Changes no drop. Its answer is the version at its place in the log.
  record Pin(int partition) implements Command {
    @Override
    public byte[] encode() {
      return ByteBuffer.allocate(HEADER_BYTES)
          .put(FORMAT)
          .putInt(partition)
          .put((byte) 'P')
          .array();
    }
  }

  /// Saves a batch, or a part of one.
  record Save(int partition, Part part, ByteBuffer block) implements Command {
    @Override
    public byte[] encode() {
      var bytes = ByteBuffer.allocate(HEADER_BYTES + Part.BYTES + block.remaining());
      bytes.put(FORMAT).putInt(partition).put((byte) 'S');
      part.write(bytes);
      return bytes.put(block.duplicate()).array();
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
      if (format != FORMAT || (kind != 'P' && kind != 'S')) {
        throw new IllegalArgumentException(
            "a command of format %s and kind %s".formatted(format, kind));
      }
      return kind == 'P' ? new Pin(partition) : new Save(partition, Part.read(bytes), bytes);
    } catch (BufferUnderflowException e) {
      throw new IllegalArgumentException("a command of only %s bytes".formatted(command.length), e);
    }
  }
}
