package depot.cli.drops;

import depot.cli.common.ClusterOptions;
import depot.cli.common.Exit;
import depot.cli.common.FileOptions;
import depot.cli.common.Terminal;
import depot.cli.common.Wording;
import depot.client.Backfill;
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
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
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
      "If it is interrupted, run it again. A file is known by its drops, not by its name: the same"
          + " one counts once, and an edited or lengthened one is refused."
    })
public final class IngestCommand implements Callable<Integer> {
  /// Batch ids depend on this. Changing it would double the drops of a file that is sent again.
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

  @Option(
      names = "--label",
      paramLabel = "NAME",
      description =
          "Compare these files only with those sent under the same label, such as a date, so that rows that equal earlier ones count again.")
  private String label = "";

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
      var consignments = new ConcurrentHashMap<DropFile, Consignment>();
      long drops = check(files, shape, consignments, terminal);
      int sentBefore =
          Repeats.check(
              files.byPartition().values().stream()
                  .filter(consignments::containsKey)
                  .map(consignments::get)
                  .toList(),
              client);
      sendAll(files, consignments, client, terminal.meter("Ingesting", drops, "drops"));
      terminal.result(
          "Saved %s from %s"
              .formatted(
                  Wording.count(drops, "drop"), Wording.count(files.byPartition().size(), "file")));
      if (sentBefore > 0) {
        terminal.result(
            "%s had been sent before, in whole or in part, and no drop counts twice. If these are new deliveries, give --label NAME"
                .formatted(Wording.count(sentBefore, "file")));
      }
    } catch (UncheckedIOException failure) {
      throw Objects.requireNonNull(failure.getCause());
    }
    return Exit.DONE;
  }

  private void sendAll(
      DropFiles files,
      Map<DropFile, Consignment> consignments,
      PartitionClient client,
      LongConsumer meter)
      throws IOException {
    try (var backfill = new Backfill(client, parallel, batch -> meter.accept(batch.drops()))) {
      reading.readAgain(
          files,
          THREADS,
          chunk -> {
            SortedMap<Integer, Points> dealt = dealt(files, chunk);
            Consignment file = consignmentOf(chunk, consignments);
            String id = file.idOf(chunk, dealt);
            List<String> marks = file.marksLeft();
            dealt.forEach((partition, drops) -> send(partition, drops, id, marks, backfill));
          });
      backfill.finish();
    }
  }

  private Consignment consignmentOf(
      DropFiles.Chunk chunk, Map<DropFile, Consignment> consignments) {
    return consignments.computeIfAbsent(chunk.file(), file -> new Consignment(file, label));
  }

  /// Counts the drops. Correcting a bad row makes a different file, so no batch may be saved before
  /// it is found.
  private long check(
      DropFiles files,
      PartitionClient.Shape shape,
      Map<DropFile, Consignment> consignments,
      Terminal terminal)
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
          SortedMap<Integer, Points> dealt = dealt(files, chunk);
          requireKnown(chunk.file(), dealt.lastKey(), shape);
          consignmentOf(chunk, consignments).note(chunk, dealt);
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
      int partition, Points all, String id, List<String> marks, Backfill backfill) {
    for (int first = 0; first < all.size(); first += BATCH_DROPS) {
      Points drops = slice(all, first, BATCH_DROPS);
      try {
        backfill.add(partition, id + "-" + first / BATCH_DROPS, marks, () -> drops);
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
