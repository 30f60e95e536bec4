package depot.planner;

import depot.bound.boxes.BoxBound;
import depot.bound.boxes.BoxBoundSearch;
import depot.cut.Cut;
import depot.geometry.Points;
import depot.search.cells.Allowance;
import depot.search.schedule.GrowingRuns;
import depot.search.schedule.ParallelLoop;
import depot.search.schedule.Scheduler;
import depot.spatial.Slack;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;

/// The fewest sites for a radius, and the best bound on their number, of a strategy that works on
/// counted cells. It tells the client of each gain, and runs both searches.
final class SiteCountDraft<S extends SitesOnCut, B extends BoxBound> {
  private static final int FIRST_BOUND_ROUNDS = 60;

  /// With more greedy sites, each search has time for one run only.
  private static final int MAX_SITES_FOR_SEVERAL_RUNS = 250;

  private final StrategyContext context;
  private volatile Optional<S> best = Optional.empty();
  private volatile B bound;
  private volatile double provedSites;

  SiteCountDraft(StrategyContext context, B noBound) {
    this.context = context;
    this.bound = noBound;
  }

  S best() {
    return best.orElseThrow();
  }

  Points sites() {
    return best().newSites();
  }

  B bound() {
    return bound;
  }

  int leastSites() {
    return (int) Math.ceil(provedSites);
  }

  boolean hasManySites() {
    return sites().size() > MAX_SITES_FOR_SEVERAL_RUNS;
  }

  /// An open ball of this radius holds the closed one that was asked for.
  double openRadius() {
    return context.question().radius() * (1 + Slack.CHECKABLE);
  }

  /// Whether a cut has all the drops for which the sites were found.
  boolean holdsOn(Cut cut) {
    return best.filter(found -> cut.descendsFrom(found.coverage())).isPresent();
  }

  Points startingSitesOn(Cut cut) {
    return best.map(found -> found.survivingOn(cut)).orElse(Points.of(context.space()));
  }

  /// Takes the sites for another cut, even if they are more.
  void replace(S found) {
    best = Optional.of(found);
  }

  /// The same for the bound.
  void replaceBound(B proof, double sites) {
    bound = proof;
    provedSites = sites;
  }

  /// Runs both searches until they meet, or only a reserve of the question's seconds is left.
  void improve(double reserveSeconds, Consumer<Scheduler> fewerSites, Consumer<Scheduler> proof) {
    context
        .scheduler(context.deadline().secondsLeft() - reserveSeconds)
        .until(() -> sites().size() <= leastSites())
        .runSideBySide(0.5, fewerSites, proof);
  }

  /// @param search gives each run its search
  void raiseBound(Supplier<BoxBoundSearch> search, Scheduler scheduler, ParallelLoop loop) {
    GrowingRuns.run(
        hasManySites() ? GrowingRuns.UNLIMITED : FIRST_BOUND_ROUNDS,
        scheduler,
        rounds -> search.get().raiseSites(openRadius(), rounds, scheduler.share(1), loop));
  }

  synchronized void offer(S found) {
    if (found.newSites().size() < sites().size()) {
      replace(found);
      context.reportSites(sites().size(), leastSites());
    }
  }

  /// @param sites how many it proves to be needed
  synchronized void offerBound(B proof, double sites) {
    if (sites > provedSites) {
      replaceBound(proof, sites);
      context.reportSites(sites().size(), leastSites());
    }
  }

  /// @param allowance on the cut of the evaluation
  SiteEvaluation withBound(SiteEvaluation evaluation, Allowance allowance) {
    int least = sitesProved(bound, allowance);
    return least == 0
        ? evaluation
        : evaluation.withCertificate(bound.certificate().withBound(0)).withLeastSites(least);
  }

  static int sitesProved(BoxBound proof, Allowance allowance) {
    return (int) Math.ceil(proof.sitesAllowing(allowance.uncovered()));
  }
}
