package depot.cli.drops;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import depot.cli.common.BackupRows;
import depot.cli.common.ClusterOptions;
import depot.cli.common.ExitCode;
import depot.cli.common.ParallelTasks;
import depot.cli.common.Terminal;
import depot.client.ClusterConnection;
import depot.client.LoadClient;
import depot.client.PartitionClient;
import depot.cluster.membership.ClusterStatus;
import depot.cluster.membership.MissingPartitions;
import depot.formats.DraftFile;
import depot.formats.LoadJson;
import depot.formats.OutputFile;
import depot.geometry.Space;
import depot.index.Segment;
import depot.load.Load;
import depot.plan.Coverage;
import depot.runtime.PeriodicTask;
import depot.runtime.Threads;
import depot.store.BackupReceipt;
import depot.store.Digest;
import depot.store.DurableFiles;
import depot.store.ErasureHistory;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.ByteBuffer;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/// `depot backup`.
@Command(
    name = "backup",
    description = {
      "Copies a cut of a running cluster, with every batch saved so far, into files.",
      "If it cannot get a partition's erased polygons, it exits with 1 but keeps the backup, which has all the drops and ids.",
      "It does the same if the catalog cannot say whether a partition has lost changes."
    },
    mixinStandardHelpOptions = true)
public final class BackupCommand implements Callable<Integer> {
  /// Half of the pages that one node sends at once.
  private static final int PARTITIONS_AT_ONCE = 8;

  /// How often a partition is copied, while erasures keep overtaking the copy.
  private static final int MAX_COPIES = 4;

  /// Well within the time for which a replica keeps an unused version.
  private static final Duration RENEWAL_DELAY = Duration.ofSeconds(30);

  /// @param partial whether drops were erased there, and their history is not in the backup
  /// @param unchecked whether the partition was not compared with the catalog's record
  private record Copy(
      BackupManifest.Part part, BackupRows layout, boolean partial, boolean unchecked) {}

  /// @param unfinishedErasures the ids of receipts that shard 0's file leaves out. Sent again after
  ///   a restore, such an erasure is new there, and so goes on to the shards that lack it
  private record Export(
      List<Coverage.Entry> shards,
      BackupRows layout,
      boolean unchecked,
      Set<String> unfinishedErasures) {}

  /// The files have a column of weights or dates only if one needs it, which only its pages show.
  private static final class UnexpectedColumn extends RuntimeException {}

  @Spec private CommandSpec command;
  @Mixin private ClusterOptions cluster;

  @Option(
      names = "--out",
      required = true,
      paramLabel = "DIR",
      description = "The directory for the backup; it must be new or empty.")
  private Path directory;

  /// With every column that a page has needed so far.
  private final AtomicReference<BackupRows> widest = new AtomicReference<>();

  @Override
  public Integer call() throws IOException {
    DurableFiles.createPrivately(directory.toAbsolutePath());
    requireNothingBut(List.of());
    try (DraftFile claim = claimDirectory()) {
      // Another backup may have begun and ended since the first look.
      requireNothingBut(List.of(claim.path()));
      return backUp();
    }
  }

  /// Two backups that start together both find the directory empty.
  private DraftFile claimDirectory() throws IOException {
    try {
      return DraftFile.createNew(directory.resolve(".backup-in-progress"));
    } catch (FileAlreadyExistsException _) {
      throw new IllegalArgumentException(
          "another backup is being written to %s; give each its own directory"
              .formatted(directory));
    }
  }

