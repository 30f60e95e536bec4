package depot.raft.ratis;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.util.ProtoUtils;

/// One group's entry in a message of the [HeartbeatBatcher]: the leader's term and commit index.
///
/// It carries no entry and commits none, so it can only postpone an election.
public record GroupHeartbeat(RaftGroupId group, long term, long commitIndex) {
  private static final int BYTES = 4 * Long.BYTES;

  static GroupHeartbeat after(AppendEntriesRequestProto append) {
    RaftGroupId group = ProtoUtils.toRaftGroupId(append.getServerRequest().getRaftGroupId());
    return new GroupHeartbeat(group, append.getLeaderTerm(), append.getLeaderCommit());
  }

  /// @param overloaded the sender omits the faster heartbeats. One more byte, at the end, says so
  static byte[] encode(List<GroupHeartbeat> heartbeats, boolean overloaded) {
    var bytes = ByteBuffer.allocate(BYTES * heartbeats.size() + (overloaded ? 1 : 0));
    for (GroupHeartbeat heartbeat : heartbeats) {
      UUID id = heartbeat.group.getUuid();
      bytes.putLong(id.getMostSignificantBits()).putLong(id.getLeastSignificantBits());
      bytes.putLong(heartbeat.term).putLong(heartbeat.commitIndex);
    }
    return bytes.array();
  }

  public static boolean isFromOverloadedNode(byte[] encoded) {
    return encoded.length % BYTES != 0;
  }

  public static List<GroupHeartbeat> decode(byte[] encoded) {
    var heartbeats = new ArrayList<GroupHeartbeat>();
    for (var bytes = ByteBuffer.wrap(encoded); bytes.remaining() >= BYTES; ) {
      var group = RaftGroupId.valueOf(new UUID(bytes.getLong(), bytes.getLong()));
      heartbeats.add(new GroupHeartbeat(group, bytes.getLong(), bytes.getLong()));
    }
    return heartbeats;
  }
}
