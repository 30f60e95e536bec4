package depot.cli.plans;

import depot.plan.Goal;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/// The options that ask for the least mean or the least cost, in place of the least radius.
final class CostOptions {
  @Option(
      names = "--minimise",
      paramLabel = "mean",
      description = "With -k: the least mean distance to a site, by weight, with a proof.")
  private @Nullable String minimise;

  @Option(
      names = "--depot-cost",
      paramLabel = "C|column",
      description =
          "With --km-cost: the least total cost, with a proof. Each new depot costs C, or what the candidates' column 'cost' says. -k is then optional, and an upper limit.")
  private @Nullable String depotCost;

  @Option(
      names = "--km-cost",
      paramLabel = "C",
      description =
          "The cost of taking one drop, or one unit of weight, a kilometre; in a Euclidean space, one unit of length.")
  private @Nullable String kmCost;

  boolean isEmpty() {
    return minimise == null && depotCost == null && kmCost == null;
  }

  /// Empty if none of the options was given.
  Optional<Goal.LeastTotal> goal(List<Integer> ks) {
    return isEmpty()
        ? Optional.empty()
        : Optional.of(Goal.LeastTotal.parse(minimise, depotCost, kmCost, ks));
  }
}
