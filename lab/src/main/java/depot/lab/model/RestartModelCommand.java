package depot.lab.model;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.stream.LongStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/// `lab/run restart-model`: the long search of the [GroupModel] and the [QuorumModel].
@Command(
    name = "restart-model",
    description =
        "Searches random schedules of restarts, fencing and rebuilding. Fails if a protocol"
            + " (NONE, THREE_DISKS or TWO_FAULTY_DISKS) breaks, or if a weakened variant breaks neither on those nor on its recorded schedule.",
    mixinStandardHelpOptions = true,
    showDefaultValues = true)
public final class RestartModelCommand implements Callable<Integer> {
  @Parameters(paramLabel = "WEAKENING", description = "Which variants to search.")
  private List<Weakening> weakenings = List.of(Weakening.values());

  @Option(names = "--runs", description = "The most schedules for each variant.")
  private long runs = 2_000_000;

  @Option(names = "--seed", description = "Of the first schedule.")
  private long firstSeed = 0;

  @Option(
      names = "--nearby",
      description = "Begins each schedule of a protocol like one that breaks a variant of it.")
  private boolean nearby;

  @Override
  public Integer call() throws IOException {
    int unexpected = 0;
    for (Weakening weakening : weakenings) {
      List<Counterexample> nearMisses =
          Counterexample.recorded().stream()
              .filter(it -> nearby && it.weakening().unweakened() == weakening)
              .toList();
      Optional<Counterexample> found =
          LongStream.range(firstSeed, firstSeed + runs)
              .parallel()
              .mapToObj(seed ->
                  nearMisses.isEmpty()
                      ? Counterexample.search(weakening, seed)
                      : nearMisses.get(Math.floorMod(seed, nearMisses.size())).searchNearby(seed))
              .filter(Optional::isPresent)
              .map(Optional::get)
              .findAny();
      if (found.isEmpty()) {
        System.out.printf("# %s: no violation in %d random schedules%n", weakening, runs);
        found =
            Counterexample.recorded().stream()
                .filter(it -> it.weakening() == weakening)
                .findFirst()
                .flatMap(it -> it.with(it.steps()));
      }
      found.map(Counterexample::shortened).ifPresent(System.out::println);
      unexpected += found.isPresent() == (weakening == weakening.unweakened()) ? 1 : 0;
    }
    return unexpected == 0 ? 0 : 1;
  }
}
