package depot.lab.faults.nemesis;

import java.io.IOException;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/// What a round does: many overlapping random faults (a *storm*), or one of the orders of events
/// that are known to break an unguarded Raft.
public enum FaultSchedule {
  STORM(RandomFaults::run),
  OLD_COPY(OldDiskSchedules::oldCopy),
  EMPTY_DISK(OldDiskSchedules::emptyDisk),
  OLD_COPY_DEPOSED_LEADER(OldDiskSchedules::oldCopyWithDeposedLeader),
  STUCK_FOLLOWER(OldDiskSchedules::stuckFollower),
  RESENT_APPENDS(OldDiskSchedules::resentAppends),
  BLACKOUT(PowerLossSchedules::blackout),
  BLACKOUT_OLD_DISK(PowerLossSchedules::withOldDisk),
  BLACKOUT_FOREIGN_DISK(PowerLossSchedules::withForeignDisk),
  BLACKOUT_TWO_BEHIND(PowerLossSchedules::withTwoBehind),
  PARTITIONED_EX_LEADER(DeposedLeaderSchedules::partitioned),
  PAUSED_EX_LEADER(DeposedLeaderSchedules::paused),
  REPLACED_TAIL(DeposedLeaderSchedules::replacedTail),
  LONG_PAUSE(DeposedLeaderSchedules::pausedForLong),
  TORN_LOG_TAIL(MidOperationSchedules::tornLogTail),
  DURING_COMPACTION(MidOperationSchedules::duringCompaction),
  DURING_SNAPSHOT_INSTALLATION(MidOperationSchedules::duringSnapshotInstallation),
  DURING_MEMBERSHIP_CHANGE(MidOperationSchedules::duringMembershipChange),
  REPLACED_NODE_RETURNS(ReplicaMoveSchedules::replacedNodeReturns),
  MACHINE_DESTROYED(ReplicaMoveSchedules::machineDestroyed),
  STORM_WHILE_MOVING(ReplicaMoveSchedules::stormWhileMoving),
  ZONE_LOST(ZoneSchedules::lost),
  ZONE_CUT_OFF(ZoneSchedules::cutOff),
  PLANNER_LOST(PlannerSchedules::lostInMidSearch),
  ROLLING_UPGRADE(Upgrades::rollingUpgrade),
  MIXED_VERSIONS(Upgrades::mixedVersions),
  LOST_NODE_RETURNS(ReplicaMoveSchedules::lostNodeReturns),
  OLD_COPY_FROM_A_LOSS(OldDiskSchedules::oldCopyFromALoss),
  BRIEF_FREEZES(FailoverSchedules::briefFreezes),
  SLOW_LEADER_LOSES_POWER(FailoverSchedules::slowLeaderLosesPower),
  PIN_WITHOUT_LEADER(FailoverSchedules::pinWithoutLeader),
  RESTART_BESIDE_DEAD_NODE(FencingSchedules::restartBesideDeadNode),
  FENCED_REPLICA_RETURNS(FencingSchedules::fencedReplicaReturns),
  OLD_COPY_OF_A_HOLDER(FencingSchedules::oldCopyOfAHolder),
  TWO_DEATHS_IN_TURN(FencingSchedules::twoDeathsInTurn),

