package depot.planner;

import depot.cut.Cut;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.plan.Certificate;
import depot.plan.Question;
import depot.search.NetSource;
import depot.search.Problem;
import depot.search.Solution;
import depot.search.schedule.Scheduler;
import depot.solver.greedy.FarthestFirst;
import java.util.List;
import java.util.OptionalInt;

/// Narrows the number of sites from both ends, with the two searches for a given k.
///
/// Where drops have dimension d, the radius goes as k^(-1/d). So each round searches at one k, sees
/// what radius or bound comes of it, and from that estimates the k that would just have met the
/// question's. A round that misses by a little is worth nothing. So each is longer than the last,
/// and can expect to do better than the one that its estimate came from. See
/// journal/decisions/fewest-sites.md.
final class SiteCountSearch {
  /// Each round's share of the time left. Few sites need little time and more tries.
  private static final List<Double> ROUND_SHARES = List.of(0.15, 0.35, 1.0);

  private static final List<Double> ROUND_SHARES_FOR_FEW_SITES =
      List.of(0.1, 0.13, 0.18, 0.26, 0.44, 1.0);
  private static final int FEW_SITES = 200;

  /// In a volume, a short round ends several per cent above the radius of a long one, and the
  /// estimate raises that error to the power of the dimension. So there are two equal rounds.
  private static final List<Double> ROUND_SHARES_IN_VOLUME = List.of(0.5, 1.0);

  private static final double MIN_VOLUME_DIMENSION = 2.3;

  /// The boundary of a volume makes its measured dimension at least this much too low. That is
  /// cautious after a success, but after a miss it would lead to another.
  private static final double DIMENSION_SHORTFALL_IN_VOLUME = 0.4;

  /// A round shorter than this many tallies would tell less than the first guess does. The last two
  /// are always tried, since that guess alone would often miss.
  private static final int MIN_TALLIES_PER_ROUND = 12;

  private static final double ALWAYS_TRIED_SHARE = 0.35;

  /// What searches reach, as fractions of the gap between farthest-first's picks. The radius grows
  /// with the dimension, by a step for each.
  private static final double BOUND_PER_GAP = 0.6;

  private static final double BOUND_PER_GAP_IN_VOLUME = 0.64;
  private static final double RADIUS_PER_GAP = 0.5;
  private static final double RADIUS_PER_GAP_PER_DIMENSION = 0.12;
  private static final double MAX_RADIUS_PER_GAP = 0.875;

  /// After a miss, the next round aims this much beyond the radius.
  private static final double MARGIN_AFTER_MISS = 0.015;

  /// The same after a success in a volume, where the next round is no longer.
  private static final double MARGIN_IN_VOLUME = 0.006;

  /// A searched layout is tight in every cell, so it can be patched only if it misses by less.
  private static final double MAX_PATCHABLE_RATIO = 1.002;

  /// In a volume few drops lie near the radius, so a wider miss of the last round is patched.
  private static final double MAX_PATCHABLE_RATIO_IN_VOLUME = 1.01;

  /// About how much longer the radius of a first plan is than that of a searched one.
  private static final double TYPICAL_SEARCH_GAIN = 1.3;

  private static final double TYPICAL_SEARCH_GAIN_IN_VOLUME = 1.15;

  private final Question question;
  private final BestSoFar best;
  private final Cut cut;
  private final NetSource nets;
  private final Space space;
  private final GreedyRadiusCover cover;
  private final double tallySeconds;
  private final double dimension;

  SiteCountSearch(Question question, BestSoFar best, Cut cut, NetSource nets, double tallySeconds) {
    this.question = question;
    this.best = best;
    this.cut = cut;
    this.nets = nets;
    this.space = cut.drops().space();
    this.cover = new GreedyRadiusCover(question, cut);
    this.tallySeconds = tallySeconds;
    // The bounds start as a greedy cover at the radius, and a packing at twice that.
    double doubling = (double) best.sites().size() / Math.max(1, best.leastSites());
    this.dimension = Math.clamp(StrictMath.log(doubling) / StrictMath.log(2), 1, space.axes());
  }

  void run(Scheduler scheduler) {
    scheduler.runSideBySide(0.5, this::lowerSiteCount, this::raiseLowerBound);
  }

  private void lowerSiteCount(Scheduler scheduler) {
    double guess =
        Math.min(
            picks(
                Math.min(
                    MAX_RADIUS_PER_GAP, RADIUS_PER_GAP + RADIUS_PER_GAP_PER_DIMENSION * dimension)),
            guessFromLowerBound(scheduler));
    Points audited = Points.of(space);
    DraftPlan last = null;
    for (double round : rounds(guess, scheduler)) {
      OptionalInt k = nearestUndecided(Math.ceil(guess), scheduler);
      if (k.isEmpty()) {
        return;
      }
      // Adding sites to a layout keeps its work, but removing them undoes it.
      int sites = k.getAsInt();
      Searches searches =
          searches(last != null && last.problem().k() <= sites ? grown(last, sites) : fresh(sites));
      searches.workingSet().add(audited);
      searches.shrinkRadius(sites, scheduler.share(round));
      audited = searches.workingSet().added();
      last = searches.best();
      boolean met = cover.isMetBy(searches.radius());
      double patchable =
          round == 1 && isVolume() ? MAX_PATCHABLE_RATIO_IN_VOLUME : MAX_PATCHABLE_RATIO;
      if (met || cover.isMetBy(searches.radius() / patchable)) {
        Points reaching = met ? last.sites() : cover.completed(last.sites());
        // A search leaves the sites that it has no use for on top of others.
        best.offer(
            new Solution(FarthestFirst.traverse(reaching, reaching.size()), question.radius()));
      }
      double exponent =
          met || !isVolume()
              ? dimension
              : Math.min(space.axes(), dimension + DIMENSION_SHORTFALL_IN_VOLUME);
      guess = estimate(sites, searches.radius() * (1 + margin(met)), exponent);
    }
  }

