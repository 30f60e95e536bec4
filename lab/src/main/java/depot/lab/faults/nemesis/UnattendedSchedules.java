package depot.lab.faults.nemesis;

import static depot.lab.faults.history.Promise.RECOVERS;

import depot.cluster.membership.ClusterStatus;
import depot.lab.faults.history.Violation;
import depot.lab.faults.rig.FaultyLink;
import depot.lab.faults.rig.FaultyMachine;
import depot.lab.faults.rig.FaultyNetwork;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.FutureTask;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/// Outages that must end with no operator, while a machine stays away.
final class UnattendedSchedules {
  private static final int RETURN_SECONDS = 30;
  private static final int REBUILD_SECONDS = 20;

  private UnattendedSchedules() {}

  /// Power fails everywhere, at once or over a few seconds, and one machine does not return.
  static void powerCutWithOneGone(FaultContext context) throws IOException, InterruptedException {
    List<FaultyMachine> all = context.shuffled(context.rig().machines());
    FaultyMachine gone = context.any(all);
    context.faultLog().inject("blackout-one-gone", gone);
    int earlyCount = context.random().nextInt(3);
    for (FaultyMachine early : all.subList(0, earlyCount)) {
      context.cutPower(List.of(early));
      context.waitSeconds(0.5, 3);
    }
    context.cutPower(all.subList(earlyCount, all.size()));
    start(context.allBut(List.of(gone)));
    requireService(context, RETURN_SECONDS, "a power cut without " + gone);
  }

  /// The same, and another disk is old or empty. Its groups may then wait, but must lose nothing.
  static void powerCutWithOneGoneAndOneFaulty(FaultContext context)
      throws IOException, InterruptedException {
    FaultyMachine faulty = context.damageable();
    List<FaultyMachine> others = context.shuffled(context.allBut(List.of(faulty)));
    context.faultLog().inject("blackout-one-gone-old-disk", others.getFirst() + " and " + faulty);
    faulty.disk().copy();
    context.cutPower(List.of(others.getLast()));
    context.waitSeconds(2, 5);
    context.cutPower(context.allBut(List.of(others.getLast())));
    spoil(context, faulty);
    start(context.allBut(List.of(others.getFirst())));
    context.waitSeconds(20, 25);
  }

  /// Two replicas of a partition do not return, of which the catalog has one at most. The
  /// partitions that lack one replica must go on, and the status must give the remedy for the
  /// others.
  static void powerCutWithTwoGone(FaultContext context) throws IOException, InterruptedException {
    ClusterStatus status = context.status();
    FaultyMachine outsider = context.any(context.allBut(machinesOf(context, status.catalog())));
    List<FaultyMachine> peers = machinesOf(context, context.any(context.groupsOf(outsider)));
    List<FaultyMachine> gone =
        List.of(outsider, context.any(peers.stream().filter(it -> !it.equals(outsider)).toList()));
    context.faultLog().inject("blackout-two-gone", gone);
    context.cutPower(context.rig().machines());
    start(context.allBut(gone));
    long endNanos = System.nanoTime() + Duration.ofSeconds(RETURN_SECONDS).toNanos();
    for (ClusterStatus.Group group : status.partitions()) {
      if (!machinesOf(context, group).containsAll(gone)
          && !context
              .traffic()
              .write(
                  group.partition().orElseThrow(),
                  1,
                  Duration.ofNanos(endNanos - System.nanoTime()))) {
        throw new BrokenPromiseException(
            RECOVERS.broken(
                "%s took no write within %d s of a power cut without %s",
                group.name(), RETURN_SECONDS, gone));
      }
    }
    String remedy =
        gone.stream()
            .map(FaultyMachine::id)
            .sorted()
            .collect(Collectors.joining(",", "'depot admin lost ", "'"));
    List<String> problems = ClusterStatus.fetch(context.rig().operator()).problems();
    if (problems.stream().noneMatch(it -> it.contains(remedy))) {
      throw new BrokenPromiseException(
          RECOVERS.broken("the status does not give %s: %s", remedy, problems));
    }
  }

  /// A zone with two members of the catalog is lost, and a third member loses power ten seconds
  /// later.
  static void zoneThenRestart(FaultContext context, boolean faultyDisk)
      throws IOException, InterruptedException {
    List<FaultyMachine> catalog = machinesOf(context, context.status().catalog());
    List<String> zones = catalog.stream().map(FaultyMachine::zone).toList();
    String name =
        Collections.max(zones, Comparator.comparingInt(it -> Collections.frequency(zones, it)));
    List<FaultyMachine> zone = context.machinesIn(name);
    FaultyMachine restarted =
        context.any(catalog.stream().filter(it -> !zone.contains(it)).toList());
    context.faultLog().inject("zone-then-restart", zone);
    if (faultyDisk) {
      restarted.disk().copy();
    }
    context.cutPower(zone);
    Thread.sleep(Duration.ofSeconds(10));
    context.cutPower(List.of(restarted));
    restart(context, restarted, faultyDisk);
  }