  REMOVALS(RemovalSchedules::removals),
  // From here on, an operator's procedures. They damage any disk, so they stay out of random
  // trials.
  ROLLING_RESTART(Procedures::rollingRestart),
  DISK_REPLACEMENT(Procedures::diskReplacement),
  MAJORITY_DOWN(Procedures::majorityDown),
  TWO_DISKS_GONE(Procedures::twoDisksGone),
  DISK_FILLS(Procedures::diskFills),
  DISK_NEARLY_FULL(Procedures::diskNearlyFull),
  LOST_FOR_GOOD(Procedures::lostForGood),
  MACHINE_REPLACEMENT(Procedures::machineReplacement),
  DRAIN_AND_ACTIVATE(Procedures::drainAndActivate),
  BACKUP_AND_RESTORE(Procedures::backupAndRestore),
  // It changes the traffic of later rounds, and so has a trial of its own, with storms.
  DATES(RemovalSchedules::dates),
  // So do these two.
  GROWTH(GrowthSchedules::pastAPausedPlanner),
  GROWTH_POWER_LOSS(GrowthSchedules::throughAPowerLoss),
  // Its cluster has small shards, which split all through its trial.
  SPLITS(GrowthSchedules::splitThroughAPowerLoss),
  // From here on, each has a cluster of its own.
  STALLED_LINKS(StalledLinkSchedules::recoverInTurn),
  NEWCOMER_DIES(StuckMoveSchedules::newcomerDies),
  CALLED_OFF_NEWCOMER_IS_EMPTIED(StuckMoveSchedules::calledOffNewcomerIsEmptied),
  HIGHER_TERM_NEWCOMER(StuckMoveSchedules::higherTermNewcomer),
  REPLACED_REPLICA_WITH_HIGHER_TERM(StuckMoveSchedules::replacedReplicaWithHigherTerm),
  UNREACHABLE_NEWCOMER(StuckMoveSchedules::unreachableNewcomer),
  STALE_MAP(StuckMoveSchedules::staleMap),
  ZONE_THEN_RESTART(it -> UnattendedSchedules.zoneThenRestart(it, false)),
  MACHINE_THEN_ZONE(UnattendedSchedules::machineThenZone),
  BLACKOUT_ONE_GONE(UnattendedSchedules::powerCutWithOneGone),
  BLACKOUT_ONE_GONE_OLD_DISK(UnattendedSchedules::powerCutWithOneGoneAndOneFaulty),
  REBOOT_DURING_REPAIR(it -> UnattendedSchedules.rebootDuringRepair(it, false)),
  REBOOT_DURING_REPAIR_OLD_DISK(it -> UnattendedSchedules.rebootDuringRepair(it, true)),
  BLACKOUT_TWO_GONE(UnattendedSchedules::powerCutWithTwoGone),
  ZONE_THEN_RESTART_OLD_DISK(it -> UnattendedSchedules.zoneThenRestart(it, true)),
  MACHINE_THEN_ZONE_OLD_DISK(UnattendedSchedules::machineThenZoneThenFaultyDisk),
  ZONE_AWAY(ZoneSchedules::awayForTwoMinutes);

  interface Script {
    void play(FaultContext context) throws IOException, InterruptedException;
  }

  @SuppressWarnings("ImmutableEnumChecker")
  final Script script;

  FaultSchedule(Script script) {
    this.script = script;
  }

  public static List<FaultSchedule> faults() {
    return List.copyOf(EnumSet.range(STORM, REMOVALS));
  }

  /// Those that a seed runs on a fresh cluster, after its mixed trial. Most need five machines and
  /// room for a move. A new schedule belongs here: one more among the [#faults] would change the
  /// mixed trial of every seed.
  public static List<FaultSchedule> standalone() {
    return List.copyOf(EnumSet.range(STALLED_LINKS, STALE_MAP));
  }

  /// Likewise, the outages that must end with no operator while machines stay away.
  public static List<FaultSchedule> unattended() {
    return List.copyOf(EnumSet.complementOf(EnumSet.range(STORM, STALE_MAP)));
  }

  /// The operator's procedures, and the two faults for which the procedure is to start the nodes
  /// again.
  public static List<FaultSchedule> procedures() {
    return Stream.concat(
            Stream.of(BLACKOUT, REPLACED_NODE_RETURNS),
            EnumSet.range(ROLLING_RESTART, BACKUP_AND_RESTORE).stream())
        .toList();
  }

  /// Whether it may give a machine the disk of an earlier cluster.
  public boolean needsFormerCluster() {
    return List.of(STORM, STORM_WHILE_MOVING, MIXED_VERSIONS, BLACKOUT_FOREIGN_DISK).contains(this);
  }

  /// Whether its cluster must have three zones. The trial's other rounds then have them too.
  public boolean needsZones() {
    return this == ZONE_LOST || this == ZONE_CUT_OFF || needsTwoMachinesInEachZone();
  }

  private boolean needsTwoMachinesInEachZone() {
    return this == ZONE_THEN_RESTART
        || this == MACHINE_THEN_ZONE
        || EnumSet.range(ZONE_THEN_RESTART_OLD_DISK, ZONE_AWAY).contains(this);
  }

  /// With fewer nodes it still runs, but misses what it is for.
  public int minNodes() {
    if (EnumSet.range(BLACKOUT_ONE_GONE, REBOOT_DURING_REPAIR_OLD_DISK).contains(this)) {
      return FencingSchedules.MIN_MACHINES;
    }
    if (this == BLACKOUT_TWO_GONE) {
      return FencingSchedules.MIN_MACHINES + 1;
    }
    if (needsTwoMachinesInEachZone()) {
      return ZoneSchedules.TWO_MACHINES_IN_EACH;
    }
    if (EnumSet.range(NEWCOMER_DIES, STALE_MAP).contains(this)) {
      return StuckMoveSchedules.MIN_MACHINES;
    }
    if (this == GROWTH) {
      return GrowthSchedules.MIN_MACHINES;
    }
    return EnumSet.range(RESTART_BESIDE_DEAD_NODE, TWO_DEATHS_IN_TURN).contains(this)
        ? FencingSchedules.MIN_MACHINES
        : 3;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
