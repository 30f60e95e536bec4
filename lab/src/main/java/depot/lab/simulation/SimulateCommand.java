package depot.lab.simulation;

import depot.lab.faults.history.Promise;
import depot.lab.faults.history.Violation;
import depot.lab.faults.sabotage.SimulatedBug;
import depot.runtime.Threads;
import depot.store.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/// `lab/run simulate`: see lab/fault-suite.md.
@Command(
    name = "simulate",
    description =
        "Runs real nodes in simulated time under faults, and checks the promises. A seed replays exactly.",
    mixinStandardHelpOptions = true,
    showDefaultValues = true)
public final class SimulateCommand implements Callable<Integer> {
  private static final int MAX_SEEDS_PER_JVM = 400;
  private static final int VIOLATIONS_SHOWN_PER_SEED = 3;
  private static final int SEEDS_PER_BUG = 100;
  private static final int SEEDS_PER_ATTEMPT = 5;

  @Option(names = "--seed", description = "The first seed.")
  private long firstSeed = 1;

  @Option(names = "--faults", description = "In all. Each seed has " + SimulatedTrial.FAULTS + ".")
  private int faults = 100_000;

  @Option(names = "--replay", paramLabel = "SEED", description = "Runs one seed, with its log.")
  private @Nullable Long replay;

  @Option(names = "--log", description = "The level of a replay's log.")
  private String logLevel = "info";

  @Option(
      names = "--plant",
      arity = "0..*",
      paramLabel = "BUG",
      description = "Plants these bugs in turn, or all, and fails unless each is found.")
  private @Nullable List<SimulatedBug> bugs;

  @Option(
      names = "--crowd",
      paramLabel = "NODES",
      description =
          "Runs one seed of so many nodes, 100 or more, whose calls and handshakes cost time.")
  private @Nullable Integer crowd;

  // Gains about a dozen splits in each seed, among removals. Off, so that a seed keeps its trial.
  // Turn it on for a second run. See journal/decisions/splitting-partitions.md.
  @Option(
      names = "--splits",
      description = "Makes shards so small that they split, and removes drops.")
  private boolean splits;

  @Option(names = "--jvms", description = "How many seeds run at once.")
  private int jvms = Runtime.getRuntime().availableProcessors();

  @Option(names = "--dir", description = "For the nodes' files. One in memory is fastest.")
  private Path parent = Path.of(System.getProperty("java.io.tmpdir"));

  @Override
  public Integer call() throws IOException, InterruptedException {
    Path directory = Files.createTempDirectory(parent, "depot-simulation");
    try {
      if (crowd != null) {
        var launcher = new SimulationLauncher(directory, Optional.empty(), false);
        return summarize(
            replay == null
                ? launcher.runCrowd(crowd, firstSeed, "off", SimulateCommand::print)
                : launcher.runCrowd(crowd, replay, logLevel, SimulateCommand::print));
      }
      if (replay != null) {
        var launcher =
            new SimulationLauncher(
                directory, Stream.ofNullable(bugs).flatMap(List::stream).findFirst(), splits);
        return summarize(launcher.run(List.of(replay), logLevel, SimulateCommand::print));
      }
      if (bugs == null) {
        return summarize(runSeeds(new SimulationLauncher(directory, Optional.empty(), splits)));
      }
      List<SimulatedBug> planted = bugs.isEmpty() ? List.of(SimulatedBug.values()) : bugs;
      long found =
          inParallel(planted, bug -> isFound(bug, directory)).stream().filter(it -> it).count();
      System.out.printf("%d of %d planted bugs were found%n", found, planted.size());
      return found == planted.size() ? 0 : 1;
    } finally {
      DurableFiles.deleteTree(directory);
    }
  }

  private List<SimulationResult> runSeeds(SimulationLauncher launcher)
      throws IOException, InterruptedException {
    int seeds = Math.ceilDiv(faults, SimulatedTrial.FAULTS);
    int shares = jvms * Math.ceilDiv(seeds, jvms * MAX_SEEDS_PER_JVM);
    return inParallel(
            seedsInShares(seeds, Math.ceilDiv(seeds, shares)),
            share -> launcher.run(share, "off", SimulateCommand::print))
        .stream()
        .flatMap(List::stream)
        .toList();
  }

  private boolean isFound(SimulatedBug bug, Path directory)
      throws IOException, InterruptedException {
    var launcher = new SimulationLauncher(directory, Optional.of(bug), splits);
    for (List<Long> seeds : seedsInShares(SEEDS_PER_BUG, SEEDS_PER_ATTEMPT)) {
      for (SimulationResult result : launcher.run(seeds, "off", _ -> {})) {
        for (Violation violation : result.violations()) {
          if (bug.explains(violation.promise())) {
            System.out.printf("%s: found by seed %d%n  %.400s%n", bug, result.seed(), violation);
            return true;
          }
        }
      }
    }
    System.out.printf("%s: MISSED by %d seeds%n", bug, SEEDS_PER_BUG);
    return false;
  }

  private List<List<Long>> seedsInShares(int count, int perShare) {
    return LongStream.range(firstSeed, firstSeed + count)
        .boxed()
        .gather(Gatherers.windowFixed(perShare))
        .toList();
  }

  private interface Job<T, R> {
    R run(T input) throws IOException, InterruptedException;
  }

  private <T, R> List<R> inParallel(List<T> inputs, Job<T, R> job) throws InterruptedException {
    try (var pool = Threads.fixedPool("simulate", jvms)) {
      return pool
          .invokeAll(inputs.stream().map(input -> (Callable<R>) () -> job.run(input)).toList())
          .stream()
          .map(result -> {
            if (result.state() == Future.State.FAILED) {
              throw new IllegalStateException(result.exceptionNow());
            }
            return result.resultNow();
          })
          .toList();
    }
  }

  private static synchronized void print(SimulationResult result) {
    System.out.println(result);
    result.violations().stream()
        .sorted(Comparator.comparing(Violation::promise))
        .limit(VIOLATIONS_SHOWN_PER_SEED)
        .forEach(violation ->
            System.out.printf("  %.1500s%n", violation.toString().replaceAll("\\s+", " ")));
  }

  private static int summarize(List<SimulationResult> results) {
    var byKind = new TreeMap<SimulatedFault, Integer>();
    var seedsByPromise = new TreeMap<Promise, Set<Long>>();
    for (SimulationResult result : results) {
      result.faults().forEach((kind, count) -> byKind.merge(kind, count, Integer::sum));
      for (Violation violation : result.violations()) {
        seedsByPromise
            .computeIfAbsent(violation.promise(), _ -> new TreeSet<>())
            .add(result.seed());
      }
    }
    System.out.printf(
        "%d seeds, %.0f simulated seconds, %d batches, %d plans, %d faults: %s%n",
        results.size(),
        results.stream().mapToDouble(SimulationResult::seconds).sum(),
        results.stream().mapToInt(SimulationResult::batches).sum(),
        results.stream().mapToInt(SimulationResult::plans).sum(),
        results.stream().mapToInt(SimulationResult::faultCount).sum(),
        byKind);
    System.out.println(
        seedsByPromise.isEmpty()
            ? "No promise was broken."
            : "Broken promises, with the seeds for --replay: " + seedsByPromise);
    return seedsByPromise.isEmpty() ? 0 : 1;
  }
}
