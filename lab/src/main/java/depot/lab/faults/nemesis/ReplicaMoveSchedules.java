package depot.lab.faults.nemesis;

import depot.client.ApiRequest;
import depot.client.ClusterException;
import depot.lab.faults.rig.FaultyMachine;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/// Schedules in which replicas move between machines.
final class ReplicaMoveSchedules {
  private static final int MAX_ATTEMPTS = 12;

  private ReplicaMoveSchedules() {}

  /// A node stays away until its replicas are replaced, or nearly, and returns believing in them.
  static void replacedNodeReturns(FaultContext scene) throws InterruptedException {
    FaultyMachine victim = scene.any(scene.rig().machines());
    scene.tally().inject("replaced-node-returns", victim);
    try (var _ = scene.isolate(victim)) {
      if (scene.random().nextBoolean()) {
        victim.kill();
      }
      scene.waitSeconds(Nemesis.REPAIR_AFTER_SECONDS, Nemesis.REPAIR_AFTER_SECONDS + 8);
    }
  }

  /// A machine is gone for good, and another restarts and so waits for it. The operator declares it
  /// lost, and adds a new one.
  static void machineDestroyed(FaultContext scene) throws IOException, InterruptedException {
    scene.tally().inject("machine-destroyed", scene.fragile());
    scene.rig().destroy(scene.fragile());
    Fault.KILL.strike(scene, scene.any(scene.rig().machines()));
    scene.rig().addLike(scene.fragile()).start();
    scene.waitSeconds(1, 5);
    rule(scene, scene.fragile(), "lost?acceptRisk=true");
  }

  /// A machine is declared lost while a peer waits for it, and then returns and is activated.
  static void lostNodeReturns(FaultContext scene) throws IOException, InterruptedException {
    FaultyMachine lost = scene.fragile();
    scene.tally().inject("lost-node-returns", lost);
    lost.kill();
    Fault.KILL.strike(scene, Procedures.peerOf(scene, lost));
    scene.waitSeconds(1, 5);
    rule(scene, lost, "lost?acceptRisk=true");
    if (scene.random().nextBoolean()) {
      lost.disk().wipe();
    }
    scene.waitSeconds(0, 6);
    lost.start();
    scene.waitSeconds(0, 4);
    rule(scene, lost, "activate");
  }

  /// Disks go back while the members of their groups change.
  static void stormWhileMoving(FaultContext scene) throws IOException, InterruptedException {
    scene.fragile().disk().copy();
    whileDraining(scene, RandomFaults::rage);
  }

  /// Does nothing if there is no machine to spare.
  static void whileDraining(FaultContext scene, FaultSchedule.Script meanwhile)
      throws IOException, InterruptedException {
    List<FaultyMachine> all = scene.rig().machines();
    FaultyMachine drained = scene.any(all);
    try {
      rule(scene, drained, "drain");
    } catch (ClusterException refused) {
      scene.tally().note("  %s is not drained: %s".formatted(drained, refused.getMessage()));
      return;
    }
    scene.tally().note("  draining " + drained);
    meanwhile.play(scene);
    scene.rig().restore();
    scene.waitSeconds(1, 6);
    try {
      rule(scene, drained, "activate");
    } catch (IOException unanswered) {
      scene.tally().note("  %s stays drained: %s".formatted(drained, unanswered.getMessage()));
    }
  }

  /// Insists, as an operator would, until the order is taken or refused.
  static void rule(FaultContext scene, FaultyMachine machine, String ruling)
      throws IOException, InterruptedException {
    String path = "/v1/admin/nodes/%s/%s".formatted(machine.id(), ruling);
    for (int attempt = 1; ; attempt++) {
      try {
        scene.rig().operator().send(ApiRequest.of("POST", path, "application/json", new byte[0]));
        return;
      } catch (IOException failure) {
        if (attempt == MAX_ATTEMPTS
            || (failure instanceof ClusterException problem && !problem.isTransient())) {
          throw failure;
        }
        Thread.sleep(Duration.ofSeconds(1));
      }
    }
  }
}
