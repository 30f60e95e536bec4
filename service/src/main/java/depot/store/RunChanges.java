package depot.store;

import depot.geometry.Days;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;

/// Reads which batches and removals a run holds, from a copy that is not on this disk. It reads the
/// footer and the receipts, and none of the drops.
public final class RunChanges {
  /// @param shareOfDigest a version's digest is the sum of this over the changes up to it
  /// @param drops of a batch. A removal's is positive, and counts nothing
  /// @param masked whether its key has yet to pass [ImageManifest#unmasker]
  public record Change(BatchKey key, long version, long shareOfDigest, int drops, boolean masked) {
    public boolean isExpiry() {
      return Expiry.monthOf(key.id()) != Days.NONE;
    }

    /// Whether it stands for nothing that a client sent.
    public boolean isFiller() {
      return drops == 0 || key.id().high() == Remover.EXEMPTION_ID_PREFIX;
    }
  }

  public interface Bytes {
    byte[] read(long offset, int length) throws IOException;
  }

  private RunChanges() {}

  /// A hash of the ids, contents and versions in a run. Those of consecutive runs add up to that of
  /// their merge.
  public static long hashOf(Bytes file, long fileBytes) throws IOException {
    var sum = new LongAdder();
    forEach(
        file,
        fileBytes,
        change -> {
          var bytes = ByteBuffer.allocate(BatchKey.BYTES + Long.BYTES);
          change.key().write(bytes.putLong(change.version()));
          sum.add(Digest.of(List.of(bytes.array())).high());
        });
    return sum.sum();
  }

  /// In order of id.
  public static void forEach(Bytes file, long fileBytes, Consumer<Change> sink) throws IOException {
    long body = fileBytes - RunFooter.BYTES;
    RunFooter footer = RunFooter.decode(file.read(body, RunFooter.BYTES), body);
    for (long row = 0; row < footer.receiptsBytes() / ReceiptTable.ROW_BYTES; row++) {
      long offset = footer.segmentBytes() + row * ReceiptTable.ROW_BYTES;
      BatchReceipt receipt = ReceiptTable.decodeRow(file.read(offset, ReceiptTable.ROW_BYTES), row);
      sink.accept(
          new Change(
              receipt.batch(),
              receipt.version(),
              receipt.shareOfDigest(),
              receipt.drops(),
              receipt.masked()));
    }
  }
}
