package depot.lab.faults.nemesis;

import depot.lab.faults.rig.FaultyMachine;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/// Schedules in which every machine loses power at once, under writes.
final class PowerLossSchedules {
  private PowerLossSchedules() {}

  /// Right after an acknowledgment, and nothing survives that was not synced.
  static void blackout(FaultContext scene) throws IOException, InterruptedException {
    scene.tally().inject("blackout", "");
    List<FaultyMachine> all = scene.rig().machines();
    all.forEach(machine -> machine.dials().delaySyncs(Duration.ofMillis(500)));
    scene.waitSeconds(1, 2);
    scene
        .load()
        .write(scene.random().nextInt(scene.status().partitionCount()), 5, Duration.ofSeconds(5));
    FaultyMachine.pauseTogether(all);
    for (FaultyMachine machine : all) {
      machine.kill();
      machine.disk().loseAllUnsynced();
      machine.dials().syncAsUsual();
    }
    restartInAnyOrder(scene);
  }

  /// One disk then comes back old, or empty.
  static void withOldDisk(FaultContext scene) throws IOException, InterruptedException {
    boolean empty = scene.random().nextBoolean();
    scene.tally().inject("blackout-old-disk", scene.fragile() + (empty ? " empty" : " old"));
    scene.fragile().disk().copy();
    strike(scene);
    if (empty) {
      scene.fragile().disk().wipe();
    } else {
      scene.fragile().disk().rollBack();
    }
    restartInAnyOrder(scene);
  }

  /// One disk then comes back from an earlier cluster, and no group is running to tell which.
  static void withForeignDisk(FaultContext scene) throws IOException, InterruptedException {
    scene.tally().inject("blackout-foreign-disk", scene.fragile());
    strike(scene);
    scene.fragile().disk().replaceWithForeign();
    restartInAnyOrder(scene);
  }

  /// Only the leader holds the end of the log. A gate that let no laggard vote would deadlock.
  static void withTwoBehind(FaultContext scene) throws IOException, InterruptedException {
    GroupRoles cast = GroupRoles.of(scene, scene.any(scene.status().partitions()));
    scene.announce("blackout-two-behind", cast);
    try (var cut = cast.estrange(cast.a())) {
      scene.load().pester(cast.leader().url(), cast.partition());
      scene.waitSeconds(0.2, 0.5);
      scene.cutPower(scene.rig().machines());
      cut.breakConnections();
    }
    restartInAnyOrder(scene);
  }

  /// Slow disks widen the gap between a write and its sync.
  private static void strike(FaultContext scene) throws IOException, InterruptedException {
    var delay = Duration.ofMillis(scene.random().nextInt(150, 500));
    scene.rig().machines().forEach(machine -> machine.dials().delaySyncs(delay));
    scene.waitSeconds(1.5, 2.5);
    scene.cutPower(scene.rig().machines());
    scene.rig().machines().forEach(machine -> machine.dials().syncAsUsual());
  }

  private static void restartInAnyOrder(FaultContext scene)
      throws IOException, InterruptedException {
    for (FaultyMachine machine : scene.shuffled(scene.rig().machines())) {
      machine.start();
      scene.waitSeconds(0, 0.7);
    }
  }
}
