package depot.raft.recovery;

import depot.raft.FenceRecord.Rebuild;
import depot.raft.storage.GroupMembers;
import depot.raft.storage.LogPosition;
import depot.raft.storage.StoredReplica;
import java.io.IOException;
import java.util.List;
import java.util.UUID;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.protocol.ClientId;

/// The two entries with which a rebuild continues the survivor's log: the new members, and an empty
/// command, after which no start waits for the former ones. They are what a leader of the rebuild's
/// term would have written, and the registry's record takes the place of its election.
///
/// They follow from the record alone, so any replica that has the survivor's log can append them.
public final class RebuildEntries {
  private static final ClientId NO_CLIENT = ClientId.valueOf(new UUID(0, 1));

  private RebuildEntries() {}

  /// The position of the second entry.
  static LogPosition end(Rebuild rebuild) {
    return new LogPosition(rebuild.term(), rebuild.endIndex());
  }

  /// Does nothing if the log has them already, or lacks the survivor's last entry. Nor is a log
  /// that has lost later entries touched: it must go on saying so until the peers have answered.
  public static void append(Rebuild rebuild, StoredReplica stored) throws IOException {
    var last = new LogPosition(rebuild.lastTerm(), rebuild.lastIndex());
    if (!stored.hasValidCheckpoint()
        || !stored.log().last().precedes(end(rebuild))
        || end(rebuild).precedes(stored.peerState().reached())
        || !(stored.log().contains(last) || stored.checkpointPosition().equals(last))) {
      return;
    }
    LogEntryProto members =
        new GroupMembers(last.index() + 1, rebuild.members(), List.of())
            .toEntry().toBuilder().setTerm(rebuild.term()).build();
    LogEntryProto command =
        LogEntryProto.newBuilder()
            .setTerm(rebuild.term())
            .setIndex(end(rebuild).index())
            .setStateMachineLogEntry(
                StateMachineLogEntryProto.newBuilder()
                    .setClientId(NO_CLIENT.toByteString())
                    .setCallId(rebuild.term()))
            .build();
    stored.beginRepair(end(rebuild));
    stored.log().merge(List.of(members, command));
  }
}
