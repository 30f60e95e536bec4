package depot.lab.faults.nemesis;

import static depot.lab.faults.history.Promise.RECOVERS;

import depot.cluster.membership.ClusterStatus;
import depot.lab.faults.rig.FaultyMachine;
import depot.lab.faults.sabotage.LaterVersion;
import java.io.IOException;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.Predicate;

/// Schedules in which the nodes run different [versions][LaterVersion] of the program.
final class Upgrades {
  private static final int LIMIT_SECONDS = (int) RecoveryCheck.LIMIT.toSeconds();
  private static final int EXIT_BAD_USAGE = 2;

  private Upgrades() {}

  /// The procedure of docs/upgrades.md, each step taken as soon as the status allows. Then one node
  /// is started with the version before, which must refuse.
  static void rollingUpgrade(FaultContext scene) throws IOException, InterruptedException {
    int old = scene.fragile().version();
    if (old == LaterVersion.MAX_VERSION) {
      return;
    }
    int level = scene.status().formatLevel();
    scene.tally().inject("rolling-upgrade", "from format level " + level);
    for (FaultyMachine machine : scene.shuffled(scene.rig().machines())) {
      if (!awaitStatus(
          scene,
          "healthy at the old level",
          it -> it.state().equals("healthy") && it.formatLevel() == level)) {
        return;
      }
      restart(machine, old + 1);
    }
    if (awaitStatus(
        scene,
        "healthy at the next level",
        it -> it.state().equals("healthy") && it.formatLevel() == level + 1)) {
      startTooOld(scene, scene.any(scene.rig().machines()), old);
    }
  }

  private static void startTooOld(FaultContext scene, FaultyMachine machine, int old)
      throws IOException, InterruptedException {
    scene.tally().inject("too-old-node", machine);
    int logged = machine.log().length();
    restart(machine, old);
    scene.await(LIMIT_SECONDS, () -> machine.endedByItself().isPresent());
    if (!machine.endedByItself().equals(OptionalInt.of(EXIT_BAD_USAGE))
        || !machine.log().substring(logged).contains("too old")) {
      scene.tally().report(RECOVERS.broken("%s is too old, and was not refused", machine));
    }
    restart(machine, old + 1);
  }

  /// An upgrade stops half way, meets a storm, and is rolled back. The level must not have risen.
  static void mixedVersions(FaultContext scene) throws IOException, InterruptedException {
    int old = scene.fragile().version();
    List<FaultyMachine> all = scene.shuffled(scene.rig().machines());
    List<FaultyMachine> upgraded = all.subList(0, 1 + scene.random().nextInt(all.size() - 1));
    scene.tally().inject("mixed-versions", upgraded);
    for (FaultyMachine machine : upgraded) {
      restart(machine, old + 1);
    }
    RandomFaults.rage(scene);
    for (FaultyMachine machine : upgraded) {
      restart(machine, old);
    }
  }

  private static void restart(FaultyMachine machine, int version)
      throws IOException, InterruptedException {
    machine.stop();
    machine.install(version);
    machine.start();
  }

  private static boolean awaitStatus(
      FaultContext scene, String what, Predicate<ClusterStatus> wanted)
      throws InterruptedException {
    long endNanos = System.nanoTime() + RecoveryCheck.LIMIT.toNanos();
    while (System.nanoTime() < endNanos) {
      try {
        if (wanted.test(ClusterStatus.fetch(scene.rig().operator()))) {
          return true;
        }
      } catch (IOException noStatus) {
        scene.tally().note("  no status: " + noStatus);
      }
      scene.waitSeconds(0.1, 0.2);
    }
    scene.tally().report(RECOVERS.broken("the upgrade stopped: the cluster was never %s", what));
    return false;
  }
}
