package depot.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import depot.geometry.Days;
import java.util.List;
import java.util.stream.Stream;

/// The [Removal] of the dated drops before some month. Only its receipt names the month, in its id.
/// Receipts are kept for ever, by backups too, so a partition always knows what has expired.
final class Expiry {
  /// The first half of the id: "EXPIRIES" in ASCII.
  private static final long ID_PREFIX = 0x4558504952494553L;

  /// The id after each is left to the [ErasureHistory].
  private static final int IDS_PER_MONTH = 2;

  /// In its receipt, in place of a count of drops: its places were recorded for the next purge.
  static final int PLACES_RECORDED = 2;

  private Expiry() {}

  /// @param before a [month][Days#monthOf]
  static BatchKey key(int before) {
    return new BatchKey(
        new Digest(ID_PREFIX, (long) IDS_PER_MONTH * before),
        Digest.of(List.of(("expiry " + before).getBytes(UTF_8))));
  }

  /// The latest month that an expiry among some receipts names, or [Days#NONE].
  static int latestAmong(Stream<BatchReceipt> receipts) {
    return receipts.mapToInt(it -> monthOf(it.id())).max().orElse(Days.NONE);
  }

  /// [Days#NONE] unless the id is an expiry's.
  static int monthOf(Digest id) {
    return id.high() == ID_PREFIX
        ? Math.clamp(id.low() / IDS_PER_MONTH, Days.NONE, Days.monthOf(Days.LAST))
        : Days.NONE;
  }

  static int latestIn(SortedRun run) {
    return latestAmong(receiptsIn(run));
  }

  static Stream<BatchReceipt> receiptsIn(SortedRun run) {
    return run.receipts()
        .from(new Digest(ID_PREFIX, 0))
        .takeWhile(it -> it.id().high() == ID_PREFIX);
  }
}
