package depot.lab.replication;

import static java.nio.charset.StandardCharsets.UTF_8;

import depot.store.DurableFiles;
import java.io.BufferedReader;
import java.io.File;
import java.io.IOException;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeoutException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/// Measures replication alone, in three processes on Linux. The figures are in
/// `journal/decisions/ratis-settings.md`.
@Command(
    name = "replication",
    description = "Measures the footprint, throughput and failover of replication alone.",
    mixinStandardHelpOptions = true)
public final class ReplicationBench implements Callable<Integer> {
  private static final int NODES = 3;
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  @Option(names = "--groups", description = "On every node (default: ${DEFAULT-VALUE}).")
  int groups = 3;

  @Option(names = "--seconds", description = "Of each measurement (default: ${DEFAULT-VALUE}).")
  int seconds = 5;

  @Option(names = "--failovers", description = "Of each kind (default: ${DEFAULT-VALUE}).")
  int failovers = 5;

  @Option(
      names = "--dir",
      description =
          "Gets a directory for the logs, for as long as this runs (default: ${DEFAULT-VALUE}).")
  Path parent = Path.of(System.getProperty("java.io.tmpdir"));

  @Option(names = "--jvm", split = " ", description = "The nodes' JVM options.")
  List<String> jvm =
      List.of(
          "-XX:+UseSerialGC",
          "-Xms32m",
          "-Xmn16m",
          "-Xmx160m",
          "-XX:CICompilerCount=2",
          "-XX:+UseCompactObjectHeaders",
          "-XX:TrimNativeHeapInterval=5000",
          "-XX:+UnlockDiagnosticVMOptions",
          "-XX:-ReduceAllocationMerges");

  private final String run = "depot-replication-" + ProcessHandle.current().pid();
  private final List<String> ports = new ArrayList<>();
  private final List<Child> children = new ArrayList<>();

  private record Child(Process process, PrintStream commands, BufferedReader answers) {
    long ask(String command) {
      commands.println(command);
      return answer();
    }

    long answer() {
      try {
        return Long.parseLong(answers.readLine());
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    long status(String field) throws IOException {
      String status = Files.readString(Path.of("/proc/" + process.pid() + "/status"));
      Matcher value = Pattern.compile(field + ":\\s+(\\d+)").matcher(status);
      return value.find() ? Long.parseLong(value.group(1)) : -1;
    }

    long cpuMillis() {
      return process.info().totalCpuDuration().orElseThrow().toMillis();
    }

    void signal(String name) throws IOException, InterruptedException {
      new ProcessBuilder("sh", "-c", "kill -" + name + " " + process.pid()).start().waitFor();
    }
  }

  @Override
  public Integer call() throws Exception {
    for (int i = 0; i < NODES; i++) {
      try (var probe = new ServerSocket(0)) {
        ports.add(Integer.toString(probe.getLocalPort()));
      }
    }
    try {
      for (int i = 0; i < NODES; i++) {
        children.add(start(i));
      }
      System.out.printf("start: %d ms%n", millisUntilSettled(children));
      idle();
      measureWrites(64, 1);
      measureWrites(8 << 10, 64);
      measureWrites(1_000_000, 6);
      catchUp();
      idle();
      for (String signal : List.of("KILL", "STOP")) {
        var stalls = new ArrayList<Long>();
        for (int i = 0; i < failovers; i++) {
          stalls.add(failOver(signal));
        }
        System.out.printf("%s, ms until every group is led: %s%n", signal, stalls);
      }
    } finally {
      children.forEach(child -> child.process.destroyForcibly().onExit().join());
      DurableFiles.deleteTree(parent.resolve(run));
    }
    return 0;
  }

  private Child start(int index) throws IOException {
    var command = new ArrayList<>(List.of(ProcessHandle.current().info().command().orElseThrow()));
    command.addAll(jvm);
    command.addAll(
        List.of("-cp", System.getProperty("java.class.path"), BenchNode.class.getName()));
    Path directory = parent.resolve(run);
    command.addAll(List.of(directory.resolve("node-" + index).toString(), "" + groups, "" + index));
    command.addAll(ports);
    File log = Files.createDirectories(directory).resolve("node-" + index + ".log").toFile();
    Process process =
        new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.appendTo(log)).start();
    var commands = new PrintStream(process.getOutputStream(), true, UTF_8);
    return new Child(process, commands, process.inputReader(UTF_8));
  }

  private static long total(List<Child> nodes, String command) {
    nodes.forEach(child -> child.commands.println(command));
    return nodes.stream().mapToLong(Child::answer).sum();
  }

  private long millisUntilSettled(List<Child> nodes) throws InterruptedException, TimeoutException {
    long start = System.nanoTime();
    while (total(nodes, "leading") != groups
        || total(nodes, "running") < groups * (long) nodes.size()) {
      if (System.nanoTime() - start > TIMEOUT.toNanos()) {
        throw new TimeoutException("the groups did not settle in " + TIMEOUT);
      }
      Thread.sleep(10);
    }
    return (System.nanoTime() - start) / 1_000_000;
  }

  private void idle() throws IOException, InterruptedException {
    Child child = children.getFirst();
    // Wait for the JIT compilers to finish first.
    Thread.sleep(Duration.ofSeconds(2L * seconds));
    long before = child.cpuMillis();
    Thread.sleep(Duration.ofSeconds(seconds));
    System.out.printf(
        "idle: %d MiB, %d threads, %.1f%% of a core%n",
        child.status("VmRSS") >> 10,
        child.status("Threads"),
        (child.cpuMillis() - before) / (10.0 * seconds));
  }

  /// A node misses a burst of large entries, and then copies and replays them.
  private void catchUp() throws IOException, InterruptedException, TimeoutException {
    children.removeLast().process.destroyForcibly().waitFor();
    millisUntilSettled(children);
    System.out.print("with one node dead, ");
    measureWrites(1_000_000, 6);
    children.add(start(NODES - 1));
    System.out.printf("it runs again after %d ms; then ", millisUntilSettled(children));
    measureWrites(64, 1);
  }

  private void measureWrites(int bytes, int inFlight) throws IOException {
    long terms = children.getFirst().ask("terms");
    double rate =
        total(children, "write " + bytes + " " + inFlight + " " + seconds) / (double) seconds;
    long peakKibibytes = 0;
    for (Child child : children) {
      peakKibibytes = Math.max(peakKibibytes, child.status("VmHWM"));
    }
    System.out.printf(
        "%d bytes, %d in flight on each leader's node: %.0f/s, %.1f MiB/s, peak %d MiB, %d elections%n",
        bytes,
        inFlight,
        rate,
        rate * bytes / (1 << 20),
        peakKibibytes >> 10,
        children.getFirst().ask("terms") - terms);
  }

  private long failOver(String signal) throws IOException, InterruptedException, TimeoutException {
    Child victim = Collections.max(children, Comparator.comparingLong(it -> it.ask("leading")));
    victim.signal(signal);
    long stall = millisUntilSettled(children.stream().filter(it -> !it.equals(victim)).toList());
    if (signal.equals("KILL")) {
      victim.process.waitFor();
      children.set(children.indexOf(victim), start(children.indexOf(victim)));
    } else {
      victim.signal("CONT");
    }
    millisUntilSettled(children);
    Thread.sleep(Duration.ofSeconds(1));
    return stall;
  }
}
