package depot.lab.faults.nemesis;

import depot.cluster.membership.ClusterStatus;
import depot.cluster.membership.ClusterStatus.Group;
import depot.lab.faults.rig.FaultyCluster;
import depot.lab.faults.rig.FaultyLink;
import depot.lab.faults.rig.FaultyMachine;
import depot.lab.faults.rig.FaultyNetwork.Impairment;
import depot.lab.faults.rig.FaultyNetwork.Ports;
import depot.lab.faults.traffic.ClientTraffic;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/// The context of one fault or schedule, and the operations that they share.
///
/// @param status as it was when the round began, with every group healthy
/// @param damageable the only machine whose disk may be damaged in this round
record FaultContext(
    FaultyCluster rig,
    ClientTraffic traffic,
    FaultLog faultLog,
    ClusterStatus status,
    FaultyMachine damageable,
    SplittableRandom random) {
  private static final Duration POLL = Duration.ofMillis(20);

  /// One cut, in both directions.
  record Cut(Impairment outward, Impairment inward, boolean losesTraffic) implements AutoCloseable {
    void breakConnections() {
      outward.breakConnections();
    }

    @Override
    public void close() {
      if (losesTraffic) {
        breakConnections();
      }
      outward.close();
      inward.close();
    }
  }

  FaultContext split() {
    return new FaultContext(rig, traffic, faultLog, status, damageable, random.split());
  }

  /// The same context, with a newer status.
  FaultContext at(ClusterStatus later) {
    return new FaultContext(rig, traffic, faultLog, later, damageable, random);
  }

  <T> T any(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  <T> List<T> shuffled(Collection<T> items) {
    var list = new ArrayList<>(items);
    Collections.shuffle(list, random);
    return list;
  }

  GroupRoles announce(String kind, GroupRoles roles) {
    faultLog.inject(kind, roles);
    return roles;
  }

  FaultyMachine leaderOf(Group group) {
    return rig.machine(group.leader().orElseThrow());
  }

  /// The groups of which a machine holds a replica, the catalog included.
  List<Group> groupsOf(FaultyMachine machine) {
    return Stream.concat(Stream.of(status.catalog()), status.partitions().stream())
        .filter(group -> group.replicas().stream().anyMatch(it -> it.node().equals(machine.id())))
        .toList();
  }

  List<FaultyMachine> machinesIn(String zone) {
    return rig.machines().stream().filter(it -> it.zone().equals(zone)).toList();
  }

  List<FaultyMachine> allBut(Collection<FaultyMachine> some) {
    return rig.machines().stream().filter(machine -> !some.contains(machine)).toList();
  }

  Cut cut(List<FaultyMachine> one, List<FaultyMachine> other, Ports ports, FaultyLink link) {
    return new Cut(
        rig.network().impair(one, other, ports, link),
        rig.network().impair(other, one, ports, link),
        random.nextBoolean());
  }

  Cut isolate(FaultyMachine machine) {
    List<FaultyMachine> alone = List.of(machine);
    return cut(alone, allBut(alone), Ports.ALL, FaultyLink.CUT);
  }

  /// Pauses all first, so that none can sync while another is being killed. No peer is notified.
  void cutPower(List<FaultyMachine> machines) throws IOException, InterruptedException {
    FaultyMachine.pauseTogether(machines);
    for (FaultyMachine machine : machines) {
      machine.kill();
      if (random.nextBoolean()) {
        machine.disk().loseAllUnsynced();
      } else {
        machine.disk().tearUnsynced(random);
      }
    }
  }

  void waitSeconds(double min, double max) throws InterruptedException {
    Thread.sleep((long) (1_000 * (min + random.nextDouble() * (max - min))));
  }

  /// Whether the condition came to hold in time.
  boolean await(int seconds, BooleanSupplier condition) throws InterruptedException {
    long endNanos = System.nanoTime() + Duration.ofSeconds(seconds).toNanos();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() > endNanos) {
        return false;
      }
      Thread.sleep(POLL);
    }
    return true;
  }
}
