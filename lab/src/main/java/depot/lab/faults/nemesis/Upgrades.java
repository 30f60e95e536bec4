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

  /// The procedure of docs/operate/upgrades.md, each step taken as soon as the status allows. Then
  /// one node is started with the version before, which must refuse.
  static void rollingUpgrade(FaultContext context) throws IOException, InterruptedException {
    int old = context.damageable().version();
    if (old == LaterVersion.MAX_VERSION) {
      return;
    }
    int level = context.status().formatLevel();
    context.faultLog().inject("rolling-upgrade", "from format level " + level);
    for (FaultyMachine machine : context.shuffled(context.rig().machines())) {
      if (!awaitStatus(
          context,
          "healthy at the old level",
          it -> it.state().equals("healthy") && it.formatLevel() == level)) {
        return;
      }
      restart(machine, old + 1);
    }
    if (awaitStatus(
        context,
        "healthy at the next level",
        it -> it.state().equals("healthy") && it.formatLevel() == level + 1)) {
      startTooOld(context, context.any(context.rig().machines()), old);
    }
  }

  private static void startTooOld(FaultContext context, FaultyMachine machine, int old)
      throws IOException, InterruptedException {
    context.faultLog().inject("too-old-node", machine);
    int logged = machine.log().length();
    restart(machine, old);
    context.await(LIMIT_SECONDS, () -> machine.endedByItself().isPresent());
    if (!machine.endedByItself().equals(OptionalInt.of(EXIT_BAD_USAGE))
        || !machine.log().substring(logged).contains("too old")) {
      context.faultLog().report(RECOVERS.broken("%s is too old, and was not refused", machine));
    }
    restart(machine, old + 1);
  }

  /// An upgrade stops half way, suffers random faults, and is rolled back. The level must not have
  /// risen.
  static void mixedVersions(FaultContext context) throws IOException, InterruptedException {
    int old = context.damageable().version();
    List<FaultyMachine> all = context.shuffled(context.rig().machines());
    List<FaultyMachine> upgraded = all.subList(0, 1 + context.random().nextInt(all.size() - 1));
    context.faultLog().inject("mixed-versions", upgraded);
    for (FaultyMachine machine : upgraded) {
      restart(machine, old + 1);
    }
    RandomFaults.run(context);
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
      FaultContext context, String what, Predicate<ClusterStatus> wanted)
      throws InterruptedException {
    long endNanos = System.nanoTime() + RecoveryCheck.LIMIT.toNanos();
    while (System.nanoTime() < endNanos) {
      try {
        if (wanted.test(ClusterStatus.fetch(context.rig().operator()))) {
          return true;
        }
      } catch (IOException noStatus) {
        context.faultLog().note("  no status: " + noStatus);
      }
      context.waitSeconds(0.1, 0.2);
    }
    context
        .faultLog()
        .report(RECOVERS.broken("the upgrade stopped: the cluster was never %s", what));
    return false;
  }
}
