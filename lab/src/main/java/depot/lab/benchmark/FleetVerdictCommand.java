package depot.lab.benchmark;

import depot.cluster.rpc.JsonCodec;
import depot.geometry.Points;
import depot.lab.benchmark.FleetPlansCommand.TrafficRecord;
import depot.lab.benchmark.FleetShareCommand.Findings;
import depot.plan.Plan;
import depot.verify.VerificationResult;
import depot.verify.Verifier;
import depot.workload.TrafficGenerator;
import depot.workload.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.ParentCommand;

/// `lab/run fleet verdict`.
@Command(
    name = "verdict",
    description =
        "Joins the shares' evidence with the small batches, and judges every recorded plan.",
    mixinStandardHelpOptions = true)
final class FleetVerdictCommand implements Callable<Integer> {
  @ParentCommand private FleetCommand fleet = new FleetCommand();

  @Parameters(paramLabel = "DIR", description = "Holds every share's file, at any depth.")
  private Path evidence = Path.of("");

  @Override
  public Integer call() throws IOException {
    List<Findings> shares = read(evidence, Findings.ENDING, Findings.class);
    List<TrafficRecord> trafficRecords =
        read(fleet.record, TrafficRecord.ENDING, TrafficRecord.class);
    var newest = new HashMap<Integer, Long>();
    List<Plan> plans = fleet.plans();
    boolean allTrue = !plans.isEmpty();
    for (Plan plan : plans) {
      var versions = new HashMap<Integer, Long>();
      plan.coverage().entries().forEach(entry -> versions.put(entry.partition(), entry.version()));
      VerificationResult verdict = verify(plan, versions, shares, trafficRecords);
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
      System.out.printf(
          "plan %d, %,d drops, missing %s: %s%n",
          plan.id(), verdict.drops(), plan.missing(), faults.isEmpty() ? "verified" : faults);
    }
    return allTrue ? 0 : 1;
  }

  private VerificationResult verify(
      Plan plan,
      Map<Integer, Long> versions,
      List<Findings> shares,
      List<TrafficRecord> trafficRecords) {
    Workload workload = fleet.workload();
    var verifier = new Verifier(plan);
    shares.stream()
        .flatMap(share -> Stream.ofNullable(share.byPlan().get(plan.id())))
        .forEach(verifier::accept);
    if (!plan.certificate().discs().isEmpty()) {
      // No share can show that a disc is solid, since its drops may lie in several.
      fleet.forEachChunk(0, 1, verifier::acceptForDiscs);
    }
    for (TrafficRecord trafficRecord : trafficRecords) {
      // The rate decides when a batch is due, and not what it holds.
      var traffic = new TrafficGenerator(workload, 1, trafficRecord.trafficSeed());
      trafficRecord.writes().stream()
          .filter(write -> write.version() <= versions.getOrDefault(write.partition(), 0L))
          .forEach(
              write -> verifier.accept(write.partition(), traffic.batch(write.number()).drops()));
      trafficRecord.newPlaces().stream()
          .filter(saved -> saved.version() <= versions.getOrDefault(saved.partition(), 0L))
          .forEach(saved ->
              verifier.accept(
                  saved.partition(), new Points(workload.space(), saved.coordinates())));
    }
    return verifier.finish(
        IntStream.range(0, workload.partitions()).boxed().collect(Collectors.toSet()),
        Runtime.getRuntime().availableProcessors());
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

  private static <T> List<T> read(Path directory, String ending, Class<T> type) throws IOException {
    var values = new ArrayList<T>();
    for (Path file : FleetCommand.filesNamed(ending, directory)) {
      values.add(JsonCodec.decode(Files.readAllBytes(file), type));
    }
    return values;
  }
}
