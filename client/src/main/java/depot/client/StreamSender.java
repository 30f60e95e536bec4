package depot.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import depot.formats.BadInputException;
import depot.geometry.Drops;
import depot.geometry.Space;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.concurrent.CountDownLatch;
import org.jspecify.annotations.Nullable;

/// Saves a stream of drops, such as a partition of a Kafka topic, so that each counts once however
/// often the stream is read again. Safe for any number of threads.
///
/// The offsets are divided into fixed ranges, which are sent side by side. Each batch names its
/// offsets, and the partition refuses one that overlaps a saved batch: see [RangeSender].
public final class StreamSender {
  /// Part of every batch's id, so it can never change.
  public static final int OFFSETS_PER_RANGE = 500;

  static final int MAX_RANGES_IN_FLIGHT = 64;

  /// How long a batch that is not full waits for more rows.
  private static final int LINGER_MILLIS = 20;

  /// Guarded by the sender.
  private static final class Range {
    final long firstOffset;
    final Drops.Builder rows;
    final long[] offsets = new long[OFFSETS_PER_RANGE];
    final CountDownLatch full = new CountDownLatch(1);
    final RangeSender sender;
    int savedRows;
    boolean sending;

    Range(long firstOffset, Space space, RangeSender sender) {
      this.firstOffset = firstOffset;
      this.rows = new Drops.Builder(space, OFFSETS_PER_RANGE);
      this.sender = sender;
    }

    long[] unsavedOffsets() {
      return Arrays.copyOfRange(offsets, savedRows, rows.size());
    }

    int unsavedRows() {
      return rows.size() - savedRows;
    }

    boolean isFull() {
      return full.getCount() == 0;
    }
  }

  private final StreamBatches batches;
  private final String name;
  private final long fromOffset;

  /// By offset. Only the last can be open to more rows.
  private final Deque<Range> ranges = new ArrayDeque<>();

  private long nextOffset;
  private @Nullable Space space;
  private @Nullable Exception failure;

  /// @param name of the stream. With the partition, it must be the same in every run
  /// @param fromOffset where the caller begins to read: a [#resumeOffset] of an earlier run, if any
  public StreamSender(PartitionClient client, int partition, String name, long fromOffset) {
    if (!name.matches("[\\w.-]{1,200}")) {
      throw new IllegalArgumentException(
          "a stream's name is 1 to 200 letters, digits, '_', '.' or '-', not "
              + BadInputException.quote(name));
    }
    if (fromOffset < 0) {
      throw new IllegalArgumentException("a stream cannot begin at offset " + fromOffset);
    }
    this.batches = new StreamBatches(client, partition, name);
    this.name = name;
    this.fromOffset = fromOffset;
    this.nextOffset = fromOffset;
  }

  /// Takes rows whose offsets follow one another, and sends them in the background. It waits while
  /// too many are unconfirmed.
  ///
  /// @param offset that of the first row. Offsets must rise, and may have gaps
  /// @throws IOException if earlier rows could not be saved. Go on with a new sender, from
  ///   [#resumeOffset]
  public synchronized void add(long offset, Drops rows) throws IOException {
    if (rows.count() != rows.size() || (space != null && !space.equals(rows.space()))) {
      throw new IllegalArgumentException("a stream has one drop to a row, and all in one space");
    }
    for (int row = 0; row < rows.size(); ) {
      long at = offset + row;
      boolean opens = ranges.isEmpty() || ranges.getLast().firstOffset != rangeOf(at);
      requireNoFailure();
      if (at < nextOffset || offset > Long.MAX_VALUE - rows.size()) {
        throw new IllegalArgumentException(
            "stream %s expects offset %s or a later one, not %s. To read it again, make a new sender"
                .formatted(name, nextOffset, at));
      }
      if (opens && !ranges.isEmpty()) {
        markFull(ranges.getLast());
      }
      if (opens && ranges.size() >= MAX_RANGES_IN_FLIGHT) {
        awaitChange();
        continue;
      }
      if (opens) {
        space = rows.space();
        var sender = new RangeSender(batches, rangeOf(at), fromOffset > rangeOf(at));
        ranges.addLast(new Range(rangeOf(at), rows.space(), sender));
      }
      row += append(ranges.getLast(), at, rows, row);
    }
  }

