package depot.store;

import depot.geometry.Days;
import depot.index.SegmentEnd;
import java.io.IOException;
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

  /// @param drops those that its file holds. A pending retraction's are to be subtracted
  public record Count(long from, long to, long drops) {}

  private RunChanges() {}

  public static Count countOf(Bytes file, long fileBytes) throws IOException {
    RunFooter footer = footerOf(file, fileBytes);
    return new Count(
        footer.range().from(),
        footer.range().to(),
        SegmentEnd.drops(file::read, footer.segmentBytes()));
  }

  private static RunFooter footerOf(Bytes file, long fileBytes) throws IOException {
    long body = fileBytes - RunFooter.BYTES;
    return RunFooter.decode(file.read(body, RunFooter.BYTES), body);
  }

  /// In order of id.
  public static void forEach(Bytes file, long fileBytes, Consumer<Change> sink) throws IOException {
    RunFooter footer = footerOf(file, fileBytes);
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
