package depot.lab.benchmark;

import depot.cli.plans.ShareJoin;
import depot.lab.benchmark.FleetPlansCommand.TrafficRecord;
import depot.plan.Plan;
import depot.verify.VerificationResult;
import depot.verify.Verifier;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.ParentCommand;

/// `lab/run fleet verdict`.
@Command(
    name = "verdict",
    description = "Joins the shares, and judges every recorded plan.",
    mixinStandardHelpOptions = true)
final class FleetVerdictCommand implements Callable<Integer> {
  @ParentCommand private FleetCommand fleet = new FleetCommand();

  @Parameters(
      paramLabel = "DIR",
      description = "Holds every share's file, in a directory named for its plan's id.")
  private Path evidence = Path.of("");

  @Override
  public Integer call() throws IOException {
    List<TrafficRecord> trafficRecords = fleet.trafficRecords();
    var newest = new HashMap<Integer, Long>();
    List<Plan> plans = fleet.plans();
    boolean allTrue = !plans.isEmpty();
    for (Plan plan : plans) {
      Map<Integer, Long> versions = FleetCommand.versionsOf(plan);
      boolean selected = fleet.isSelected(plan);
      VerificationResult verdict =
          selected ? verify(plan) : new VerificationResult(plan.coverage().drops(), 0, List.of());
      var faults = new ArrayList<>(verdict.faults());
      overlooked(plan, versions, trafficRecords)
          .limit(3)
          .forEach(write -> faults.add("it lacks " + write));
      versions.forEach((partition, version) -> {
        if (version < newest.merge(partition, version, Math::max)) {
          faults.add("it takes partition %s back to %s".formatted(partition, version));
        }
      });
      allTrue &= faults.isEmpty();
      String passed = selected ? "verified" : "its versions are sound; its drops were not checked";
      System.out.printf(
          "plan %d, %,d drops, missing %s: %s%n",
          plan.id(), verdict.drops(), plan.missing(), faults.isEmpty() ? passed : faults);
    }
    return allTrue ? 0 : 1;
  }

  private VerificationResult verify(Plan plan) throws IOException {
    int threads = Runtime.getRuntime().availableProcessors();
    ShareJoin shares = ShareJoin.of(plan, evidence.resolve(Long.toString(plan.id())), threads);
    if (!shares.faults().isEmpty()) {
      return new VerificationResult(0, 0, shares.faults());
    }
    var verifier = new Verifier(plan, Runtime.getRuntime().maxMemory() / 2);
    shares.feed(verifier, threads);
    return verifier.finish(shares.reading().partitions(), threads);
  }

  /// The batches that were acknowledged before the plan was asked for, and are not in it.
  private static Stream<LiveTraffic.Write> overlooked(
      Plan plan, Map<Integer, Long> versions, List<TrafficRecord> trafficRecords) {
    long askedNanos =
        trafficRecords.stream()
            .flatMap(it -> Stream.ofNullable(it.askedNanos().get(plan.id())))
            .findAny()
            .orElseThrow();
    return trafficRecords.stream()
        .flatMap(trafficRecord -> trafficRecord.writes().stream())
        .filter(
            write -> write.savedNanos() < askedNanos && !plan.missing().contains(write.partition()))
        .filter(write -> write.version() > versions.getOrDefault(write.partition(), 0L));
  }
}
