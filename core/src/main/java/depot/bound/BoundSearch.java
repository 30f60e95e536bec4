package depot.bound;

import depot.geometry.Points;
import depot.geometry.Space;
import depot.search.Problem;
import depot.search.Sampler;
import depot.search.Siting;
import depot.search.schedule.ParallelLoop;
import depot.search.schedule.Scheduler;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/// The anytime search for weighted certificates.
///
/// It opens with a [GreedyPacking], and then makes an [Ascent] on the linear [Programme]. The
/// search itself is heuristic and proves nothing. A bound rests on one step alone: the shave of an
/// [Oracle] or the [BoxOracle], which leaves no ball with more than 1 wherever a site may stand.
public final class BoundSearch {
  /// The size of the first net, for each site.
  private static final int FIRST_POOL = 50;

  private BoundSearch() {}

  /// Raises the bound until the deadline. Every certificate passed to `better` has been checked for
  /// balls centred anywhere (or at any candidate), keeps clear of the fixed depots, and beats
  /// `start` and all before it. Calls to it never overlap.
  ///
  /// @param start a valid certificate, whose rows are covered drops
  /// @param bestRadius the smallest radius known to be reachable, which no bound can pass
  public static void improve(
      Problem problem,
      Certificate start,
      DoubleSupplier bestRadius,
      Sampler sampler,
      Scheduler scheduler,
      Consumer<Certificate> better) {
    var translation = Translation.around(start, problem);
    var ledger =
        new Ledger(
            problem,
            translation.there(start),
            0,
            bestRadius,
            found -> better.accept(translation.back(found)));
    if (start.lowerBound() > 0 && !ledger.closed()) {
      search(problem, translation.there(sampler), ledger, scheduler);
    }
  }

  /// What a valid certificate still proves with only the rows that are `kept`: a checked bound no
  /// higher than before, or [Certificate#none] if none is found by the deadline.
  ///
  /// The old weights were just enough, so new ones are sought for the rows that are left.
  public static Certificate reprove(
      Problem problem, Certificate certificate, IntPredicate kept, Scheduler scheduler) {
    int[] rows = IntStream.range(0, certificate.rows().size()).filter(kept).toArray();
    if (rows.length == certificate.rows().size()) {
      return certificate;
    }
    double before = certificate.lowerBound();
    var ledger =
        new Ledger(
            problem, Certificate.none(problem.space()), 0.6 * before, () -> 0.98 * before, _ -> {});
    if (rows.length > problem.k() && !ledger.closed()) {
      var left = new Sampler.Sample(certificate.rows().select(rows), 0);
      search(problem, (_, _) -> left, ledger, scheduler);
    }
    return ledger.best();
  }

  /// Better witnesses than those of `start` if the drops have them, in tens of milliseconds.
  public static Certificate pack(
      Problem problem, Certificate start, Points drops, Scheduler scheduler) {
    var ledger = new Ledger(problem, start, 0, () -> Double.MAX_VALUE, _ -> {});
    if (start.lowerBound() > 0) {
      double chord = problem.space().toChord(start.lowerBound());
      scheduler.runAbortably(loop -> pack(problem, Pool.of(drops, chord), ledger, loop));
    }
    return ledger.best();
  }

  private static void pack(Problem problem, Pool pool, Ledger ledger, ParallelLoop loop) {
    double highest = Math.min(ledger.highest(), 1.5 * ledger.lowest());
    ledger.offer(
        GreedyPacking.widest(
            pool, problem.k(), ledger.clearance(), ledger.lowest(), highest, loop));
  }

  private static void search(Problem problem, Sampler sampler, Ledger ledger, Scheduler scheduler) {
    var overtime = new Overtime(scheduler.deadline());
    // In a volume, a proof paces itself by the time that is left.
    (problem.space().axes() == 2 ? scheduler.with(overtime.limit()) : scheduler)
        .runAbortably(loop -> search(problem, sampler, ledger, overtime, loop));
  }

  private static void search(
      Problem problem, Sampler sampler, Ledger ledger, Overtime overtime, ParallelLoop loop) {
    Space space = problem.space();
    int k = problem.k();
    var supply = new Supply(space, sampler, loop, (double) FIRST_POOL * k, ledger.lowest());
    boolean warm = ledger.best().rows().size() > k + 1;
    if (!warm) {
      pack(problem, supply.pool(), ledger, loop);
    }
    if (ledger.best().rows().isEmpty()) {
      return;
    }
    // Weights beat a greedy packing by about this much, and the steering corrects the guess.
    double radius = ledger.lowest() * (warm ? 1.001 : space.axes() == 2 ? 1.08 : 1.3);
    var programme = new Programme(space, ledger.clearance(), loop);
    programme.restart(ledger.best().rows(), loads(ledger.best(), k), radius);
    Tactics tactics = tactics(problem, programme, supply, radius, loop);
    var steering = new Steering(radius, tactics.inflation(), space.axes(), ledger);
    new Ascent(k, programme, tactics, steering, ledger, overtime).run(warm);
  }

  private static Tactics tactics(
      Problem problem, Programme programme, Supply supply, double radius, ParallelLoop loop) {
    if (problem.siting() instanceof Siting.Among among) {
      var oracle = new CandidateOracle(among.candidates(), radius, loop);
      return new ExactTactics(problem, programme, supply, oracle, loop);
    }
    if (problem.space().axes() == 2) {
      var oracle = new SweepOracle(problem.space(), loop);
      return new ExactTactics(problem, programme, supply, oracle, loop);
    }
    return new VolumeTactics(problem, programme, supply, loop);
  }

  /// A certificate's weights on the scale where a ball may hold 1.
  private static double[] loads(Certificate certificate, int k) {
    double scale = k / Arrays.stream(certificate.weights()).asDoubleStream().sum();
    return Arrays.stream(certificate.weights())
        .mapToDouble(weight -> Math.min(1, weight * scale))
        .toArray();
  }
}
