package depot.cli.local;

import java.io.File;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.channels.FileChannel;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/// The processes of a local cluster's nodes.
public final class NodeProcesses {
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(4);
  private static final Duration KILL_TIMEOUT = Duration.ofSeconds(60);

  private NodeProcesses() {}

  /// The command, in a session of its own where the system allows. It then outlives the terminal,
  /// and Linux gives it as much of the processor as any other session.
  public static List<String> inOwnSession(List<String> command) {
    var prefixed = new ArrayList<>(command);
    Stream.of("/usr/bin/setsid", "/bin/setsid")
        .filter(path -> Files.isExecutable(Path.of(path)))
        .findFirst()
        .ifPresent(prefixed::addFirst);
    return prefixed;
  }

  public static Process start(ClusterFile.Entry node) throws IOException {
    var builder =
        new ProcessBuilder(inOwnSession(node.command()))
            .redirectErrorStream(true)
            .redirectOutput(Redirect.appendTo(new File(node.log())));
    Process process = withoutTokens(builder).start();
    process.getOutputStream().close();
    return process;
  }

  /// A local cluster needs no token, whatever this shell holds for another one.
  static ProcessBuilder withoutTokens(ProcessBuilder builder) {
    builder.environment().keySet().removeIf(name -> name.matches("DEPOT_(SECRET|.*TOKEN)"));
    return builder;
  }

  /// The running process of each node, by its id. They are identified by their arguments and not by
  /// a recorded pid, which misses a node restarted by hand, and may since have been reused by
  /// another process.
  public static Map<String, ProcessHandle> running(ClusterFile clusterFile) {
    var idByDirectory = new HashMap<String, String>();
    clusterFile.nodes().forEach(node -> idByDirectory.put(node.dir(), node.id()));
    var found = new HashMap<String, ProcessHandle>();
    ProcessHandle.allProcesses()
        .forEach(process ->
            directoryOf(process).map(idByDirectory::get).ifPresent(id -> found.put(id, process)));
    return found;
  }

  /// Empty for a process that is not a node, or has ended but not been reaped.
  private static Optional<String> directoryOf(ProcessHandle process) {
    if (!process.info().command().orElse("").contains("java")) {
      return Optional.empty();
    }
    List<String> arguments = argumentsOf(process);
    int at = arguments.indexOf("--dir");
    boolean node = at > 0 && at + 1 < arguments.size() && arguments.get(at - 1).equals("node");
    return node ? Optional.of(arguments.get(at + 1)) : Optional.empty();
  }

  /// On Linux the JDK gives no arguments for a command that is longer than a page.
  private static List<String> argumentsOf(ProcessHandle process) {
    try {
      byte[] command = Files.readAllBytes(Path.of("/proc", "" + process.pid(), "cmdline"));
      var encoding = Charset.forName(System.getProperty("native.encoding"));
      return List.of(new String(command, encoding).split("\0", -1));
    } catch (IOException _) {
      return List.of(process.info().arguments().orElse(new String[0]));
    }
  }

  /// A node makes its directory only once it has its port.
  static boolean hasListened(ClusterFile.Entry node) {
    return Files.exists(Path.of(node.dir()));
  }

  /// Fails if a process holds the node's directory. [#running] misses one whose arguments name the
  /// directory in another way. A process that is ending gets time to let go.
  static void requireStopped(ClusterFile.Entry node) throws IOException, InterruptedException {
    Path lock = Path.of(node.dir(), "lock");
    long deadline = System.nanoTime() + STOP_TIMEOUT.toNanos();
    while (isLocked(lock)) {
      if (System.nanoTime() - deadline > 0) {
        throw new IOException(
            ("%s is in use by a process that was not started with its command from cluster.json."
                    + " Stop the process that has %s open")
                .formatted(node.id(), lock));
      }
      Thread.sleep(20);
    }
  }

  private static boolean isLocked(Path file) throws IOException {
    try (var channel = FileChannel.open(file)) {
      return channel.tryLock(0, Long.MAX_VALUE, true) == null;
    } catch (NoSuchFileException _) {
      return false;
    }
  }

  /// Sends SIGTERM, then SIGKILL: a paused process does not handle the first.
  static void stop(Collection<ProcessHandle> processes) throws IOException, InterruptedException {
    processes.forEach(ProcessHandle::destroy);
    if (!awaitEnd(processes, STOP_TIMEOUT)) {
      kill(processes);
    }
  }

  /// Returns once they have ended.
  public static void kill(Collection<ProcessHandle> processes)
      throws IOException, InterruptedException {
    processes.forEach(ProcessHandle::destroyForcibly);
    if (!awaitEnd(processes, KILL_TIMEOUT)) {
      throw new IOException(
          "of the processes %s, some are still running after SIGKILL".formatted(processes));
    }
  }

  private static boolean awaitEnd(Collection<ProcessHandle> processes, Duration timeout)
      throws InterruptedException {
    long deadline = System.nanoTime() + timeout.toNanos();
    while (processes.stream().anyMatch(NodeProcesses::isRunning)) {
      if (System.nanoTime() - deadline > 0) {
        return false;
      }
      Thread.sleep(20);
    }
    return true;
  }

  /// An orphan that nobody reaps stays "alive", but has released its ports once its threads are
  /// gone.
  private static boolean isRunning(ProcessHandle process) {
    String[] threads = new File("/proc/%s/task".formatted(process.pid())).list();
    return process.isAlive()
        && (threads == null || threads.length > 1 || process.info().command().isPresent());
  }
}
