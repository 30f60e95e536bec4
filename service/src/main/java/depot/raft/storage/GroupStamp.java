package depot.raft.storage;

import java.io.IOException;
import java.util.UUID;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;

/// Marks each command with its group, so that a log file of another group or cluster is recognised.
///
/// The mark is the upper half of the client id that Ratis stores with a command: 60 bits of the
/// group's id, as a UUID of version 8. The lower half is random, since Ratis takes an equal client
/// and call for a retry. Commands of earlier versions of depot have version 4, and pass everywhere.
public final class GroupStamp {
  private static final long VERSION_BITS = 0xf000;
  private static final long VERSION_8 = 0x8000;

  private GroupStamp() {}

  public static ClientId newClient(UUID group) {
    return ClientId.valueOf(new UUID(stamp(group), UUID.randomUUID().getLeastSignificantBits()));
  }

  private static long stamp(UUID group) {
    long folded = group.getMostSignificantBits() ^ group.getLeastSignificantBits();
    return (folded & ~VERSION_BITS) | VERSION_8;
  }

  static boolean isForeign(LogEntryProto entry, UUID group) {
    ByteString client = entry.getStateMachineLogEntry().getClientId();
    long found = client.size() < Long.BYTES ? 0 : client.asReadOnlyByteBuffer().getLong();
    return (found & VERSION_BITS) == VERSION_8 && found != stamp(group);
  }

  /// For what Ratis has read from the files by itself.
  ///
  /// @throws IOException if the entry is another group's
  public static void requireOwn(LogEntryProto entry, UUID group) throws IOException {
    if (isForeign(entry, group)) {
      throw new IOException("entry %d is of another cluster or group".formatted(entry.getIndex()));
    }
  }
}
