package depot.lab.faults.nemesis;

import depot.lab.faults.rig.FaultyMachine;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/// Schedules that strike in the middle of some work. A trap in the hardware freezes the node
/// between two of that work's writes; only a trap that springs counts as a fault.
final class MidOperationSchedules {
  private static final int TIMEOUT_SECONDS = 20;

  /// Enough for a checkpoint in a hasty node, and so for one more run to merge.
  private static final int DROPS_FOR_A_CHECKPOINT = 2_500;

  private MidOperationSchedules() {}

  /// Power fails between a write to the log and its sync, and part of the write survives.
  static void tornLogTail(FaultContext scene) throws IOException, InterruptedException {
    GroupRoles cast = GroupRoles.of(scene, scene.any(scene.status().partitions()));
    FaultyMachine victim = scene.any(List.of(cast.leader(), cast.b()));
    scene.tally().inject("torn-log-tail", victim);
    victim.dials().delaySyncs(Duration.ofSeconds(2));
    scene.load().write(cast.partition(), 300, Duration.ofMillis(300));
    victim.kill();
    victim.disk().tearUnsynced(scene.random());
  }

  static void duringCompaction(FaultContext scene) throws IOException, InterruptedException {
    List<FaultyMachine> all = scene.rig().machines();
    int step = 1 + scene.random().nextInt(4);
    all.forEach(machine -> machine.dials().arm(".merged", step));
    int partition = scene.random().nextInt(scene.status().partitionCount());
    for (int batch = 0; batch < 20 && sprung(all).isEmpty(); batch++) {
      scene.load().write(partition, DROPS_FOR_A_CHECKPOINT, Duration.ofSeconds(2));
      scene.await(1, () -> sprung(all).isPresent());
    }
    strike(scene, "during-compaction", all);
  }

  /// An emptied disk is filled from a peer's checkpoint. The donor may fail too.
  static void duringSnapshotInstallation(FaultContext scene)
      throws IOException, InterruptedException {
    FaultyMachine victim = scene.fragile();
    victim.kill();
    victim.disk().wipe();
    victim.dials().arm("/incoming/", 1 + scene.random().nextInt(6));
    victim.start();
    if (scene.await(TIMEOUT_SECONDS, victim.dials()::sprung) && scene.random().nextBoolean()) {
      scene.any(scene.allBut(List.of(victim))).kill();
    }
    strike(scene, "during-snapshot-installation", List.of(victim));
  }

  /// A node is drained. Whoever first records new members is struck, and then the order is revoked.
  static void duringMembershipChange(FaultContext scene) throws IOException, InterruptedException {
    List<FaultyMachine> all = scene.rig().machines();
    int step = 1 + scene.random().nextInt(8);
    all.forEach(machine -> machine.dials().arm("raft-meta.conf", step));
    ReplicaMoveSchedules.whileDraining(
        scene,
        _ -> {
          scene.await(TIMEOUT_SECONDS, () -> sprung(all).isPresent());
          strike(scene, "during-membership-change", all);
        });
  }

  private static void strike(FaultContext scene, String kind, List<FaultyMachine> armed)
      throws IOException, InterruptedException {
    List<FaultyMachine> caught =
        armed.stream().filter(machine -> machine.dials().sprung()).toList();
    armed.forEach(machine -> machine.dials().disarm());
    if (caught.isEmpty()) {
      scene.tally().note("  no trap sprang");
      return;
    }
    String blow = scene.any(List.of("power", "power", "blackout", "kill", "pause", "full"));
    scene.tally().inject(kind, blow + " " + caught);
    switch (blow) {
      case "power" -> scene.cutPower(caught);
      case "blackout" -> scene.cutPower(scene.rig().machines());
      case "kill" -> caught.forEach(FaultyMachine::kill);
      case "full" -> {
        for (FaultyMachine machine : caught) {
          machine.dials().fillDisk(0);
          machine.resume();
        }
      }
      default -> scene.waitSeconds(2, 3);
    }
    scene.waitSeconds(1, 3);
  }

  private static Optional<FaultyMachine> sprung(List<FaultyMachine> armed) {
    return armed.stream().filter(machine -> machine.dials().sprung()).findFirst();
  }
}
