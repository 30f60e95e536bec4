package depot.raft.ratis;

import depot.raft.RaftMember;
import depot.raft.storage.GroupMembers;
import depot.raft.storage.PeerState;
import java.io.IOException;
import java.util.List;
import java.util.function.Predicate;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.raftlog.LogEntryHeader;
import org.apache.ratis.server.raftlog.RaftLog;

/// A leader that is elected during a change of members drops the old list at once. But until the
/// change is committed, a start may take that list for the present one, and go on without one of
/// its members. So elections and commits need a majority of it too.
final class FormerList {
  private FormerList() {}

  /// Whether the members that pass the test are a majority of that list, if there is one.
  static boolean hasMajority(RaftLog log, Predicate<RaftMember> test) {
    try {
      List<RaftMember> former = of(log);
      return former.size() < PeerState.MIN_LIST_FOR_THREE_DISKS
          || GroupMembers.of(former).majority(test);
    } catch (IOException unreadable) {
      return false;
    }
  }

  /// The old list of the log's last change. Empty if that is known to be committed: its own leader
  /// has ended it, or a later one has taken a command.
  static List<RaftMember> of(RaftLog log) throws IOException {
    LogEntryHeader[] headers = log.getEntries(log.getLastCommittedIndex() + 1, Long.MAX_VALUE);
    List<RaftMember> former = List.of();
    long termOfChange = -1;
    for (LogEntryHeader header : headers == null ? new LogEntryHeader[0] : headers) {
      if (header.getLogEntryBodyCase() != LogEntryProto.LogEntryBodyCase.CONFIGURATIONENTRY) {
        former = header.getTerm() == termOfChange ? former : List.of();
        continue;
      }
      LogEntryProto entry = log.get(header.getIndex());
      if (entry == null) {
        throw new IOException("entry %d has left the log".formatted(header.getIndex()));
      }
      GroupMembers list = GroupMembers.of(entry.getIndex(), entry.getConfigurationEntry());
      if (!list.previous().isEmpty() || header.getTerm() == termOfChange) {
        former = list.previous();
        termOfChange = header.getTerm();
      }
    }
    return former;
  }
}
