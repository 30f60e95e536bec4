package depot.lab.benchmark;

import depot.cli.plans.ShareJoin;
import depot.plan.Plan;
import depot.plan.ShardId;
import depot.verify.VerificationResult;
import depot.verify.Verifier;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.ParentCommand;

/// `lab/run fleet verdict`.
@Command(
    name = "verdict",
    description = "Joins the shares, and judges recorded plans.",
    mixinStandardHelpOptions = true)
final class FleetVerdictCommand implements Callable<Integer> {
  @ParentCommand private FleetCommand fleet = new FleetCommand();

  @Parameters(
      paramLabel = "DIR",
      description = "Holds every share's file, in a directory named for its plan's id.")
  private Path evidence = Path.of("");

  @Option(names = "--only", split = ",", paramLabel = "ID", description = "Default: every plan.")
  private List<Long> only = List.of();

  @Option(
      names = "--skew",
      description = "Milliseconds by which the clocks of the senders may differ.")
  private long skewMillis;

  @Override
  public Integer call() throws IOException {
    var batches = new ArrayList<TrafficLog.Batch>();
    for (Path log : fleet.filesNamed(TrafficLog.ENDING)) {
      batches.addAll(TrafficLog.read(log));
    }
    var newest = new HashMap<ShardId, Long>();
    List<Plan> plans = fleet.plans();
    boolean allTrue = !plans.isEmpty();
    for (Plan plan : plans) {
      Map<ShardId, Long> versions = FleetCommand.versionsOf(plan);
      versions.forEach((shard, version) -> newest.merge(shard, version, Math::max));
      if (!only.isEmpty() && !only.contains(plan.id())) {
        continue;
      }
      long startNanos = System.nanoTime();
      VerificationResult verdict = verify(plan);
      var faults = new ArrayList<>(verdict.faults());
      overlooked(plan, versions, batches).limit(3).forEach(it -> faults.add("it lacks " + it));
      newest.forEach((shard, version) -> {
        if (versions.getOrDefault(shard, 0L) < version
            && !plan.missing().contains(shard.partition())) {
          faults.add("it takes %s back from version %s".formatted(shard, version));
        }
      });
      allTrue &= faults.isEmpty();
      System.out.printf(
          "plan %d, %,d drops, missing %s, joined in %.0f s: %s%n",
          plan.id(),
          verdict.drops(),
          plan.missing(),
          (System.nanoTime() - startNanos) / 1e9,
          faults.isEmpty() ? "verified" : faults);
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
  private Stream<TrafficLog.Batch> overlooked(
      Plan plan, Map<ShardId, Long> versions, List<TrafficLog.Batch> batches) throws IOException {
    long askedMillis = Long.parseLong(Files.readString(fleet.askedFile(plan)));
    return batches.stream()
        .filter(batch -> batch.isSaved() && batch.savedMillis() + skewMillis < askedMillis)
        .filter(batch -> !plan.missing().contains(batch.partition()))
        .filter(batch -> !FleetCommand.covers(versions, batch));
  }
}
