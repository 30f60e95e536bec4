package depot.lab.faults.nemesis;

import static depot.lab.faults.history.Promise.RECOVERS;

import depot.cluster.membership.ClusterStatus;
import depot.cluster.membership.ClusterStatus.Group;
import depot.lab.faults.rig.FaultyLink;
import depot.lab.faults.rig.FaultyMachine;
import depot.lab.faults.rig.FaultyNetwork.Ports;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/// Schedules in which a partition's replica C falls silent, so that A and B go on with the catalog
/// as their witness. B's disk may be damaged. With fewer than [#MIN_MACHINES] there is no witness,
/// and a start must wait instead.
final class FencingSchedules {
  static final int MIN_MACHINES = 5;

  /// Less than [Nemesis#REPAIR_AFTER_SECONDS], after which C is replaced.
  private static final int FENCE_SECONDS = 8;

  private static final int START_SECONDS = 30;

  private FencingSchedules() {}

  /// B restarts on its own disk, an old copy or an empty one. Writes must resume while C stays
  /// dead.
  static void restartBesideDeadNode(FaultContext context) throws IOException, InterruptedException {
    GroupRoles roles = announce("restart-beside-dead-node", context);
    roles.b().disk().copy();
    roles.c().forEach(FaultyMachine::kill);
    boolean fenced = awaitFence(roles);
    roles.b().kill();
    switch (context.random().nextInt(3)) {
      case 0 -> roles.b().disk().rollBack();
      case 1 -> roles.b().disk().wipe();
      default -> {}
    }
    roles.b().start();
    if (fenced) {
      requireWrite(roles, "a restart beside a fenced replica");
    }
  }

  /// C returns and reaches only B, and neither reaches the catalog. If those two committed
  /// anything, it would be lost when B starts on an empty disk and hears only from A.
  static void fencedReplicaReturns(FaultContext context) throws IOException, InterruptedException {
    GroupRoles roles = announce("fenced-replica-returns", context);
    FaultyMachine c = roles.c().getFirst();
    FaultContext.Cut ofC = roles.cutReplication(roles.c());
    awaitFence(roles);
    List<FaultyMachine> pair = List.of(roles.b(), c);
    try (var cut = context.cut(pair, context.allBut(pair), Ports.ALL, FaultyLink.CUT)) {
      ofC.close();
      OldDiskSchedules.sendTrafficToB(roles);
      roles.b().kill();
      c.kill();
      cut.breakConnections();
    }
    roles.b().disk().wipe();
    roles.b().start();
    roles.commit();
    OldDiskSchedules.sendTrafficToB(roles);
  }

  /// A dies too, and B returns with a copy from just after the fence. It must not take C's answer
  /// for A's, nor rebuild the group.
  ///
  /// The holders are cut off, and not C, so that the catalog goes on without them. One that had
  /// dropped C would stop when both die, and B would never learn of the fence.
  static void oldCopyOfAHolder(FaultContext context) throws IOException, InterruptedException {
    GroupRoles roles = announce("old-copy-of-a-holder", context);
    try (var cut = roles.cutReplication(List.of(roles.a().getFirst(), roles.b()))) {
      await(roles, FENCE_SECONDS, "led without C", status -> goesOnWithoutC(status, roles));
      roles.b().disk().copy();
      roles.commit();
      roles.a().forEach(FaultyMachine::kill);
      context.waitSeconds(5, 6);
      roles.b().kill();
      cut.breakConnections();
    }
    roles.b().disk().rollBack();
    roles.b().start();
    await(roles, START_SECONDS, "at the restart gate", status -> hasReachedGate(status, roles));
    roles.commit();
    OldDiskSchedules.sendTrafficToB(roles);
  }

