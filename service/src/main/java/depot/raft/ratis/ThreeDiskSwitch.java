package depot.raft.ratis;

import depot.raft.storage.RepairMarkers;
import java.io.IOException;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.thirdparty.com.google.protobuf.UnknownFieldSet;

/// Whether a running replica knows that its group has switched to quorums of three disks. From then
/// on, a start may go on without one member: see "Three disks" in docs/guarantees.md.
///
/// The leader switches first, and says so in its appends. The disk keeps a marker.
public final class ThreeDiskSwitch {
  /// A number that neither Ratis, `AppendedStarts` nor the [TwoMachineRule] uses.
  private static final int FIELD = 1002;

  private static final UnknownFieldSet STATED =
      UnknownFieldSet.newBuilder()
          .addField(FIELD, UnknownFieldSet.Field.newBuilder().addVarint(1).build())
          .build();

  private final RepairMarkers markers;
  private volatile boolean on;

  ThreeDiskSwitch(RepairMarkers markers) {
    this.markers = markers;
    this.on = markers.switched();
  }

  public boolean isOn() {
    return on;
  }

  public void turnOn() throws IOException {
    markers.markSwitched();
    on = true;
  }

  AppendEntriesRequestProto addTo(AppendEntriesRequestProto request) {
    return on ? request.toBuilder().mergeUnknownFields(STATED).build() : request;
  }

  /// A follower switches once it holds all that was committed under the earlier rules.
  void follow(AppendEntriesRequestProto request, AppendEntriesReplyProto reply) throws IOException {
    if (!on
        && request.getUnknownFields().hasField(FIELD)
        && reply.getResult() == AppendEntriesReplyProto.AppendResult.SUCCESS
        && request.getPreviousLog().getIndex() + request.getEntriesCount()
            >= request.getLeaderCommit()) {
      turnOn();
    }
  }
}
