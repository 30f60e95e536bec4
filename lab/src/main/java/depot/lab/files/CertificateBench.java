package depot.lab.files;

import depot.formats.PlanFiles;
import depot.plan.Certificate;
import depot.plan.Plan;
import depot.verify.CertificateCheck;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/// Times the verifier's check of a saved plan's certificate, as it is and with a false bound.
@Command(
    name = "certificate-check",
    description = "Time to accept a plan's certificate, and to reject it with a raised bound.",
    showDefaultValues = true,
    mixinStandardHelpOptions = true)
public final class CertificateBench implements Callable<Integer> {
  @Parameters(paramLabel = "DIR", description = "As given to 'depot plan --out'.")
  private Path directory;

  @Option(names = "--threads")
  private int threads = 16;

  @Option(names = "--raise", split = ",", description = "Shares to add to the bound.")
  private List<Double> raises = List.of(0.0, 1e-3, 1e-2);

  @Override
  public Integer call() throws IOException {
    Plan plan = PlanFiles.read(directory);
    Certificate given = plan.certificate();
    System.out.printf(
        "%s, k = %s, %s rows%n", plan.space(), plan.question().k(), given.rows().size());
    for (double raise : raises) {
      var raised = new Certificate(given.rows(), given.weights(), given.lowerBound() * (1 + raise));
      Duration before = processorTime();
      long startNanos = System.nanoTime();
      boolean accepted = CertificateCheck.objection(raised, plan.question().k(), threads).isEmpty();
      System.out.printf(
          "raised by %-6s %s in %.2f s, %.2f processor seconds%n",
          raise,
          accepted ? "accepted" : "rejected",
          (System.nanoTime() - startNanos) / 1e9,
          processorTime().minus(before).toMillis() / 1e3);
    }
    return 0;
  }

  private static Duration processorTime() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
  }
}
