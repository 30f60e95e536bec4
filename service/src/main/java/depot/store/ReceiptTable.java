package depot.store;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/// Receipts in order of id, off the heap. Each has a checksum, because a flipped bit that turned a
/// search the wrong way would let a batch count twice.
record ReceiptTable(MemorySegment bytes) {
  static final int ROW_BYTES = BatchReceipt.BYTES + RecordChecksum.BYTES;

  private record Head(ReceiptTable table, long row, BatchReceipt receipt) {}

  static byte[] encodeRow(BatchReceipt receipt, long row) {
    var bytes = ByteBuffer.allocate(ROW_BYTES);
    receipt.write(bytes);
    return RecordChecksum.append(bytes, row);
  }

  /// Streams the receipts of all the tables, in order of id.
  static void merge(List<ReceiptTable> tables, Consumer<BatchReceipt> sink) {
    var heads = new PriorityQueue<Head>(Comparator.comparing(head -> head.receipt().id()));
    tables.forEach(table -> table.offer(0, heads));
    while (!heads.isEmpty()) {
      Head least = heads.remove();
      sink.accept(least.receipt());
      least.table().offer(least.row() + 1, heads);
    }
  }

  Optional<BatchReceipt> find(Digest id) {
    long row = firstRowFrom(id);
    return row < rows()
        ? Optional.of(read(row)).filter(it -> it.id().equals(id))
        : Optional.empty();
  }

  /// Those with this id or a later one.
  Stream<BatchReceipt> from(Digest id) {
    return LongStream.range(firstRowFrom(id), rows()).mapToObj(this::read);
  }

  Stream<BatchReceipt> stream() {
    return LongStream.range(0, rows()).mapToObj(this::read);
  }

  private long firstRowFrom(Digest id) {
    long low = 0;
    long high = rows();
    while (low < high) {
      long middle = (low + high) >>> 1;
      if (read(middle).id().compareTo(id) < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private void offer(long row, PriorityQueue<Head> heads) {
    if (row < rows()) {
      heads.add(new Head(this, row, read(row)));
    }
  }

  private long rows() {
    return bytes.byteSize() / ROW_BYTES;
  }

  private BatchReceipt read(long row) {
    return decodeRow(bytes.asSlice(row * ROW_BYTES, ROW_BYTES).toArray(JAVA_BYTE), row);
  }

  static BatchReceipt decodeRow(byte[] encoded, long row) {
    return BatchReceipt.read(RecordChecksum.verify(encoded, row, "the receipt"));
  }
}
