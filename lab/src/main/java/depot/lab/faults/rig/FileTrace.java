package depot.lab.faults.rig;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/// Every change that a node has made to its disk, and every sync, as `hardware.c` records them.
///
/// ```
/// kind:8 inode:8 offset:8 length:8 bytes
/// ```
///
/// | Kind | | Offset | Bytes |
/// |---|---|---|---|
/// | `C`, `D` | A new file, or directory | | Its path |
/// | `L`, `R` | A link, or a rename | | The old path, a line feed, and the new |
/// | `U` | A removal | | The path |
/// | `W` | A write | In the file | What was written |
/// | `T` | A change of size | The new size | |
/// | `S` | A completed sync | The trace's length when it began | |
public record FileTrace(Path file) {
  private static final int HEADER_BYTES = 4 * Long.BYTES;

  /// @param position where the record begins in the trace
  public record Operation(long position, char kind, long inode, long offset, byte[] bytes) {
    public List<Path> paths() {
      return new String(bytes, UTF_8).lines().map(Path::of).toList();
    }
  }

  /// The position of the next record.
  public long position() throws IOException {
    return Files.size(file);
  }

  /// Records the whole content of a file that the test has damaged, while the node is stopped.
  public void recordDamage(Path damaged) throws IOException {
    append('W', FileTrees.inode(damaged), 0, Files.readAllBytes(damaged));
    append('S', FileTrees.inode(damaged), position(), new byte[0]);
  }

  public List<Operation> operations() throws IOException {
    var trace = ByteBuffer.wrap(Files.readAllBytes(file)).order(ByteOrder.nativeOrder());
    var operations = new ArrayList<Operation>();
    while (trace.hasRemaining()) {
      var operation =
          new Operation(
              trace.position(),
              (char) trace.getLong(),
              trace.getLong(),
              trace.getLong(),
              new byte[(int) trace.getLong()]);
      trace.get(operation.bytes);
      operations.add(operation);
    }
    return operations;
  }

  private void append(char kind, long inode, long offset, byte[] bytes) throws IOException {
    var record = new byte[HEADER_BYTES + bytes.length];
    ByteBuffer.wrap(record)
        .order(ByteOrder.nativeOrder())
        .putLong(kind)
        .putLong(inode)
        .putLong(offset)
        .putLong(bytes.length)
        .put(bytes);
    Files.write(file, record, APPEND);
  }
}
