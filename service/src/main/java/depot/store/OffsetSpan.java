package depot.store;

import java.util.NavigableSet;

/// The offsets that a stream's batch accounts for: its rows have them, or no row does.
///
/// A stream's offsets are divided into fixed ranges, and all the batches of a range are sent under
/// one id. Each receipt has that id's hash, with the span in place of its last bits. There the
/// offsets of a range are counted from 1.
///
/// ```
/// receipt's id = hash:109 (the hash's next bit, inverted):1 first:9 last:9
/// ```
///
/// So a range keeps to one path of shards, its receipts are adjacent in every table, and the ids
/// alone say whether two batches [collide][#collide], also after a purge and in a backup. Only
/// format level 8 has such ids. See journal/decisions/stream-offsets.md.
public record OffsetSpan(long first, long last) {
  public static final int OFFSETS_PER_RANGE = 500;

  private static final int OFFSET_BITS = 9;
  private static final long OFFSET_MASK = (1 << OFFSET_BITS) - 1;
  private static final long INVERTED_BIT = 1 << (2 * OFFSET_BITS);
  private static final long SPAN_MASK = INVERTED_BIT - 1;
  private static final long SUFFIX_MASK = INVERTED_BIT | SPAN_MASK;

  public OffsetSpan {
    if (first < 0 || last < first || first / OFFSETS_PER_RANGE != last / OFFSETS_PER_RANGE) {
      throw new IllegalArgumentException(
          "the offsets %s to %s must rise, within one range of %s"
              .formatted(first, last, OFFSETS_PER_RANGE));
    }
  }

  public int size() {
    return (int) (last - first + 1);
  }

  /// @param hash of the id under which the batch was sent
  public Digest receiptId(Digest hash) {
    long span = ((1 + first % OFFSETS_PER_RANGE) << OFFSET_BITS) | (1 + last % OFFSETS_PER_RANGE);
    return new Digest(hash.high(), ((hash.low() ^ INVERTED_BIT) & ~SPAN_MASK) | span);
  }

  /// The span in the id of another receipt of this range.
  public OffsetSpan ofReceipt(Digest id) {
    long before = first - first % OFFSETS_PER_RANGE - 1;
    return new OffsetSpan(before + firstIn(id), before + lastIn(id));
  }

  /// The least id that a receipt can have if its batch was sent under the same id as this one's.
  public static Digest groupOf(Digest id) {
    return new Digest(id.high(), id.low() & ~SUFFIX_MASK);
  }

  /// Whether the batches of two receipts may have a row in common. They were then sent under one
  /// id, and either their spans overlap, or one of them has none.
  public static boolean collide(Digest a, Digest b) {
    return a.equals(b)
        || (groupOf(a).equals(groupOf(b))
            && (((a.low() ^ b.low()) & INVERTED_BIT) != 0 || overlap(a, b)));
  }

  private static boolean overlap(Digest a, Digest b) {
    long first = Math.max(firstIn(a), firstIn(b));
    return first > 0 && first <= Math.min(lastIn(a), lastIn(b));
  }

  public static boolean collidesWithAny(Digest id, NavigableSet<Digest> others) {
    return others
        .subSet(groupOf(id), true, new Digest(id.high(), id.low() | SUFFIX_MASK), true)
        .stream()
        .anyMatch(other -> collide(id, other));
  }

  private static long firstIn(Digest id) {
    return (id.low() >>> OFFSET_BITS) & OFFSET_MASK;
  }

  private static long lastIn(Digest id) {
    return id.low() & OFFSET_MASK;
  }
}
