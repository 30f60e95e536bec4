package depot.raft.ratis;

import depot.raft.FenceCommand;
import depot.raft.ProcessStart;
import depot.raft.WitnessRecord;
import depot.raft.storage.LogPosition;
import depot.raft.storage.RepairMarkers;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.thirdparty.com.google.protobuf.UnknownFieldSet;

/// Whether a running replica knows that its group has switched to quorums of three disks. From then
/// on, a start may go on without one member: see "Three disks" in design/recovery.md.
///
/// The leader switches first, and says so in its appends. The disk keeps a marker.
public final class ThreeDiskSwitch {
  /// A number that neither Ratis, `AppendedStarts` nor the [TwoMachineRule] uses.
  private static final int FIELD = 1002;

  /// See [depot.raft.FenceRegistry#submit].
  public interface Witness {
    Optional<WitnessRecord> submit(FenceCommand command);
  }

  /// An entry that this replica had when its leader's process said that it had synced it.
  record SyncedByLeader(LogPosition entry, String leader, long startNumber, long process) {}

  private final RepairMarkers markers;
  private volatile Optional<Witness> witness = Optional.empty();
  private volatile Optional<SyncedByLeader> syncedByLeader = Optional.empty();
  private volatile boolean on;
  private volatile boolean announced;

  ThreeDiskSwitch(RepairMarkers markers) {
    this.markers = markers;
    this.on = markers.switched();
  }

  /// For a group whose majority may be two disks. Call it before the run begins.
  public void relyOn(Witness third) {
    witness = Optional.of(third);
  }

  /// Present if elections and commits need it in place of any member.
  Optional<Witness> witness() {
    return on ? witness : Optional.empty();
  }

  /// Whether a start may miss a member on the strength of majorities alone, with no witness.
  boolean restsOnMajorities() {
    return witness.isEmpty() && (on || announced);
  }

  Optional<SyncedByLeader> syncedByLeader() {
    return syncedByLeader;
  }

  public boolean isOn() {
    return on;
  }

  public void turnOn() throws IOException {
    if (!on) {
      markers.markSwitched();
      on = true;
    }
  }

  /// @param syncedIndex of the leader's own log
  AppendEntriesRequestProto addTo(
      AppendEntriesRequestProto request, long syncedIndex, ProcessStart leader) {
    return on
        ? request.toBuilder()
            .mergeUnknownFields(fieldOf(syncedIndex, leader.number(), leader.process()))
            .build()
        : request;
  }

  /// Passes an append to the handler. With a witness, the follower switches first, since the
  /// entries may let it lead. With none, it switches once it holds all that the earlier rules
  /// committed.
  AppendEntriesReplyProto follow(AppendEntriesRequestProto request, AppendEntriesHandler handler)
      throws IOException {
    List<Long> stated = request.getUnknownFields().getField(FIELD).getVarintList();
    if (!stated.isEmpty()) {
      announced = true;
    }
    if (!stated.isEmpty() && witness.isPresent()) {
      turnOn();
    }
    AppendEntriesReplyProto reply = handler.append(request);
    if (stated.isEmpty() || reply.getResult() != AppendEntriesReplyProto.AppendResult.SUCCESS) {
      return reply;
    }
    long last = request.getPreviousLog().getIndex() + request.getEntriesCount();
    if (witness.isPresent()) {
      syncedByLeader =
          Optional.of(
              new SyncedByLeader(
                  new LogPosition(request.getLeaderTerm(), Math.min(last, stated.get(0))),
                  request.getServerRequest().getRequestorId().toStringUtf8(),
                  stated.get(1),
                  stated.get(2)));
    } else if (last >= request.getLeaderCommit()) {
      turnOn();
    }
    return on ? reply.toBuilder().mergeUnknownFields(fieldOf(1)).build() : reply;
  }

  static boolean isStatedIn(AppendEntriesReplyProto reply) {
    return reply.getUnknownFields().hasField(FIELD);
  }

  private static UnknownFieldSet fieldOf(long... values) {
    UnknownFieldSet.Field.Builder field = UnknownFieldSet.Field.newBuilder();
    Arrays.stream(values).forEach(field::addVarint);
    return UnknownFieldSet.newBuilder().addField(FIELD, field.build()).build();
  }
}
