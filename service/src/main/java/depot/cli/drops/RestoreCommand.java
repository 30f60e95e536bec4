package depot.cli.drops;

import depot.cli.common.ClusterOptions;
import depot.cli.common.ExitCode;
import depot.cli.common.ParallelTasks;
import depot.cli.common.Terminal;
import depot.client.ClusterConnection;
import depot.client.LoadClient;
import depot.client.PartitionClient;
import depot.client.RemovalClient;
import depot.cluster.membership.ClusterStatus;
import depot.formats.LoadJson;
import depot.geometry.Days;
import depot.geometry.Drops;
import depot.geometry.Space;
import depot.load.Load;
import depot.load.LoadManifest;
import depot.store.BackupReceipt;
import depot.store.LoadQuery;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import tools.jackson.databind.json.JsonMapper;

/// `depot restore`.
@Command(
    name = "restore",
    description = {
      "Brings a backup's drops, loads and batch ids into a new cluster. It needs an administrator's token.",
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
      var layouts = new ConcurrentHashMap<BackupManifest.Part, BackupRows>();
      ParallelTasks.forEach(
          backup.partitions(),
          PARTITIONS_AT_ONCE,
          part -> layouts.put(part, backup.requireIntact(directory, part)));
      RoadMapBackup roads = RoadMapBackup.in(directory);
      List<RoadMapBackup.Entry> maps = roads.readIntact(backup.roadsSha256());
      if (!backup.partitions().stream().allMatch(BackupManifest.Part::hasIds)) {
        terminal.warn(
            "this backup is from a version that kept no batch ids, so a batch that it holds counts twice if it is sent again");
      }
      ParallelTasks.forEach(
          ClusterStatus.fetch(connection).partitions(),
          PARTITIONS_AT_ONCE,
          group -> requireNoOtherDrops(client, group, backup));
      List<BackupManifest.Part> parts =
          backup.partitions().stream().filter(BackupManifest.Part::hasHistory).toList();
      client.beginRestore(parts.stream().map(BackupManifest.Part::partition).toList());
      // All are opened first: from then on a partition holds other batches back until it is
      // restored.
      var loads = new ConcurrentHashMap<BackupManifest.Part, Load>();
      ParallelTasks.forEach(
          parts,
          PARTITIONS_AT_ONCE,
          part -> loads.put(part, client.open(part.partition(), part.load())));
      LongConsumer meter = terminal.meter("Restoring", backup.drops(), "drops");
      ParallelTasks.forEach(
          parts,
          PARTITIONS_AT_ONCE,
          part -> {
            Load load = Objects.requireNonNull(loads.get(part));
            restore(client, Objects.requireNonNull(layouts.get(part)), part, load, meter);
            if (!part.equals(parts.getFirst())) {
              client.finishRestore(part.partition(), load.id());
            }
          });
      // One partition ends last, so the restore counts as unfinished until every step is done.
      expireOtherPartitions(connection, backup);
      // A finished restore must not bring back a map that has been removed since.
      if (parts.isEmpty() || loads.values().stream().anyMatch(Load::isOpen)) {
        roads.restore(maps, connection, terminal);
      }
      if (!parts.isEmpty()) {
        client.finishRestore(parts.getFirst().partition(), parts.getFirst().load().id());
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
      ParallelTasks.forEach(
          IntStream.range(backup.partitions().size(), planned).boxed().toList(),
          PARTITIONS_AT_ONCE,
          partition ->
              new RemovalClient(connection, false).expire(partition, Days.yearMonth(before)));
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

  /// Every step is safe to repeat.
  private void restore(
      LoadClient client, BackupRows layout, BackupManifest.Part part, Load load, LongConsumer meter)
      throws IOException {
    if (load.hasAllRows()) {
      meter.accept(load.savedRows());
    } else {
      sendDrops(client, layout, load, meter);
    }
    if (part.hasIds()) {
      sendReceipts(client, load, BackupManifest.receiptsOf(directory, load.partition()));
      sendLoads(client, load);
    }
    if (part.erasuresSha256() != null) {
      sendReceipts(client, load, BackupManifest.erasuresOf(directory, load.partition()));
    }
  }

  private static void sendReceipts(LoadClient client, Load load, Path file) throws IOException {
    try (InputStream in = Files.newInputStream(file)) {
      int pageBytes = BackupReceipt.MAX_PER_PAGE * BackupReceipt.BYTES;
      for (byte[] page = in.readNBytes(pageBytes);
          page.length > 0;
          page = in.readNBytes(pageBytes)) {
        client.restoreReceipts(load.partition(), load.id(), page);
      }
    }
  }

  private void sendDrops(LoadClient client, BackupRows layout, Load load, LongConsumer meter)
      throws IOException {
    try (BufferedReader rows =
        Files.newBufferedReader(BackupManifest.fileOf(directory, load.partition()))) {
      var _ = rows.readLine();
      for (int index = 0; index < load.manifest().batches(); index++) {
        Drops batch = layout.read(rows, load.manifest().rowsOfBatch(index));
        meter.accept(client.save(load.partition(), load.id(), index, batch).drops());
      }
    }
  }

  private void sendLoads(LoadClient client, Load restore) throws IOException {
    var page = new ArrayList<Load>();
    var ids = new TreeSet<String>();
    int batches = 0;
    for (String line : Files.readAllLines(BackupManifest.loadsOf(directory, restore.partition()))) {
      Load load = LoadJson.read(JsonMapper.shared().readTree(line));
      batches += load.manifest().batches();
      if (page.size() == LoadQuery.MAX_LOADS_PER_PAGE || batches > LoadManifest.MAX_BATCHES) {
        client.restoreLoads(restore.partition(), restore.id(), page);
        page.clear();
        batches = load.manifest().batches();
      }
      page.add(load);
      ids.add(load.id());
    }
    client.restoreLoads(restore.partition(), restore.id(), page);
    if (!ids.isEmpty()) {
      client.listAll(OptionalInt.of(restore.partition())).forEach(load -> ids.remove(load.id()));
    }
    // The restore's id does not cover the loads, and a restore that has ended takes no more.
    if (!ids.isEmpty()) {
      throw new IOException(
          "partition %s lacks the backup's load '%s': its restore was ended by hand, or was of another backup. Restore into a new cluster"
              .formatted(restore.partition(), ids.first()));
    }
  }
}
