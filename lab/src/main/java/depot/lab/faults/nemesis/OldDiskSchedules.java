package depot.lab.faults.nemesis;

import depot.lab.faults.rig.FaultyMachine;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/// Schedules in which a replica forgets what it acknowledged. Plain Ratis loses entries in the
/// first three, stalls in the fourth, and acknowledges too early in the fifth.
final class OldDiskSchedules {
  /// Long enough for a node to start and win an election, if the restart gate wrongly allowed it.
  private static final int UNSAFE_ELECTION_SECONDS = 7;

  private OldDiskSchedules() {}

  /// The last entries are only on A and B. A stops, and B returns with an old copy.
  static void oldCopy(FaultContext context) throws IOException, InterruptedException {
    GroupRoles roles = context.announce("old-copy", GroupRoles.withDamageableB(context));
    roles.b().disk().copy();
    leaveOnlyB(roles);
    roles.b().disk().rollBack();
    restartUnderTraffic(roles, List.of(roles.b()));
  }

  /// The same, with a copy made while A was declared lost. A has been activated since.
  static void oldCopyFromALoss(FaultContext before) throws IOException, InterruptedException {
    FaultyMachine lost = Procedures.peerOf(before, before.damageable());
    before.faultLog().inject("old-copy-from-a-loss", lost);
    var copies = CopyCountCheck.take(before);
    lost.kill();
    ReplicaMoveSchedules.sendAdminCommand(before, lost, "lost?acceptRisk=true");
    // A node saves its map once a second.
    before.waitSeconds(2, 3);
    before.damageable().disk().copy();
    lost.start();
    ReplicaMoveSchedules.sendAdminCommand(before, lost, "activate");
    FaultContext context = before.at(Procedures.awaitHealthy(before, copies));
    if (!context.groupsOf(context.damageable()).isEmpty()) {
      GroupRoles roles = GroupRoles.withDamageableB(context).withInA(lost);
      context.faultLog().note("  " + roles);
      leaveOnlyB(roles);
      roles.b().disk().rollBack();
      restartUnderTraffic(roles, List.of(roles.b()));
    }
  }

  /// The same with an empty disk; and C restarts too, which hides from it what was committed.
  static void emptyDisk(FaultContext context) throws IOException, InterruptedException {
    GroupRoles roles = context.announce("empty-disk", GroupRoles.withDamageableB(context));
    leaveOnlyB(roles);
    roles.b().disk().wipe();
    roles.c().forEach(FaultyMachine::kill);
    restartUnderTraffic(roles, context.allBut(roles.a()));
  }

  /// B and C go on without A. Then B returns with a copy from A's time, and can reach only A.
  static void oldCopyWithDeposedLeader(FaultContext context)
      throws IOException, InterruptedException {
    GroupRoles roles =
        context.announce("old-copy-deposed-leader", GroupRoles.withDamageableB(context));
    roles.b().disk().copy();
    try (var _ = roles.cutReplication(roles.a())) {
      FaultyMachine.pauseTogether(roles.a());
      roles.commit();
      roles.b().kill();
    }
    roles.b().disk().rollBack();
    try (var _ = roles.cutReplication(roles.c())) {
      roles.b().start();
      context.waitSeconds(3, 4);
      for (FaultyMachine deposed : roles.a()) {
        context.traffic().sendWriteAndRead(deposed.url(), roles.partition());
        deposed.resume();
      }
      context.waitSeconds(4, 5);
    }
  }

  /// A follower's disk is rolled back while its leader, which remembers its former match index,
  /// stays the leader.
  static void stuckFollower(FaultContext context) throws IOException, InterruptedException {
    GroupRoles roles = context.announce("stuck-follower", GroupRoles.withDamageableB(context));
    roles.b().disk().copy();
    roles.commit();
    context.waitSeconds(1, 2);
    roles.b().kill();
    roles.b().disk().rollBack();
    roles.b().start();
  }

  /// While the only follower in reach syncs slowly, broken connections make the leader send its
  /// appends again. Then that follower loses power, and the leader its disk.
  static void resentAppends(FaultContext context) throws IOException, InterruptedException {
    List<GroupRoles> led =
        context.groupsOf(context.damageable()).stream()
            .filter(group -> context.leaderOf(group).equals(context.damageable()))
            .filter(group -> group.partition().isPresent())
            .map(group -> GroupRoles.of(context, group))
            .toList();
    if (led.isEmpty()) {
      context.faultLog().note("  %s leads no partition".formatted(context.damageable()));
      return;
    }
    GroupRoles roles = context.announce("resent-appends", context.any(led));
    try (var _ = roles.cutReplication(roles.c())) {
      roles.b().controls().delaySyncs(Duration.ofSeconds(5));
      for (int resends = 0; resends < 8; resends++) {
        context.traffic().sendWriteAndRead(roles.leader().url(), roles.partition());
        context.waitSeconds(0.2, 0.3);
        context.rig().network().breakConnections(roles.leader(), roles.b());
      }
      FaultyMachine.pauseTogether(List.of(roles.leader(), roles.b()));
      roles.b().kill();
      roles.b().disk().loseAllUnsynced();
      roles.leader().kill();
      roles.leader().disk().wipe();
      context.rig().network().breakConnections(roles.leader(), roles.c().getFirst());
    }
  }

  private static void leaveOnlyB(GroupRoles roles) throws InterruptedException {
    try (var cut = roles.cutReplication(roles.c())) {
      roles.commit();
      roles.a().forEach(FaultyMachine::kill);
      roles.b().kill();
      cut.breakConnections();
    }
  }

  private static void restartUnderTraffic(GroupRoles roles, List<FaultyMachine> starting)
      throws IOException, InterruptedException {
    for (FaultyMachine machine : starting) {
      machine.start();
    }
    sendTrafficToB(roles);
  }

  /// For as long as B would take to be elected, or to elect another.
  static void sendTrafficToB(GroupRoles roles) throws InterruptedException {
    for (int second = 0; second < UNSAFE_ELECTION_SECONDS; second++) {
      Thread.sleep(Duration.ofSeconds(1));
      roles.context().traffic().sendWriteAndRead(roles.b().url(), roles.partition());
    }
  }
}
