package depot.lab.faults.nemesis;

import depot.cluster.membership.ClusterStatus;
import depot.cluster.membership.ClusterStatus.Group;
import depot.lab.faults.load.Load;
import depot.lab.faults.rig.Link;
import depot.lab.faults.rig.Machine;
import depot.lab.faults.rig.Network.Impairment;
import depot.lab.faults.rig.Network.Ports;
import depot.lab.faults.rig.Rig;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/// What one fault or schedule works with, and the moves that they have in common.
///
/// @param status as it was when the round began, with every group healthy
/// @param fragile the only machine whose disk may be damaged in this round
record Scene(
    Rig rig,
    Load load,
    Tally tally,
    ClusterStatus status,
    Machine fragile,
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

  Scene split() {
    return new Scene(rig, load, tally, status, fragile, random.split());
  }

  /// The same scene, after the groups have changed.
  Scene at(ClusterStatus later) {
    return new Scene(rig, load, tally, later, fragile, random);
  }

  <T> T any(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  <T> List<T> shuffled(Collection<T> items) {
    var list = new ArrayList<>(items);
    Collections.shuffle(list, random);
    return list;
  }

  Cast announce(String kind, Cast cast) {
    tally.inject(kind, cast);
    return cast;
  }

  Machine leaderOf(Group group) {
    return rig.machine(group.leader().orElseThrow());
  }

  /// The groups of which a machine holds a replica, the catalog included.
  List<Group> groupsOf(Machine machine) {
    return Stream.concat(Stream.of(status.catalog()), status.partitions().stream())
        .filter(group -> group.replicas().stream().anyMatch(it -> it.node().equals(machine.id())))
        .toList();
  }

  List<Machine> allBut(Collection<Machine> some) {
    return rig.machines().stream().filter(machine -> !some.contains(machine)).toList();
  }

  Cut cut(List<Machine> one, List<Machine> other, Ports ports, Link link) {
    return new Cut(
        rig.network().impair(one, other, ports, link),
        rig.network().impair(other, one, ports, link),
        random.nextBoolean());
  }

  Cut isolate(Machine machine) {
    List<Machine> alone = List.of(machine);
    return cut(alone, allBut(alone), Ports.ALL, Link.CUT);
  }

  /// Freezes all first, so that none outlives another by enough to sync. Nobody is told.
  void cutPower(List<Machine> machines) throws IOException, InterruptedException {
    Machine.pauseTogether(machines);
    for (Machine machine : machines) {
      machine.kill();
      if (random.nextBoolean()) {
        machine.disk().loseAllUnsynced();
      } else {
        machine.disk().tearUnsynced(random);
      }
    }
  }

  void waitSeconds(double least, double most) throws InterruptedException {
    Thread.sleep((long) (1_000 * (least + random.nextDouble() * (most - least))));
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
