package depot.lab.faults;

import depot.client.ClusterConnection;
import depot.cluster.membership.ClusterStatus;
import depot.geometry.Space;
import depot.lab.faults.history.History;
import depot.lab.faults.history.HistoryChecker;
import depot.lab.faults.history.HistoryFile;
import depot.lab.faults.history.Violation;
import depot.lab.faults.nemesis.RecoveryCheck;
import depot.lab.faults.traffic.ClientTraffic;
import depot.lab.faults.traffic.RecordingClient;
import depot.lab.faults.traffic.TrafficRates;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/// `lab/run traffic`: the suite's clients and checker, for a cluster that is given faults by
/// another tool.
@Command(
    name = "traffic",
    description = {
      "Sends traffic to a running, empty cluster, and checks what clients saw against every promise.",
      "End your faults before the time is up: from then on the cluster has 60 s to recover.",
      "A node that is gone for good must by then have been removed or declared lost."
    },
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    sortOptions = false)
public final class TrafficCommand implements Callable<Integer> {
  @Option(names = "--url", required = true, split = ",", description = "The nodes to talk to.")
  private List<URI> urls;

  @Option(names = "--secret-file", description = "The cluster's secret; or set DEPOT_SECRET.")
  private @Nullable Path secretFile;

  @Option(names = "--seconds", description = "How long the faults go on.")
  private int seconds = 300;

  @Option(names = "--pace", description = "From 1 to 8; 8 is 60 batches and 2 plans a second.")
  private int pace = 8;

  // Gains a run with no false alarms from clocks; there is nothing to measure. Off, because the
  // checker then cannot trust the nodes' times. Turn it on if you set clocks wrong. No journal
  // entry covers it.
  @Option(names = "--wrong-clocks", description = "Clocks will be off by over 100 ms.")
  private boolean wrongClocks;

  @Option(names = "--seed")
  private long seed = System.currentTimeMillis() / 1_000;

  @Option(names = "--history", description = "Where to save it, for 'lab/run check-history'.")
  private Path historyFile = Path.of("history.json.gz");

  @Override
  public Integer call() throws IOException, InterruptedException {
    Optional<String> secret =
        secretFile == null
            ? Optional.ofNullable(System.getenv("DEPOT_SECRET"))
            : Optional.of(Files.readString(secretFile).strip());
    var violations = new ArrayList<Violation>();
    History history;
    try (var operator = new ClusterConnection(urls, secret, Duration.ofSeconds(5));
        var clients = RecordingClient.onRealClocks(() -> urls, secret);
        var traffic = trafficFor(ClusterStatus.fetch(operator), clients);
        var _ = wrongClocks ? clients.distrustClocks() : null) {
      traffic.start();
      System.err.printf("Sending traffic for %d s, with seed %d%n", seconds, seed);
      Thread.sleep(Duration.ofSeconds(seconds));
      long endMicros = clients.nowMicros();
      new RecoveryCheck(operator, traffic).await().ifPresent(violations::add);
      System.err.printf("Waited %.1f s for recovery%n", (clients.nowMicros() - endMicros) / 1e6);
      violations.addAll(traffic.finish(RecoveryCheck.LIMIT));
      history = traffic.history();
    }
    HistoryFile.write(history, historyFile);
    var results =
        TrialResults.of(HistoryChecker.check(history), new TreeMap<>(), List.of(), violations);
    System.out.println(results);
    return results.exitCode();
  }

  private ClientTraffic trafficFor(ClusterStatus status, RecordingClient clients)
      throws IOException {
    if (status.drops() > 0) {
      throw new IOException(
          "the checker must know every drop, but the cluster already holds " + status.drops());
    }
    Space space = Space.named(status.space());
    return new ClientTraffic(
        clients, space, status.partitionCount(), TrafficRates.forCores(pace), seed);
  }
}
