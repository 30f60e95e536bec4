package depot.lab.simulation;

import depot.client.ApiRequest;
import depot.client.ClusterConnection;
import depot.lab.faults.traffic.RecordingClient;
import depot.lab.simulation.SimulatedNetwork.Impairment;
import depot.raft.ReplicaStatus.Phase;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Inflicts overlapping faults on a [SimulatedCluster], in rounds.
///
/// Each round draws its own few kinds and its own pace. With all kinds at once, the cluster would
/// seldom get far enough for a rare fault to matter. A round loses at most one disk, since the
/// promises allow no more before the copies have been replaced.
final class SimulatedNemesis {
  private static final Logger log = LoggerFactory.getLogger(SimulatedNemesis.class);

  private final EventLoop loop = EventLoop.current();
  private final SimulatedCluster cluster;
  private final ClusterConnection operator;
  private final RecordingClient clients;
  private final SplittableRandom random;
  private final Map<SimulatedFault, Integer> counts = new EnumMap<>(SimulatedFault.class);
  private final Map<String, SimulatedDisk> backups = new HashMap<>();
  private boolean lostDisk;
  private boolean draining;

  private interface Remedy {
    void apply() throws IOException;
  }

  SimulatedNemesis(
      SimulatedCluster cluster,
      ClusterConnection operator,
      RecordingClient clients,
      SplittableRandom random) {
    this.clients = clients;
    this.cluster = cluster;
    this.operator = operator;
    this.random = random;
  }

  Map<SimulatedFault, Integer> counts() {
    return counts;
  }

  /// Returns when this many faults have begun and ended.
  void playRound(int faults) throws IOException, InterruptedException {
    lostDisk = false;
    var kinds = new ArrayList<>(List.of(SimulatedFault.values()));
    Collections.shuffle(kinds, random);
    kinds.subList(random.nextInt(3, 10), kinds.size()).clear();
    Duration meanGap = between(Duration.ofMillis(200), Duration.ofSeconds(1));
    Duration maxLength = meanGap.multipliedBy(random.nextInt(2, 12));
    var remedies = new ArrayList<Thread>();
    while (remedies.size() < faults) {
      Thread.sleep(Duration.ofNanos((long) (random.nextExponential() * meanGap.toNanos())));
      SimulatedFault kind = any(kinds);
      SimulatedMachine victim = chooseVictim();
      // One fault in twenty outlasts every timeout.
      Duration length =
          random.nextInt(20) == 0
              ? between(Duration.ofSeconds(5), Duration.ofSeconds(25))
              : between(maxLength.dividedBy(20), maxLength);
      Optional<Remedy> remedy = inflict(kind, victim);
      if (remedy.isPresent()) {
        log.info("FAULT {} at {} for {} ms", kind, victim, length.toMillis());
        counts.merge(kind, 1, Integer::sum);
        remedies.add(Thread.startVirtualThread(() -> endAfter(length, remedy.get())));
      } else {
        kinds.add(any(List.of(SimulatedFault.values())));
      }
    }
    for (Thread remedy : remedies) {
      remedy.join();
    }
  }

