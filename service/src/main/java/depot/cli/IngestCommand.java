package depot.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import depot.client.Backfill;
import depot.client.ClusterException;
import depot.client.Connection;
import depot.client.PartitionClient;
import depot.client.format.BadInputException;
import depot.client.format.DropBlock;
import depot.client.format.DropFiles;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.store.Digest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/// `depot ingest`: CSV files into a cluster.
@Command(
    name = "ingest",
    mixinStandardHelpOptions = true,
    description = {
      "Saves the drops of CSV files in a cluster.",
      "If it is interrupted, run it again: the same file is never counted twice. A file is known by"
          + " its name and its rows, so don't rename, edit or add to one that has been sent."
    })
final class IngestCommand implements Callable<Integer> {
  /// Batch ids depend on this, and on how [DropFiles] cuts a file. Changing either would double the
  /// drops of a load that was begun before the change.
  private static final int BATCH_DROPS = 65_536;

  /// A batch is named by this many of its first drops: enough to tell tomorrow's `17.csv` from
  /// today's, while a file that has since been edited or added to meets a conflict.
  private static final int NAMING_DROPS = 16;

  private static final int THREADS = Math.min(8, Runtime.getRuntime().availableProcessors());

  @Parameters(
      paramLabel = "FILE",
      arity = "1..*",
      description = "CSV files, or directories of them.")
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

  @Override
  public Integer call() throws IOException {
    DropFiles files = DropFiles.of(paths);
    try (Terminal terminal = Terminal.of(spec);
        Connection connection = cluster.connect()) {
      var client = new PartitionClient(connection);
      PartitionClient.Shape shape = client.shape();
      files.byPartition().values().forEach(file -> requireKnown(file, shape.partitions()));
      LongConsumer meter =
          terminal.meter("Ingesting", check(files, shape.space(), terminal), "drops");
      var saved = new LongAdder();
      try (var backfill =
          new Backfill(
              client, parallel, batch -> meter.andThen(saved::add).accept(batch.drops()))) {
        files.read(
            THREADS,
            chunk -> send(fileOf(files, chunk, shape.space()), chunk, backfill),
            terminal::warn);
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
  /// before it is found. A pipe can be read only once, and so goes unchecked.
  private static long check(DropFiles files, Space space, Terminal terminal) {
    var drops = new LongAdder();
    if (files.byPartition().values().stream().allMatch(Files::isRegularFile)) {
      LongConsumer meter = terminal.meter("Checking", files.bytes(), "bytes");
      files.read(
          THREADS,
          chunk -> {
            fileOf(files, chunk, space);
            drops.add(chunk.drops().size());
            meter.accept(chunk.bytes());
          },
          _ -> {});
    }
    return drops.sum();
  }

  private void send(Path file, DropFiles.Chunk chunk, Backfill backfill) {
    Points all = chunk.drops();
    for (int first = 0; first < all.size(); first += BATCH_DROPS) {
      Points drops = slice(all, first, BATCH_DROPS);
      byte[] name = (file.getFileName() + "\n").getBytes(UTF_8);
      Digest digest = Digest.of(List.of(name, DropBlock.encode(slice(drops, 0, NAMING_DROPS))));
      String id = "line-%s-%s-%s".formatted(chunk.firstLine(), first, digest);
      try {
        backfill.add(partitionOf(file), id, () -> drops);
      } catch (IOException failure) {
        throw new UncheckedIOException(failure);
      }
    }
  }

  private static Points slice(Points all, int first, int most) {
    int end = all.offset(Math.min(first + most, all.size()));
    return new Points(all.space(), Arrays.copyOfRange(all.coordinates(), all.offset(first), end));
  }

  private int partitionOf(Path file) {
    return onlyPartition != null
        ? onlyPartition
        : DropFiles.partitionNamedBy(file)
            .orElseThrow(() ->
                new BadInputException(
                    file.toString(),
                    "it is not named for a partition, as 17.csv is; give --partition"));
  }

  private void requireKnown(Path file, int partitions) {
    int partition = partitionOf(file);
    if (partition < 0 || partition >= partitions) {
      throw new BadInputException(
          file.toString(),
          "there is no partition %s; they go from 0 to %s".formatted(partition, partitions - 1));
    }
  }

  /// Where a chunk came from, provided that it is of the cluster's space.
  private static Path fileOf(DropFiles files, DropFiles.Chunk chunk, Space space) {
    Path file = Objects.requireNonNull(files.byPartition().get(chunk.partition()));
    if (chunk.drops().space() != space) {
      throw new BadInputException(
          file.toString(),
          "it is of space %s, but the cluster is of %s".formatted(chunk.drops().space(), space));
    }
    return file;
  }
}
