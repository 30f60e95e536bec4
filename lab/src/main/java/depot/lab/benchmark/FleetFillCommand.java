package depot.lab.benchmark;

import depot.cli.common.ClusterOptions;
import depot.cli.plans.Share;
import depot.client.BatchUploader;
import depot.client.PartitionClient;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParentCommand;

/// `lab/run fleet fill`. Running it again adds nothing twice.
@Command(
    name = "fill",
    description = "Saves one share of the drops.",
    mixinStandardHelpOptions = true)
final class FleetFillCommand implements Callable<Integer> {
  private static final Duration WRITE_TIMEOUT = Duration.ofMinutes(15);

  @ParentCommand private FleetCommand fleet = new FleetCommand();

  @Mixin private ClusterOptions nodes = new ClusterOptions();

  @Option(names = "--share", required = true, paramLabel = "I/N", description = "From 1/N.")
  private String shareText = "";

  @Option(names = "--in-flight", description = "Batches under way at once.")
  private int inFlight = 3;

  @Option(
      names = "--until",
      description = "Stops at this Unix time, and records how far it came for the verification.")
  private long untilSeconds = Long.MAX_VALUE;

  @Override
  public Integer call() throws IOException {
    Share share = Share.parse(shareText);
    FleetDrops drops = fleet.drops();
    List<FleetDrops.Chunk> chunks = drops.chunksOf(share);
    Instant start = Instant.now();
    int sent = 0;
    try (var cluster = nodes.connect(WRITE_TIMEOUT);
        var uploader = new BatchUploader(inFlight, _ -> {})) {
      var client = new PartitionClient(cluster);
      while (sent < chunks.size() && Instant.now().getEpochSecond() < untilSeconds) {
        FleetDrops.Chunk chunk = chunks.get(sent++);
        uploader.add(
            () -> client.save(chunk.partition(), drops + "-" + chunk.number(), drops.of(chunk)));
      }
      uploader.finish();
    }
    Files.createDirectories(fleet.record);
    if (sent < chunks.size()) {
      Files.writeString(fleet.shortfallFile(share), Integer.toString(sent));
    } else {
      Files.deleteIfExists(fleet.shortfallFile(share));
    }
    System.out.printf(
        "saved %d of %d chunks in %d s%n",
        sent, chunks.size(), Duration.between(start, Instant.now()).toSeconds());
    return 0;
  }
}
