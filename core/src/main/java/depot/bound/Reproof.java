package depot.bound;

import depot.bound.raster.RasterLp;
import depot.bound.raster.Round;
import depot.geometry.Points;
import depot.plan.Certificate;
import depot.search.HoleMap;
import depot.search.HoleSource;
import depot.search.Problem;
import depot.search.schedule.ParallelLoop;
import depot.search.schedule.RasterLpSchedule;
import depot.search.schedule.Scheduler;
import depot.spatial.Vec;
import java.util.Optional;

/// Proves a slightly lower bound with the rows of a certificate that has too little weight, or that
/// cannot be trusted. It takes a tenth of the work of a search that ends as high. See
/// journal/decisions/what-ifs.md.
///
/// Only the claim that the rows are drops is taken over. The [RasterLp] measures each disc again,
/// and proves the weights anew.
public final class Reproof {
  /// With less of the weight that is needed, a search from nothing does as well.
  private static final double MIN_WEIGHT_SHARE = 0.85;

  /// The bound falls by this share, and by so much of the share of the weight that is lacking.
  private static final double FIRST_LOSS = 0.004;

  private static final double LOSS_PER_LACKING_WEIGHT = 0.8;

  /// After a failed proof, it falls by this much more than the lacking weight asks for.
  private static final double RETREAT_SHARE = 0.003;

  /// The raster is that of a search with this much work. A finer one proves no more.
  private static final double WORK = 1;

  /// Rounds whose steps are larger regain a third of the loss, if there is time for them.
  private static final int UNHURRIED_ROUNDS = 3;

  /// A proof takes about this share of the weight that those leave.
  private static final double PROOF_LOSS = 0.007;

  private static final int MAX_PROOFS = 4;

  private Reproof() {}

  /// Whether [#of] is worth trying.
  ///
  /// @param sites for how many the seed has the weight
  public static boolean suits(
      Problem problem, Certificate seed, double sites, Scheduler scheduler) {
    return new RasterLpSchedule(scheduler, problem.k()).hasTimeForReproof()
        && RasterLp.serves(problem.space(), seed.lowerBound())
        && sites >= MIN_WEIGHT_SHARE * problem.k()
        && seed.rows().size() + seed.discs().count() > 2 * problem.k();
  }

  /// Empty if the time and the overtime were too short.
  ///
  /// @param seed its rows must be drops of the problem
  /// @param net more of those, from every place
  public static Optional<Certificate> of(
      Problem problem,
      Certificate seed,
      double sites,
      Points net,
      HoleSource holes,
      Scheduler scheduler) {
    var schedule = new RasterLpSchedule(scheduler, problem.k());
    Scheduler limit = schedule.forReproof();
    double lacking = Math.max(0, problem.k() / sites - 1);
    double bound = seed.lowerBound() * (1 - FIRST_LOSS - LOSS_PER_LACKING_WEIGHT * lacking);
    double diagonal = RasterSummaries.CELL_DIAGONAL_BOUNDS * bound;
    Optional<HoleMap> map =
        seed.discs().isEmpty()
            ? Optional.of(HoleMap.UNKNOWN)
            : holes
                .remembered(net, diagonal)
                .or(() ->
                    limit
                        .await(limit.start(() -> holes.fetch(net, diagonal, limit::isOver)))
                        .flatMap(found -> found));
    return map.filter(_ -> RasterLp.serves(problem.space(), bound))
        .flatMap(found ->
            limit.tryCompute(
                loop -> prove(problem, seed, sites, bound, net, found, schedule, loop)))
        .flatMap(proved -> proved);
  }

  private static Optional<Certificate> prove(
      Problem problem,
      Certificate seed,
      double sites,
      double firstBound,
      Points net,
      HoleMap holes,
      RasterLpSchedule schedule,
      ParallelLoop loop) {
    var lp = new RasterLp(problem, firstBound, holes, WORK, loop);
    var effort = Round.Effort.of(WORK);
    // Smaller balls hold fewer rows.
    lp.resumeFrom(seed, sites * Vec.square(seed.lowerBound() / firstBound));
    lp.setCandidates(net, Points.of(problem.space()));
    double bound = firstBound;
    for (int round = 0; round < UNHURRIED_ROUNDS && schedule.hasTimeForFullStage(); round++) {
      lp.run(Round.resuming(effort), bound);
      bound *= Math.sqrt(lp.totalWeight() / ((1 + PROOF_LOSS) * problem.k()));
    }
    for (int proof = 1; proof <= MAX_PROOFS && !lp.isAtLimit(); proof++) {
      lp.run(Round.retrying(effort), bound);
      Optional<Certificate> proved = lp.prove();
      if (proved.isPresent()) {
        return proved;
      }
      bound *= lp.totalWeight() / problem.k() - RETREAT_SHARE;
    }
    return Optional.empty();
  }
}
