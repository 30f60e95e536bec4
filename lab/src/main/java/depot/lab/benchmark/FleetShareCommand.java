package depot.lab.benchmark;

import depot.cluster.rpc.JsonCodec;
import depot.verify.PartialVerification;
import depot.verify.Verifier;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Callable;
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

  @ParentCommand private FleetCommand fleet = new FleetCommand();

  @Option(names = "--share", required = true, description = "From 0.")
  private int share;

  @Option(names = "--of", required = true)
  private int shares;

  @Option(names = "--out", required = true, description = "A directory.")
  private Path out = Path.of("");

  @Override
  public Integer call() throws IOException {
    var verifiers = new HashMap<Long, Verifier>();
    fleet.plans().forEach(plan -> verifiers.put(plan.id(), Verifier.forShare(plan)));
    fleet.forEachChunk(
        share,
        shares,
        (partition, drops) ->
            verifiers.values().forEach(verifier -> verifier.accept(partition, drops)));
    var found = new HashMap<Long, PartialVerification>();
    verifiers.forEach((id, verifier) -> found.put(id, verifier.evidence()));
    Files.write(
        Files.createDirectories(out).resolve(share + Findings.ENDING),
        JsonCodec.encode(new Findings(found)));
    return 0;
  }
}
