package depot.plan.planner;

import depot.bound.Certificate;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.plan.Question;
import depot.plan.cut.Cut;
import depot.search.Deadline;
import depot.search.Effort;
import depot.search.Problem;
import depot.search.Sampler;
import depot.solver.FarthestFirst;
import java.util.List;
import java.util.OptionalInt;

/// Narrows a [Bracket] from both ends, with the two searches for a given k.
///
/// In d dimensions the radius goes as k^(-1/d). So each round searches at one k, sees what radius
/// or bound comes of it, and from that estimates the k that would just have met the question's.
/// Adding sites to a layout keeps its work and removing them undoes it, so the estimates start low.
/// See journal/fewest-sites.md.
final class Narrowing {
  /// @param share of the time left
  /// @param growth the part of the estimated shortfall of sites that the next round adds: less than
  ///   all while the search is still improving fast, and more before the last
  private record Round(double share, double growth) {}

  private static final List<Round> ROUNDS =
      List.of(new Round(0.3, 0.6), new Round(0.5, 1), new Round(0.6, 1.3), new Round(1, 1));

  /// About how much longer the radius of a first plan is than that of a searched one.
  private static final double USUAL_GAIN = 1.3;

  private final Question question;
  private final Bracket bracket;
  private final Cut cut;
  private final Sampler nets;
  private final Space space;
  private final Reach reach;
  private final double firstGuess;

  Narrowing(Question question, Bracket bracket, Cut cut, Sampler nets) {
    this.question = question;
    this.bracket = bracket;
    this.cut = cut;
    this.nets = nets;
    this.space = cut.drops().space();
    this.reach = new Reach(question, cut);
    this.firstGuess = 0.9 * Math.sqrt((double) bracket.sites().size() * bracket.leastSites());
  }

  void run(Effort effort) {
    Deadline deadline = effort.deadline().orWhen(() -> bracket.isWithin(question.factor()));
    SideBySide.run(
        new Effort(effort.threads(), deadline, effort.seed()), this::shedSites, this::proveMore);
  }

  private void shedSites(Effort effort) {
    double guess = Math.min(firstGuess, guessFromTheFewest(effort));
    Draft last = null;
    for (Round round : ROUNDS) {
      OptionalInt k = open(Math.ceil(guess), effort);
      if (k.isEmpty()) {
        return;
      }
      Searches searches =
          searches(last == null ? fresh(k.getAsInt()) : resized(last, k.getAsInt()));
      searches.shrinkRadius(share(effort, round));
      last = searches.best();
      boolean met = reach.isMetBy(searches.radius());
      bracket.offer(met ? last.sites() : reach.completed(last.sites()));
      double exponent = space.axes() * (met ? 1 : round.growth());
      guess = k.getAsInt() * Math.pow(searches.radius() / question.radius(), exponent);
    }
  }

  /// Where drops lie in clumps that one site each can serve, the greedy cover is far too large, and
  /// the lower bound nearly enough. A first plan of that many sites shows it.
  private double guessFromTheFewest(Effort effort) {
    OptionalInt k = open(0, effort);
    if (k.isEmpty()) {
      return 0;
    }
    double radius = cut.tally(fresh(k.getAsInt()).network()).radius() / USUAL_GAIN;
    return k.getAsInt() * Math.pow(radius / question.radius(), space.axes());
  }

  private void proveMore(Effort effort) {
    double guess = firstGuess;
    Draft last = null;
    for (Round round : ROUNDS) {
      OptionalInt k = open(Math.floor(guess), effort);
      if (k.isEmpty()) {
        return;
      }
      Draft start = fresh(k.getAsInt());
      // What k sites cannot do, fewer cannot.
      if (last != null && k.getAsInt() <= last.problem().k()) {
        start = start.with(last.certificate());
      }
      Searches searches = searches(start);
      searches.raiseBound(share(effort, round));
      last = searches.best();
      double bound = last.certificate().lowerBound();
      if (bound >= reach.beyond()) {
        bracket.offer(last.certificate(), k.getAsInt());
      }
      guess = k.getAsInt() * Math.pow(bound / reach.beyond(), space.axes());
    }
  }

  /// The k nearest to a guess that is not yet known to be enough or too few; empty if there is
  /// none, or no time to try it.
  private OptionalInt open(double guess, Effort effort) {
    int least = Math.max(1, bracket.leastSites());
    int most = bracket.sites().size() - 1;
    return effort.deadline().passed() || least > most
        ? OptionalInt.empty()
        : OptionalInt.of(Math.clamp((long) guess, least, most));
  }

  private Draft fresh(int k) {
    Problem problem = question.problem(space, k);
    return Draft.solve(problem, Draft.coarseNet(problem, nets), cut);
  }

  /// Leaves out the sites that stand nearest to others, or adds some where drops are worst served.
  private Draft resized(Draft last, int k) {
    Points sites = FarthestFirst.traverse(last.sites(), k);
    Points worst =
        sites.size() < k
            ? cut.audit(last.network(), question.radius() / 2).worst()
            : Points.of(space);
    if (!worst.isEmpty()) {
      var rest = new Problem(space, k - sites.size(), question.siting(), last.network());
      sites = sites.concat(Greedy.on(worst, rest).sites());
    }
    return new Draft(
        question.problem(space, k), sites, Certificate.none(space), cut.coverage(), false);
  }

  private Searches searches(Draft start) {
    return new Searches(start, cut.tally(start.network()).radius(), cut, nets, 1, _ -> {});
  }

  private static Effort share(Effort effort, Round round) {
    Deadline deadline = effort.deadline();
    return new Effort(
        effort.threads(), deadline.fromNow(round.share() * deadline.secondsLeft()), effort.seed());
  }
}
