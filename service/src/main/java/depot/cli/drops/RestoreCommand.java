package depot.cli.drops;

import depot.cli.common.ClusterOptions;
import depot.cli.common.Exit;
import depot.cli.common.Parallel;
import depot.cli.common.Terminal;
import depot.client.Connection;
import depot.client.PartitionClient;
import depot.cluster.membership.ClusterStatus;
import depot.geometry.Points;
import depot.geometry.Space;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/// `depot restore`.
@Command(
    name = "restore",
    description = {
      "Loads a backup's drops into a new cluster.",
      "Versions, batch ids and plans are not carried over."
    },
    mixinStandardHelpOptions = true)
public final class RestoreCommand implements Callable<Integer> {
  private static final int PARTITIONS_AT_ONCE = 8;

  /// A batch's id stands for its rows only while this stays the same.
  private static final int BATCH_DROPS = 65_536;

  @Spec private CommandSpec command;
  @Mixin private ClusterOptions cluster;

  @Parameters(paramLabel = "DIR", description = "As 'depot backup' wrote it.")
  private Path directory;

  @Option(names = "--resume", description = "Go on with an interrupted restore of this backup.")
  private boolean resume;

  @Override
  public Integer call() throws IOException {
    Backup backup = Backup.read(directory);
    try (Connection connection = cluster.connect();
        Terminal terminal = Terminal.of(command)) {
      var client = new PartitionClient(connection);
      PartitionClient.Shape shape = client.shape();
      requireRoom(shape, backup);
      Parallel.forEach(backup.partitions(), PARTITIONS_AT_ONCE, this::requireIntact);
      Parallel.forEach(
          ClusterStatus.fetch(connection).partitions(),
          PARTITIONS_AT_ONCE,
          group -> requireNoOtherDrops(client, group, backup));
      LongConsumer meter = terminal.meter("Restoring", backup.drops(), "drops");
      Parallel.forEach(
          backup.partitions(),
          PARTITIONS_AT_ONCE,
          part -> load(client, shape.space(), part, meter));
      terminal.result("Restored %,d drops from %s".formatted(backup.drops(), directory));
    }
    return Exit.DONE;
  }

  private static void requireRoom(PartitionClient.Shape shape, Backup backup) {
    int partitions = backup.partitions().size();
    if (shape.space() != Space.named(backup.space()) || shape.partitions() < partitions) {
      throw new IllegalArgumentException(
          "the backup has %s partitions in %s, but the cluster has %s in %s"
              .formatted(partitions, backup.space(), shape.partitions(), shape.space()));
    }
  }

  private void requireIntact(Backup.Part part) throws IOException {
    Path file = Backup.fileOf(directory, part.partition());
    if (!Backup.sha256(file).equals(part.sha256())) {
      throw new IllegalArgumentException(file + " has changed since the backup; nothing was sent");
    }
  }

  /// Drops that came any other way may be the very ones that the backup holds.
  private void requireNoOtherDrops(PartitionClient client, ClusterStatus.Group group, Backup backup)
      throws IOException {
    int partition = group.partition().orElseThrow();
    if (group.version().isEmpty()) {
      throw new IOException(
          "partition %s is unavailable; wait until the cluster is healthy".formatted(partition));
    }
    if (group.version().get() == 0) {
      return;
    }
    if (!resume) {
      throw new IllegalArgumentException(
          "partition %s has drops already; restore into a new cluster, or --resume an interrupted restore"
              .formatted(partition));
    }
    Optional<Backup.Part> part =
        backup.partitions().stream().skip(partition).findFirst().filter(held -> held.drops() > 0);
    if (part.isPresent() && client.firstMarked(partition, List.of(markOf(part.get()))) != 1) {
      throw new IllegalArgumentException(
          "partition %s has drops that no restore of this backup put there, so there is nothing to resume; nothing was sent"
              .formatted(partition));
    }
  }

  private static String markOf(Backup.Part part) {
    return "restore-" + part.sha256();
  }

  private void load(PartitionClient client, Space space, Backup.Part part, LongConsumer meter)
      throws IOException {
    try (BufferedReader rows =
        Files.newBufferedReader(Backup.fileOf(directory, part.partition()))) {
      var _ = rows.readLine();
      long saved = 0;
      for (Points batch = next(rows, space); !batch.isEmpty(); batch = next(rows, space)) {
        client.save(part.partition(), markOf(part) + "-" + saved, List.of(markOf(part)), batch);
        saved += batch.size();
        meter.accept(batch.size());
      }
    }
  }

  /// The checksum has shown that the rows are just as they were written.
  private static Points next(BufferedReader rows, Space space) {
    Stream<String> fields =
        rows.lines().limit(BATCH_DROPS).flatMap(row -> Arrays.stream(row.split(",", -1)));
    return new Points(space, fields.mapToDouble(Double::parseDouble).toArray());
  }
}
