package depot.lab.benchmark;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;
import static java.util.stream.Collectors.toSet;

import depot.cli.plans.Share;
import depot.cli.plans.ShareFile;
import depot.plan.Plan;
import depot.plan.ShardId;
import depot.verify.OrderedDrops;
import depot.verify.Verifier;
import depot.workload.TrafficGenerator;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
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
  private record PlanCheck(
      Plan plan, Map<ShardId, Long> versions, Verifier verifier, ByteArrayOutputStream border) {}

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
    long withDiscs = plans.stream().filter(it -> !it.certificate().discs().isEmpty()).count();
    long maxDiscBytes = Runtime.getRuntime().maxMemory() / 2 / Math.max(1, withDiscs);
    List<PlanCheck> checks =
        plans.stream()
            .map(it ->
                new PlanCheck(
                    it,
                    FleetCommand.versionsOf(it),
                    new Verifier(it, maxDiscBytes),
                    new ByteArrayOutputStream()))
            .toList();
    long bytes = 0;
    int passes = 0;
    for (; !checks.isEmpty(); passes++) {
      feed(drops, share, checks);
      var unfinished = new ArrayList<PlanCheck>();
      for (PlanCheck check : checks) {
        if (check.verifier().writeBorderDrops(new DataOutputStream(check.border()))) {
          unfinished.add(check);
        } else {
          bytes += Files.size(write(check, share, reading));
        }
      }
      checks = unfinished;
    }
    System.out.printf(
        "share %s of %d plans, in %d passes: %,d bytes in %.1f s%n",
        share, plans.size(), passes, bytes, (System.nanoTime() - startNanos) / 1e9);
    return 0;
  }

  private Path write(PlanCheck check, Share share, ShareFile.Reading reading) throws IOException {
    ShareFile.BorderDrops written =
        file -> {
          check.border().writeTo(file);
          return reading;
        };
    Path directory = out.resolve(Long.toString(check.plan().id()));
    return ShareFile.writeAfter(written, check.plan(), share, check.verifier(), directory);
  }

  /// The partitions come in turn, so that the discs keep the drops of only one at a time.
  ///
  /// A partition's small batches go to the share with its first chunk, which has drops near them.
  private void feed(FleetDrops drops, Share share, List<PlanCheck> checks) throws IOException {
    List<FleetDrops.Chunk> chunks = drops.chunksOf(share);
    Path shortfall = fleet.shortfallFile(share);
    int saved =
        Files.exists(shortfall) ? Integer.parseInt(Files.readString(shortfall)) : chunks.size();
    Map<Integer, List<FleetDrops.Chunk>> byPartition =
        chunks.stream()
            .limit(saved)
            .collect(groupingBy(FleetDrops.Chunk::partition, TreeMap::new, toList()));
    for (List<FleetDrops.Chunk> ofPartition : byPartition.values()) {
      ofPartition.parallelStream()
          .forEach(chunk -> {
            OrderedDrops rows = OrderedDrops.of(drops.of(chunk));
            checks.forEach(check -> check.verifier().accept(chunk.partition(), rows));
          });
    }
    Set<Integer> own =
        chunks.stream()
            .filter(chunk -> chunk.number() == 0)
            .map(FleetDrops.Chunk::partition)
            .collect(toSet());
    for (Path log : own.isEmpty() ? List.<Path>of() : fleet.filesNamed(TrafficLog.ENDING)) {
      TrafficGenerator traffic = fleet.trafficOf(log);
      for (TrafficLog.Batch batch : TrafficLog.read(log)) {
        if (batch.isSaved() && own.contains(batch.partition())) {
          OrderedDrops rows = OrderedDrops.of(drops.arriving(batch.places(traffic)));
          checks.stream()
              .filter(check -> FleetCommand.covers(check.versions(), batch))
              .forEach(check -> check.verifier().accept(batch.partition(), rows));
        }
      }
    }
  }
}
