package depot.verify;

import depot.geometry.Points;
import depot.plan.Plan;
import depot.plan.Question;
import java.util.Arrays;
import java.util.stream.IntStream;

/// Checks how far a plan says that its sites have moved, and the question's limit on that. Unless
/// the question gives the starting sites, the figures can only be checked against each other.
record MovementCheck(Plan plan) {
  /// For the rounding of distances, and of their sum.
  private static final double RELATIVE_TOLERANCE = 1e-9;

  /// A planner may choose the nearest starting site by chords of its own.
  private static final int TOLERANCE_CHORD_ERRORS = 5;

  void report(VerificationErrors errors) {
    Points from = plan.question().from();
    Plan.Movement stated = plan.movement();
    if (from != null && from.space() != plan.space()) {
      errors.require(false, "the sites to start from are of space %s", from.space());
    } else if (from != null) {
      checkAgainst(plan.question().fixedIn(plan.space()).concat(from), errors);
    } else if (stated != null) {
      checkConsistency(stated, errors);
    }
  }

  private void checkAgainst(Points start, VerificationErrors errors) {
    double[] moves = distancesFrom(start);
    double threshold = plan.straightRadius() / 10;
    long surely = Arrays.stream(moves).filter(move -> exceeds(move, threshold)).count();
    long perhaps =
        Arrays.stream(moves).filter(move -> move > 0 && !exceeds(threshold, move)).count();
    Plan.Movement stated = plan.movement();
    checkLimit(Math.max(surely, stated == null ? 0 : stated.moved()), errors);
    if (stated == null) {
      return;
    }
    errors.require(
        stated.fromPlan() == 0,
        "the sites started from those of the question, not from plan %s",
        stated.fromPlan());
    errors.require(
        surely <= stated.moved() && stated.moved() <= perhaps,
        "%s sites have moved, not %s",
        surely,
        stated.moved());
    double mean = Arrays.stream(moves).sum() / Math.max(1, plan.newSites().size());
    errors.require(
        agree(mean, stated.meanDistance()),
        "the sites have moved by a mean of %s, not %s",
        mean,
        stated.meanDistance());
    double farthest = Arrays.stream(moves).max().orElse(0);
    errors.require(
        agree(farthest, stated.farthestDistance()),
        "the sites have moved by at most %s, not %s",
        farthest,
        stated.farthestDistance());
  }

  private void checkConsistency(Plan.Movement stated, VerificationErrors errors) {
    checkLimit(stated.moved(), errors);
    double threshold = plan.straightRadius() / 10;
    double farthest = stated.farthestDistance();
    errors.require(
        plan.question().startsWarm()
            && stated.moved() >= 0
            && stated.moved() <= plan.newSites().size()
            && stated.meanDistance() >= 0
            && Double.isFinite(farthest)
            && !exceeds(stated.meanDistance(), farthest)
            && !(stated.moved() == 0 ? exceeds(farthest, threshold) : exceeds(threshold, farthest)),
        "no plan for this question can have moved as stated: %s",
        stated);
  }

  private void checkLimit(long moved, VerificationErrors errors) {
    Question question = plan.question();
    errors.require(
        moved <= question.maxMoved(),
        "%s sites have moved, but at most %s may",
        moved,
        question.maxMoved());
  }

  private double[] distancesFrom(Points start) {
    var geometry = new ReferenceGeometry(plan.space());
    Points sites = plan.sites();
    VantagePointTree.Search search =
        new VantagePointTree(geometry.vectors(start), 2 * geometry.chordError())
        .new Search(geometry.vectors(sites));
    return IntStream.range(0, sites.size())
        .mapToDouble(site ->
            IntStream.of(search.nearest(site, -1))
                .mapToDouble(near -> geometry.distance(sites, site, start, near))
                .min()
                .orElse(Double.NaN))
        .toArray();
  }

  private boolean agree(double measured, double stated) {
    return Math.abs(measured - stated) <= tolerance(measured);
  }

  private boolean exceeds(double distance, double limit) {
    return distance > limit + tolerance(limit);
  }

  private double tolerance(double distance) {
    return RELATIVE_TOLERANCE * distance
        + TOLERANCE_CHORD_ERRORS * new ReferenceGeometry(plan.space()).chordError();
  }
}
