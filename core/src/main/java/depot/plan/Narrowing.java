package depot.plan;

import depot.bound.Certificate;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.search.Deadline;
import depot.search.Effort;
import depot.search.Problem;
import depot.search.Sampler;
import depot.solver.FarthestFirst;

/// Narrows a [Bracket] from both ends, with the two searches for a given k.
///
/// In d dimensions the radius goes as k^(-1/d). So each round searches at one k, sees what radius
/// or bound comes of it, and from that estimates the k that would just have met the question's.
final class Narrowing {
  /// The share of the time left that each round takes. The first are only for finding the scale.
  private static final double[] SHARES = {0.1, 0.2, 0.35, 0.5, 0.6, 1};

  private final Question question;
  private final Bracket bracket;
  private final Cut cut;
  private final Sampler nets;
  private final Space space;
  private final Reach reach;
  private final int firstGuess;

  Narrowing(Question question, Bracket bracket, Cut cut, Sampler nets) {
    this.question = question;
    this.bracket = bracket;
    this.cut = cut;
    this.nets = nets;
    this.space = cut.drops().space();
    this.reach = new Reach(question, cut);
    this.firstGuess = (int) Math.sqrt((double) bracket.sites().size() * bracket.leastSites());
  }

  void run(Effort effort) {
    Deadline deadline = effort.deadline().orWhen(() -> bracket.isWithin(question.factor()));
    SideBySide.run(
        new Effort(effort.threads(), deadline, effort.seed()), this::shedSites, this::proveMore);
  }

  private void shedSites(Effort effort) {
    double guess = firstGuess;
    Points sites = bracket.sites();
    for (int round = 0; round < SHARES.length; round++) {
      int fewest = Math.max(1, bracket.leastSites());
      if (effort.deadline().passed() || bracket.sites().size() <= fewest) {
        return;
      }
      int k = Math.clamp((long) Math.ceil(guess), fewest, bracket.sites().size() - 1);
      Problem problem = question.problem(space, k);
      Draft start =
          round == 0
              ? Draft.solve(problem, Draft.coarseNet(problem, nets), cut)
              : new Draft(
                  problem, resized(sites, problem), Certificate.none(space), cut.coverage(), true);
      var searches = searches(start, cut.beside(problem.fixed()).audit(start.sites(), 0).radius());
      searches.shrinkRadius(share(effort, round));
      sites = searches.best().sites();
      bracket.offer(reach.isMetBy(searches.radius()) ? sites : reach.completed(sites));
      guess = k * Math.pow(searches.radius() / question.radius(), space.axes());
    }
  }

  /// Leaves out the sites that stand nearest to others, or adds some where drops are worst served.
  private Points resized(Points sites, Problem problem) {
    if (sites.size() >= problem.k()) {
      return FarthestFirst.traverse(sites, problem.k());
    }
    Points worst = cut.beside(problem.fixed()).audit(sites, question.radius() / 2).worst();
    if (worst.isEmpty()) {
      return sites;
    }
    var rest =
        new Problem(space, problem.k() - sites.size(), problem.siting(), problem.network(sites));
    return sites.concat(Greedy.on(worst, rest).sites());
  }

  private void proveMore(Effort effort) {
    double guess = firstGuess;
    Certificate last = Certificate.none(space);
    int lastK = 0;
    for (int round = 0; round < SHARES.length; round++) {
      int fewest = Math.max(1, bracket.leastSites());
      if (effort.deadline().passed() || bracket.sites().size() <= fewest) {
        return;
      }
      int k = Math.clamp((long) guess, fewest, bracket.sites().size() - 1);
      Problem problem = question.problem(space, k);
      Draft start = Draft.solve(problem, Draft.coarseNet(problem, nets), cut);
      // What k sites cannot do, fewer cannot.
      start = k <= lastK ? start.with(last) : start;
      var searches = searches(start, cut.beside(problem.fixed()).audit(start.sites(), 0).radius());
      searches.raiseBound(share(effort, round));
      last = searches.best().certificate();
      lastK = k;
      if (last.lowerBound() >= reach.beyond()) {
        bracket.offer(last, k);
      }
      guess = k * Math.pow(last.lowerBound() / reach.beyond(), space.axes());
    }
  }

  private Searches searches(Draft start, double radius) {
    return new Searches(start, radius, cut, nets, 1, _ -> {});
  }

  private static Effort share(Effort effort, int round) {
    Deadline deadline = effort.deadline();
    return new Effort(
        effort.threads(),
        deadline.fromNow(SHARES[round] * deadline.secondsLeft()),
        effort.seed() + round);
  }
}
