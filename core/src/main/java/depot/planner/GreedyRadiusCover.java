package depot.planner;

import depot.cut.Cut;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.plan.Question;
import depot.plan.Siting;
import depot.search.CandidateIndex;
import depot.search.NetSource;
import depot.search.workingset.NetSizes;
import depot.solver.greedy.FarthestFirst;
import depot.spatial.NearestNeighbourIndex;
import depot.spatial.Slack;
import depot.spatial.ZOrder;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.Arrays;
import java.util.stream.IntStream;

/// Greedy answers for a radius that is to be reached. They are right however little time there is.
final class GreedyRadiusCover {

  private final Question question;
  private final Cut cut;
  private final Points fixed;

  GreedyRadiusCover(Question question, Cut cut) {
    this.question = question;
    this.cut = cut;
    this.fixed = question.fixedIn(cut.drops().space());
  }

  boolean isMetBy(double radius) {
    return radius <= question.radius();
  }

  /// A bound of at least this rules the question's radius out.
  double radiusWithMargin() {
    return question.radius() * (1 + Slack.CHECKABLE);
  }

  Points net(NetSource nets) {
    return nets.fetch(question.radius() / 4, NetSizes.FOR_GREEDY_COVER).points();
  }

  /// Sites that, with the fixed depots, reach most of some drops. No audit has seen them.
  Points covering(Points drops) {
    return sitesFor(
        FarthestFirst.traverse(
            unreachedBy(fixed, drops),
            fixed,
            Question.MAX_SITES + 1,
            coverRadius(),
            cut::isCancelled));
  }

  private Points unreachedBy(Points sites, Points drops) {
    var nearest = new NearestNeighbourIndex(sites);
    return drops.select(
        IntStream.range(0, drops.size())
            .filter(drop -> !isMetBy(nearest.distance(drops, drop)))
            .toArray());
  }

  /// Adds sites until an audit finds every drop within reach. Each round brings at least its
  /// farthest drop within reach, and there is a limit to the sites.
  Points completed(Points sites) {
    while (true) {
      if (sites.size() > Question.MAX_SITES) {
        throw new UnanswerableException(
            "no %s sites were found to reach a radius of %s"
                .formatted(Question.MAX_SITES, format(question.radius())));
      }
      Points violators = cut.audit(fixed.concat(sites), coverRadius()).violators();
      Points unreached = unreachedBy(fixed.concat(sites), violators.select(ZOrder.of(violators)));
      if (unreached.isEmpty()) {
        return sites;
      }
      Points none = Points.of(sites.space());
      sites =
          sites.concat(
              sitesFor(
                  FarthestFirst.traverse(
                      unreached, none, Integer.MAX_VALUE, coverRadius(), cut::isCancelled)));
    }
  }

  /// Drops that each need a new site of their own: beyond the reach of every fixed depot, and more
  /// than twice the radius apart.
  ///
  /// @param sites greedy ones, which are drops unless they are candidates, and may be remoter than
  ///   the net
  Points witnesses(Points net, Points sites) {
    Points drops = question.siting() instanceof Siting.Among ? net : net.concat(sites);
    var depots = new NearestNeighbourIndex(fixed);
    Points unserved =
        drops.select(
            IntStream.range(0, drops.size())
                .filter(drop -> depots.distance(drops, drop) > radiusWithMargin())
                .toArray());
    return FarthestFirst.traverse(
        unserved,
        Points.of(drops.space()),
        Question.MAX_SITES,
        2 * radiusWithMargin(),
        cut::isCancelled);
  }

  private double coverRadius() {
    return question.radius() * (1 - Slack.CHECKABLE);
  }

  /// A site for each of some drops, which reaches it.
  private Points sitesFor(Points drops) {
    if (!(question.siting() instanceof Siting.Among among)) {
      return drops;
    }
    var depots = new NearestNeighbourIndex(fixed);
    for (int drop = 0; drop < drops.size(); drop++) {
      double gap =
          Math.min(
              new CandidateIndex(among).nearest().distance(drops, drop),
              depots.distance(drops, drop));
      if (!isMetBy(gap)) {
        throw new UnanswerableException(
            "no choice of sites reaches a radius of %s: the drop at %s is %s from the nearest"
                .formatted(
                    format(question.radius()), Arrays.toString(drops.at(drop)), format(gap)));
      }
    }
    return GreedySolution.candidatesFor(drops, among);
  }

  private String format(double length) {
    String digits = new BigDecimal(length, new MathContext(7)).stripTrailingZeros().toPlainString();
    return fixed.space() == Space.GEO ? digits + " m" : digits;
  }
}
