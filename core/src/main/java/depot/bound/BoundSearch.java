package depot.bound;

import depot.search.Effort;
import depot.search.Problem;
import depot.search.Sampler;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;
import java.util.function.IntPredicate;

/// The anytime search for weighted certificates.
public final class BoundSearch {
  private BoundSearch() {}

  /// Raises the bound until the deadline. Every certificate passed to `better` has been checked for
  /// balls centred anywhere, and beats `start` and all before it. Calls to it never overlap.
  ///
  /// @param start a valid certificate, whose rows are covered drops
  /// @param bestRadius the smallest radius known to be reachable, which no bound can pass
  public static void improve(
      Problem problem,
      Certificate start,
      DoubleSupplier bestRadius,
      Sampler sampler,
      Effort effort,
      Consumer<Certificate> better) {
    var ledger = new Ledger(problem, start, bestRadius, better);
    if (ledger.closed() || start.rows().isEmpty() || problem.space().axes() > 2) {
      return;
    }
    Workers.run(
        effort,
        workers -> {
          var supply =
              new Supply(problem.space(), sampler, workers, 50.0 * problem.k(), ledger.lowest());
          if (start.rows().size() == problem.k() + 1)
            ledger.offer(
                GreedyPacking.widest(
                    supply.candidates(),
                    problem.k(),
                    ledger.lowest(),
                    Math.min(ledger.highest(), 1.5 * ledger.lowest()),
                    workers));
          var seed = ledger.best();
          var steering =
              new Steering(
                  2,
                  (seed.rows().size() == problem.k() + 1 ? T.p("l0", 1.08) : 1.001)
                      * ledger.lowest(),
                  ledger);
          var programme = new Programme(problem.space(), workers);
          double total = Arrays.stream(seed.weights()).sum();
          programme.restart(
              seed.rows(),
              Arrays.stream(seed.weights()).mapToDouble(w -> w * problem.k() / total).toArray(),
              steering.radius());
          var search = new SurfaceSearch(problem, programme, supply, steering, ledger, workers);
          supply.candidates();
          double ratio = T.p("ratio", 4);
          double first = T.p("first", .35);
          for (double least = first; !ledger.closed(); ) {
            double left = workers.deadline().secondsLeft();
            int stages = 1 + (int) Math.max(0, Math.log(left / least) / Math.log(ratio));
            double seconds = left * (ratio - 1) / (Math.pow(ratio, stages) - 1);
            search.stage(seconds);
            SurfaceSearch.info += " |";
            least = 3 * seconds;
          }
        });
  }

  /// What a valid certificate still proves with only the rows that are `kept`: a checked bound no
  /// higher than before, or [Certificate#none] if none is found by the deadline.
  public static Certificate reprove(
      Problem problem, Certificate certificate, IntPredicate kept, Effort effort) {
    return Certificate.none(problem.space());
  }
}
