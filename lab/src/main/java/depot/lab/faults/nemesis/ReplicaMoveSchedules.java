package depot.lab.faults.nemesis;

import depot.client.ApiRequest;
import depot.client.ClusterException;
import depot.lab.faults.rig.FaultyMachine;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;

/// Schedules in which replicas move between machines.
final class ReplicaMoveSchedules {
  private static final int MAX_ATTEMPTS = 12;

  private ReplicaMoveSchedules() {}

  /// A node stays away until its replicas are replaced, or nearly, and returns still holding its
  /// old replicas.
  static void replacedNodeReturns(FaultContext context) throws InterruptedException {
    FaultyMachine victim = context.any(context.rig().machines());
    context.faultLog().inject("replaced-node-returns", victim);
    try (var _ = context.isolate(victim)) {
      if (context.random().nextBoolean()) {
        victim.kill();
      }
      context.waitSeconds(Nemesis.REPAIR_AFTER_SECONDS, Nemesis.REPAIR_AFTER_SECONDS + 8);
    }
  }

  /// A machine is gone for good, and another restarts and so waits for it. The operator declares it
  /// lost, and adds a new one.
  static void machineDestroyed(FaultContext context) throws IOException, InterruptedException {
    context.faultLog().inject("machine-destroyed", context.damageable());
    context.rig().destroy(context.damageable());
    Fault.KILL.inject(context, context.any(context.rig().machines()));
    context.rig().addLike(context.damageable()).start();
    context.waitSeconds(1, 5);
    sendAdminCommand(context, context.damageable(), "lost?acceptRisk=true");
  }

  /// A machine is declared lost while a peer waits for it, and then returns and is activated.
  static void lostNodeReturns(FaultContext context) throws IOException, InterruptedException {
    FaultyMachine lost = context.damageable();
    context.faultLog().inject("lost-node-returns", lost);
    lost.kill();
    Fault.KILL.inject(context, Procedures.peerOf(context, lost));
    context.waitSeconds(1, 5);
    sendAdminCommand(context, lost, "lost?acceptRisk=true");
    if (context.random().nextBoolean()) {
      lost.disk().wipe();
    }
    context.waitSeconds(0, 6);
    lost.start();
    context.waitSeconds(0, 4);
    sendAdminCommand(context, lost, "activate");
  }

  /// Disks are rolled back while the members of their groups change.
  static void stormWhileMoving(FaultContext context) throws IOException, InterruptedException {
    context.damageable().disk().copy();
    whileDraining(context, RandomFaults::run);
  }

  /// Does nothing if there is no machine to spare.
  static void whileDraining(FaultContext context, FaultSchedule.Script meanwhile)
      throws IOException, InterruptedException {
    List<FaultyMachine> all = context.rig().machines();
    FaultyMachine drained = context.any(all);
    try {
      // A trap can freeze the nodes before their reply, and only `meanwhile` releases them.
      sendAdminCommand(
          context, drained, "drain", () -> all.stream().anyMatch(it -> it.controls().triggered()));
    } catch (ClusterException refused) {
      context.faultLog().note("  %s is not drained: %s".formatted(drained, refused.getMessage()));
      return;
    }
    context.faultLog().note("  draining " + drained);
    meanwhile.play(context);
    context.rig().restore();
    context.waitSeconds(1, 6);
    try {
      sendAdminCommand(context, drained, "activate");
    } catch (IOException unanswered) {
      context.faultLog().note("  %s stays drained: %s".formatted(drained, unanswered.getMessage()));
    }
  }

  /// Retries an admin command, as an operator would, until it is accepted or refused.
  static void sendAdminCommand(FaultContext context, FaultyMachine machine, String command)
      throws IOException, InterruptedException {
    sendAdminCommand(context, machine, command, () -> false);
  }

  /// @param mayStayUnanswered ends the retries, as if the command had been accepted
  private static void sendAdminCommand(
      FaultContext context,
      FaultyMachine machine,
      String command,
      BooleanSupplier mayStayUnanswered)
      throws IOException, InterruptedException {
    String path = "/v1/admin/nodes/%s/%s".formatted(machine.id(), command);
    for (int attempt = 1; ; attempt++) {
      try {
        context
            .rig()
            .operator()
            .send(ApiRequest.of("POST", path, "application/json", new byte[0]).conditional());
        return;
      } catch (IOException failure) {
        if (attempt == MAX_ATTEMPTS
            || (failure instanceof ClusterException problem && !problem.isTransient())) {
          throw failure;
        } else if (mayStayUnanswered.getAsBoolean()) {
          context.faultLog().note("  no reply to %s: %s".formatted(path, failure.getMessage()));
          return;
        }
        Thread.sleep(Duration.ofSeconds(1));
      }
    }
  }
}
