package depot.raft.storage;

import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;

/// The earliest committed entry that a replica knows of in each of its latest terms. It reaches
/// much further back than the [EntryDigests], but shows only a difference in a term. Safe for
/// threads.
public final class TermHistory {
  private static final int MAX_TERMS = 1024;

  /// Committed entries, in order. A term may have begun before its entry, or be missing.
  public record Entries(List<LogPosition> positions) {
    /// The first of them that can't be in one log with `other`, since terms never fall.
    public Optional<LogPosition> excluding(LogPosition other) {
      return positions.stream()
          .filter(it -> it.term() > other.term() && it.index() <= other.index())
          .findFirst();
    }
  }

  private final TreeMap<Long, Long> indexByTerm = new TreeMap<>();
  private LogPosition last = LogPosition.NONE;

  /// Takes note of a committed entry.
  public synchronized void add(LogPosition entry) {
    if (entry.term() != last.term() || entry.precedes(last)) {
      indexByTerm.merge(entry.term(), entry.index(), Math::min);
      if (indexByTerm.size() > MAX_TERMS) {
        indexByTerm.pollFirstEntry();
      }
    }
    last = last.max(entry);
  }

  /// The latest entry that has been noted.
  public synchronized LogPosition last() {
    return last;
  }

  public synchronized Entries entries() {
    var positions = new ArrayList<LogPosition>();
    indexByTerm.forEach((term, index) -> positions.add(new LogPosition(term, index)));
    return new Entries(positions);
  }

  /// Those up to a group's checkpoint, to be kept with it.
  ///
  /// ```
  /// term (8 bytes) and index (8) of each entry, in order | checksum (8)
  /// ```
  public static byte[] encode(Entries entries, UUID group, LogPosition checkpoint) {
    List<LogPosition> kept =
        entries.positions().stream()
            .filter(it -> it.term() <= checkpoint.term() && it.index() <= checkpoint.index())
            .toList();
    var bytes = ByteBuffer.allocate(Long.BYTES * (2 * kept.size() + 1));
    kept.forEach(it -> bytes.putLong(it.term()).putLong(it.index()));
    return bytes.putLong(checksum(bytes.array(), group, checkpoint)).array();
  }

  /// Adds nothing if they are damaged, or were not encoded for this group and checkpoint.
  void addEncoded(byte[] encoded, UUID group, LogPosition checkpoint) {
    LongBuffer values = ByteBuffer.wrap(encoded).asLongBuffer();
    int end = values.limit() - 1;
    if (end >= 0 && end % 2 == 0 && values.get(end) == checksum(encoded, group, checkpoint)) {
      for (int i = 0; i < end; i += 2) {
        add(new LogPosition(values.get(i), values.get(i + 1)));
      }
    }
  }

  /// It differs from that of the digests beside them, so neither file passes for the other.
  private static long checksum(byte[] encoded, UUID group, LogPosition checkpoint) {
    return EntryDigests.checksum(encoded, group, checkpoint.index()) + checkpoint.term();
  }
}
