package depot.cluster.replication;

import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.protocol.TermIndex;

/// A place in a group's log, ordered as Raft orders logs: by term, then by index.
record Position(long term, long index) implements Comparable<Position> {
  /// Before everything: where a replica stands that holds nothing.
  static final Position NOWHERE = new Position(0, -1);

  /// After everything: the bound on a log whose end can't be read.
  static final Position UNKNOWN = new Position(Long.MAX_VALUE, Long.MAX_VALUE);

  /// Every group begins with an empty checkpoint here, so every entry has a predecessor to check.
  static final Position GENESIS = new Position(1, 0);

  static Position of(TermIndex place) {
    return new Position(place.getTerm(), place.getIndex());
  }

  static Position of(LogEntryProto entry) {
    return new Position(entry.getTerm(), entry.getIndex());
  }

  TermIndex toRatis() {
    return TermIndex.valueOf(term, index);
  }

  boolean precedes(Position other) {
    return compareTo(other) < 0;
  }

  Position max(Position other) {
    return precedes(other) ? other : this;
  }

  @Override
  public int compareTo(Position other) {
    return term != other.term ? Long.compare(term, other.term) : Long.compare(index, other.index);
  }
}
