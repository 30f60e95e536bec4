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
import depot.spatial.Area;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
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
      arity = "1..*",
      description = "As for 'depot plan': CSV, Parquet, GeoJSON, directories, or - for stdin.")
  private List<Path> paths;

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
          "The id of each file's load in its partition, such as the day that the files cover (default: a hash of the file's rows).")
  private @Nullable String loadId;

  @Option(
      names = "--period",
      paramLabel = "DAY..DAY",
      description =
          "The days that the files cover. A row outside them is bad, and another load that states any of them is refused. Files that share a partition are then the parts of one load.")
  private @Nullable String period;

  @Mixin private FileOptions reading;

  /// Checks the options, before any call to a cluster.
  DropFiles files() throws IOException {
    DropFiles given = reading.files(paths);
    if (onlyPartition != null && given.columns().partition().isPresent()) {
      throw new IllegalArgumentException("give either --partition or --partition-column");
    }
    Optional<String> givenId = givenId();
    if (parallel < 1) {
      throw new IllegalArgumentException("--parallel must be at least 1, not " + parallel);
    }
    if (givenId.isEmpty()) {
      given.byPartition().values().forEach(LoadOptions::requireNotFromBackup);
    }
    DateSource dates =
        given.columns().dates().within(Optional.ofNullable(period).map(LoadPeriod::parse));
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
    DropFiles files = spool.withoutPipes(new DropFiles(given.byPartition(), given.columns(), true));
    var strays = new ConcurrentHashMap<DropFile, BadInputException>();
    var client = new LoadClient(connection);
    reading.readInto(() -> Optional.of(shape.space()));
    var loads =
        new FileLoads(
            new OtherReadings(
                files,
                chunk -> route(files, chunk, shape),
                givenId(),
                shape.space() != Space.GEO,
                client),
            reading,
            chunk ->
                allowed.ifPresent(
                    area -> strays.computeIfAbsent(chunk.file(), _ -> stray(chunk, area))),
            terminal);

    for (FileLoads.FilePart part : loads.distinct()) {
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

  /// The loads under the given id that a file with no good row stands for: those in its partition,
  /// or in any if a column would name it, for which no other of the files has rows.
  List<Load> loadsOfEmpty(DropFile file, FileLoads files, LoadClient client) throws IOException {
    if (loadId == null) {
      return List.of();
    }
    OptionalInt partition =
        hasPartitionColumn() ? OptionalInt.empty() : OptionalInt.of(partitionOf(file));
    Set<Integer> fed =
        files.distinct().stream().map(FileLoads.FilePart::partition).collect(Collectors.toSet());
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
      Set<DropFile> saved = files.saved(files.all(), client);
      reading.requireFewRejects(file -> !saved.contains(file));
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

  private Optional<String> givenId() {
    return Optional.ofNullable(loadId).map(LoadManifest::requireValidId);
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
