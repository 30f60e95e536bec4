package depot.cli.drops;

import depot.cli.common.ClusterOptions;
import depot.cli.common.Exit;
import depot.cli.common.FileOptions;
import depot.cli.common.Terminal;
import depot.cli.common.Wording;
import depot.client.Backfill;
import depot.client.ClusterException;
import depot.client.Connection;
import depot.client.PartitionClient;
import depot.client.format.BadInputException;
import depot.client.format.DropFile;
import depot.client.format.DropFiles;
import depot.geometry.Points;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntFunction;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/// `depot ingest`: files of drops into a cluster.
@Command(
    name = "ingest",
    mixinStandardHelpOptions = true,
    description = {
      "Saves the drops of files in a cluster.",
      "If it is interrupted, run it again: the same file is never counted twice. A file is known by"
          + " its name and its rows, so don't rename, edit or add to one that has been sent."
    })
public final class IngestCommand implements Callable<Integer> {
  /// Batch ids depend on this, and on how [DropFiles] cuts a file. Changing either would double the
  /// drops of a load that was begun before the change.
  private static final int BATCH_DROPS = 65_536;

  private static final int THREADS = Math.min(8, Runtime.getRuntime().availableProcessors());

  @Parameters(
      paramLabel = "FILE",
      arity = "1..*",
      description = "As for 'depot plan': CSV, gzipped CSV, Parquet, directories, or - for stdin.")
  private List<Path> paths;

  @Spec private CommandSpec spec;
  @Mixin private ClusterOptions cluster;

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

  @Mixin private FileOptions reading;

  @Override
  public Integer call() throws IOException {
    DropFiles given = reading.files(paths);
    if (onlyPartition != null && given.columns().partition().isPresent()) {
      throw new IllegalArgumentException("give either --partition or --partition-column");
    }
    try (Terminal terminal = Terminal.of(spec);
        Connection connection = cluster.connect();
        var spool = new Spool()) {
      var client = new PartitionClient(connection);
      PartitionClient.Shape shape = client.shape();
      if (given.columns().partition().isEmpty()) {
        given.byPartition().values().forEach(file -> requireKnown(file, partitionOf(file), shape));
      }
      DropFiles files = spool.withoutPipes(given);
      var names = new BatchNames();
      LongConsumer meter =
          terminal.meter("Ingesting", check(files, shape, names, terminal), "drops");
      var saved = new LongAdder();
      try (var backfill =
          new Backfill(
              client, parallel, batch -> meter.andThen(saved::add).accept(batch.drops()))) {
        reading.readAgain(
            files,
            THREADS,
            chunk ->
                dealt(files, chunk)
                    .forEach((partition, drops) ->
                        send(partition, drops, batch -> names.of(chunk, batch), backfill)));
        backfill.finish();
      }
      terminal.result(
          "Saved %s from %s"
              .formatted(
                  Wording.count(saved.sum(), "drop"),
                  Wording.count(files.byPartition().size(), "file")));
    } catch (UncheckedIOException failure) {
      throw explain(failure.getCause());
    } catch (ClusterException problem) {
      throw explain(problem);
    }
    return Exit.DONE;
  }

  private static IOException explain(@Nullable IOException failure) {
    return failure instanceof ClusterException problem && problem.status() == 409
        ? new IOException(
            "a file has changed since it was ingested, and would count twice: "
                + problem.getMessage())
        : Objects.requireNonNull(failure);
  }

  /// Counts the drops. Correcting a bad row shifts the batches after it, so none may be saved
  /// before it is found.
  private long check(
      DropFiles files, PartitionClient.Shape shape, BatchNames names, Terminal terminal)
      throws IOException {
    var drops = new LongAdder();
    reading.read(
        files,
        THREADS,
        "Checking",
        terminal,
        chunk -> {
          if (chunk.drops().space() != shape.space()) {
            throw new BadInputException(
                chunk.file().toString(),
                "it is of space %s, but the cluster is of %s"
                    .formatted(chunk.drops().space(), shape.space()));
          }
          requireKnown(chunk.file(), dealt(files, chunk).lastKey(), shape);
          names.note(chunk);
          drops.add(chunk.drops().size());
        });
    return drops.sum();
  }

  private SortedMap<Integer, Points> dealt(DropFiles files, DropFiles.Chunk chunk) {
    return files.columns().partition().isPresent()
        ? chunk.byPartition()
        : new TreeMap<>(Map.of(partitionOf(chunk.file()), chunk.drops()));
  }

  private static void send(
      int partition, Points all, IntFunction<String> names, Backfill backfill) {
    for (int first = 0; first < all.size(); first += BATCH_DROPS) {
      Points drops = slice(all, first, BATCH_DROPS);
      try {
        backfill.add(partition, names.apply(first / BATCH_DROPS), () -> drops);
      } catch (IOException failure) {
        throw new UncheckedIOException(failure);
      }
    }
  }

  private static Points slice(Points all, int first, int most) {
    int end = all.offset(Math.min(first + most, all.size()));
    return new Points(all.space(), Arrays.copyOfRange(all.coordinates(), all.offset(first), end));
  }

  private int partitionOf(DropFile file) {
    return onlyPartition != null
        ? onlyPartition
        : file.partitionNamed()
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
