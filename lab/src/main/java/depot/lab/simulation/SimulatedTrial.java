package depot.lab.simulation;

import depot.client.ClusterConnection;
import depot.client.ClusterException;
import depot.client.FoundingClient;
import depot.lab.faults.history.History;
import depot.lab.faults.history.HistoryChecker;
import depot.lab.faults.history.Promise;
import depot.lab.faults.history.Violation;
import depot.lab.faults.nemesis.RecoveryCheck;
import depot.lab.faults.traffic.ClientTraffic;
import depot.lab.faults.traffic.RecordingClient;
import depot.lab.faults.traffic.TrafficRates;
import depot.runtime.PeriodicTask;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// One seed's trial: a fresh cluster, client traffic, rounds of faults with a recovery after each,
/// and a check of what the clients saw. It needs the JVM that a [SimulationLauncher] starts.
final class SimulatedTrial {
  private static final Logger log = LoggerFactory.getLogger(SimulatedTrial.class);

  static final int FAULTS = 100;

  private static final int ROUNDS = 4;
  private static final TrafficRates RATES = new TrafficRates(3, 0.5, 3, 0, 4);
  private static final Duration CLIENT_PAUSE = Duration.ofSeconds(3);
  private static final Duration ZONE_LATENCY = Duration.ofMillis(25);

  /// A trial that lasts longer than this for each round has hung.
  private static final Duration MAX_ROUND = Duration.ofMinutes(10);

  private final long seed;
  private final boolean splits;
  private final EventLoop loop;
  private final SimulatedCluster.Shape shape;
  private final SimulatedCluster cluster;
  private final List<Violation> violations = new ArrayList<>();
  private boolean finishing;
  private Map<SimulatedFault, Integer> faults = Map.of();
  private HistoryChecker.Verdict verdict =
      new HistoryChecker.Verdict(0, 0, 0, 0, 0, 0, 0, List.of());

  /// @param splits whether shards are small, and drops are also removed
  SimulatedTrial(long seed, boolean splits) {
    this.splits = splits;
    this.seed = seed;
    loop = new EventLoop(seed);
    shape = SimulatedCluster.Shape.draw(loop.random(), splits);
    cluster = new SimulatedCluster(shape, new SimulatedNetwork(loop, ZONE_LATENCY), this::report);
  }

  void report(Violation violation) {
    log.info("VIOLATION {}", violation);
    violations.add(violation);
  }

  SimulationResult run() {
    SimulatedProcess clients = cluster.network().add("clients", 0).process();
    Thread script = clients.start(this::runScript);
    long limitNanos = MAX_ROUND.multipliedBy(ROUNDS + 1).toNanos();
    loop.runUntil(() -> !script.isAlive() || loop.nowNanos() > limitNanos);
    if (script.isAlive()) {
      report(Promise.RECOVERS.broken("the trial hangs at %s", List.of(script.getStackTrace())));
    }
    cluster.machines().forEach(machine -> machine.kill(true));
    return new SimulationResult(
        seed,
        loop.trace(),
        loop.nowNanos() / 1e9,
        faults,
        verdict.batches(),
        verdict.plans(),
        verdict.splits(),
        violations);
  }

  private void runScript() {
    log.info("Seed {}: {}", seed, shape);
    cluster.machines().forEach(cluster::start);
    try (var clients = new RecordingClient(cluster::urls, Optional.empty());
        var operator =
            new ClusterConnection(cluster.urls(), Optional.empty(), RecoveryCheck.LIMIT);
        var traffic = new ClientTraffic(clients, shape.space(), shape.partitions(), RATES, seed)) {
      new FoundingClient(operator).found(RecoveryCheck.LIMIT, log::info);
      var nemesis = new SimulatedNemesis(cluster, operator, clients, loop.random().split());
      faults = nemesis.counts();
      traffic.start();
      if (splits) {
        traffic.startRemovals();
      }
      var loads = new LoadTraffic(clients, operator, shape, loop.random().split(), this::report);
      var requests = new RequestTraffic(clients, operator, loop.random().split(), this::report);
      List<Thread> senders = List.of(repeat(loads::sendLoad), repeat(requests::ask));
      Optional<Violation> stuck = new RecoveryCheck(operator, traffic).await();
      for (int round = 0; round < ROUNDS && stuck.isEmpty(); round++) {
        nemesis.playRound(FAULTS / ROUNDS);
        log.info("Round {} is over", round);
        stuck = new RecoveryCheck(operator, traffic).await();
      }
      if (stuck.isPresent()) {
        // Batches in doubt cannot be settled, so the history would show violations that are none.
        report(stuck.get());
        return;
      }
      finishing = true;
      for (Thread sender : senders) {
        sender.join();
      }
      loads.finish();
      requests.finish();
      traffic.finish(RecoveryCheck.LIMIT).forEach(this::report);
      cluster.machines().forEach(machine -> machine.kill(true));
      check(traffic.history());
    } catch (IOException | InterruptedException e) {
      throw new IllegalStateException("the trial's own script failed", e);
    }
  }

  /// Unlike a [PeriodicTask], it excuses only the failures that faults may cause.
  private Thread repeat(PeriodicTask.Round action) {
    return Thread.startVirtualThread(() -> {
      while (!finishing) {
        try {
          action.run();
        } catch (Exception e) {
          if (e instanceof ClusterException refusal
              ? !refusal.isTransient()
              : !(e instanceof IOException)) {
            log.error("A client failed", e);
          }
        }
        loop.running().pause(CLIENT_PAUSE.toNanos());
      }
    });
  }

  private void check(History history) {
    history.exchanges().forEach(exchange -> loop.note(exchange.hashCode()));
    verdict = HistoryChecker.check(history);
    verdict.violations().forEach(this::report);
  }
}
