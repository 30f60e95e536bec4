package depot.lab.fuzz;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/// `lab/run fuzz`.
@Command(
    name = "fuzz",
    mixinStandardHelpOptions = true,
    description = {
      "Fuzzes the parsers of outside and stored bytes with Jazzer.",
      "An input that shows a bug is left in OUT/TARGET. Once the bug is fixed, move it to"
          + " lab/findings/TARGET, where the checks replay it."
    })
public final class FuzzCommand implements Callable<Integer> {
  @Parameters(paramLabel = "TARGET", description = "Default: all of them.")
  private List<String> names = List.of();

  @Option(names = "--inputs", description = "For each target (default: ${DEFAULT-VALUE}).")
  private long inputs = 500_000;

  @Option(
      names = "--seconds",
      description = "The most for each target (default: ${DEFAULT-VALUE}).")
  private int seconds = 600;

  @Option(names = "--jobs", description = "Targets at a time (default: one for each core).")
  private int jobs = Runtime.getRuntime().availableProcessors();

  @Option(names = "--out", description = "For corpora and logs (default: ${DEFAULT-VALUE}).")
  private Path out = Path.of("lab/target/fuzz");

  @Override
  public Integer call() throws InterruptedException, ExecutionException {
    List<FuzzTarget> targets =
        names.isEmpty() ? FuzzTargets.all() : names.stream().map(FuzzTargets::named).toList();
    System.out.println("| Target | Inputs | Edges at the start | At the end | Corpus | Outcome |");
    System.out.println("|---|--:|--:|--:|--:|---|");
    var results = new ArrayList<FuzzCampaign.Result>();
    try (ExecutorService pool = Executors.newFixedThreadPool(jobs)) {
      for (var result : targets.stream().map(target -> pool.submit(() -> fuzz(target))).toList()) {
        results.add(result.get());
      }
    }
    long failed = results.stream().filter(result -> !result.clean()).count();
    System.out.printf(
        "%,d inputs; %d of %d targets failed%n",
        results.stream().mapToLong(FuzzCampaign.Result::inputs).sum(), failed, targets.size());
    return failed == 0 ? 0 : 1;
  }

  private FuzzCampaign.Result fuzz(FuzzTarget target) throws Exception {
    Path directory = out.resolve(target.name());
    FuzzCampaign.Result result = new FuzzCampaign(target, directory).run(inputs, seconds);
    System.out.println(
        "| %s | %,d | %,d | %,d | %,d | %s |"
            .formatted(
                target.name(),
                result.inputs(),
                result.edgesAtStart(),
                result.edges(),
                result.corpus(),
                result.clean() ? "clean" : "FAILED: see " + directory.resolve("log")));
    return result;
  }
}
