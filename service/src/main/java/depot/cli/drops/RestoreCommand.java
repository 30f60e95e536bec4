package depot.cli.drops;

import depot.cli.common.ClusterOptions;
import depot.cli.common.ExitCode;
import depot.cli.common.ParallelTasks;
import depot.cli.common.ShutdownCleanup;
import depot.cli.common.Terminal;
import depot.client.ClusterConnection;
import depot.client.LoadClient;
import depot.client.PartitionClient;
import depot.client.RemovalClient;
import depot.cluster.catalog.FormatLevels;
import depot.cluster.membership.ClusterStatus;
import depot.geometry.Days;
import depot.geometry.Space;
import depot.load.Load;
import depot.store.DurableFiles;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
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
      "Brings a backup's drops, loads and batch ids into a new cluster. It needs an administrator's token.",
      "It builds each partition in the temporary directory, and the cluster installs it whole.",
      "Until it has finished a partition, plans treat that one as missing, and the schedule waits.",
      "Whatever is sent again afterwards counts once. Versions and plans are not carried over, and the ids of new plans and sites repeat none of the old ones."
    },
    mixinStandardHelpOptions = true)
public final class RestoreCommand implements Callable<Integer> {
  private static final int PARTITIONS_AT_ONCE = 8;

  @Spec private CommandSpec command;
  @Mixin private ClusterOptions cluster;

  @Parameters(paramLabel = "DIR", description = "The directory that 'depot backup' wrote.")
  private Path directory;

  // Gains the rest of an interrupted restore, without emptying the cluster; the time saved was not
  // measured. Off, so that a restore into a cluster with drops is refused. Turn it on after an
  // interruption, with the same backup. See journal/decisions/batch-ids.md.
  @Option(names = "--resume", description = "Go on with an interrupted restore of this backup.")
  private boolean resume;

  @Override
  public Integer call() throws IOException {
    BackupManifest backup = BackupManifest.read(directory);
    try (ClusterConnection connection = cluster.connect();
        Terminal terminal = Terminal.of(command)) {
      var client = new LoadClient(connection);
      PartitionClient.Shape shape = new PartitionClient(connection).shape();
      requireCompatible(shape, backup);
      var files = new ConcurrentHashMap<Integer, BackupPartition>();
      ParallelTasks.forEach(
          backup.partitions(),
          PARTITIONS_AT_ONCE,
          part ->
              files.put(
                  part.partition(),
                  new BackupPartition(directory, part, backup.requireIntact(directory, part))));
      RoadMapBackup roads = RoadMapBackup.in(directory);
      List<RoadMapBackup.Entry> maps = roads.readIntact(backup.roadsSha256());
      if (!backup.partitions().stream().allMatch(BackupManifest.Part::hasIds)) {
        terminal.warn(
            "this backup is from a version that kept no batch ids, so a batch that it holds counts twice if it is sent again");
      }
      ClusterStatus status = ClusterStatus.fetch(connection);
      if (backup.formatLevel() != null && backup.formatLevel() > status.formatLevel()) {
        throw new IllegalArgumentException(
            "nothing was restored: "
                + FormatLevels.notReached(backup.formatLevel(), status.formatLevel()));
      }
      files.replaceAll((_, partition) -> partition.atFormatLevel(status.formatLevel()));
      ParallelTasks.forEach(
          status.partitions(),
          PARTITIONS_AT_ONCE,
          group -> requireNoOtherDrops(client, group, backup));
      List<BackupManifest.Part> parts =
          backup.partitions().stream().filter(BackupManifest.Part::hasHistory).toList();
      var restores = new RestoreClient(connection);
      restores.begin(parts.stream().map(BackupManifest.Part::partition).toList());
      // All are opened first: from then on a partition holds other batches back until it is
      // restored.
      var loads = new ConcurrentSkipListMap<Integer, Load>();
      ParallelTasks.forEach(
          parts,
          PARTITIONS_AT_ONCE,
          part -> loads.put(part.partition(), restores.open(part.partition(), part.load())));
      // The partitions come last, so the restore counts as unfinished until every step is done.
      expireOtherPartitions(connection, backup);
      // A finished restore must not bring back a map that has been removed since.
      if (parts.isEmpty() || loads.values().stream().anyMatch(Load::isOpen)) {
        roads.restore(maps, connection, terminal);
      }
      LongConsumer meter = terminal.meter("Restoring", backup.drops(), "drops");
      Path scratch = Files.createTempDirectory("depot-restore");
      try (var _ = new ShutdownCleanup(() -> DurableFiles.deleteTree(scratch))) {
        ParallelTasks.forEach(
            List.copyOf(loads.values()),
            PARTITIONS_AT_ONCE,
            load ->
                restore(
                    restores,
                    Objects.requireNonNull(files.get(load.partition())),
                    load,
                    scratch,
                    meter));
      } finally {
        DurableFiles.deleteTree(scratch);
      }
      backup.warnings().forEach(terminal::warn);
      terminal.result("Restored %,d drops from %s".formatted(backup.drops(), directory));
    }
    return backup.warnings().isEmpty() ? ExitCode.DONE : ExitCode.FAILED;
  }