  /// Whether B waits for A, or runs.
  private static boolean hasReachedGate(ClusterStatus status, GroupRoles roles) {
    String waiting = "waiting for [" + roles.a().getFirst().id();
    return status.partitions().get(roles.partition()).replicas().stream()
        .filter(copy -> copy.node().equals(roles.b().id()))
        .anyMatch(copy ->
            List.of("leading", "following").contains(copy.phase())
                || copy.detail().orElse("").startsWith(waiting));
  }

  /// A dies or freezes too, and the partition must be rebuilt from B. Then A and C return, and
  /// replicate only with each other.
  static void twoDeathsInTurn(FaultContext context) throws IOException, InterruptedException {
    GroupRoles roles = announce("two-deaths-in-turn", context);
    FaultyMachine a = roles.a().getFirst();
    FaultyMachine c = roles.c().getFirst();
    c.kill();
    boolean fenced = awaitFence(roles);
    if (context.random().nextBoolean()) {
      a.kill();
    } else {
      a.pause();
    }
    if (fenced) {
      requireWrite(roles, "the death of a second replica");
    }
    try (var _ = roles.cutReplication(List.of(a, c))) {
      a.resume();
      a.start();
      c.start();
      for (int second = 0; second < FENCE_SECONDS; second++) {
        context.traffic().sendWriteAndRead(a.url(), roles.partition());
        Thread.sleep(Duration.ofSeconds(1));
      }
    }
  }

  private static GroupRoles announce(String kind, FaultContext context) {
    List<Group> partitions =
        context.groupsOf(context.damageable()).stream()
            .filter(group -> group.partition().isPresent())
            .toList();
    GroupRoles roles = GroupRoles.withDamageableB(context, context.any(partitions));
    return context.announce(
        kind, context.random().nextBoolean() ? roles.withInA(roles.c().getFirst()) : roles);
  }

  /// Waits a little for the groups to go on without C. Returns whether they have a witness.
  private static boolean awaitFence(GroupRoles roles) throws InterruptedException {
    FaultContext context = roles.context();
    long machines = context.status().nodes().stream().filter(node -> node.replicas() > 0).count();
    await(roles, FENCE_SECONDS, "led without C", status -> showsFence(status, roles));
    return machines >= MIN_MACHINES;
  }

  /// Notes whether the status came to show that state in time.
  private static boolean await(
      GroupRoles roles, int seconds, String state, Predicate<ClusterStatus> shown)
      throws InterruptedException {
    FaultContext context = roles.context();
    boolean reached = context.await(seconds, () -> status(context).filter(shown).isPresent());
    context.faultLog().note((reached ? "  " : "  not ") + state);
    return reached;
  }

  private static boolean goesOnWithoutC(ClusterStatus status, GroupRoles roles) {
    String c = roles.c().getFirst().id();
    return status
        .partitions()
        .get(roles.partition())
        .leader()
        .filter(it -> !it.equals(c))
        .isPresent();
  }

  private static boolean showsFence(ClusterStatus status, GroupRoles roles) {
    String c = roles.c().getFirst().id();
    // The leader reports a lag for each of its followers.
    boolean inCatalog =
        status.catalog().leader().filter(leader -> !leader.equals(c)).isEmpty()
            || status.catalog().replicas().stream()
                .anyMatch(copy -> copy.node().equals(c) && copy.lag().isPresent());
    return goesOnWithoutC(status, roles) && !inCatalog;
  }

  private static Optional<ClusterStatus> status(FaultContext context) {
    try {
      return Optional.of(ClusterStatus.fetch(context.rig().operator()));
    } catch (IOException unanswered) {
      return Optional.empty();
    }
  }

  private static void requireWrite(GroupRoles roles, String after)
      throws BrokenPromiseException, InterruptedException {
    if (!roles.context().traffic().write(roles.partition(), 5, RecoveryCheck.LIMIT)) {
      throw new BrokenPromiseException(
          RECOVERS.broken(
              "partition %d took no write for %d s after %s",
              roles.partition(), RecoveryCheck.LIMIT.toSeconds(), after));
    }
    roles.context().faultLog().note("  acknowledged after " + after);
  }
}
