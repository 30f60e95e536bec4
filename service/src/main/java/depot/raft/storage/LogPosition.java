package depot.raft.storage;

import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.protocol.TermIndex;

/// A place in a group's log, ordered as Raft orders logs: by term, then by index.
public record LogPosition(long term, long index) implements Comparable<LogPosition> {
  /// Before everything: the position of a replica that holds nothing.
  public static final LogPosition NONE = new LogPosition(0, -1);

  /// After everything: the bound on a log whose end can't be read.
  static final LogPosition UNKNOWN = new LogPosition(Long.MAX_VALUE, Long.MAX_VALUE);

  /// Every group begins with an empty checkpoint here, so every entry has a predecessor to check.
  public static final LogPosition GENESIS = new LogPosition(1, 0);

  public static LogPosition of(TermIndex place) {
    return new LogPosition(place.getTerm(), place.getIndex());
  }

  public static LogPosition of(LogEntryProto entry) {
    return new LogPosition(entry.getTerm(), entry.getIndex());
  }

  public TermIndex toRatis() {
    return TermIndex.valueOf(term, index);
  }

  public boolean precedes(LogPosition other) {
    return compareTo(other) < 0;
  }

  public LogPosition max(LogPosition other) {
    return precedes(other) ? other : this;
  }

  @Override
  public int compareTo(LogPosition other) {
    return term != other.term ? Long.compare(term, other.term) : Long.compare(index, other.index);
  }
}
