package depot.store;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import depot.index.Segment;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CancellationException;
import java.util.function.BooleanSupplier;
import java.util.zip.CRC32C;

/// Writes a [SortedRun]: first the segment, then the receipts in order of id. Closing it unfinished
/// deletes the file.
///
/// Nothing here needs to be durable. Until a checkpoint holds the run, the log does.
final class RunWriter implements Segment.Sink, AutoCloseable {
  private static final int BUFFER_BYTES = 64 << 10;

  /// A long file is synced as it grows, or the checkpoint that links it would wait for all of it to
  /// be written.
  private static final int SYNC_EVERY_BYTES = 32 << 20;

  private final Path path;
  private final FileChannel file;
  private final BooleanSupplier abandoned;
  private final ByteBuffer buffer = ByteBuffer.allocate(BUFFER_BYTES);
  private final CRC32C checksum = new CRC32C();
  private long bodyBytes;
  private long unsyncedBytes;
  private long receipts;
  private long extraReceipts;
  private boolean finished;

  /// Once `abandoned`, writing throws [CancellationException].
  RunWriter(Path path, BooleanSupplier abandoned) throws IOException {
    this.path = path;
    this.file = FileChannel.open(path, CREATE_NEW, WRITE);
    this.abandoned = abandoned;
  }

  @Override
  public void append(byte[] bytes, int length) {
    for (int done = 0; done < length; ) {
      int piece = Math.min(length - done, buffer.remaining());
      buffer.put(bytes, done, piece);
      done += piece;
      if (!buffer.hasRemaining()) {
        drain();
      }
    }
    bodyBytes += length;
  }

  void add(BatchReceipt receipt) {
    extraReceipts += receipt.madeVersion() ? 0 : 1;
    append(ReceiptTable.encodeRow(receipt, receipts++), ReceiptTable.ROW_BYTES);
  }

  SortedRun finish(VersionRange range) throws IOException {
    return finish(range, new byte[0]);
  }

  SortedRun finish(VersionRange range, byte[] arrivals) throws IOException {
    if (receipts - extraReceipts != range.batches()) {
      throw new IllegalStateException(
          "%s receipts for versions %s".formatted(receipts - extraReceipts, range));
    }
    long receiptsBytes = receipts * ReceiptTable.ROW_BYTES;
    long segmentBytes = bodyBytes - receiptsBytes;
    append(arrivals, arrivals.length);
    drain();
    var footer =
        new RunFooter(
            range, segmentBytes, receiptsBytes, arrivals.length, (int) checksum.getValue());
    append(footer.encode(), RunFooter.BYTES);
    drain();
    SortedRun run = SortedRun.open(path);
    finished = true;
    return run;
  }

  @Override
  public void close() throws IOException {
    file.close();
    if (!finished) {
      Files.deleteIfExists(path);
    }
  }

  private void drain() {
    if (abandoned.getAsBoolean()) {
      throw new CancellationException(path + " is no longer wanted");
    }
    checksum.update(buffer.array(), 0, buffer.position());
    unsyncedBytes += buffer.position();
    try {
      for (buffer.flip(); buffer.hasRemaining(); ) {
        file.write(buffer);
      }
      if (unsyncedBytes >= SYNC_EVERY_BYTES) {
        file.force(false);
        unsyncedBytes = 0;
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    buffer.clear();
  }
}
