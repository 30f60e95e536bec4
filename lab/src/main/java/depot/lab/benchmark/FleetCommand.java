package depot.lab.benchmark;

import depot.cli.plans.Share;
import depot.client.ClusterConnection;
import depot.client.PartitionClient;
import depot.formats.PlanFiles;
import depot.plan.Plan;
import depot.plan.ShardId;
import depot.workload.TrafficGenerator;
import depot.workload.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/// `lab/run fleet`: the parts of a run on many machines, which lab/fleet/run puts together.
@Command(
    name = "fleet",
    description = "Fills a cluster of many machines, times plans, and verifies them from the seed.",
    mixinStandardHelpOptions = true,
    subcommands = {
      FleetFillCommand.class,
      FleetPlansCommand.class,
      FleetSettleCommand.class,
      FleetShareCommand.class,
      FleetVerdictCommand.class
    })
public final class FleetCommand {
  @Option(names = "--workload", scope = ScopeType.INHERIT)
  private String workload = "courier";

  @Option(names = "--points", scope = ScopeType.INHERIT)
  private long points = 56_000_000_000L;

  @Option(names = "--partitions", scope = ScopeType.INHERIT)
  private int partitions = 600;

  @Option(names = "--seed", scope = ScopeType.INHERIT)
  private long seed = 1;

  @Option(names = "--plain", scope = ScopeType.INHERIT, description = "No dates or weights.")
  private boolean plain;

  @Option(
      names = "--record",
      scope = ScopeType.INHERIT,
      description = "Holds the plans, and what was sent beside them.")
  Path record = Path.of("record");

  @Command(
      name = "leaves",
      description = "Prints each number of leaves above 1, and the partitions that need it.")
  void printLeaves(@Option(names = "--drops-per-leaf", required = true) long dropsPerLeaf) {
    Workload drops = drops().workload();
    var byLeaves = new TreeMap<Long, StringJoiner>();
    for (int partition = 0; partition < partitions; partition++) {
      long leaves = Math.ceilDiv(drops.drops(partition), dropsPerLeaf);
      if (leaves > 1) {
        byLeaves
            .computeIfAbsent(Long.highestOneBit(2 * leaves - 1), _ -> new StringJoiner(","))
            .add(Integer.toString(partition));
      }
    }
    byLeaves.forEach((leaves, those) -> System.out.println(leaves + " " + those));
  }

  FleetDrops drops() {
    return new FleetDrops(Workload.named(workload, points, partitions, seed), plain);
  }

  /// Holds the number of a share's chunks that were saved, if that is not all of them.
  Path shortfallFile(Share share) {
    return record.resolve("%s-of-%s.chunks".formatted(share.number(), share.count()));
  }

  /// Holds the Unix time in milliseconds at which a plan was asked for.
  Path askedFile(Plan plan) {
    return record.resolve("plan-%s.asked".formatted(plan.id()));
  }

  TrafficLog openLog(long trafficSeed, ClusterConnection cluster) throws IOException {
    var client = new PartitionClient(cluster);
    FleetDrops drops = drops();
    return new TrafficLog(
        TrafficLog.file(Files.createDirectories(record), trafficSeed),
        (partition, id, places) -> client.save(partition, id, drops.arriving(places)));
  }

  /// Makes a log's batches again. The rate decides when a batch is due, and not what it holds.
  TrafficGenerator trafficOf(Path log) {
    return new TrafficGenerator(drops().workload(), 1, TrafficLog.trafficSeed(log));
  }

  /// In order of id.
  List<Plan> plans() throws IOException {
    var plans = new ArrayList<Plan>();
    for (Path file : filesNamed(PlanFiles.PLAN)) {
      plans.add(PlanFiles.read(file.resolveSibling("")));
    }
    plans.sort(Comparator.comparingLong(Plan::id));
    return plans;
  }

  static Map<ShardId, Long> versionsOf(Plan plan) {
    var versions = new HashMap<ShardId, Long>();
    plan.coverage().entries().forEach(entry -> versions.put(entry.shard(), entry.version()));
    return versions;
  }

  static boolean covers(Map<ShardId, Long> versions, TrafficLog.Batch batch) {
    return batch.version()
        <= versions.getOrDefault(new ShardId(batch.partition(), batch.shard()), 0L);
  }

  List<Path> filesNamed(String ending) throws IOException {
    try (Stream<Path> files = Files.walk(record)) {
      return files.filter(file -> file.toString().endsWith(ending)).sorted().toList();
    }
  }
}
