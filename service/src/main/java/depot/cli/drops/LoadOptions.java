package depot.cli.drops;

import depot.cli.common.FileOptions;
import depot.cli.common.PipeSpool;
import depot.cli.common.Terminal;
import depot.client.ClusterConnection;
import depot.client.LoadClient;
import depot.client.PartitionClient;
import depot.files.DropFile;
import depot.files.DropFiles;
import depot.formats.BadInputException;
import depot.formats.DateSource;
import depot.geometry.Drops;
import depot.geometry.Space;
import depot.load.Load;
import depot.load.LoadManifest;
import depot.load.LoadPeriod;
import depot.load.LoadTerms;
import depot.spatial.Area;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/// The options that name loads: the files, their partitions and their id.
final class LoadOptions {
  @Parameters(
      paramLabel = "FILE",
      arity = "0..*",
      description = "As for 'depot plan': CSV, Parquet, GeoJSON, directories, or - for stdin.")
  private List<Path> paths = List.of();

  @Option(
      names = "--command",
      paramLabel = "COMMAND",
      description =
          "In place of files: reads what this bash command prints, and only if every program in it exits with 0.")
  private @Nullable String command;

  @Option(
      names = "--partition",
      paramLabel = "P",
      description = "Where every file goes (default: 17.csv goes to partition 17).")
  private @Nullable Integer onlyPartition;

  @Option(
      names = "--parallel",
      paramLabel = "N",
      defaultValue = "32",
      description = "Batches in flight (default: ${DEFAULT-VALUE}).")
  private int parallel;

  @Option(
      names = "--load",
      paramLabel = "ID",
      description =
          "The id of each file's load in its partition, such as the day that the files cover. Only a partition's first load needs none.")
  private @Nullable String loadId;

  @Option(
      names = "--period",
      paramLabel = "DAY..DAY",
      description =
          "The days that the load owns (default: from its first date to its last). A row outside them is bad, and no other load may own any of them.")
  private @Nullable String period;

  // Gains a way in for rows whose day another load owns; there is nothing to measure. Off, because
  // an export that overlaps an earlier one would count twice. Turn it on for rows that arrive after
  // their day was sent. See journal/decisions/named-loads.md.
  @Option(
      names = "--late",
      description =
          "Admits rows from before the --period. With no --period, the load owns no days.")
  private boolean late;

  @Mixin private FileOptions reading;

  /// Checks the options, before any call to a cluster.
  DropFiles files() throws IOException {
    if (paths.isEmpty() == (command == null)) {
      throw new IllegalArgumentException("give either files or --command");
    }
    DropFiles given = reading.files(command == null ? paths : List.of(Path.of("-")));
    if (command != null && onlyPartition == null && !hasPartitionColumn()) {
      throw new IllegalArgumentException("--command needs --partition or --partition-column");
    }
    if (onlyPartition != null && given.columns().partition().isPresent()) {
      throw new IllegalArgumentException("give either --partition or --partition-column");
    }
    LoadTerms terms = terms();
    if (parallel < 1) {
      throw new IllegalArgumentException("--parallel must be at least 1, not " + parallel);
    }
    if (terms.name().isEmpty()) {
      given.byPartition().values().forEach(LoadOptions::requireNotFromBackup);
    }
    DateSource dates = given.columns().dates().within(terms.allowedDays());
    return new DropFiles(given.byPartition(), given.columns().withDates(dates));
  }

  /// Reads every file once.
  ///
  /// @param allowed where their drops must be, but for those of loads that are complete already
  FileLoads scan(
      DropFiles given,
      Optional<Area> allowed,
      ClusterConnection connection,
      PipeSpool spool,
      Terminal terminal)
      throws IOException {
    PartitionClient.Shape shape = new PartitionClient(connection).shape();
    if (given.columns().partition().isEmpty()) {
      given.byPartition().values().forEach(file -> requireKnown(file, partitionOf(file), shape));
    }
    SortedMap<Integer, DropFile> sources =
        command == null ? given.byPartition() : new TreeMap<>(Map.of(0, spool.outputOf(command)));
    DropFiles files = spool.withoutPipes(new DropFiles(sources, given.columns(), true));
    var strays = new ConcurrentHashMap<DropFile, BadInputException>();
    var client = new LoadClient(connection);
    reading.readInto(() -> Optional.of(shape.space()));
    var loads =
        new FileLoads(
            maySharePartitions(files) ? files.asOne() : files,
            terms(),
            reading,
            chunk -> route(files, chunk, shape),
            terminal);
    loads.scan(
        chunk ->
            allowed.ifPresent(
                area -> strays.computeIfAbsent(chunk.file(), _ -> stray(chunk, area))),
        client);

    Map.copyOf(strays).forEach((file, refusal) -> strays.putIfAbsent(loads.nameOf(file), refusal));
    for (FileLoads.FilePart part : loads.parts()) {
      BadInputException refusal = strays.get(part.file());
      if (refusal != null
          && client
              .find(part.partition(), loads.manifestOf(part).id())
              .filter(Load::hasAllRows)
              .isEmpty()) {
        throw refusal;
      }
    }
    return loads;
  }

