package depot.cluster;

import depot.cli.local.ClusterFile;
import depot.cli.local.NodeProcesses;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;

/// Dumps the threads of a local cluster's nodes beside their logs, where [FailureLogs] finds them.
final class ThreadDumps implements AutoCloseable {
  static final String SUFFIX = ".threads";

  /// A paused node never answers.
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private final Thread timer;

  private ThreadDumps(Thread timer) {
    this.timer = timer;
  }

  /// Dumps them after that time, unless it is closed first.
  static ThreadDumps after(Duration delay, Path cluster) {
    return new ThreadDumps(
        Thread.startVirtualThread(() -> {
          try {
            Thread.sleep(delay);
            write(cluster);
          } catch (InterruptedException _) {
            // It was closed.
          }
        }));
  }

  /// Never throws, since that would hide the failure that the dumps are to explain.
  static void write(Path cluster) {
    String jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd").toString();
    var dumps = new ArrayList<Process>();
    try {
      for (var node : NodeProcesses.running(ClusterFile.read(cluster)).entrySet()) {
        String pid = String.valueOf(node.getValue().pid());
        String file = cluster.resolve(node.getKey() + SUFFIX).toAbsolutePath().toString();
        dumps.add(
            new ProcessBuilder(jcmd, pid, "Thread.dump_to_file", "-overwrite", file)
                .redirectErrorStream(true)
                .redirectOutput(Redirect.DISCARD)
                .start());
      }
      for (Process dump : dumps) {
        var _ = dump.waitFor(TIMEOUT);
      }
    } catch (IOException | RuntimeException failure) {
      System.err.println("The threads of the nodes in " + cluster + " were not dumped: " + failure);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    } finally {
      dumps.forEach(Process::destroyForcibly);
    }
  }

  @Override
  public void close() {
    timer.interrupt();
  }
}
