package depot.lab.benchmark;

import static java.util.stream.Collectors.toSet;

import depot.cli.plans.Share;
import depot.cli.plans.ShareFile;
import depot.geometry.Drops;
import depot.plan.Plan;
import depot.plan.ShardId;
import depot.verify.Verifier;
import depot.workload.TrafficGenerator;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParentCommand;

/// `lab/run fleet share`: `depot verify --share` for drops that are made again from the seed. It
/// asks the cluster nothing and reads none of its files.
@Command(
    name = "share",
    description = "Makes one share of the drops again, and holds every recorded plan against it.",
    mixinStandardHelpOptions = true)
final class FleetShareCommand implements Callable<Integer> {
  private record PlanCheck(Plan plan, Map<ShardId, Long> versions, Verifier verifier) {}

  @ParentCommand private FleetCommand fleet = new FleetCommand();

  @Option(names = "--share", required = true, paramLabel = "I/N", description = "As for 'fill'.")
  private String shareText = "";

  @Option(names = "--out", required = true, description = "Gets a directory for each plan's id.")
  private Path out = Path.of("");

  @Override
  public Integer call() throws IOException {
    long startNanos = System.nanoTime();
    Share share = Share.parse(shareText);
    FleetDrops drops = fleet.drops();
    Set<Integer> partitions =
        IntStream.range(0, drops.workload().partitions()).boxed().collect(toSet());
    var reading = new ShareFile.Reading(drops.toString(), partitions, 0, 0);
    List<Plan> plans = fleet.plans();
    long maxDiscBytes = Runtime.getRuntime().maxMemory() / 2 / Math.max(1, plans.size());
    List<PlanCheck> checks =
        plans.stream()
            .map(it ->
                new PlanCheck(it, FleetCommand.versionsOf(it), new Verifier(it, maxDiscBytes)))
            .toList();
    feed(drops, share, checks);
    long bytes = 0;
    for (PlanCheck check : checks) {
      ShareFile.Pass laterPasses =
          (_, isFirst) -> {
            if (!isFirst) {
              feed(drops, share, List.of(check));
            }
            return reading;
          };
      Path directory = out.resolve(Long.toString(check.plan().id()));
      bytes +=
          Files.size(
              ShareFile.write(check.plan(), share, check.verifier(), laterPasses, directory));
    }
    System.out.printf(
        "share %s of %d plans: %,d bytes in %.1f s%n",
        share, plans.size(), bytes, (System.nanoTime() - startNanos) / 1e9);
    return 0;
  }

  /// A partition's small batches go to the share with its first chunk, which has drops near them.
  private void feed(FleetDrops drops, Share share, List<PlanCheck> checks) throws IOException {
    List<FleetDrops.Chunk> chunks = drops.chunksOf(share);
    Path shortfall = fleet.shortfallFile(share);
    int saved =
        Files.exists(shortfall) ? Integer.parseInt(Files.readString(shortfall)) : chunks.size();
    chunks.subList(0, saved).parallelStream()
        .forEach(chunk -> {
          Drops rows = drops.of(chunk);
          checks.forEach(check -> check.verifier().accept(chunk.partition(), rows));
        });
    Set<Integer> own =
        chunks.stream()
            .filter(chunk -> chunk.number() == 0)
            .map(FleetDrops.Chunk::partition)
            .collect(toSet());
    for (Path log : own.isEmpty() ? List.<Path>of() : fleet.filesNamed(TrafficLog.ENDING)) {
      TrafficGenerator traffic = fleet.trafficOf(log);
      for (TrafficLog.Batch batch : TrafficLog.read(log)) {
        if (batch.isSaved() && own.contains(batch.partition())) {
          Drops rows = drops.arriving(batch.places(traffic));
          checks.stream()
              .filter(check -> FleetCommand.covers(check.versions(), batch))
              .forEach(check -> check.verifier().accept(batch.partition(), rows));
        }
      }
    }
  }
}
