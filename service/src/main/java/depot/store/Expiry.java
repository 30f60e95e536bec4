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

  private Expiry() {}

  /// @param before a [month][Days#monthOf]
  static BatchKey key(int before) {
    return new BatchKey(
        new Digest(ID_PREFIX, (long) IDS_PER_MONTH * before),
        Digest.of(List.of(("expiry " + before).getBytes(UTF_8))));
  }

  /// The latest month that an expiry among some receipts names, or [Days#NONE].
  static int latestAmong(Stream<BatchReceipt> receipts) {
    return receipts
        .map(BatchReceipt::id)
        .filter(id -> id.high() == ID_PREFIX)
        .mapToInt(id -> Math.clamp(id.low() / IDS_PER_MONTH, Days.NONE, Days.monthOf(Days.LAST)))
        .max()
        .orElse(Days.NONE);
  }

  static int latestIn(SortedRun run) {
    return latestAmong(
        run.receipts().from(new Digest(ID_PREFIX, 0)).takeWhile(it -> it.id().high() == ID_PREFIX));
  }
}
