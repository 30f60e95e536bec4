package depot.store;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedByInterruptException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.CancellationException;
import java.util.function.ObjIntConsumer;

/// Reads a file from the disk itself. The page cache may hold good bytes that the disk has lost,
/// until the next restart of the machine. A file system without direct reads is read as usual.
public final class UncachedFile {
  /// A multiple of the block size of local file systems, which direct reads must be aligned to.
  private static final int PIECE_BYTES = 256 << 10;

  private static final OpenOption DIRECT = directOption();

  private UncachedFile() {}

  /// To name the class would be a warning, which cannot be suppressed.
  private static OpenOption directOption() {
    try {
      Class<?> options = Class.forName("com.sun.nio.file.ExtendedOpenOption");
      return (OpenOption) options.getField("DIRECT").get(null);
    } catch (ReflectiveOperationException notInThisRuntime) {
      return StandardOpenOption.READ;
    }
  }

  public static byte[] readAllBytes(Path file) throws IOException {
    var all = new ByteArrayOutputStream();
    read(file, (piece, length) -> all.write(piece, 0, length));
    return all.toByteArray();
  }

  /// @param pieces is given each piece in turn, with its length. It must not keep the array
  /// @throws CancellationException if the thread is interrupted, which says nothing of the file
  public static void read(Path file, ObjIntConsumer<byte[]> pieces) throws IOException {
    var piece = new byte[PIECE_BYTES];
    if (!readDirectly(file, piece, pieces)) {
      try (var in = Files.newInputStream(file)) {
        for (int length; (length = in.read(piece)) >= 0; ) {
          pieces.accept(piece, length);
        }
      }
    }
  }

  /// @return false if the file system refuses, and nothing has been read
  private static boolean readDirectly(Path file, byte[] piece, ObjIntConsumer<byte[]> pieces)
      throws IOException {
    FileChannel in;
    try {
      in = FileChannel.open(file, StandardOpenOption.READ, DIRECT);
    } catch (IOException | UnsupportedOperationException refusedOrMissing) {
      return false;
    }
    boolean begun = false;
    try (in;
        var memory = Arena.ofConfined()) {
      ByteBuffer buffer = memory.allocate(PIECE_BYTES, PIECE_BYTES).asByteBuffer();
      // A short read is the end of the file, and the next would not be aligned.
      for (int length = PIECE_BYTES; length == PIECE_BYTES; begun = true) {
        length = Math.max(0, in.read(buffer.clear()));
        buffer.get(0, piece, 0, length);
        pieces.accept(piece, length);
      }
      return true;
    } catch (ClosedByInterruptException e) {
      throw new CancellationException("interrupted while reading " + file);
    } catch (IOException e) {
      if (begun || !isRefusal(e)) {
        throw e;
      }
      return false;
    }
  }

  /// Java gives no error number. A bad sector must not be taken for a refusal.
  private static boolean isRefusal(IOException failure) {
    return String.valueOf(failure.getMessage())
        .matches("(?is).*(invalid argument|not supported|block size|alignment).*");
  }
}
