package depot.lab.faults;

import depot.geometry.Space;
import depot.lab.faults.nemesis.FaultSchedule;
import depot.lab.faults.sabotage.PlantedBug;
import depot.lab.faults.sabotage.ProgramVariant;
import depot.lab.faults.traffic.TrafficRates;
import depot.store.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/// `lab/run faults`: trial after trial, each on a fresh cluster.
@Command(
    name = "faults",
    description = {
      "Injects faults into clusters under traffic, and checks what clients saw against every promise.",
      "A trial's seed picks its size, space and faults. The files of a failed trial are kept."
    },
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    sortOptions = false)
public final class FaultsCommand implements Callable<Integer> {
  private static final int STORMS = 5;
  private static final int NAMED_SCHEDULES = 7;
  private static final int CORES_PER_CLUSTER = 8;

  @Option(names = "--faults", description = "Starts trials until so many faults were injected...")
  private int minFaults = 1_000;

  @Option(names = "--plans", description = "...and so many plans checked.")
  private int minPlans = 1_000;

  // Gains a run of minutes; there is nothing else to measure. Off, because one trial has too few
  // faults to show much. Turn it on to repeat a seed that failed. See
  // journal/decisions/fault-suite.md.
  @Option(names = "--one", description = "Runs just the trials of the given seed.")
  private boolean one;

  @Option(names = "--seed", description = "The first seed; the others count up from it.")
  private long seed = System.currentTimeMillis() / 1_000;

  @Option(names = "--clusters", description = "How many trials run at once.")
  private int clusters =
      Math.ceilDiv(Runtime.getRuntime().availableProcessors(), CORES_PER_CLUSTER);

  @Option(
      names = "--rounds",
      split = ",",
      description = "Runs only these schedules: ${COMPLETION-CANDIDATES}.")
  private @Nullable List<FaultSchedule> rounds;

  @Option(names = "--sabotage", description = "Plants a bug: ${COMPLETION-CANDIDATES}.")
  private @Nullable PlantedBug sabotage;

  @Option(names = "--dir", description = "The directory for the clusters' files.")
  private Path directory = Path.of(System.getProperty("java.io.tmpdir"), "depot-faults");

  private TrialResults results = TrialResults.NONE;
  private int started;

  @Override
  public Integer call() throws InterruptedException, ExecutionException {
    try (var threads = Executors.newCachedThreadPool()) {
      List<Callable<Boolean>> lanes = Collections.nCopies(clusters, this::runTrials);
      for (Future<Boolean> lane : threads.invokeAll(lanes)) {
        lane.get();
      }
    }
    System.out.printf("%nIn all, over %d seeds from %d:%n%s%n", started, seed, results);
    return results.exitCode();
  }

  private boolean runTrials() throws IOException, InterruptedException {
    for (List<FaultTrial> next = nextTrials(); !next.isEmpty(); next = nextTrials()) {
      for (int i = 0; i < next.size(); i++) {
        FaultTrial trial = next.get(i);
        String suffix = i == 0 ? "" : "-" + trial.rounds().getFirst();
        run(trial, directory.resolve("seed-" + trial.seed() + suffix));
      }
    }
    return true;
  }

  private void run(FaultTrial trial, Path home) throws IOException, InterruptedException {
    if (Files.exists(home)) {
      // The record of an earlier run that failed may be the only one of its bug.
      long written = Files.getLastModifiedTime(home).toMillis();
      Files.move(home, home.resolveSibling(home.getFileName() + "-" + written));
    }
    TrialResults found = trial.run(home);
    System.out.printf("%n%s%n%s%n", trial, found);
    if (found.violations().isEmpty()) {
      Path log = home.resolveSibling(home.getFileName() + ".log");
      Files.move(home.resolve("faults.log"), log, StandardCopyOption.REPLACE_EXISTING);
      DurableFiles.deleteTree(home);
    } else {
      Files.write(
          home.resolve("violations.txt"),
          found.violations().stream().map(Object::toString).toList());
      System.out.println("Its logs, disks and history are in " + home);
    }
    synchronized (this) {
      results = results.plus(found);
    }
  }

  private synchronized List<FaultTrial> nextTrials() {
    boolean enough = results.faultCount() >= minFaults && results.plans() >= minPlans;
    return started > 0 && (one || enough) ? List.of() : trialsOf(seed + started++);
  }

  /// The mixed trial, and then the standalone and the unattended schedules whose turn it is. After
  /// the last standalone one come storms over dated drops, after the first added partitions, and
  /// after the second splits.
  List<FaultTrial> trialsOf(long own) {
    if (rounds != null) {
      return List.of(trial(own, rounds));
    }
    List<FaultSchedule> standalone = FaultSchedule.standalone();
    int turn = Math.floorMod(own, standalone.size());
    var trials =
        new ArrayList<>(List.of(trial(own, null), trial(own, List.of(standalone.get(turn)))));
    if (turn == standalone.size() - 1) {
      trials.add(
          trial(own, List.of(FaultSchedule.DATES, FaultSchedule.STORM, FaultSchedule.STORM)));
    } else if (turn == 0) {
      trials.add(
          trial(
              own,
              List.of(FaultSchedule.GROWTH, FaultSchedule.GROWTH_POWER_LOSS, FaultSchedule.STORM)));
    } else if (turn == 1) {
      trials.add(
          trial(
              own,
              List.of(
                  FaultSchedule.SPLITS,
                  FaultSchedule.REMOVALS,
                  FaultSchedule.STORM,
                  FaultSchedule.SPLITS,
                  FaultSchedule.STORM)));
    }
    List<FaultSchedule> unattended = FaultSchedule.unattended();
    for (int next = turn; next < unattended.size(); next += standalone.size()) {
      trials.add(trial(own, List.of(unattended.get(next))));
    }
    return trials;
  }

  /// Three nodes leave no spare for repair, four have a catalog of three, and five or more have a
  /// catalog of five.
  ///
  /// @param given the rounds, unless the seed picks them
  private FaultTrial trial(long own, @Nullable List<FaultSchedule> given) {
    var random = new SplittableRandom(own);
    int nodes = List.of(3, 4, 4, 5, 6).get(random.nextInt(5));
    if (given != null) {
      nodes = given.stream().mapToInt(FaultSchedule::minNodes).reduce(nodes, Math::max);
    }
    Space space = random.nextBoolean() ? Space.GEO : Space.euclidean(2 + random.nextInt(3));
    var variant = new ProgramVariant(random.nextInt(4) > 0, Optional.ofNullable(sabotage));
    TrafficRates rates =
        TrafficRates.forCores(Runtime.getRuntime().availableProcessors() / (one ? 1 : clusters));
    return new FaultTrial(
        own, nodes, nodes + 1, space, variant, rates, given == null ? mix(own, random) : given);
  }

  /// Successive seeds take the named schedules in turn, so that none is left out.
  private static List<FaultSchedule> mix(long seed, SplittableRandom random) {
    var named = new ArrayList<>(FaultSchedule.faults());
    named.remove(FaultSchedule.STORM);
    Collections.rotate(named, Math.floorMod(-seed * NAMED_SCHEDULES, named.size()));
    var mixed = new ArrayList<>(named.subList(0, NAMED_SCHEDULES));
    mixed.addAll(Collections.nCopies(STORMS, FaultSchedule.STORM));
    Collections.shuffle(mixed, random);
    return mixed;
  }
}
