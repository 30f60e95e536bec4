package depot.cluster.membership;

import depot.cluster.rpc.GroupId;
import depot.raft.Replica;
import depot.raft.ReplicaStatus;
import depot.raft.ReplicaStatus.Phase;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongSupplier;

/// How far this process is with the partitions that it found on its disk.
///
/// Its start is over once all have had a leader for a whole repair delay, since the first leaders
/// on starved machines do not last. It is also over once a replica fails, or after as long as
/// [SafeMode] may last: such a node must be replaced like any other.
final class OwnStart {
  private final List<GroupId> stored;
  private final Function<GroupId, Optional<Replica>> replicas;
  private final BooleanSupplier starved;
  private final long delayNanos;
  private final LongSupplier nanoClock;
  private final long beganAtNanos;
  private long unledAtNanos;
  private boolean over;
  private boolean wasLed;
  private volatile boolean slow;

  OwnStart(
      List<GroupId> stored,
      Function<GroupId, Optional<Replica>> replicas,
      BooleanSupplier starved,
      Duration repairDelay,
      LongSupplier nanoClock) {
    this.stored = stored.stream().filter(group -> !group.isCatalog()).toList();
    this.replicas = replicas;
    this.starved = starved;
    this.delayNanos = repairDelay.toNanos();
    this.nanoClock = nanoClock;
    this.beganAtNanos = nanoClock.getAsLong();
    this.unledAtNanos = beganAtNanos;
    this.over = this.stored.isEmpty();
  }

  /// Call it about once a second, from one thread.
  ///
  /// @return whether the start goes on, and the partitions have yet to be led all at once
  boolean watch() {
    if (over) {
      return false;
    }
    long now = nanoClock.getAsLong();
    List<ReplicaStatus> statuses =
        stored.stream().flatMap(it -> replicas.apply(it).stream()).map(Replica::status).toList();
    // One that is missing has yet to be hosted, or else has been deleted since.
    if ((wasLed || statuses.size() == stored.size())
        && statuses.stream().noneMatch(ReplicaStatus::awaitsLeader)) {
      wasLed = true;
    } else {
      unledAtNanos = now;
    }
    over =
        now - unledAtNanos > delayNanos
            || now - beganAtNanos > SafeMode.MAX_REPAIR_DELAYS * delayNanos
            || statuses.stream().anyMatch(it -> it.phase() == Phase.FAILED);
    slow = !over && starved.getAsBoolean();
    return !over && !wasLed;
  }

  /// Whether the start goes on, and the process lacks processor time.
  boolean isSlow() {
    return slow;
  }
}
