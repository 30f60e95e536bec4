package depot.cli.nodes;

import depot.cli.common.ExitCode;
import depot.cli.common.ParallelTasks;
import depot.cluster.tls.CertificateAuthority;
import depot.cluster.tls.HostNames;
import depot.cluster.tls.TlsFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.HashSet;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/// `depot certs`.
@Command(
    name = "certs",
    description = {
      "Makes certificates for TLS: DIR/HOST has the three files that one machine needs.",
      "The first use makes a CA in DIR. Later ones add hosts, and never replace the CA."
    },
    mixinStandardHelpOptions = true,
    sortOptions = false)
public final class CertsCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Option(
      names = "--dir",
      required = true,
      paramLabel = "DIR",
      description = "Holds the CA. Keep it off the nodes.")
  private Path directory;

  @Parameters(
      arity = "1..*",
      paramLabel = "HOST[,ALIAS...]",
      description =
          "A machine's advertised name, and any other names or addresses by which it is reached.")
  private List<String> arguments;

  @Option(
      names = "--days",
      description = "How many days they are valid (default: ${DEFAULT-VALUE}).")
  private int days = 365;

  // Gains new certificates with no restart: a cluster whose own had expired was healthy 6 s after a
  // renewal. Off, so that no key is overwritten by mistake. Turn it on before a host's certificate
  // expires. See journal/decisions/tls.md.
  @Option(names = "--renew", description = "Replaces the keys and certificates of these hosts.")
  private boolean renew;

  @Override
  public Integer call() throws IOException {
    List<HostNames> hosts = hosts();
    boolean founding = !CertificateAuthority.existsIn(directory);
    if (founding && renew) {
      throw new IllegalArgumentException("there is no CA in %s to renew with".formatted(directory));
    }
    CertificateAuthority authority = CertificateAuthority.in(directory, InstantSource.system());
    if (founding) {
      spec.commandLine()
          .getErr()
          .printf(
              "Made a CA. Give clients %s, and keep %s to yourself.%n",
              CertificateAuthority.certificateFile(directory),
              CertificateAuthority.keyFile(directory));
    }
    ParallelTasks.forEach(
        hosts,
        Runtime.getRuntime().availableProcessors(),
        host -> {
          TlsFiles files = authority.issue(host, days);
          spec.commandLine().getOut().println(files.certificate().getParent());
        });
    return ExitCode.DONE;
  }

  /// Validates all arguments before anything is written.
  private List<HostNames> hosts() {
    if (days < 1) {
      throw new IllegalArgumentException("--days must be positive, not " + days);
    }
    List<HostNames> hosts = arguments.stream().map(HostNames::parse).toList();
    var seen = new HashSet<String>();
    for (HostNames host : hosts) {
      if (!seen.add(host.first())) {
        throw new IllegalArgumentException(host.first() + " is given twice");
      }
      Path certificate = CertificateAuthority.filesOf(directory, host).certificate();
      if (!renew && Files.exists(certificate)) {
        throw new IllegalArgumentException(certificate + " exists; --renew replaces it");
      }
    }
    return hosts;
  }
}
