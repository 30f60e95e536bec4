package depot.lab.faults;

import depot.cli.local.LocalCluster;
import depot.cli.local.Roster;
import depot.client.Connection;
import depot.client.PartitionClient;
import depot.geometry.Space;
import depot.lab.Depot;
import depot.lab.faults.history.Checker;
import depot.lab.faults.history.History;
import depot.lab.faults.history.HistoryFile;
import depot.lab.faults.history.Violation;
import depot.lab.faults.load.Clients;
import depot.lab.faults.load.Load;
import depot.lab.faults.load.Pace;
import depot.lab.faults.nemesis.Nemesis;
import depot.lab.faults.nemesis.Recovery;
import depot.lab.faults.nemesis.Schedule;
import depot.lab.faults.nemesis.Tally;
import depot.lab.faults.rig.NodeDisk;
import depot.lab.faults.rig.Rig;
import depot.lab.faults.sabotage.Variant;
import depot.lab.fuzz.Samples;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/// One life of one fresh cluster: load, rounds of faults, and the check of what clients saw.
///
/// The seed fixes the batches and the faults, but not how real processes interleave.
record Trial(
    long seed,
    int nodes,
    int partitions,
    Space space,
    Variant variant,
    Pace pace,
    List<Schedule> rounds) {

  private static final int FORMER_BATCHES_PER_PARTITION = 20;

  /// @param directory gets the nodes' disks and logs, `faults.log` and `history.json.gz`
  Findings run(Path directory) throws IOException, InterruptedException {
    Path home = Files.createDirectories(directory).toRealPath();
    Path classes = home.resolve("classes");
    variant.writeClasses(classes);
    Depot.up(home, nodes, partitions, space, "--repair-after", "" + Nemesis.REPAIR_AFTER_SECONDS);
    if (rounds.stream().anyMatch(Schedule::needsFormerCluster)) {
      fillAndFoundAgain(home);
    }
    LocalCluster.down(home);
    var violations = new ArrayList<Violation>();
    Nemesis nemesis;
    Tally tally;
    History history;
    try (var log = new PrintWriter(Files.newBufferedWriter(home.resolve("faults.log")), true);
        var rig = new Rig(home, command -> variant.command(command, classes), seed);
        var clients = new Clients(rig::urls, Optional.empty());
        var load = new Load(clients, space, partitions, pace, seed)) {
      log.println(this);
      tally = new Tally(remark -> note(log, clients, remark));
      nemesis = new Nemesis(rig, load, tally, seed);
      load.start();
      violations.addAll(nemesis.play(rounds));
      violations.addAll(load.finish(nemesis.recovered() ? Recovery.LIMIT : Duration.ofSeconds(5)));
      history = load.history();
    }
    HistoryFile.write(history, home.resolve("history.json.gz"));
    return Findings.of(Checker.check(history), tally.byKind(), nemesis.recoveries(), violations);
  }

  /// Makes the running cluster a former one, whose disks are kept and whose logs are longer at
  /// first than those of its successor.
  private void fillAndFoundAgain(Path home) throws IOException, InterruptedException {
    Roster roster = Roster.read(home);
    try (Connection connection = roster.connect(Recovery.LIMIT)) {
      var client = new PartitionClient(connection);
      for (int batch = 0; batch < FORMER_BATCHES_PER_PARTITION * partitions; batch++) {
        client.save(batch % partitions, "former-" + batch, Samples.drops(space, 5));
      }
    }
    LocalCluster.down(home);
    for (Roster.Entry node : roster.nodes()) {
      Path disk = Path.of(node.dir());
      Files.move(disk, NodeDisk.formerDisk(disk));
    }
    Depot.run("up", "--dir", home);
  }

  /// With the time of the nodes' logs, and that of the history.
  private static void note(PrintWriter log, Clients clients, String remark) {
    log.printf(
        "%tT.%<tL %8.3f %s%n", LocalTime.now(ZoneOffset.UTC), clients.nowMicros() / 1e6, remark);
  }
}
