package depot.store;

import java.io.IOException;
import java.nio.ByteBuffer;

/// Consecutive bytes of one file of a [PartitionImage].
///
/// @param fileBytes the length of the whole file
public record ImageChunk(String file, long fileBytes, long offset, ByteBuffer bytes) {
  public static final int MAX_BYTES = 1 << 20;

  public interface Receiver {
    /// Returns how much of the chunk's file it has.
    long stage(ImageChunk chunk) throws IOException, InterruptedException;
  }

  /// Sends a file from wherever the receiver says that an earlier transfer stopped.
  public static void send(String file, long fileBytes, RunChanges.Bytes content, Receiver receiver)
      throws IOException, InterruptedException {
    // It stays at one offset only if it has another, shorter file of this name. The check of the
    // image finds that.
    for (long offset = 0, last = -1; offset < fileBytes && offset != last; ) {
      byte[] bytes = content.read(offset, (int) Math.min(MAX_BYTES, fileBytes - offset));
      last = offset;
      offset = receiver.stage(new ImageChunk(file, fileBytes, offset, ByteBuffer.wrap(bytes)));
    }
  }

  public ImageChunk {
    if (!file.equals(PartitionImage.MANIFEST)
        && !file.matches("\\d{1,19}-\\d{1,19}\\.[a-z]{1,16}")) {
      throw new IllegalArgumentException("'%s' is not a file of a partition".formatted(file));
    }
    if (offset < 0
        || fileBytes < offset
        || !bytes.hasRemaining()
        || bytes.remaining() > fileBytes - offset) {
      throw new IllegalArgumentException(
          "%s bytes at %s are not a part of %s bytes"
              .formatted(bytes.remaining(), offset, fileBytes));
    }
  }
}