  private void endAfter(Duration length, Remedy remedy) {
    loop.running().pause(length.toNanos());
    try {
      remedy.apply();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /// Half of the time, a machine that believes that it leads a group.
  private SimulatedMachine chooseVictim() {
    List<SimulatedMachine> leaders =
        cluster.machines().stream()
            .flatMap(machine ->
                replicasOn(machine).stream()
                    .filter(replica -> replica.status().phase() == Phase.LEADING)
                    .map(_ -> machine))
            .toList();
    return any(leaders.isEmpty() || random.nextBoolean() ? cluster.machines() : leaders);
  }

  /// @return empty if the fault is not possible now
  private Optional<Remedy> inflict(SimulatedFault kind, SimulatedMachine victim)
      throws IOException {
    List<SimulatedMachine> alone = List.of(victim);
    List<SimulatedMachine> all = cluster.machines();
    List<SimulatedMachine> side =
        all.stream().filter(it -> it == victim || random.nextInt(3) == 0).toList();
    List<SimulatedMachine> senders = random.nextBoolean() ? alone : all;
    return switch (kind) {
      case KILL -> kill(victim, false);
      case POWER_OFF -> kill(victim, true);
      case FREEZE -> freeze(alone);
      case ISOLATE -> bothWays(Impairment.cut(alone, all));
      case SPLIT -> bothWays(Impairment.cut(side, without(side)));
      case ONE_WAY_CUT -> {
        Impairment cut = Impairment.cut(side, without(side));
        yield Optional.of(
            cluster.network().impair(random.nextBoolean() ? cut : cut.reversed())::run);
      }
      case CUT_LINK -> bothWays(Impairment.cut(alone, List.of(any(without(alone)))));
      case DELAY ->
          bothWays(
              new Impairment(
                  senders, all, 0, 0, between(Duration.ofMillis(10), Duration.ofSeconds(3))));
      case LOSE_MESSAGES ->
          bothWays(new Impairment(senders, all, random.nextDouble(0.02, 0.4), 0, Duration.ZERO));
      case DOUBLE_MESSAGES ->
          bothWays(
              new Impairment(
                  senders, all, 0, 0.3, between(Duration.ofMillis(1), Duration.ofMillis(500))));
      case SLOW_DISK -> {
        Duration delay = between(Duration.ofMillis(20), Duration.ofSeconds(10));
        victim.syncDelays().add(delay);
        yield Optional.of(() -> victim.syncDelays().remove(delay));
      }
      case STARVE -> Optional.of(victim.starve()::run);
      case CLOCK_JUMP -> Optional.of(jumpClock(victim));
      case CATALOG_OUTAGE -> freeze(majorityOfCatalog());
      case LOSE_ZONE -> {
        List<SimulatedMachine> zone =
            all.stream().filter(it -> it.zone() == victim.zone()).toList();
        yield zone.equals(all) ? Optional.empty() : bothWays(Impairment.cut(zone, without(zone)));
      }
      case RESTART_REPLICA -> restartReplica(victim);
      case DESTROY -> replaceDisk(victim, new SimulatedDisk(Path.of("empty")));
      case RESTORE_OLD_DISK -> {
        SimulatedDisk backup = backups.get(victim.name());
        yield backup == null ? backUp(victim) : replaceDisk(victim, backup);
      }
      case DRAIN -> drain(victim);
    };
  }

  private Optional<Remedy> kill(SimulatedMachine victim, boolean cutPower) {
    if (victim.process().isKilled()) {
      return Optional.empty();
    }
    victim.kill(cutPower);
    return Optional.of(() -> cluster.start(victim));
  }

  private static Optional<Remedy> freeze(List<SimulatedMachine> victims) {
    List<SimulatedProcess> frozen = victims.stream().map(SimulatedMachine::process).toList();
    if (frozen.stream().allMatch(SimulatedProcess::isKilled)) {
      return Optional.empty();
    }
    frozen.forEach(SimulatedProcess::freeze);
    return Optional.of(() -> frozen.forEach(SimulatedProcess::thaw));
  }

  private Remedy jumpClock(SimulatedMachine victim) {
    long nanos =
        between(Duration.ofSeconds(1), Duration.ofDays(400)).toNanos() * any(List.of(-1, 1));
    Closeable distrust = clients.distrustClocks();
    victim.clockOffsetNanos += nanos;
    return () -> {
      victim.clockOffsetNanos -= nanos;
      distrust.close();
    };
  }

  private Optional<Remedy> bothWays(Impairment impairment) {
    return Optional.of(cluster.network().impair(impairment, impairment.reversed())::run);
  }

  private List<SimulatedMachine> majorityOfCatalog() {
    var members = new ArrayList<>(cluster.groups().getFirst().members);
    Collections.shuffle(members, random);
    return members.stream()
        .limit(members.size() / 2 + 1)
        .map(member -> cluster.network().machine(member.id()))
        .toList();
  }

  private Optional<Remedy> restartReplica(SimulatedMachine victim) {
    List<SimulatedReplica> replicas = replicasOn(victim);
    if (replicas.isEmpty()) {
      return Optional.empty();
    }
    victim.process().after(0, any(replicas)::startOver);
    return Optional.of(() -> {});
  }

  private Optional<Remedy> backUp(SimulatedMachine victim) throws IOException {
    var backup = new SimulatedDisk(Path.of(victim + "-backup"));
    backup.copyFrom(victim.disk());
    backups.put(victim.name(), backup);
    return Optional.empty();
  }

  private Optional<Remedy> replaceDisk(SimulatedMachine victim, SimulatedDisk replacement)
      throws IOException {
    Optional<Remedy> restart = lostDisk ? Optional.empty() : kill(victim, true);
    if (restart.isPresent()) {
      lostDisk = true;
      victim.disk().copyFrom(replacement);
    }
    return restart;
  }

  private Optional<Remedy> drain(SimulatedMachine victim) {
    if (draining) {
      return Optional.empty();
    }
    draining = true;
    var drained =
        CompletableFuture.runAsync(() -> administer(victim, "drain"), Thread::startVirtualThread);
    return Optional.of(() -> {
      drained.join();
      administer(victim, "activate");
      draining = false;
    });
  }

  private void administer(SimulatedMachine node, String command) {
    String path = "/v1/admin/nodes/%s/%s".formatted(node, command);
    try {
      operator.send(ApiRequest.of("POST", path, "application/json", new byte[0]).conditional());
    } catch (IOException refused) {
      log.info("{} failed: {}", path, refused.toString());
    }
  }

  private static List<SimulatedReplica> replicasOn(SimulatedMachine machine) {
    return machine.replication == null
        ? List.of()
        : List.copyOf(machine.replication.hosted().values());
  }

  private List<SimulatedMachine> without(List<SimulatedMachine> some) {
    return cluster.machines().stream().filter(machine -> !some.contains(machine)).toList();
  }

  private <T> T any(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  /// Every order of magnitude in between is as likely.
  private Duration between(Duration min, Duration max) {
    return Duration.ofNanos(
        (long)
            Math.exp(
                random.nextDouble(
                    Math.log((double) min.toNanos()), Math.log((double) max.toNanos()))));
  }
}
