package depot.lab.faults.nemesis;

import depot.lab.faults.rig.FaultyMachine;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/// Schedules in which a replica forgets what it acknowledged. Plain Ratis loses entries in the
/// first three, stalls in the fourth, and acknowledges too early in the fifth.
final class OldDiskSchedules {
  /// Enough for a node to start and for an election, had the restart gate let them.
  private static final int TEMPTATION_SECONDS = 7;

  private OldDiskSchedules() {}

  /// The last entries are only on A and B. A stops, and B returns with an old copy.
  static void oldCopy(FaultContext scene) throws IOException, InterruptedException {
    GroupRoles cast = scene.announce("old-copy", GroupRoles.withFragileB(scene));
    cast.b().disk().copy();
    leaveOnlyB(cast);
    cast.b().disk().rollBack();
    tempt(cast, List.of(cast.b()));
  }

  /// The same, with a copy made while A stood declared lost. A has been activated since.
  static void oldCopyFromALoss(FaultContext before) throws IOException, InterruptedException {
    FaultyMachine lost = Procedures.peerOf(before, before.fragile());
    before.tally().inject("old-copy-from-a-loss", lost);
    var copies = CopyCount.take(before);
    lost.kill();
    ReplicaMoveSchedules.rule(before, lost, "lost?acceptRisk=true");
    // A node saves its map once a second.
    before.waitSeconds(2, 3);
    before.fragile().disk().copy();
    lost.start();
    ReplicaMoveSchedules.rule(before, lost, "activate");
    FaultContext scene = before.at(Procedures.awaitHealthy(before, copies));
    if (!scene.groupsOf(scene.fragile()).isEmpty()) {
      GroupRoles cast = GroupRoles.withFragileB(scene).withInA(lost);
      scene.tally().note("  " + cast);
      leaveOnlyB(cast);
      cast.b().disk().rollBack();
      tempt(cast, List.of(cast.b()));
    }
  }

  /// The same with an empty disk; and C restarts too, which hides from it what was committed.
  static void emptyDisk(FaultContext scene) throws IOException, InterruptedException {
    GroupRoles cast = scene.announce("empty-disk", GroupRoles.withFragileB(scene));
    leaveOnlyB(cast);
    cast.b().disk().wipe();
    cast.c().forEach(FaultyMachine::kill);
    tempt(cast, scene.allBut(cast.a()));
  }

  /// B and C go on without A. Then B returns with a copy from A's time, and can reach only A.
  static void oldCopyWithDeposedLeader(FaultContext scene)
      throws IOException, InterruptedException {
    GroupRoles cast = scene.announce("old-copy-deposed-leader", GroupRoles.withFragileB(scene));
    cast.b().disk().copy();
    try (var _ = cast.estrange(cast.a())) {
      FaultyMachine.pauseTogether(cast.a());
      cast.commit();
      cast.b().kill();
    }
    cast.b().disk().rollBack();
    try (var _ = cast.estrange(cast.c())) {
      cast.b().start();
      scene.waitSeconds(3, 4);
      for (FaultyMachine deposed : cast.a()) {
        scene.load().pester(deposed.url(), cast.partition());
        deposed.resume();
      }
      scene.waitSeconds(4, 5);
    }
  }

  /// A follower goes back while its leader, which remembers how far it was, stays in office.
  static void stuckFollower(FaultContext scene) throws IOException, InterruptedException {
    GroupRoles cast = scene.announce("stuck-follower", GroupRoles.withFragileB(scene));
    cast.b().disk().copy();
    cast.commit();
    scene.waitSeconds(1, 2);
    cast.b().kill();
    cast.b().disk().rollBack();
    cast.b().start();
  }

  /// While the only follower in reach syncs slowly, broken connections make the leader send its
  /// appends again. Then that follower loses power, and the leader its disk.
  static void resentAppends(FaultContext scene) throws IOException, InterruptedException {
    List<GroupRoles> led =
        scene.groupsOf(scene.fragile()).stream()
            .filter(group -> scene.leaderOf(group).equals(scene.fragile()))
            .filter(group -> group.partition().isPresent())
            .map(group -> GroupRoles.of(scene, group))
            .toList();
    if (led.isEmpty()) {
      scene.tally().note("  %s leads no partition".formatted(scene.fragile()));
      return;
    }
    GroupRoles cast = scene.announce("resent-appends", scene.any(led));
    try (var _ = cast.estrange(cast.c())) {
      cast.b().dials().delaySyncs(Duration.ofSeconds(5));
      for (int resends = 0; resends < 8; resends++) {
        scene.load().pester(cast.leader().url(), cast.partition());
        scene.waitSeconds(0.2, 0.3);
        scene.rig().network().breakConnections(cast.leader(), cast.b());
      }
      FaultyMachine.pauseTogether(List.of(cast.leader(), cast.b()));
      cast.b().kill();
      cast.b().disk().loseAllUnsynced();
      cast.leader().kill();
      cast.leader().disk().wipe();
      scene.rig().network().breakConnections(cast.leader(), cast.c().getFirst());
    }
  }

  private static void leaveOnlyB(GroupRoles cast) throws InterruptedException {
    try (var cut = cast.estrange(cast.c())) {
      cast.commit();
      cast.a().forEach(FaultyMachine::kill);
      cast.b().kill();
      cut.breakConnections();
    }
  }

  private static void tempt(GroupRoles cast, List<FaultyMachine> starting)
      throws IOException, InterruptedException {
    for (FaultyMachine machine : starting) {
      machine.start();
    }
    for (int second = 0; second < TEMPTATION_SECONDS; second++) {
      Thread.sleep(Duration.ofSeconds(1));
      cast.scene().load().pester(cast.b().url(), cast.partition());
    }
  }
}
