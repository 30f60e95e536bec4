package depot.lab.faults.nemesis;

import static depot.lab.faults.history.Promise.RECOVERS;

import depot.lab.faults.history.HttpExchangeRecord;
import depot.lab.faults.rig.FaultyLink;
import depot.lab.faults.rig.FaultyMachine;
import depot.lab.faults.rig.FaultyNetwork.Ports;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/// Schedules in which one of three zones fails as a whole. The other two must refuse no plan.
final class ZoneSchedules {
  static final int TWO_MACHINES_IN_EACH = 6;
  private static final int RETURN_SECONDS = 30;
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

  /// A zone with two members of the catalog is lost, and a third member loses power ten seconds
  /// later. Plans must come back while the zone stays away.
  static void lostThenRestart(FaultContext context) throws IOException, InterruptedException {
    List<FaultyMachine> catalog =
        context.status().catalog().replicas().stream()
            .map(it -> context.rig().machine(it.node()))
            .toList();
    List<String> zones = catalog.stream().map(FaultyMachine::zone).toList();
    String name =
        Collections.max(zones, Comparator.comparingInt(it -> Collections.frequency(zones, it)));
    List<FaultyMachine> zone =
        context.rig().machines().stream().filter(it -> it.zone().equals(name)).toList();
    FaultyMachine restarted =
        context.any(catalog.stream().filter(it -> !zone.contains(it)).toList());
    context.faultLog().inject("zone-then-restart", zone);
    context.cutPower(zone);
    Thread.sleep(Duration.ofSeconds(10));
    context.cutPower(List.of(restarted));
    restarted.start();
    UnattendedSchedules.requireService(context, RETURN_SECONDS, "the restart of " + restarted);
  }

  private static List<FaultyMachine> anyZone(FaultContext context, String fault) {
    String name = context.any(context.rig().machines()).zone();
    List<FaultyMachine> zone =
        context.rig().machines().stream().filter(it -> it.zone().equals(name)).toList();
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
