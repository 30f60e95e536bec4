package depot.lab.benchmark;

import depot.cli.plans.Share;
import depot.cluster.rpc.JsonCodec;
import depot.formats.PlanFiles;
import depot.geometry.Points;
import depot.lab.benchmark.FleetPlansCommand.TrafficRecord;
import depot.plan.Plan;
import depot.workload.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/// `lab/run fleet`: plans on a cluster of many machines that `depot generate` has filled, and their
/// check by those machines together. lab/fleet/README.md gives the steps.
@Command(
    name = "fleet",
    description = "Times plans on many machines, and verifies them there from the seed.",
    mixinStandardHelpOptions = true,
    subcommands = {FleetPlansCommand.class, FleetShareCommand.class, FleetVerdictCommand.class})
public final class FleetCommand {
  @Option(names = "--workload", scope = ScopeType.INHERIT)
  private String workload = "courier";

  @Option(names = "--points", scope = ScopeType.INHERIT)
  private long points = 12_000_000_000L;

  @Option(names = "--partitions", scope = ScopeType.INHERIT)
  private int partitions = 1_000;

  @Option(names = "--seed", scope = ScopeType.INHERIT)
  private long seed = 1;

  @Option(
      names = "--record",
      scope = ScopeType.INHERIT,
      description = "Holds the plans, and what was sent beside them.")
  Path record = Path.of("record");

  @Option(
      names = "--only",
      split = ",",
      paramLabel = "ID",
      scope = ScopeType.INHERIT,
      description = "The plans to hold against the drops (default: all).")
  private List<Long> only = List.of();

  boolean isSelected(Plan plan) {
    return only.isEmpty() || only.contains(plan.id());
  }

  Workload workload() {
    return Workload.named(workload, points, partitions, seed);
  }

  String workloadName() {
    return "%s --points %s --partitions %s --seed %s".formatted(workload, points, partitions, seed);
  }

  /// Makes one share of the drops again, on all cores, and gives each chunk with its partition.
  /// Shares are equal however uneven the partitions, and each spans few sites.
  void forEachChunk(Share share, BiConsumer<Integer, Points> action) {
    record Chunk(int partition, int number) {}
    Workload drops = workload();
    List<Chunk> all =
        IntStream.range(0, drops.partitions())
            .boxed()
            .flatMap(p -> IntStream.range(0, drops.chunkCount(p)).mapToObj(i -> new Chunk(p, i)))
            .toList();
    all.subList((int) share.start(all.size()), (int) share.end(all.size())).parallelStream()
        .forEach(it -> action.accept(it.partition(), drops.chunk(it.partition(), it.number())));
  }

  /// In order of id.
  List<Plan> plans() throws IOException {
    var plans = new ArrayList<Plan>();
    for (Path file : filesNamed(PlanFiles.PLAN, record)) {
      plans.add(PlanFiles.read(file.resolveSibling("")));
    }
    plans.sort(Comparator.comparingLong(Plan::id));
    return plans;
  }

  List<TrafficRecord> trafficRecords() throws IOException {
    var records = new ArrayList<TrafficRecord>();
    for (Path file : filesNamed(TrafficRecord.ENDING, record)) {
      records.add(JsonCodec.decode(Files.readAllBytes(file), TrafficRecord.class));
    }
    return records;
  }

  static Map<Integer, Long> versionsOf(Plan plan) {
    var versions = new HashMap<Integer, Long>();
    plan.coverage().entries().forEach(entry -> versions.put(entry.partition(), entry.version()));
    return versions;
  }

  static List<Path> filesNamed(String ending, Path directory) throws IOException {
    try (Stream<Path> files = Files.walk(directory)) {
      return files.filter(file -> file.toString().endsWith(ending)).sorted().toList();
    }
  }
}
