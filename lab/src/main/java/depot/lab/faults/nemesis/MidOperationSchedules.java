package depot.lab.faults.nemesis;

import depot.lab.faults.rig.FaultyMachine;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/// Schedules that inject a fault in the middle of an operation. A trap in the hardware shim freezes
/// the node between two of that operation's writes; only a trap that is triggered counts as a
/// fault.
final class MidOperationSchedules {
  private static final int TIMEOUT_SECONDS = 20;

  /// Enough for a checkpoint in a node with small files, and so for one more run to merge.
  private static final int DROPS_FOR_A_CHECKPOINT = 2_500;

  private MidOperationSchedules() {}

  /// Power fails between a write to the log and its sync, and part of the write survives.
  static void tornLogTail(FaultContext context) throws IOException, InterruptedException {
    GroupRoles roles = GroupRoles.of(context, context.any(context.status().partitions()));
    FaultyMachine victim = context.any(List.of(roles.leader(), roles.b()));
    context.faultLog().inject("torn-log-tail", victim);
    victim.controls().delaySyncs(Duration.ofSeconds(2));
    context.traffic().write(roles.partition(), 300, Duration.ofMillis(300));
    victim.kill();
    victim.disk().tearUnsynced(context.random());
  }

  static void duringCompaction(FaultContext context) throws IOException, InterruptedException {
    List<FaultyMachine> all = context.rig().machines();
    int step = 1 + context.random().nextInt(4);
    all.forEach(machine -> machine.controls().arm(".merged", step));
    int partition = context.random().nextInt(context.status().partitionCount());
    for (int batch = 0; batch < 20 && triggered(all).isEmpty(); batch++) {
      context.traffic().write(partition, DROPS_FOR_A_CHECKPOINT, Duration.ofSeconds(2));
      context.await(1, () -> triggered(all).isPresent());
    }
    inject(context, "during-compaction", all);
  }

  /// An emptied disk is filled from a peer's checkpoint. The source may fail too.
  static void duringSnapshotInstallation(FaultContext context)
      throws IOException, InterruptedException {
    FaultyMachine victim = context.damageable();
    victim.kill();
    victim.disk().wipe();
    victim.controls().arm("/incoming/", 1 + context.random().nextInt(6));
    victim.start();
    if (context.await(TIMEOUT_SECONDS, victim.controls()::triggered)
        && context.random().nextBoolean()) {
      context.any(context.allBut(List.of(victim))).kill();
    }
    inject(context, "during-snapshot-installation", List.of(victim));
  }

  /// A node is drained. The first node to record the new members gets the fault, and then the drain
  /// is cancelled.
  static void duringMembershipChange(FaultContext context)
      throws IOException, InterruptedException {
    List<FaultyMachine> all = context.rig().machines();
    int step = 1 + context.random().nextInt(8);
    all.forEach(machine -> machine.controls().arm("raft-meta.conf", step));
    ReplicaMoveSchedules.whileDraining(
        context,
        _ -> {
          context.await(TIMEOUT_SECONDS, () -> triggered(all).isPresent());
          inject(context, "during-membership-change", all);
        });
  }

  private static void inject(FaultContext context, String kind, List<FaultyMachine> armed)
      throws IOException, InterruptedException {
    List<FaultyMachine> caught =
        armed.stream().filter(machine -> machine.controls().triggered()).toList();
    armed.forEach(machine -> machine.controls().disarm());
    if (caught.isEmpty()) {
      context.faultLog().note("  no trap was triggered");
      return;
    }
    String fault = context.any(List.of("power", "power", "blackout", "kill", "pause", "full"));
    context.faultLog().inject(kind, fault + " " + caught);
    switch (fault) {
      case "power" -> context.cutPower(caught);
      case "blackout" -> context.cutPower(context.rig().machines());
      case "kill" -> caught.forEach(FaultyMachine::kill);
      case "full" -> {
        for (FaultyMachine machine : caught) {
          machine.controls().fillDisk(0);
          machine.resume();
        }
      }
      default -> context.waitSeconds(2, 3);
    }
    context.waitSeconds(1, 3);
  }

  private static Optional<FaultyMachine> triggered(List<FaultyMachine> armed) {
    return armed.stream().filter(machine -> machine.controls().triggered()).findFirst();
  }
}
