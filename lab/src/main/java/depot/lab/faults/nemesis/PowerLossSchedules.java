package depot.lab.faults.nemesis;

import depot.lab.faults.rig.FaultyMachine;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/// Schedules in which every machine loses power at once, under writes.
final class PowerLossSchedules {
  private PowerLossSchedules() {}

  /// Right after an acknowledgment, and nothing survives that was not synced.
  static void blackout(FaultContext context) throws IOException, InterruptedException {
    context.faultLog().inject("blackout", "");
    List<FaultyMachine> all = context.rig().machines();
    all.forEach(machine -> machine.controls().delaySyncs(Duration.ofMillis(500)));
    context.waitSeconds(1, 2);
    context
        .traffic()
        .write(
            context.random().nextInt(context.status().partitionCount()), 5, Duration.ofSeconds(5));
    FaultyMachine.pauseTogether(all);
    for (FaultyMachine machine : all) {
      machine.kill();
      machine.disk().loseAllUnsynced();
      machine.controls().syncAsUsual();
    }
    restartInAnyOrder(context);
  }

  /// One disk then comes back old, or empty.
  static void withOldDisk(FaultContext context) throws IOException, InterruptedException {
    boolean empty = context.random().nextBoolean();
    context
        .faultLog()
        .inject("blackout-old-disk", context.damageable() + (empty ? " empty" : " old"));
    context.damageable().disk().copy();
    inject(context);
    if (empty) {
      context.damageable().disk().wipe();
    } else {
      context.damageable().disk().rollBack();
    }
    restartInAnyOrder(context);
  }

  /// One disk then comes back from an earlier cluster, and no group is running to tell which.
  static void withForeignDisk(FaultContext context) throws IOException, InterruptedException {
    context.faultLog().inject("blackout-foreign-disk", context.damageable());
    inject(context);
    context.damageable().disk().replaceWithForeign();
    restartInAnyOrder(context);
  }

  /// Only the leader holds the end of the log. A gate that let no lagging replica vote would
  /// deadlock.
  static void withTwoBehind(FaultContext context) throws IOException, InterruptedException {
    GroupRoles roles = GroupRoles.of(context, context.any(context.status().partitions()));
    context.announce("blackout-two-behind", roles);
    try (var cut = roles.cutReplication(roles.a())) {
      context.traffic().sendWriteAndRead(roles.leader().url(), roles.partition());
      context.waitSeconds(0.2, 0.5);
      context.cutPower(context.rig().machines());
      cut.breakConnections();
    }
    restartInAnyOrder(context);
  }

  /// Slow disks widen the gap between a write and its sync.
  private static void inject(FaultContext context) throws IOException, InterruptedException {
    var delay = Duration.ofMillis(context.random().nextInt(150, 500));
    context.rig().machines().forEach(machine -> machine.controls().delaySyncs(delay));
    context.waitSeconds(1.5, 2.5);
    context.cutPower(context.rig().machines());
    context.rig().machines().forEach(machine -> machine.controls().syncAsUsual());
  }

  private static void restartInAnyOrder(FaultContext context)
      throws IOException, InterruptedException {
    for (FaultyMachine machine : context.shuffled(context.rig().machines())) {
      machine.start();
      context.waitSeconds(0, 0.7);
    }
  }
}