  /// Waits until every row so far has been answered, and returns [#confirmedOffset]. It does not
  /// wait for the rows that are added meanwhile.
  public synchronized long flush() throws IOException {
    long end = nextOffset;
    while (failure == null
        && ranges.stream()
            .anyMatch(range -> range.sending && range.offsets[range.savedRows] < end)) {
      awaitChange();
    }
    requireNoFailure();
    return confirmedOffset();
  }

  /// Every row that was added with a lower offset is saved. Rows that are being read again are
  /// confirmed only once the whole of their earlier batch has been added.
  public synchronized long confirmedOffset() {
    return ranges.stream()
        .filter(range -> range.unsavedRows() > 0)
        .findFirst()
        .map(range -> range.offsets[range.savedRows])
        .orElse(nextOffset);
  }

  /// Where the next run can begin: the offset to store, or to commit to the source. Any earlier one
  /// that this method has returned is safe too.
  ///
  /// It is the confirmed offset, except in a range whose batches have named no offsets.
  public synchronized long resumeOffset() {
    long confirmed = confirmedOffset();
    long first = rangeOf(confirmed);
    return ranges.stream().anyMatch(range -> range.firstOffset == first && range.sender.hasSpans())
        ? confirmed
        : Math.max(first, fromOffset);
  }

  private static long rangeOf(long offset) {
    return offset - offset % OFFSETS_PER_RANGE;
  }

  /// Returns how many rows fit.
  private int append(Range range, long offset, Drops rows, int from) {
    int count =
        Math.min(rows.size() - from, OFFSETS_PER_RANGE - (int) (offset - range.firstOffset));
    for (int i = 0; i < count; i++) {
      range.offsets[range.rows.size() + i] = offset + i;
    }
    range.rows.add(rows, from, from + count);
    nextOffset = offset + count;
    if (nextOffset % OFFSETS_PER_RANGE == 0) {
      range.full.countDown();
    }
    advance(range);
    return count;
  }

  private void markFull(Range range) {
    nextOffset = Math.max(nextOffset, range.firstOffset + OFFSETS_PER_RANGE);
    range.full.countDown();
    advance(range);
  }

  /// Starts the range's next batch, if it has the rows for one.
  private void advance(Range range) {
    if (range.sending || failure != null) {
      return;
    }
    if (range.sender.isReady(range.unsavedOffsets(), nextOffset)) {
      range.sending = true;
      Thread.startVirtualThread(() -> sendNext(range));
    } else if (range.isFull()) {
      ranges.remove(range);
    }
  }

  private void sendNext(Range range) {
    int saved = 0;
    try {
      var _ = range.full.await(LINGER_MILLIS, MILLISECONDS);
      long[] offsets;
      Drops rows;
      synchronized (this) {
        offsets = range.unsavedOffsets();
        rows = range.rows.build().slice(range.savedRows, range.rows.size());
      }
      saved = range.sender.sendNext(offsets, rows);
    } catch (IOException | InterruptedException | RuntimeException cause) {
      fail(cause);
    } finally {
      synchronized (this) {
        range.savedRows += saved;
        range.sending = false;
        advance(range);
        notifyAll();
      }
    }
  }

  private synchronized void fail(Exception cause) {
    failure = failure == null ? cause : failure;
  }

  private void requireNoFailure() throws IOException {
    if (failure != null) {
      throw new IOException(
          "stream %s is confirmed only below offset %s, and can resume at %s: %s"
              .formatted(name, confirmedOffset(), resumeOffset(), failure.getMessage()),
          failure);
    }
  }

  @SuppressWarnings("WaitNotInLoop")
  private void awaitChange() throws IOException {
    requireNoFailure();
    try {
      wait();
    } catch (InterruptedException interruption) {
      throw ClusterConnection.interrupted();
    }
  }
}