  /// A machine is lost, and another zone is cut off five seconds or more later.
  static void machineThenZone(FaultContext context) throws IOException, InterruptedException {
    FaultyMachine dead = context.any(context.rig().machines());
    String name =
        context
            .any(
                context.rig().machines().stream()
                    .filter(it -> !it.zone().equals(dead.zone()))
                    .toList())
            .zone();
    List<FaultyMachine> zone = context.machinesIn(name);
    context.faultLog().inject("machine-then-zone", dead + " and " + zone);
    context.cutPower(List.of(dead));
    context.waitSeconds(5, 10);
    try (var _ = context.cut(zone, context.allBut(zone), FaultyNetwork.Ports.ALL, FaultyLink.CUT)) {
      var writes =
          new FutureTask<>(() -> {
            Optional<Violation> late = context.traffic().probe(Duration.ofSeconds(REBUILD_SECONDS));
            context
                .faultLog()
                .note(late.isEmpty() ? "  every partition has taken a write" : "  a write is late");
            return late;
          });
      Thread.startVirtualThread(writes);
      ZoneSchedules.requirePlansWithout(
          context, Stream.concat(zone.stream(), Stream.of(dead)).toList(), REBUILD_SECONDS);
      context.await(REBUILD_SECONDS, writes::isDone);
      if (writes.resultNow().isPresent()) {
        throw new BrokenPromiseException(writes.resultNow().orElseThrow());
      }
    }
  }

  /// The same, and then power fails everywhere, and a disk goes back to before the rebuilds, or is
  /// emptied. The former members return with it.
  static void machineThenZoneThenFaultyDisk(FaultContext context)
      throws IOException, InterruptedException {
    context.damageable().disk().copy();
    machineThenZone(context);
    context.cutPower(context.rig().machines());
    spoil(context, context.damageable());
  }

  /// A machine reboots beside a dead one, at about the time when that one's repair begins.
  static void rebootDuringRepair(FaultContext context, boolean faultyDisk)
      throws IOException, InterruptedException {
    List<FaultyMachine> pair = context.shuffled(context.rig().machines()).subList(0, 2);
    context.faultLog().inject("reboot-during-repair", pair);
    if (faultyDisk) {
      pair.getLast().disk().copy();
    }
    context.cutPower(List.of(pair.getFirst()));
    context.waitSeconds(Nemesis.REPAIR_AFTER_SECONDS - 2, Nemesis.REPAIR_AFTER_SECONDS + 4);
    context.cutPower(List.of(pair.getLast()));
    context.waitSeconds(0, 10);
    restart(context, pair.getLast(), faultyDisk);
  }

  /// One faulty disk beside one silent member is within what three disks allow.
  private static void restart(FaultContext context, FaultyMachine machine, boolean faultyDisk)
      throws IOException, InterruptedException {
    if (faultyDisk) {
      spoil(context, machine);
    }
    machine.start();
    requireService(context, RETURN_SECONDS, "the restart of " + machine);
  }

  private static void spoil(FaultContext context, FaultyMachine machine)
      throws IOException, InterruptedException {
    if (context.random().nextBoolean()) {
      machine.disk().wipe();
    } else {
      machine.disk().rollBack();
    }
  }

  private static List<FaultyMachine> machinesOf(FaultContext context, ClusterStatus.Group group) {
    return group.replicas().stream().map(it -> context.rig().machine(it.node())).toList();
  }

  private static void start(List<FaultyMachine> machines) throws IOException, InterruptedException {
    for (FaultyMachine machine : machines) {
      machine.start();
    }
  }

  /// Every partition takes a write, and a complete plan is published.
  private static void requireService(FaultContext context, int seconds, String after)
      throws BrokenPromiseException, InterruptedException {
    long startNanos = System.nanoTime();
    boolean serves =
        context.traffic().probe(Duration.ofSeconds(seconds)).isEmpty()
            && context.await(seconds, () -> context.traffic().plan(0).succeeded());
    double taken = (System.nanoTime() - startNanos) / 1e9;
    context
        .faultLog()
        .note("  %s after %.1f s".formatted(serves ? "serves" : "does not serve", taken));
    if (!serves || taken > seconds) {
      throw new BrokenPromiseException(
          RECOVERS.broken("writes and plans were not back within %d s of %s", seconds, after));
    }
  }
}
