package depot.lab.faults.nemesis;

import static depot.lab.faults.history.Promise.RECOVERS;

import depot.cluster.membership.ClusterStatus;
import depot.lab.faults.history.HttpExchangeRecord;
import depot.lab.faults.rig.FaultyLink;
import depot.lab.faults.rig.FaultyMachine;
import depot.lab.faults.rig.FaultyNetwork.Ports;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/// Schedules in which one of three zones fails as a whole. The other two must refuse no plan.
final class ZoneSchedules {
  static final int TWO_MACHINES_IN_EACH = 6;
  private static final double MAX_COPIED_SHARE = 0.05;
  private static final int TOO_MANY_REQUESTS = 429;

  private ZoneSchedules() {}

  /// All its machines lose power at once.
  static void lost(FaultContext context) throws IOException, InterruptedException {
    List<FaultyMachine> zone = anyZone(context, "zone-lost");
    context.cutPower(zone);
    requireServiceWithout(context, zone);
  }

  /// Its machines still reach each other, and clients still reach them.
  static void cutOff(FaultContext context) throws IOException, InterruptedException {
    List<FaultyMachine> zone = anyZone(context, "zone-cut-off");
    try (var _ = context.cut(zone, context.allBut(zone), Ports.ALL, FaultyLink.CUT)) {
      requireServiceWithout(context, zone);
    }
  }

  /// It is cut off for a fifth of the default `--zone-repair-after`, so hardly anything may be
  /// copied.
  static void awayForTwoMinutes(FaultContext context) throws IOException, InterruptedException {
    List<FaultyMachine> zone = anyZone(context, "zone-away");
    Set<String> before = replicasIn(context.status());
    var seen = new TreeSet<>(before);
    try (var _ = context.cut(zone, context.allBut(zone), Ports.ALL, FaultyLink.CUT)) {
      requirePlansWithout(context, zone, 120);
    }
    // The zone's own nodes show the moves only once they have the new map.
    for (int second = 0; second < Nemesis.REPAIR_AFTER_SECONDS; second++) {
      seen.addAll(replicasIn(ClusterStatus.fetch(context.rig().operator())));
      Thread.sleep(Duration.ofSeconds(1));
    }
    seen.removeAll(before);
    context
        .faultLog()
        .note("  %d of %d replicas were copied".formatted(seen.size(), before.size()));
    if (seen.size() >= MAX_COPIED_SHARE * before.size()) {
      throw new BrokenPromiseException(
          RECOVERS.broken("for a short absence of %s, these were copied: %s", zone, seen));
    }
  }

  private static Set<String> replicasIn(ClusterStatus status) {
    return status.partitions().stream()
        .flatMap(group -> group.replicas().stream().map(it -> group.name() + " on " + it.node()))
        .collect(Collectors.toSet());
  }

  private static List<FaultyMachine> anyZone(FaultContext context, String fault) {
    List<FaultyMachine> zone = context.machinesIn(context.any(context.rig().machines()).zone());
    context.faultLog().inject(fault, zone);
    return zone;
  }

  /// Half of the time, for so long that the zone's replicas are rebuilt in the other two. A plan
  /// that is complete has pinned every partition.
  private static void requireServiceWithout(FaultContext context, List<FaultyMachine> zone)
      throws BrokenPromiseException, InterruptedException {
    int seconds = context.random().nextBoolean() ? 5 : 2 * Nemesis.REPAIR_AFTER_SECONDS;
    requirePlansWithout(context, zone, seconds);
  }

  static void requirePlansWithout(FaultContext context, List<FaultyMachine> zone, int seconds)
      throws BrokenPromiseException, InterruptedException {
    long endNanos = System.nanoTime() + Duration.ofSeconds(seconds).toNanos();
    while (System.nanoTime() < endNanos) {
      HttpExchangeRecord answer =
          context.traffic().plan(context.any(context.allBut(zone)).url(), 1);
      // The rest of the traffic may fill the planners' queues.
      if (!answer.succeeded() && answer.status() != TOO_MANY_REQUESTS) {
        throw new BrokenPromiseException(
            RECOVERS.broken(
                "without the zone of %s, a plan was refused: %s: %s",
                zone, answer, answer.response()));
      }
      context.waitSeconds(0, 0.5);
    }
  }
}
