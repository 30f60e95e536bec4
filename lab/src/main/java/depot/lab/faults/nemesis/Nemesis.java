package depot.lab.faults.nemesis;

import static depot.lab.faults.history.Promise.RECOVERS;

import depot.client.ClusterException;
import depot.cluster.membership.ClusterStatus;
import depot.lab.faults.history.Violation;
import depot.lab.faults.rig.FaultyCluster;
import depot.lab.faults.rig.FaultyMachine;
import depot.lab.faults.traffic.ClientTraffic;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;

/// Plays rounds of faults on a cluster under load, and sees that it recovers from each.
///
/// **The fault model.** Any number of nodes may be killed, paused, cut off, run out of disk or lose
/// power. But at most one disk of a group is damaged until it is repaired: so each round has one
/// *fragile* machine, and it stays the same one for as long as any damage lies on its disk.
public final class Nemesis {
  /// Shorter than usual, so that repairs begin within a round.
  public static final int REPAIR_AFTER_SECONDS = 15;

  private final FaultyCluster rig;
  private final ClientTraffic load;
  private final FaultLog tally;
  private final SplittableRandom random;
  private final List<Duration> recoveries = new ArrayList<>();
  private final List<Violation> violations = new ArrayList<>();
  private Optional<ClusterStatus> healthy = Optional.empty();

  public Nemesis(FaultyCluster rig, ClientTraffic load, FaultLog tally, long seed) {
    this.rig = rig;
    this.load = load;
    this.tally = tally;
    this.random = new SplittableRandom(seed);
  }

  /// Stops at the first round from which the cluster doesn't recover.
  public List<Violation> play(List<FaultSchedule> rounds) throws IOException, InterruptedException {
    recover();
    for (int round = 0; round < rounds.size() && healthy.isPresent(); round++) {
      tally.note("round %d: %s".formatted(round + 1, rounds.get(round)));
      try {
        rounds.get(round).script.play(scene(healthy.get(), random.split()));
      } catch (BrokenPromiseException broken) {
        violations.add(broken.violation);
      } catch (ClusterException refusal) {
        violations.add(RECOVERS.broken("the operator was refused: %s", refusal));
      }
      recover();
    }
    violations.addAll(tally.violations());
    return List.copyOf(violations);
  }

  /// Whether the cluster was healthy after the last round.
  public boolean recovered() {
    return healthy.isPresent();
  }

  /// How long each round took to recover from.
  public List<Duration> recoveries() {
    return List.copyOf(recoveries);
  }

  private FaultContext scene(ClusterStatus status, SplittableRandom own) {
    List<FaultyMachine> holders =
        status.nodes().stream()
            .filter(node -> node.replicas() > 0)
            .map(node -> rig.machine(node.id()))
            .toList();
    FaultyMachine drawn = holders.get(own.nextInt(holders.size()));
    FaultyMachine fragile =
        rig.machines().stream().filter(it -> it.disk().holdsDamage()).findFirst().orElse(drawn);
    return new FaultContext(rig, load, tally, status, fragile, own);
  }

  private void recover() throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    rig.restore();
    var recovery = new RecoveryCheck(rig, load);
    recovery.await().ifPresent(violations::add);
    healthy = recovery.healthy();
    for (FaultyMachine machine : rig.machines()) {
      machine
          .endedByItself()
          .ifPresent(
              code -> violations.add(RECOVERS.broken("%s ended with code %d", machine, code)));
    }
    recoveries.add(Duration.ofNanos(System.nanoTime() - startNanos));
    tally.note(
        "%s in %.1f s, after waiting for %s"
            .formatted(
                healthy.isPresent() ? "recovered" : "NOT recovered",
                recoveries.getLast().toMillis() / 1e3,
                recovery.lastTrouble()));
  }
}
