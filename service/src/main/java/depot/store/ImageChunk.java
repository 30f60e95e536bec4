package depot.store;

import java.nio.ByteBuffer;

/// Consecutive bytes of one file of a [PartitionImage].
///
/// @param fileBytes the length of the whole file
public record ImageChunk(String file, long fileBytes, long offset, ByteBuffer bytes) {
  public static final int MAX_BYTES = 1 << 20;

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
