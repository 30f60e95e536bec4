package depot.solver;

import depot.geometry.Points;
import depot.search.Auditor;
import depot.search.Deadline;
import depot.search.Problem;
import depot.search.Siting;
import depot.search.schedule.AsyncCall;
import depot.search.schedule.ParallelLoop;
import depot.search.schedule.Scheduler;
import java.util.Arrays;
import java.util.Optional;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/// What one independent search works with: its threads, its random numbers, and the drops that it
/// knows of. Those are a coarse net at first, then each finer one that arrives, and with any of
/// them all that its audits have found.
final class Venture {
  private static final int AUDITS_AFTER_REFINING = 5;

  /// An easing moves a site by at most this share of the radius.
  private static final double LEASH = 0.04;

  private final Problem problem;
  private final Referee referee;
  private final ParallelLoop loop;
  private final SplittableRandom random;
  private final Points.Builder foundWhileCoarse;
  private final double[][] fixed;
  private final @Nullable WorkingSet candidates;
  private WorkingSet known;
  private @Nullable AsyncCall<Supplies.Delivery> fine;

  Venture(
      Problem problem,
      Supplies supplies,
      Referee referee,
      ParallelLoop loop,
      SplittableRandom random) {
    this.problem = problem;
    fine = supplies.first().next();
    candidates = supplies.candidates();
    fixed = Arrows.unpack(problem.fixed().embed());
    this.referee = referee;
    this.loop = loop;
    this.random = random;
    foundWhileCoarse = new Points.Builder(problem.space());
    known = supplies.first().net().copy();
  }

  Deadline deadline() {
    return loop.deadline();
  }

  Scheduler scheduler() {
    return loop.scheduler();
  }

  WorkingSet known() {
    return known;
  }

  Referee referee() {
    return referee;
  }

  CoverSearch newCoverSearch() {
    return new CoverSearch(known, problem.k(), fixed, this::newPlacer, loop, random);
  }

  private Placer newPlacer(SplittableRandom own) {
    return isAnywhere() ? new AngularSweep(problem.space(), own) : new PlaceScan(places(), own);
  }

  boolean isAnywhere() {
    return problem.siting() instanceof Siting.Anywhere;
  }

  /// Where sites may stand, if not anywhere.
  private WorkingSet places() {
    return candidates == null ? known : candidates;
  }

  /// These sites, then the fixed depots.
  double[][] withFixed(double[][] sites) {
    return Arrows.concat(sites, fixed);
  }

  HeavyBall newHeavyBall(double[][] sites) {
    return new HeavyBall(withFixed(sites), sites.length, radiusOf(sites), loop, random);
  }

  ConditionalModes newConditionalModes(double[][] sites) {
    return new ConditionalModes(withFixed(sites), sites.length, radiusOf(sites), loop, random);
  }

  boolean isAtDrops() {
    return problem.siting() instanceof Siting.AtDrops;
  }

  /// Learns the drops that lie nearest to some points. A net holds only one in each cell, and
  /// seldom the best for a site to stand at.
  void learnAround(double[][] points) {
    double[] reaches =
        Arrays.stream(points)
            .mapToDouble(at -> known.nearest(at).bucket().reach())
            .sorted()
            .toArray();
    scheduler()
        .await(
            referee.startNearest(
                Arrows.pack(points).locate(problem.space()), reaches[reaches.length / 2] / 2))
        .ifPresent(this::learn);
  }

  boolean canEase() {
    return isAnywhere() && problem.space().axes() == 2;
  }

  /// See [Easing#run].
  Fit ease(Fit wanted, int tolerated) {
    double[][] depots = withFixed(wanted.sites());
    double leash = LEASH * wanted.radius();
    Rim rim = Rim.of(known, depots, wanted.radius(), leash, loop);
    loop.countWork(3_000L * rim.drops().size());
    return new Easing(problem, rim, depots, leash).run(wanted.radius(), tolerated, deadline());
  }

  /// The radius over the known drops.
  double radiusOf(double[][] sites) {
    return known.radiusOf(withFixed(sites), loop);
  }

  boolean awaitsFineNet() {
    return fine != null && !fine.isDone();
  }

  boolean canRefine() {
    return fine != null && fine.isDone() && secondsToRefine() > 0;
  }

  /// For how much longer a new net would leave time for the audits that must follow it.
  private double secondsToRefine() {
    return deadline().secondsLeft() - AUDITS_AFTER_REFINING * referee.auditSeconds();
  }

  /// Takes up the fine net if it has come, and says whether the working set is a new one.
  boolean refine() {
    return canRefine() && refine(deadline());
  }

  /// The same, after waiting for the net.
  boolean refine(Deadline patience) {
    if (fine == null || secondsToRefine() <= 0) {
      return false;
    }
    Supplies.Delivery arrived =
        scheduler().with(patience.orWhen(() -> secondsToRefine() <= 0)).await(fine).orElse(null);
    if (arrived == null) {
      return false;
    }
    fine = arrived.next();
    if (arrived.net().netSize() <= known.netSize()) {
      return false;
    }
    known = arrived.net().copy();
    known.add(foundWhileCoarse.build(), loop);
    return true;
  }

  void learn(Points drops) {
    known.add(drops, loop);
    if (fine != null) {
      foundWhileCoarse.addAll(drops);
    }
  }

  /// Has sites audited and learns what is found, unless the deadline comes first.
  Optional<Auditor.Findings> audit(double[][] sites, double beyond) {
    Optional<Auditor.Findings> findings =
        scheduler().await(referee.startAudit(locate(sites), beyond));
    findings.ifPresent(found -> learn(found.worst()));
    return findings;
  }

  /// The nearest points at which these sites may stand.
  Points locate(double[][] sites) {
    if (isAnywhere()) {
      return Arrows.pack(sites).locate(problem.space());
    }
    var points = new Points.Builder(problem.space(), sites.length);
    loop.map(sites.length, site -> places().nearest(sites[site]))
        .forEach(place -> points.add(place.bucket().drops(), place.index()));
    return points.build();
  }
}
