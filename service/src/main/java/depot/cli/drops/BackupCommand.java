package depot.cli.drops;

import depot.cli.common.ClusterOptions;
import depot.cli.common.Exit;
import depot.cli.common.Parallel;
import depot.cli.common.Terminal;
import depot.client.Connection;
import depot.client.PartitionClient;
import depot.geometry.Space;
import depot.index.Places;
import depot.index.Segment;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/// `depot backup`.
@Command(
    name = "backup",
    description = "Copies a cut of a running cluster, with every batch saved so far, into files.",
    mixinStandardHelpOptions = true)
public final class BackupCommand implements Callable<Integer> {
  /// Half of the pages that one node sends at once.
  private static final int PARTITIONS_AT_ONCE = 8;

  @Spec private CommandSpec command;
  @Mixin private ClusterOptions cluster;

  @Option(names = "--out", required = true, paramLabel = "DIR", description = "New, or empty.")
  private Path directory;

  @Override
  public Integer call() throws IOException {
    try (Stream<Path> files = Files.list(Files.createDirectories(directory))) {
      if (files.findAny().isPresent()) {
        throw new IllegalArgumentException(directory + " is not empty; a backup replaces nothing");
      }
    }
    try (Connection connection = cluster.connect();
        Terminal terminal = Terminal.of(command)) {
      var client = new PartitionClient(connection);
      PartitionClient.Shape shape = client.shape();
      var parts = new ConcurrentLinkedQueue<Backup.Part>();
      Parallel.forEach(
          IntStream.range(0, shape.partitions()).boxed().toList(),
          PARTITIONS_AT_ONCE,
          partition -> {
            parts.add(copy(client, shape.space(), partition));
            terminal.progress(
                "Copied %s of %s partitions".formatted(parts.size(), shape.partitions()));
          });
      var backup = new Backup(shape.space().toString(), List.copyOf(parts));
      backup.write(directory);
      terminal.result("Backed up %,d drops to %s".formatted(backup.drops(), directory));
    }
    return Exit.DONE;
  }

  private Backup.Part copy(PartitionClient client, Space space, int partition) throws IOException {
    Path file = Backup.fileOf(directory, partition);
    var drops = new LongAdder();
    long version;
    try (Writer rows = Files.newBufferedWriter(file)) {
      rows.write(String.join(",", space.axisNames()) + "\n");
      version =
          client.exportCurrent(
              partition,
              page -> {
                write(page, rows);
                drops.add(page.drops());
              });
    }
    return new Backup.Part(partition, version, drops.sum(), Backup.sha256(file));
  }

  /// With as many digits as give back the very same doubles.
  private static void write(Segment page, Writer rows) {
    var row = new StringBuilder();
    try {
      for (Places places = page.places(); places.next(); row.setLength(0)) {
        for (int axis = 0; axis < page.space().axes(); axis++) {
          row.append(places.coordinates()[places.offset() + axis]).append(',');
        }
        row.setCharAt(row.length() - 1, '\n');
        for (long left = places.count(); left > 0; left--) {
          rows.append(row);
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
