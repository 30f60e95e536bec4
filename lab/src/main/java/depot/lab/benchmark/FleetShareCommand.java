package depot.lab.benchmark;

import static java.util.stream.Collectors.toSet;

import depot.cli.plans.Share;
import depot.cli.plans.ShareFile;
import depot.geometry.Points;
import depot.lab.benchmark.FleetPlansCommand.TrafficRecord;
import depot.plan.Plan;
import depot.verify.Verifier;
import depot.workload.TrafficGenerator;
import depot.workload.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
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
  @ParentCommand private FleetCommand fleet = new FleetCommand();

  @Option(names = "--share", required = true, paramLabel = "I/N", description = "From 1/N.")
  private String shareText = "";

  @Option(names = "--out", required = true, description = "Gets a directory for each plan's id.")
  private Path out = Path.of("");

  @Override
  public Integer call() throws IOException {
    Share share = Share.parse(shareText);
    Workload workload = fleet.workload();
    var reading =
        new ShareFile.Reading(
            fleet.workloadName(),
            IntStream.range(0, workload.partitions()).boxed().collect(toSet()),
            0,
            0);
    List<TrafficRecord> traffic = share.number() == 1 ? fleet.trafficRecords() : List.of();
    for (Plan plan : fleet.plans().stream().filter(fleet::isSelected).toList()) {
      long startNanos = System.nanoTime();
      Path file =
          ShareFile.write(
              plan,
              share,
              Runtime.getRuntime().maxMemory() / 2,
              (verifier, _) -> {
                fleet.forEachChunk(share, verifier::accept);
                traffic.forEach(sent -> feedSmallBatches(sent, plan, verifier));
                return reading;
              },
              out.resolve(Long.toString(plan.id())));
      System.out.printf(
          "%s: %,d bytes in %.1f s%n",
          file, Files.size(file), (System.nanoTime() - startNanos) / 1e9);
    }
    return 0;
  }

  private void feedSmallBatches(TrafficRecord sent, Plan plan, Verifier verifier) {
    Workload workload = fleet.workload();
    Map<Integer, Long> versions = FleetCommand.versionsOf(plan);
    // The rate decides when a batch is due, and not what it holds.
    var traffic = new TrafficGenerator(workload, 1, sent.trafficSeed());
    sent.writes().stream()
        .filter(write -> write.version() <= versions.getOrDefault(write.partition(), 0L))
        .forEach(
            write -> verifier.accept(write.partition(), traffic.batch(write.number()).drops()));
    sent.newPlaces().stream()
        .filter(saved -> saved.version() <= versions.getOrDefault(saved.partition(), 0L))
        .forEach(saved ->
            verifier.accept(saved.partition(), new Points(workload.space(), saved.coordinates())));
  }
}