  private void requireNothingBut(List<Path> own) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      if (!files.allMatch(own::contains)) {
        throw new IllegalArgumentException(directory + " is not empty; a backup replaces nothing");
      }
    }
  }

  private int backUp() throws IOException {
    try (ClusterConnection connection = cluster.connect();
        Terminal terminal = Terminal.of(command)) {
      PartitionClient.Shape shape = new PartitionClient(connection).shape();
      Collection<Copy> copies;
      var partitions = new ArrayList<>(IntStream.range(0, shape.partitions()).boxed().toList());
      try {
        copies = copyAll(connection, shape.space(), partitions, terminal);
        for (int partition : partitions) {
          Path file = BackupManifest.fileOf(directory, partition);
          Files.move(draftOf(partition).path(), file, ATOMIC_MOVE);
        }
      } finally {
        for (int partition : partitions) {
          draftOf(partition).close();
        }
      }
      boolean hasMaps =
          shape.space() != Space.GEO || RoadMapBackup.in(directory).save(connection, terminal);
      long unchecked = copies.stream().filter(Copy::unchecked).count();
      var warnings = new ArrayList<String>();
      if (unchecked > 0) {
        warnings.add(
            "this backup was taken without the catalog, so %s of its partitions may lack changes"
                .formatted(unchecked));
      }
      if (!hasMaps) {
        warnings.add("this backup may lack road maps that its cluster had; add them again");
      }
      var backup =
          new BackupManifest(
                  shape.space().toString(),
                  copies.stream().map(Copy::part).toList(),
                  RoadMapBackup.in(directory).sha256(),
                  warnings)
              .ofFormatLevel(new PartitionClient(connection).formatLevel());
      backup.write(directory);
      if (unchecked > 0) {
        terminal.warn(
            "the catalog did not answer, so %s of %s partitions may lack changes that they have lost, or their latest batches. The backup can be restored, but keep the one before it, and take another once the catalog has a leader"
                .formatted(unchecked, copies.size()));
      }
      terminal.result("Backed up %,d drops to %s".formatted(backup.drops(), directory));
      return unchecked > 0 || !hasMaps || copies.stream().anyMatch(Copy::partial)
          ? ExitCode.FAILED
          : ExitCode.DONE;
    }
  }

  /// Every file gets the same columns, so that one `--weight-column` reads them all. Those that
  /// were written before a column was first seen are copied again.
  ///
  /// @param partitions gains any that the catalog turns out to have added
  private Collection<Copy> copyAll(
      ClusterConnection connection, Space space, List<Integer> partitions, Terminal terminal)
      throws IOException {
    widest.set(new BackupRows(space, false, false));
    var copies = new ConcurrentHashMap<Integer, Copy>();
    ParallelTasks.Work<Integer> copyOne =
        partition -> {
          copies.put(partition, copyWhole(connection, partition, terminal));
          terminal.progress(
              "Copied %s of %s partitions".formatted(copies.size(), partitions.size()));
        };
    ParallelTasks.forEach(partitions, PARTITIONS_AT_ONCE, copyOne);
    if (copies.values().stream().noneMatch(Copy::unchecked)) {
      PartitionClient.Counts counts = new PartitionClient(connection).confirmedCounts();
      int confirmed = counts.open();
      if (counts.planned() > confirmed
          && ClusterStatus.fetch(connection).missingFor(MissingPartitions.Cause.LOSS).stream()
              .anyMatch(it -> it >= confirmed)) {
        throw new IOException(
            "saved changes were lost in a partition that is still being added again; see 'depot status'");
      }
      List<Integer> added = IntStream.range(partitions.size(), confirmed).boxed().toList();
      partitions.addAll(added);
      ParallelTasks.forEach(added, PARTITIONS_AT_ONCE, copyOne);
      if (!added.isEmpty()) {
        // It is copied again, since it knows which erasures came before those.
        copies.remove(0);
      }
    }
    copies.values().removeIf(copy -> !copy.layout().equals(widest.get()));
    ParallelTasks.forEach(
        partitions.stream().filter(partition -> !copies.containsKey(partition)).toList(),
        PARTITIONS_AT_ONCE,
        copyOne);
    return copies.values();
  }

  /// Other commands read `0.csv` with no manifest, so no file of drops has its name until all are
  /// whole.
  private DraftFile draftOf(int partition) {
    return new DraftFile(directory.resolve(".%s.csv.draft".formatted(partition)));
  }

  /// Later erasures may cost a node the history of a version. The partition is then copied again,
  /// at a later version.
  private Copy copyWhole(ClusterConnection connection, int partition, Terminal terminal)
      throws IOException {
    Copy copy = copy(connection, partition);

    for (int copies = 1; copy.partial() && copies < MAX_COPIES; copies++) {
      copy = copy(connection, partition);
    }
    if (copy.partial()) {
      terminal.warn(
          "the backup lacks the erased polygons of partition %s, so what it restores there cannot be retracted. If erasures were under way, take it again"
              .formatted(partition));
    }
    return copy;
  }

  private Copy copy(ClusterConnection connection, int partition) throws IOException {
    var loads = new LoadClient(connection);
    List<Load> restores = restores(loads.listForRescue(partition), partition);
    Export export = export(connection, partition);
    DraftFile draft = draftOf(partition);
    DurableFiles.sync(draft.path());
    List<Load> listed =
        export.unchecked()
            ? loads.listForRescue(partition)
            : loads.listAll(OptionalInt.of(partition));
    // A restore that began meanwhile would leave drops here without their batch ids.
    if (!restores.equals(restores(listed, partition))) {
      throw new IOException(
          "partition %s was restored during the backup; take it again".formatted(partition));
    }
    var shards = new ArrayList<BackupManifest.Shard>();
    boolean partial = false;
    for (Coverage.Entry shard : export.shards()) {
      Path receipts = BackupManifest.receiptsOf(directory, shard.shard());
      boolean erased =
          copyPages(
              after -> loads.receipts(shard.shard(), shard.version(), after),
              receipts,
              ErasureHistory.MARK,
              shard.shard().isRoot() ? export.unfinishedErasures() : Set.of());
      String erasures = erased ? copyErasures(loads, shard) : null;
      partial |= erased && erasures == null;
      shards.add(
          new BackupManifest.Shard(
              shard.shard().number(),
              shard.version(),
              shard.drops(),
              BackupManifest.sha256(receipts),
              erasures));
    }
    var part =
        new BackupManifest.Part(
            partition,
            shards.stream().mapToLong(BackupManifest.Shard::version).sum(),
            shards.stream().mapToLong(BackupManifest.Shard::drops).sum(),
            BackupManifest.sha256(draft.path()),
            shards.getFirst().receiptsSha256(),
            BackupManifest.sha256(copyLoads(listed, partition)),
            shards.getFirst().erasuresSha256(),
            shards.subList(1, shards.size()));
    return new Copy(part, export.layout(), partial, export.unchecked());
  }

  /// It starts again at most once for each column.
  private Export export(ClusterConnection connection, int partition) throws IOException {
    try {
      return export(connection, Objects.requireNonNull(widest.get()), partition);
    } catch (UnexpectedColumn _) {
      return export(connection, partition);
    }
  }

  private Export export(ClusterConnection connection, BackupRows layout, int partition)
      throws IOException {
    var drops = new LongAdder();
    var unchecked = new AtomicBoolean();
    try (Writer rows =
        new BufferedWriter(new OutputStreamWriter(draftOf(partition).open(), UTF_8))) {
      rows.write(layout.header() + "\n");
      Consumer<Segment> pages =
          page -> {
            if (!layout.widenedFor(page).equals(layout)) {
              widest.updateAndGet(known -> known.widenedFor(page));
              throw new UnexpectedColumn();
            }
            try {
              layout.write(page, rows);
            } catch (IOException e) {
              throw new UncheckedIOException(e);
            }
            drops.add(page.drops());
          };
      var client = new PartitionClient(connection);
      OptionalLong version = client.exportUnlessSplit(partition, pages, () -> unchecked.set(true));
      if (version.isPresent()) {
        return new Export(
            List.of(new Coverage.Entry(partition, version.getAsLong(), drops.sum())),
            layout,
            unchecked.get(),
            Set.of());
      }
      var unfinished = new HashSet<String>();
      List<Coverage.Entry> cut =
          client.shardCut(partition, () -> unchecked.set(true), unfinished::add);
      var waiting = new ConcurrentLinkedDeque<>(cut);
      waiting.removeIf(shard -> shard.drops() == 0);
      try (var _ =
          PeriodicTask.withFixedDelay(
              Threads.virtual("backup-renewal"),
              RENEWAL_DELAY,
              RENEWAL_DELAY,
              () -> {
                for (Coverage.Entry shard : waiting) {
                  client.renew(shard);
                }
              })) {
        for (Coverage.Entry shard = waiting.poll(); shard != null; shard = waiting.poll()) {
          client.exportPages(shard, pages);
          if (drops.sumThenReset() != shard.drops()) {
            throw new IOException(
                "partition %s did not send its %s drops; take the backup again"
                    .formatted(shard.shard(), shard.drops()));
          }
        }
      }
      return new Export(cut, layout, unchecked.get(), unfinished);
    }
  }

  /// @throws IOException if one of them is unfinished
  private static List<Load> restores(List<Load> loads, int partition) throws IOException {
    List<Load> restores = loads.stream().filter(load -> load.manifest().restore()).toList();
    if (restores.stream().anyMatch(Load::isOpen)) {
      throw new IOException(
          "partition %s is being restored; finish that with 'depot restore --resume' first"
              .formatted(partition));
    }
    return restores;
  }

  /// Returns the hash of the file, or null if there is none because the history was not whole.
  private @Nullable String copyErasures(LoadClient client, Coverage.Entry shard)
      throws IOException {
    Path file = BackupManifest.erasuresOf(directory, shard.shard());
    if (copyPages(
        after -> client.erasures(shard.shard(), shard.version(), after),
        file,
        ErasureHistory.END,
        Set.of())) {
      return BackupManifest.sha256(file);
    }
    Files.delete(file);
    return null;
  }

  private interface Pages {
    byte[] after(String cursor) throws IOException;
  }

  /// Says whether one of the records has an id.
  private static boolean copyPages(Pages pages, Path file, Digest id, Set<String> leftOut)
      throws IOException {
    boolean found = false;
    try (OutputStream out = new OutputFile(file)) {
      byte[] page = pages.after("");
      while (page.length > 0) {
        List<BackupReceipt> records = BackupReceipt.decode(ByteBuffer.wrap(page));
        out.write(
            leftOut.isEmpty()
                ? page
                : BackupReceipt.encode(
                    records.stream()
                        .filter(it -> !leftOut.contains(it.batch().id().toString()))
                        .toList()));
        found |= records.stream().anyMatch(it -> it.batch().id().equals(id));
        page = pages.after(records.getLast().batch().id().toString());
      }
    }
    return found;
  }

  /// Read after the drops, so the list has every load of which they hold a part. A restore counts
  /// each load's saved rows again, from the receipts.
  private Path copyLoads(List<Load> loads, int partition) throws IOException {
    String lines =
        loads.stream()
            .filter(load -> !load.manifest().restore())
            .map(load -> LoadJson.write(load).without("rowsBySender") + "\n")
            .collect(Collectors.joining());
    return OutputFile.write(BackupManifest.loadsOf(directory, partition), lines.getBytes(UTF_8));
  }
}