  private List<Double> rounds(double guess, Scheduler scheduler) {
    double min = scheduler.shareOfTimeLeft(MIN_TALLIES_PER_ROUND * tallySeconds);
    List<Double> forManySites = isVolume() ? ROUND_SHARES_IN_VOLUME : ROUND_SHARES;
    return (guess < FEW_SITES ? ROUND_SHARES_FOR_FEW_SITES : forManySites)
        .stream().filter(share -> share >= Math.min(ALWAYS_TRIED_SHARE, min)).toList();
  }

  private boolean isVolume() {
    return dimension >= MIN_VOLUME_DIMENSION;
  }

  private double margin(boolean succeeded) {
    if (!succeeded) {
      return MARGIN_AFTER_MISS;
    }
    return isVolume() ? MARGIN_IN_VOLUME : 0;
  }

  /// How many picks farthest-first makes before the question's radius is this fraction of their
  /// gap.
  private int picks(double part) {
    double gap = question.radius() / part;
    return FarthestFirst.traverse(
            cover.net(nets), question.fixedIn(space), Question.MAX_SITES, gap, cut::isCancelled)
        .size();
  }

  /// The k for the question's radius, if this one gave that radius or bound.
  private double estimate(int k, double radius) {
    return estimate(k, radius, dimension);
  }

  private double estimate(int k, double radius, double exponent) {
    return k * StrictMath.pow(radius / question.radius(), exponent);
  }

  /// Where drops lie in clumps that one site each can serve, the greedy cover is far too large, and
  /// the lower bound nearly enough. A first plan of that many sites shows it.
  private double guessFromLowerBound(Scheduler scheduler) {
    OptionalInt k = nearestUndecided(0, scheduler);
    if (k.isEmpty()) {
      return 0;
    }
    double gain = isVolume() ? TYPICAL_SEARCH_GAIN_IN_VOLUME : TYPICAL_SEARCH_GAIN;
    return estimate(k.getAsInt(), cut.tally(fresh(k.getAsInt()).allSites()).radius() / gain);
  }

  private void raiseLowerBound(Scheduler scheduler) {
    double guess = picks(isVolume() ? BOUND_PER_GAP_IN_VOLUME : BOUND_PER_GAP);
    DraftPlan last = null;
    for (double round : rounds(guess, scheduler)) {
      OptionalInt k = nearestUndecided(Math.floor(guess), scheduler);
      if (k.isEmpty()) {
        return;
      }
      DraftPlan start = fresh(k.getAsInt());
      // What k sites cannot do, fewer cannot.
      if (last != null && k.getAsInt() <= last.problem().k()) {
        start = start.with(last.certificate());
      }
      var searches = new Searches(start, 2 * question.radius(), cut, nets);
      searches.raiseBound(scheduler.share(round));
      last = searches.best();
      double bound = last.certificate().lowerBound();
      boolean proved = bound >= cover.radiusWithMargin();
      if (proved) {
        best.offer(new PlainBound(last.certificate(), k.getAsInt() + 1), k.getAsInt() + 1);
      }
      guess = estimate(k.getAsInt(), bound * (1 - margin(proved)));
    }
  }

  /// The k nearest to a guess that is not yet known to be enough or too few; empty if there is
  /// none, or no time to try it.
  private OptionalInt nearestUndecided(double guess, Scheduler scheduler) {
    int min = Math.max(1, best.leastSites());
    int max = best.sites().size() - 1;
    return scheduler.isOver() || min > max
        ? OptionalInt.empty()
        : OptionalInt.of(Math.clamp((long) guess, min, max));
  }

  private DraftPlan fresh(int k) {
    Problem problem = Problem.of(question, space, k);
    return DraftPlan.solve(problem, DraftPlan.coarseNet(problem, nets), cut);
  }

  /// Adds sites where drops are worst served.
  private DraftPlan grown(DraftPlan last, int k) {
    Points sites = FarthestFirst.traverse(last.sites(), k);
    Points violators =
        sites.size() < k
            ? cut.audit(last.allSites(), question.radius() / 2).violators()
            : Points.of(space);
    if (!violators.isEmpty()) {
      var rest = new Problem(space, k - sites.size(), question.siting(), last.allSites());
      sites = sites.concat(GreedySolution.on(violators, rest, cut::isCancelled).sites());
    }
    return new DraftPlan(
        Problem.of(question, space, k), sites, Certificate.none(space), cut.coverage(), false);
  }

  private Searches searches(DraftPlan start) {
    return new Searches(start, cut.tally(start.allSites()).radius(), cut, nets);
  }
}
