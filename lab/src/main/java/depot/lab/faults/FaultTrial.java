package depot.lab.faults;

import depot.cli.local.ClusterFile;
import depot.cli.local.LocalCluster;
import depot.client.ClusterConnection;
import depot.client.PartitionClient;
import depot.geometry.Space;
import depot.lab.DepotProcess;
import depot.lab.faults.history.History;
import depot.lab.faults.history.HistoryChecker;
import depot.lab.faults.history.HistoryFile;
import depot.lab.faults.history.Violation;
import depot.lab.faults.nemesis.FaultLog;
import depot.lab.faults.nemesis.FaultSchedule;
import depot.lab.faults.nemesis.Nemesis;
import depot.lab.faults.nemesis.RecoveryCheck;
import depot.lab.faults.rig.FaultyCluster;
import depot.lab.faults.rig.NodeDisk;
import depot.lab.faults.sabotage.ProgramVariant;
import depot.lab.faults.traffic.ClientTraffic;
import depot.lab.faults.traffic.RecordingClient;
import depot.lab.faults.traffic.TrafficRates;
import depot.lab.fuzz.FuzzSeeds;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;

/// One trial on a fresh cluster: client traffic, rounds of faults, and a check of what clients saw.
///
/// The seed fixes the batches and the faults, but not how real processes interleave.
record FaultTrial(
    long seed,
    int nodes,
    int partitions,
    Space space,
    ProgramVariant variant,
    TrafficRates rates,
    List<FaultSchedule> rounds) {

  private static final int FORMER_BATCHES_PER_PARTITION = 20;
  private static final String SMALL_SHARDS = "128kB";
  private static final int DEFAULT_ZONE_REPAIR_SECONDS = 600;

  /// @param directory gets the nodes' disks and logs, `faults.log` and `history.json.gz`
  TrialResults run(Path directory) throws IOException, InterruptedException {
    Path home = Files.createDirectories(directory).toRealPath();
    int zones = rounds.stream().anyMatch(FaultSchedule::needsZones) ? 3 : 1;
    DepotProcess.up(
        home,
        nodes,
        zones,
        partitions,
        space,
        "--split-at",
        rounds.contains(FaultSchedule.SPLITS) ? SMALL_SHARDS : "512MB",
        "--repair-after",
        "" + Nemesis.REPAIR_AFTER_SECONDS,
        "--zone-repair-after",
        ""
            + (rounds.contains(FaultSchedule.ZONE_AWAY)
                ? DEFAULT_ZONE_REPAIR_SECONDS
                : Nemesis.REPAIR_AFTER_SECONDS));
    if (rounds.stream().anyMatch(FaultSchedule::needsFormerCluster)) {
      fillAndFoundAgain(home);
    }
    LocalCluster.down(home);
    UnaryOperator<List<String>> commands =
        variant.build(home, ClusterFile.read(home).nodes().getLast().command());
    var violations = new ArrayList<Violation>();
    Nemesis nemesis;
    FaultLog faultLog;
    History history;
    try (var log = new PrintWriter(Files.newBufferedWriter(home.resolve("faults.log")), true);
        var rig = new FaultyCluster(home, commands, seed);
        var clients = RecordingClient.onRealClocks(rig::urls, Optional.empty());
        var traffic = new ClientTraffic(clients, space, partitions, rates, seed)) {
      log.println(this);
      faultLog = new FaultLog(remark -> note(log, clients, remark));
      nemesis = new Nemesis(rig, traffic, faultLog, seed);
      traffic.start();
      violations.addAll(nemesis.play(rounds));
      // Also after a failed recovery: a plan can be checked only if its batches were answered.
      violations.addAll(traffic.finish(RecoveryCheck.LIMIT));
      history = traffic.history();
    }
    HistoryFile.write(history, home.resolve("history.json.gz"));
    return TrialResults.of(
        HistoryChecker.check(history), faultLog.byKind(), nemesis.recoveries(), violations);
  }

  /// Fills the running cluster, moves its disks aside and founds a new one. The old disks later
  /// serve as foreign disks, whose logs are at first longer than the new cluster's.
  private void fillAndFoundAgain(Path home) throws IOException, InterruptedException {
    ClusterFile clusterFile = ClusterFile.read(home);
    try (ClusterConnection connection = clusterFile.connect(RecoveryCheck.LIMIT)) {
      var client = new PartitionClient(connection);
      for (int batch = 0; batch < FORMER_BATCHES_PER_PARTITION * partitions; batch++) {
        client.save(batch % partitions, "former-" + batch, FuzzSeeds.drops(space, 5));
      }
    }
    LocalCluster.down(home);
    for (ClusterFile.Entry node : clusterFile.nodes()) {
      Path disk = Path.of(node.dir());
      Files.move(disk, NodeDisk.formerDisk(disk));
    }
    LocalCluster.markAsNew(home);
    DepotProcess.run("up", "--dir", home);
  }

  /// Logs a remark with two timestamps: that of the nodes' logs, and that of the history.
  private static void note(PrintWriter log, RecordingClient clients, String remark) {
    log.printf(
        "%tT.%<tL %8.3f %s%n", LocalTime.now(ZoneOffset.UTC), clients.nowMicros() / 1e6, remark);
  }
}
