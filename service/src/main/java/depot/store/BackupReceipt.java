package depot.store;

import depot.geometry.Days;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/// What a backup keeps of a batch, so that it counts once if it is sent again after a restore.
/// Big-endian: `id:16 content:16 drops:4`.
public record BackupReceipt(BatchKey batch, int drops) {
  public static final int BYTES = BatchKey.BYTES + Integer.BYTES;

  /// As many as fit in one log entry, with a margin.
  public static final int MAX_PER_PAGE = 16_384;

  public BackupReceipt {
    if (drops < 1) {
      throw new IllegalArgumentException(
          "a receipt must be for at least one drop, not %s".formatted(drops));
    }
  }

  /// The month before which drops have expired, if one encoded receipt is an expiry's; otherwise
  /// [Days#NONE].
  public static int expiredBefore(byte[] encoded) {
    return Expiry.monthOf(Digest.read(ByteBuffer.wrap(encoded)));
  }

  /// False for the receipts that each shard of a partition makes for itself, under the same ids.
  public boolean mayBeOfBatch() {
    Digest id = batch.id();
    return Expiry.monthOf(id) == Days.NONE
        && id.high() != Remover.EXEMPTION_ID_PREFIX
        && !id.equals(ErasureHistory.MARK);
  }

  public static byte[] encode(List<BackupReceipt> page) {
    var bytes = ByteBuffer.allocate(page.size() * BYTES);
    for (BackupReceipt receipt : page) {
      receipt.batch().write(bytes);
      bytes.putInt(receipt.drops());
    }
    return bytes.array();
  }

  /// Reads the rest of the buffer.
  ///
  /// @throws IllegalArgumentException if it is not a page of receipts
  public static List<BackupReceipt> decode(ByteBuffer bytes) {
    if (bytes.remaining() % BYTES != 0 || bytes.remaining() > MAX_PER_PAGE * BYTES) {
      throw new IllegalArgumentException(
          "%s bytes are not up to %s receipts of %s bytes each"
              .formatted(bytes.remaining(), MAX_PER_PAGE, BYTES));
    }
    var page = new ArrayList<BackupReceipt>();
    while (bytes.hasRemaining()) {
      page.add(new BackupReceipt(BatchKey.read(bytes), bytes.getInt()));
    }
    return page;
  }
}
