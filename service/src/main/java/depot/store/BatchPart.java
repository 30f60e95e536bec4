package depot.store;

import java.nio.ByteBuffer;

/// Names one of the pieces in which a batch arrives. Most batches have a single one.
public record BatchPart(BatchKey batch, int index, int count) {
  public static final int BYTES = BatchKey.BYTES + 2;
  public static final int MAX_PER_BATCH = 64;

  public BatchPart {
    if (index < 0 || index >= count || count > MAX_PER_BATCH) {
      throw new IllegalArgumentException(
          "a batch has up to %s parts, numbered from 0, so there is no part %s of %s"
              .formatted(MAX_PER_BATCH, index, count));
    }
  }

  public static BatchPart read(ByteBuffer bytes) {
    return new BatchPart(BatchKey.read(bytes), bytes.get(), bytes.get());
  }

  public void write(ByteBuffer bytes) {
    batch.write(bytes);
    bytes.put((byte) index).put((byte) count);
  }

  String fileName() {
    return "%s-%s-%s.part".formatted(batch.id(), batch.content(), index);
  }
}
