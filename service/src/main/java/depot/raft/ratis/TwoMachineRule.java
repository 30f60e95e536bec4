package depot.raft.ratis;

import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.thirdparty.com.google.protobuf.UnknownFieldSet;

/// No entry is committed on one machine alone, whatever any map says of the members' machines.
///
/// Each reply to an append states the follower's machine. Ratis commits nothing without the
/// leader's own copy, so it is enough that a [LogSender] counts a follower on the leader's machine
/// only as far as a member on another has come.
public final class TwoMachineRule {
  /// A number that neither Ratis nor `AppendedStarts` uses. Format level 4 passes over the field.
  private static final int FIELD = 1001;

  private final ByteString machine;
  private final UnknownFieldSet stated;
  private volatile boolean waived;

  TwoMachineRule(String machine) {
    this.machine = ByteString.copyFromUtf8(machine);
    var field = UnknownFieldSet.Field.newBuilder().addLengthDelimited(this.machine).build();
    this.stated = UnknownFieldSet.newBuilder().addField(FIELD, field).build();
  }

  /// A single copy moves by way of a group of two, which may share a machine.
  public void waive() {
    waived = true;
  }

  AppendEntriesReplyProto addMachineTo(AppendEntriesReplyProto reply) {
    return reply.toBuilder().mergeUnknownFields(stated).build();
  }

  /// False if the reply states no machine, as those of release 0.1.0 do.
  boolean isFromThisMachine(AppendEntriesReplyProto reply) {
    return !waived
        && reply.getUnknownFields().getField(FIELD).getLengthDelimitedList().contains(machine);
  }
}
