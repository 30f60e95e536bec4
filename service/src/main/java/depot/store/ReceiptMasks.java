package depot.store;

import depot.geometry.Points;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.DoubleStream;

/// The secrets under which a partition stores the hashes of small batches, whose rows could be
/// guessed from those. A purge deletes a secret, and so forgets its hashes in every run and backup
/// without rewriting one. Not thread-safe; [PartitionStore] guards it.
///
/// No run knows which batch a drop came from. So a secret serves all the versions up to the next
/// removal that may have taken a drop of a small batch, and goes when that removal is purged.
///
/// ```
/// masks = count:4 (firstVersion:8 closedAt:8 secret:16)*
/// ```
final class ReceiptMasks {
  /// Even among four addresses, a batch of more places is one of 2^200.
  static final int MAX_GUESSABLE_PLACES = 100;

  private static final long OPEN = Long.MAX_VALUE;
  private static final int MASK_BYTES = 2 * Long.BYTES + Digest.BYTES;

  /// @param closedAt the version of the removal that ended its use, or [#OPEN]
  record Mask(long firstVersion, long closedAt, Digest secret) {}

  private final NavigableMap<Long, Mask> byFirstVersion = new TreeMap<>();

  ReceiptMasks(List<Mask> masks) {
    masks.forEach(this::put);
  }

  List<Mask> all() {
    return List.copyOf(byFirstVersion.values());
  }

  static boolean isGuessable(Points rows) {
    if (rows.size() <= MAX_GUESSABLE_PLACES) {
      return true;
    }
    var places = new HashSet<List<Double>>();
    for (int row = 0; row < rows.size() && places.size() <= MAX_GUESSABLE_PLACES; row++) {
      places.add(DoubleStream.of(rows.at(row)).boxed().toList());
    }
    return places.size() <= MAX_GUESSABLE_PLACES;
  }

  /// The form in which to store the receipt of the next version.
  ///
  /// @param secret is kept if none is in use
  BatchReceipt mask(BatchReceipt receipt, Digest secret) {
    if (byFirstVersion.isEmpty() || byFirstVersion.lastEntry().getValue().closedAt() != OPEN) {
      put(new Mask(receipt.version(), OPEN, secret));
    }
    return new BatchReceipt(
        toggled(receipt.batch(), receipt.version()),
        receipt.version(),
        receipt.drops(),
        false,
        true);
  }

  /// A stored receipt with its true hash, or as [forgotten][BatchKey#isForgotten].
  BatchReceipt unmask(BatchReceipt stored) {
    return stored.masked()
        ? new BatchReceipt(
            toggled(stored.batch(), stored.version()),
            stored.version(),
            stored.drops(),
            false,
            true)
        : stored;
  }

  /// Masks a true key, and unmasks a masked one.
  BatchKey toggled(BatchKey key, long version) {
    Map.Entry<Long, Mask> mask = byFirstVersion.floorEntry(version);
    if (mask == null) {
      return key.forgotten();
    }
    var input = new byte[2 * Digest.BYTES];
    var bytes = ByteBuffer.wrap(input);
    mask.getValue().secret().write(bytes);
    key.id().write(bytes);
    long low = key.content().low() ^ Digest.of(List.of(input)).low();
    return new BatchKey(key.id(), new Digest(key.content().high(), low));
  }

  /// Ends the use of the present secret, at a removal that may concern any of its receipts.
  void closeAt(long removal) {
    Map.Entry<Long, Mask> last = byFirstVersion.lastEntry();
    if (last != null && last.getValue().closedAt() == OPEN) {
      put(new Mask(last.getKey(), removal, last.getValue().secret()));
    }
  }

  /// Whether a receipt's hash is forgotten, once the secrets up to a version are.
  boolean isClosedBy(BatchReceipt receipt, long version) {
    Map.Entry<Long, Mask> mask = byFirstVersion.floorEntry(receipt.version());
    return receipt.batch().isForgotten()
        || (receipt.masked() && mask != null && mask.getValue().closedAt() <= version);
  }

  /// Deletes the secrets that were closed up to a version. Those are the oldest, so none is left
  /// before a receipt of theirs.
  void forgetUpTo(long version) {
    byFirstVersion.values().removeIf(mask -> mask.closedAt() <= version);
  }

  private void put(Mask mask) {
    byFirstVersion.put(mask.firstVersion(), mask);
  }

  static int bytesOf(List<Mask> masks) {
    return Integer.BYTES + masks.size() * MASK_BYTES;
  }

  static void write(List<Mask> masks, ByteBuffer bytes) {
    bytes.putInt(masks.size());
    masks.forEach(
        mask -> mask.secret().write(bytes.putLong(mask.firstVersion()).putLong(mask.closedAt())));
  }

  static List<Mask> read(ByteBuffer bytes) {
    var masks = new ReceiptMasks(List.of());
    for (int left = bytes.getInt(); left > 0; left--) {
      masks.put(new Mask(bytes.getLong(), bytes.getLong(), Digest.read(bytes)));
    }
    return masks.all();
  }
}
