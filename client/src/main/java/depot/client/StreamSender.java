package depot.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import depot.formats.BadInputException;
import depot.formats.RequestIntegrity;
import depot.geometry.Drops;
import depot.geometry.Space;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import org.jspecify.annotations.Nullable;

/// Saves a stream of drops, such as a partition of a Kafka topic, so that each counts once however
/// often the stream is read again. Safe for any number of threads.
///
/// The offsets are divided into fixed ranges, which are sent side by side. A range's rows go in a
/// chain of batches, each sent only once the one before it is saved, and named by its place in that
/// chain. A later sender cuts the rows elsewhere. But the refusal of its batch says how many rows
/// were saved under that id, so it sends just those, and the partition compares them. Partitions
/// keep nothing for this beyond each batch's receipt. See journal/decisions/stream-sender.md.
public final class StreamSender {
  /// Part of every batch's id, so it can never change.
  public static final int OFFSETS_PER_RANGE = 500;

  static final int MAX_RANGES_IN_FLIGHT = 64;

  /// As many as the tree of shards has levels. Part of the ids too.
  static final int PATH_BITS = 13;

  /// How long a batch that is not full waits for more rows.
  private static final int LINGER_MILLIS = 20;

  /// Guarded by the sender.
  private static final class Range {
    final long firstOffset;
    final Drops.Builder rows;
    final long[] offsets = new long[OFFSETS_PER_RANGE];
    final CountDownLatch full = new CountDownLatch(1);
    int savedRows;
    int savedBatches;
    Optional<String> lastSavedId = Optional.empty();

    /// Those that an earlier sender saved as the next batch; 0 if none is known.
    int earlierRows;

    boolean sending;

    Range(long firstOffset, Space space) {
      this.firstOffset = firstOffset;
      this.rows = new Drops.Builder(space, OFFSETS_PER_RANGE);
    }

    int unsavedRows() {
      return rows.size() - savedRows;
    }

    boolean isFull() {
      return full.getCount() == 0;
    }
  }

  private final PartitionClient client;
  private final int partition;
  private final String name;

  /// By offset. Only the last can be open to more rows.
  private final Deque<Range> ranges = new ArrayDeque<>();

  private long nextOffset;
  private @Nullable Space space;
  private @Nullable Exception failure;

  /// @param name of the stream. With the partition, it must be the same in every run
  /// @param fromOffset where the caller begins to read: 0, or a [#resumeOffset] of an earlier run
  public StreamSender(PartitionClient client, int partition, String name, long fromOffset) {
    if (!name.matches("[\\w.-]{1,200}")) {
      throw new IllegalArgumentException(
          "a stream's name is 1 to 200 letters, digits, '_', '.' or '-', not "
              + BadInputException.quote(name));
    }
    if (fromOffset < 0 || fromOffset % OFFSETS_PER_RANGE != 0) {
      throw new IllegalArgumentException(
          "a stream cannot resume at offset %s: read it from %s, and store resumeOffset() in future"
              .formatted(fromOffset, rangeOf(Math.max(fromOffset, 0))));
    }
    this.client = client;
    this.partition = partition;
    this.name = name;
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
        ranges.addLast(new Range(rangeOf(at), rows.space()));
      }
      row += append(ranges.getLast(), at, rows, row);
    }
  }

  /// Waits until every row so far has been answered, and returns [#confirmedOffset].
  public synchronized long flush() throws IOException {
    while (failure == null && ranges.stream().anyMatch(range -> range.sending)) {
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
  public long resumeOffset() {
    return rangeOf(confirmedOffset());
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
    if (range.unsavedRows() >= Math.max(1, range.earlierRows)) {
      range.sending = true;
      Thread.startVirtualThread(() -> sendNext(range));
    } else if (range.isFull() && range.earlierRows > 0) {
      failure = otherRows(range);
    } else if (range.isFull()) {
      ranges.remove(range);
    }
  }

  private void sendNext(Range range) {
    try {
      var _ = range.full.await(LINGER_MILLIS, MILLISECONDS);
      Drops batch;
      int index;
      long lastOffset;
      Optional<String> follows;
      synchronized (this) {
        int count = range.earlierRows > 0 ? range.earlierRows : range.unsavedRows();
        batch = range.rows.build().slice(range.savedRows, range.savedRows + count);
        index = range.savedBatches;
        lastOffset = range.offsets[range.savedRows + count - 1];
        follows = range.lastSavedId;
      }
      String id = idOf(name, range.firstOffset, index);
      int underItsId = save(range, id, batch, lastOffset, follows);
      synchronized (this) {
        if (underItsId == batch.size()) {
          range.savedRows += underItsId;
          range.savedBatches++;
          range.lastSavedId = Optional.of(id);
          range.earlierRows = 0;
        } else {
          range.earlierRows = underItsId;
        }
      }
    } catch (IOException | InterruptedException | RuntimeException cause) {
      fail(cause);
    } finally {
      synchronized (this) {
        range.sending = false;
        advance(range);
        notifyAll();
      }
    }
  }

  /// Returns how many rows the batch's id has now. If as many as were sent, they are those.
  private int save(Range range, String id, Drops batch, long lastOffset, Optional<String> follows)
      throws IOException {
    try {
      client.save(partition, id, batch, lastOffset, follows);
      return batch.size();
    } catch (ClusterException refusal) {
      long saved = PartitionClient.wholeNumber(refusal.problem(), "drops");
      if (saved < 1 || (refusal.status() != 409 && refusal.status() != 410)) {
        throw refusal;
      } else if (saved > OFFSETS_PER_RANGE || (saved == batch.size() && refusal.status() == 409)) {
        throw otherRows(range);
      }
      // With 410, a purge has left only their number and their last offset to compare.
      return (int) saved;
    }
  }

  /// The last number is the least that takes the batch down the same path of shards as the first of
  /// its chain. Shards are backed up at different moments, and a backup could otherwise hold a
  /// batch without the one before it, whose successor would then take in its rows too.
  static String idOf(String name, long firstOffset, int index) {
    String range = "stream:" + name + ":" + firstOffset + ":";
    long path = pathOf(range + "0:0");
    for (int salt = 0; ; salt++) {
      String id = range + index + ":" + salt;
      if (pathOf(id) == path) {
        return id;
      }
    }
  }

  private static long pathOf(String id) {
    long hash = ByteBuffer.wrap(RequestIntegrity.sha256(id.getBytes(UTF_8))).getLong();
    return hash >>> (Long.SIZE - PATH_BITS);
  }

  private IOException otherRows(Range range) {
    return ClusterException.of(
        409,
        "partition %s has other rows for its offsets %s to %s. Send the same rows as before, or give another stream a name of its own"
            .formatted(partition, range.firstOffset, range.firstOffset + OFFSETS_PER_RANGE - 1));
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
