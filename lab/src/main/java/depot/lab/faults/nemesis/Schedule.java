package depot.lab.faults.nemesis;

import java.io.IOException;
import java.util.Locale;

/// What a round does: a storm of random faults, or one of the orders of events that are known to
/// break an unguarded Raft.
public enum Schedule {
  STORM(Storm::rage),
  OLD_COPY(OldDisks::oldCopy),
  EMPTY_DISK(OldDisks::emptyDisk),
  OLD_COPY_DEPOSED_LEADER(OldDisks::oldCopyWithDeposedLeader),
  STUCK_FOLLOWER(OldDisks::stuckFollower),
  RESENT_APPENDS(OldDisks::resentAppends),
  BLACKOUT(Blackouts::blackout),
  BLACKOUT_OLD_DISK(Blackouts::withOldDisk),
  BLACKOUT_TWO_BEHIND(Blackouts::withTwoBehind),
  PARTITIONED_EX_LEADER(ExLeaders::partitioned),
  PAUSED_EX_LEADER(ExLeaders::paused),
  REPLACED_TAIL(ExLeaders::replacedTail),
  LONG_PAUSE(ExLeaders::pausedForLong),
  TORN_LOG_TAIL(Ambushes::tornLogTail),
  DURING_COMPACTION(Ambushes::duringCompaction),
  DURING_SNAPSHOT_INSTALLATION(Ambushes::duringSnapshotInstallation),
  DURING_MEMBERSHIP_CHANGE(Ambushes::duringMembershipChange),
  REPLACED_NODE_RETURNS(Moves::replacedNodeReturns),
  MACHINE_DESTROYED(Moves::machineDestroyed),
  STORM_WHILE_MOVING(Moves::stormWhileMoving);

  interface Script {
    void play(Scene scene) throws IOException, InterruptedException;
  }

  @SuppressWarnings("ImmutableEnumChecker")
  final Script script;

  Schedule(Script script) {
    this.script = script;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
