package depot.load;

import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/// The rows of a load that are in one shard, or in several together.
///
/// @param rowsBySender see [Load]
public record LoadShare(long rows, SequencedMap<String, Long> rowsBySender) {
  public static final int MAX_SENDERS = 32;

  public static final LoadShare NONE = new LoadShare(0, new LinkedHashMap<>());

  public LoadShare {
    rowsBySender = Collections.unmodifiableSequencedMap(new LinkedHashMap<>(rowsBySender));
  }

  /// @param sender empty if it gave no name
  public static LoadShare ofBatch(int rows, String sender) {
    var senders = new LinkedHashMap<String, Long>();
    if (!sender.isEmpty()) {
      senders.put(sender, (long) rows);
    }
    return new LoadShare(rows, senders);
  }

  /// Keeps the latest senders, and takes those of the other share for the later ones.
  public LoadShare plus(LoadShare other) {
    var senders = new LinkedHashMap<>(rowsBySender);
    other.rowsBySender.forEach(
        (sender, more) -> senders.putLast(sender, senders.getOrDefault(sender, 0L) + more));
    while (senders.size() > MAX_SENDERS) {
      senders.pollFirstEntry();
    }
    return new LoadShare(rows + other.rows, senders);
  }

  /// A restored receipt may be of a batch that its load never counted, so it stops at 0.
  public LoadShare less(long retracted) {
    return new LoadShare(Math.max(0, rows - retracted), rowsBySender);
  }
}
