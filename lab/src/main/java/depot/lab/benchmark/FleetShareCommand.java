package depot.lab.benchmark;

import depot.cluster.rpc.JsonCodec;
import depot.geometry.Points;
import depot.verify.PartialVerification;
import depot.verify.Verifier;
import depot.workload.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParentCommand;

/// `lab/run fleet share`. It asks the cluster nothing and reads none of its files.
@Command(
    name = "share",
    description = "Makes one share of the drops again, and holds every recorded plan against it.",
    mixinStandardHelpOptions = true)
final class FleetShareCommand implements Callable<Integer> {
  record Findings(Map<Long, PartialVerification> byPlan) {
    static final String ENDING = ".evidence";
  }

  private record Chunk(int partition, int number) {}

  @ParentCommand private FleetCommand fleet = new FleetCommand();

  @Option(names = "--share", required = true, description = "From 0.")
  private int share;

  @Option(names = "--of", required = true)
  private int shares;

  @Option(names = "--out", required = true, description = "A directory.")
  private Path out = Path.of("");

  @Override
  public Integer call() throws IOException {
    Workload workload = fleet.workload();
    var verifiers = new HashMap<Long, Verifier>();
    fleet.plans().forEach(plan -> verifiers.put(plan.id(), new Verifier(plan)));
    chunksOfShare(workload).parallelStream()
        .forEach(chunk -> {
          Points drops = workload.chunk(chunk.partition(), chunk.number());
          verifiers.values().forEach(verifier -> verifier.accept(chunk.partition(), drops));
        });
    var found = new HashMap<Long, PartialVerification>();
    verifiers.forEach((id, verifier) -> found.put(id, verifier.evidence()));
    Files.write(
        Files.createDirectories(out).resolve(share + Findings.ENDING),
        JsonCodec.encode(new Findings(found)));
    return 0;
  }

  /// Shares are equal however uneven the partitions, and each spans few sites.
  private List<Chunk> chunksOfShare(Workload workload) {
    List<Chunk> all =
        IntStream.range(0, workload.partitions())
            .boxed()
            .flatMap(p -> IntStream.range(0, workload.chunkCount(p)).mapToObj(i -> new Chunk(p, i)))
            .toList();
    long size = all.size();
    return all.subList((int) (size * share / shares), (int) (size * (share + 1) / shares));
  }
}
