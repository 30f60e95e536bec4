package depot.lab.benchmark;

import static depot.lab.benchmark.MeasurementPrinter.print;

import depot.cli.local.ClusterFile;
import depot.cli.local.NodeProcesses;
import depot.client.ClusterConnection;
import depot.cluster.backup.BackupSummary;
import depot.cluster.backup.Backups;
import depot.lab.DepotProcess;
import depot.store.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.json.JsonMapper;

/// `lab/run backups`: the cluster's own backups, and a restore after a total loss.
@Command(
    name = "backups",
    description = {
      "Times a first backup, one after a day's drops, and a restore into emptied nodes, each as a whole command.",
      "A plan of the restored cluster is then checked against drops made again from the seed."
    },
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    sortOptions = false)
public final class BackupBenchmark implements Callable<Integer> {
  @Mixin private BenchmarkOptions options = new BenchmarkOptions(100_000_000, 8, 600, 1_000);

  @Option(
      names = "--store",
      description = "An empty --backup-store (default: a directory beside the nodes).")
  private @Nullable String store;

  @Option(names = "--key-file", description = "Its --backup-key-file.")
  private @Nullable Path keyFile;

  @Override
  public Integer call() throws IOException, InterruptedException {
    options.calm = true;
    Path directory = options.newDirectory();
    Path ownStore = Files.createTempDirectory(options.directory, "depot-store-").toAbsolutePath();
    var nodeOptions =
        new ArrayList<>(
            List.of(
                "--backup-every-hours=0", "--backup-store=" + (store == null ? ownStore : store)));
    if (keyFile != null) {
      nodeOptions.add("--backup-key-file=" + keyFile);
    }
    try (var bench =
        new BenchmarkCluster(
            options,
            options.seed,
            directory,
            (where, space) ->
                DepotProcess.up(
                    where,
                    options.nodes,
                    options.zones,
                    options.partitions,
                    space,
                    nodeOptions.toArray(String[]::new)))) {
      bench.ingest();
      double first = secondsOf(bench, "take");
      bench.ingestOneMoreDay();
      double second = secondsOf(bench, "take");
      BackupSummary day = newest(bench);

      NodeProcesses.kill(bench.processes());
      for (ClusterFile.Entry node : bench.clusterFile().nodes()) {
        DurableFiles.deleteTree(Path.of(node.dir()));
      }
      bench.startStoppedNodes();
      bench.reconnect();
      double restore = secondsOf(bench, "restore");
      print("%s", options);
      print(
          "first backup %.1f s; after a day %.1f s and %.2f%% of %,d bytes; restore %.1f s",
          first, second, 100.0 * day.sentBytes() / day.bytes(), day.bytes(), restore);

      try (LiveTraffic traffic = bench.startTraffic()) {
        bench.verify(bench.plan(options.seconds).plan(), traffic);
      }
      print("a plan of the restored cluster was verified");
    } finally {
      DurableFiles.deleteTree(ownStore);
    }
    return 0;
  }

  private static double secondsOf(BenchmarkCluster bench, String command)
      throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    DepotProcess.run("backups", command, "--url", bench.clusterFile().nodes().getFirst().url());
    return (System.nanoTime() - startNanos) / 1e9;
  }

  private static BackupSummary newest(BenchmarkCluster bench) throws IOException {
    try (ClusterConnection connection =
        bench.clusterFile().connect(ClusterConnection.DEFAULT_RETRY_TIMEOUT)) {
      return JsonMapper.shared()
          .treeToValue(connection.getJson("/v1/admin/backups"), Backups.Listing.class)
          .backups()
          .getLast();
    }
  }
}