  private boolean maySharePartitions(DropFiles files) {
    Collection<DropFile> all = files.byPartition().values();
    return all.size()
        > (hasPartitionColumn() ? 1 : all.stream().map(this::partitionOf).distinct().count());
  }

  /// The loads under the given id that a file with no good row stands for: those in its partition,
  /// or in any if a column would name it, for which no other of the files has rows.
  List<Load> loadsOfEmpty(DropFile file, FileLoads files, LoadClient client) throws IOException {
    if (loadId == null) {
      return List.of();
    }
    OptionalInt partition =
        hasPartitionColumn() ? OptionalInt.empty() : OptionalInt.of(partitionOf(file));
    Set<Integer> fed =
        files.parts().stream().map(FileLoads.FilePart::partition).collect(Collectors.toSet());
    return client.withId(partition, loadId).stream()
        .filter(load -> !fed.contains(load.partition()))
        .toList();
  }

  boolean hasPartitionColumn() {
    return reading.columns().partition().isPresent();
  }

  boolean hasSetRowsAside() {
    return reading.tally().total().rejected() > 0;
  }

  /// A load that has been opened keeps its receipt, however many rows it set aside.
  void requireFewRejects(FileLoads files, LoadClient client) throws IOException {
    if (!reading.hasFewRejects()) {
      var unsaved = new HashSet<>(files.all());
      unsaved.removeAll(FileLoads.filesOf(files.parts()));
      for (FileLoads.FilePart part : files.parts()) {
        LoadManifest manifest = files.manifestOf(part);
        if (client
            .find(part.partition(), manifest)
            .filter(load -> load.manifest().hasSamePlacesAs(manifest))
            .isEmpty()) {
          unsaved.add(part.file());
        }
      }
      reading.requireFewRejects(file -> unsaved.contains(files.nameOf(file)));
    }
  }

  private static @Nullable BadInputException stray(DropFiles.Chunk chunk, Area allowed) {
    OptionalInt outside = allowed.firstOutside(chunk.drops().places());
    return outside.isEmpty()
        ? null
        : new BadInputException(
            chunk.file().toString(),
            "the drop %s is outside the cluster's allowed area; are its columns swapped? See --columns"
                .formatted(Arrays.toString(chunk.drops().places().at(outside.getAsInt()))));
  }

  int batchesInFlight() {
    return parallel;
  }

  boolean hasGivenId() {
    return loadId != null;
  }

  private LoadTerms terms() {
    return new LoadTerms(
        Optional.ofNullable(loadId), Optional.ofNullable(period).map(LoadPeriod::parse), late);
  }

  private SortedMap<Integer, Drops> route(
      DropFiles files, DropFiles.Chunk chunk, PartitionClient.Shape shape) {
    if (chunk.drops().space() != shape.space()) {
      throw new BadInputException(
          chunk.file().toString(),
          "it is of space %s, but the cluster is of %s%s"
              .formatted(
                  chunk.drops().space(),
                  shape.space(),
                  shape.space() == Space.GEO
                      ? "; if x,y are longitude and latitude, give --columns lon=x,lat=y"
                      : ""));
    }
    SortedMap<Integer, Drops> byPartition =
        files.columns().partition().isPresent()
            ? chunk.byPartition()
            : new TreeMap<>(Map.of(partitionOf(chunk.file()), chunk.drops()));
    requireKnown(chunk.file(), byPartition.lastKey(), shape);
    return byPartition;
  }

  /// A backup's file holds the rows of many loads, so as one new load it would repeat them all.
  private static void requireNotFromBackup(DropFile file) {
    if (file.partitionInName().isPresent()
        && Files.exists(file.path().resolveSibling(BackupManifest.NAME))) {
      throw new BadInputException(
          file.toString(),
          "it is part of a backup; use 'depot restore'. To add its rows as new drops all the same, give --load");
    }
  }

  private int partitionOf(DropFile file) {
    return onlyPartition != null
        ? onlyPartition
        : file.partitionInName()
            .orElseThrow(() ->
                new BadInputException(
                    file.toString(),
                    "it is not named for a partition, as 17.csv is; give --partition or --partition-column"));
  }

  private static void requireKnown(DropFile file, int partition, PartitionClient.Shape shape) {
    if (partition < 0 || partition >= shape.partitions()) {
      throw new BadInputException(
          file.toString(),
          "there is no partition %s; they go from 0 to %s"
              .formatted(partition, shape.partitions() - 1));
    }
  }
}