  /// A partition that is planned after this takes the expiry from the others when it opens.
  private void expireOtherPartitions(ClusterConnection connection, BackupManifest backup)
      throws IOException {
    int before = backup.expiredBefore(directory);
    if (before != Days.NONE) {
      int planned = new PartitionClient(connection).confirmedCounts().planned();
      var removals = new RemovalClient(connection, false);
      // What the restored partitions have of those months stays, and so is no part of its total.
      RemovalClient alone =
          removals.takesLimits() ? removals.atMost(RemovalClient.MAX_UNCONFIRMED_DROPS) : removals;
      ParallelTasks.forEach(
          IntStream.range(backup.partitions().size(), planned).boxed().toList(),
          PARTITIONS_AT_ONCE,
          partition -> alone.expire(partition, Days.yearMonth(before)));
    }
  }

  private static void requireCompatible(PartitionClient.Shape shape, BackupManifest backup) {
    int partitions = backup.partitions().size();
    if (shape.space() != Space.named(backup.space()) || shape.partitions() < partitions) {
      throw new IllegalArgumentException(
          "the backup has %s partitions in %s, but the cluster has %s in %s"
              .formatted(partitions, backup.space(), shape.partitions(), shape.space()));
    }
  }

  /// Drops that were ingested in any other way may duplicate those of the backup. The partition
  /// checks this too, but only this check stops the whole restore before it begins.
  private void requireNoOtherDrops(
      LoadClient client, ClusterStatus.Group group, BackupManifest backup) throws IOException {
    int partition = group.partition().orElseThrow();
    if (group.version().isEmpty()) {
      throw new IOException(
          "partition %s is unavailable; wait until the cluster is healthy".formatted(partition));
    }
    Optional<BackupManifest.Part> part =
        backup.partitions().stream()
            .skip(partition)
            .findFirst()
            .filter(BackupManifest.Part::hasHistory);
    if (group.version().get() == 0) {
      if (part.isPresent()) {
        requireNoOtherLoad(client, part.get());
      }
      return;
    }
    if (!resume) {
      throw new IllegalArgumentException(
          "partition %s has drops already; restore into a new cluster, or --resume an interrupted restore"
              .formatted(partition));
    }
    // A restore holds no batch back where the backup is empty, so those may have come during it.
    if (!hasBegun(client, part.map(List::of).orElse(backup.partitions()))) {
      throw new IllegalArgumentException(
          "partition %s has drops that no restore of this backup put there, so there is nothing to resume; nothing was sent"
              .formatted(partition));
    }
  }

  private static boolean hasBegun(LoadClient client, List<BackupManifest.Part> parts)
      throws IOException {
    for (BackupManifest.Part part : parts) {
      if (part.hasHistory() && client.find(part.partition(), part.load().id()).isPresent()) {
        return true;
      }
    }
    return false;
  }

  private static void requireNoOtherLoad(LoadClient client, BackupManifest.Part part)
      throws IOException {
    List<Load> loads = client.listAll(OptionalInt.of(part.partition()));
    // Nothing can come before a restore, so beside it the others are the backup's, or later.
    if (!loads.isEmpty() && loads.stream().noneMatch(load -> load.id().equals(part.load().id()))) {
      throw new IllegalArgumentException(
          "partition %s has the load '%s' already, so nothing was sent; restore into a new cluster"
              .formatted(part.partition(), loads.getFirst().id()));
    }
  }

  private static void restore(
      RestoreClient client, BackupPartition files, Load restore, Path scratch, LongConsumer meter)
      throws IOException {
    if (restore.isOpen()) {
      try {
        if (files.part().isSplit()) {
          client.openShards(restore, files.tree());
        }
        files.sendImages(scratch, meter, shard -> chunk -> client.stage(restore, shard, chunk));
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException("the restore was interrupted; run it with --resume");
      }
    } else {
      meter.accept(files.part().drops());
    }
    client.install(restore);
    requireLoads(new LoadClient(client.connection()), files);
  }

  /// A restore's id does not cover the loads, so it may have been another backup's.
  private static void requireLoads(LoadClient client, BackupPartition files) throws IOException {
    int partition = files.part().partition();
    var ids = new TreeSet<>(files.loads().stream().map(Load::id).toList());
    if (!ids.isEmpty()) {
      client.listAll(OptionalInt.of(partition)).forEach(load -> ids.remove(load.id()));
    }
    if (!ids.isEmpty()) {
      throw new IOException(
          "partition %s lacks the backup's load '%s': its restore was of another backup. Restore into a new cluster"
              .formatted(partition, ids.first()));
    }
  }
}
