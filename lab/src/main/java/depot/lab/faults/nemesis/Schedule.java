package depot.lab.faults.nemesis;

import java.io.IOException;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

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
  BLACKOUT_FOREIGN_DISK(Blackouts::withForeignDisk),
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
  STORM_WHILE_MOVING(Moves::stormWhileMoving),
  ROLLING_UPGRADE(Upgrades::rollingUpgrade),
  MIXED_VERSIONS(Upgrades::mixedVersions),
  LOST_NODE_RETURNS(Moves::lostNodeReturns),
  OLD_COPY_FROM_A_LOSS(OldDisks::oldCopyFromALoss),

  // From here on, an operator's procedures. They damage any disk, so they stay out of random
  // trials.
  ROLLING_RESTART(Procedures::rollingRestart),
  DISK_REPLACEMENT(Procedures::diskReplacement),
  MAJORITY_DOWN(Procedures::majorityDown),
  TWO_DISKS_GONE(Procedures::twoDisksGone),
  DISK_FILLS(Procedures::diskFills),
  LOST_FOR_GOOD(Procedures::lostForGood),
  MACHINE_REPLACEMENT(Procedures::machineReplacement),
  DRAIN_AND_ACTIVATE(Procedures::drainAndActivate),
  BACKUP_AND_RESTORE(Procedures::backupAndRestore);

  interface Script {
    void play(Scene scene) throws IOException, InterruptedException;
  }

  @SuppressWarnings("ImmutableEnumChecker")
  final Script script;

  Schedule(Script script) {
    this.script = script;
  }

  public static List<Schedule> faults() {
    return List.copyOf(EnumSet.complementOf(EnumSet.range(ROLLING_RESTART, BACKUP_AND_RESTORE)));
  }

  /// With the two faults for which the operator's procedure is to start the nodes again.
  public static List<Schedule> procedures() {
    return Stream.concat(
            Stream.of(BLACKOUT, REPLACED_NODE_RETURNS),
            EnumSet.range(ROLLING_RESTART, BACKUP_AND_RESTORE).stream())
        .toList();
  }

  /// Whether it may give a machine the disk of an earlier cluster.
  public boolean needsFormerCluster() {
    return List.of(STORM, STORM_WHILE_MOVING, MIXED_VERSIONS, BLACKOUT_FOREIGN_DISK).contains(this);
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
