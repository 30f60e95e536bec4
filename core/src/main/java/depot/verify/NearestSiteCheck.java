package depot.verify;

import depot.geometry.Points;
import depot.geometry.Space;
import depot.geometry.Weights;
import depot.plan.Plan;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;

/// Finds each drop's nearest site, and checks the radius and the plan's statistics against that.
final class NearestSiteCheck implements RuleCheck {
  /// A planner chooses the nearest site by chords of its own, so sites tie when their chords are
  /// within the errors of both programs: on the Earth, a tenth of a micrometre.
  private static final int TIE_TOLERANCE_CHORD_ERRORS = 5;

  /// Between these chords, the arc that follows from one is right to [#ESTIMATE_ERROR] of itself.
  private static final double MIN_ESTIMATED_METRES = 100;

  private static final double MAX_ESTIMATED_METRES = 5e6;
  private static final double ESTIMATE_ERROR = 1e-9;

  /// No tolerance about the radius reaches down to this share of it.
  private static final double MAX_ESTIMATED_RADII = 1 - 1e-4;

  private final Plan plan;
  private final ReferenceGeometry geometry;
  private final CandidateGrid sites;
  private final ClaimedDrops farthestDrop;
  private final DistancesCheck distances;

  /// A pool of counters, which grows to one for each concurrent caller.
  private final Queue<NearestSiteCounts> idleCounters = new ConcurrentLinkedQueue<>();

  NearestSiteCheck(Plan plan) {
    this.plan = plan;
    geometry = new ReferenceGeometry(plan.space());
    sites =
        new CandidateGrid(
            geometry.vectors(plan.sites()),
            plan.space().components(),
            TIE_TOLERANCE_CHORD_ERRORS * geometry.chordError());
    distances = new DistancesCheck(plan);
    Plan.SiteStatistics statistics = plan.statistics();
    farthestDrop =
        new ClaimedDrops(
            statistics == null
                ? Points.of(plan.space())
                : Points.of(plan.space(), statistics.farthestDrop()));
  }

  @Override
  public void accept(DropsInScope drops) {
    accept(drops, (_, _, _) -> {});
  }

  /// Gets each place's nearest sites, of which there are several in a tie, and its distance from
  /// them.
  interface Listener {
    void measured(int place, int[] sites, double distance);
  }

  void accept(DropsInScope drops, Listener listener) {
    Points places = drops.places();
    long[] counts = drops.counts();
    NearestSiteCounts counter = takeCounter();
    CandidateGrid.Search search = sites.new Search(drops.vectors());
    var toSite = new double[places.size()];
    for (int place = 0; place < places.size(); place++) {
      int[] nearest = search.nearest(place);
      double estimate = estimate(drops.vectors(), place, nearest, counter);
      toSite[place] = estimate >= 0 ? estimate : minDistance(places, place, nearest);
      listener.measured(place, nearest, toSite[place]);
      if (nearest.length > 1) {
        nearest =
            drops.weights()[place] == counts[place] * Weights.UNIT
                ? thoseThatClaim(nearest, toSite[place])
                : firstOf(nearest, places, place, Comparator.naturalOrder());
      }
      counter.add(nearest, toSite[place], counts[place], drops.weights()[place]);
    }
    distances.add(toSite, counts);
    idleCounters.add(counter);
    Plan.SiteStatistics statistics = plan.statistics();
    if (statistics != null && statistics.farthestPartition() == drops.partition()) {
      farthestDrop.markSeen(places);
    }
  }

  /// Whether some sharing of tied weights gives a plan's figures is a question of subset sums. So a
  /// weighted drop must go where the planner's rule sends it.
  int[] firstOf(int[] tied, Points places, int place, Comparator<Integer> order) {
    Comparator<Integer> byRule =
        Comparator.comparingDouble(site -> places.tieBreaker(place, plan.sites(), site));
    return new int[] {IntStream.of(tied).boxed().min(byRule.thenComparing(order)).orElseThrow()};
  }

  /// Those of some tied sites whose figures admit a drop at this distance; if none does, all.
  private int[] thoseThatClaim(int[] tied, double distance) {
    Plan.SiteStatistics stated = plan.statistics();
    int[] claiming =
        IntStream.of(tied)
            .filter(site -> stated != null && SiteStatisticsCheck.admits(stated, site, distance))
            .toArray();
    return claiming.length == 0 ? tied : claiming;
  }

  @Override
  public void writeShare(DataOutput out) throws IOException {
    NearestSiteCounts.write(groups(), out);
    farthestDrop.writeShare(out);
    distances.writeShare(out);
  }

  @Override
  public void readShare(DataInput in) throws IOException {
    NearestSiteCounts counter = takeCounter();
    counter.readShare(in);
    idleCounters.add(counter);
    farthestDrop.readShare(in);
    distances.readShare(in);
  }

  private NearestSiteCounts takeCounter() {
    NearestSiteCounts idle = idleCounters.poll();
    return idle == null ? new NearestSiteCounts(plan.sites().size()) : idle;
  }

  @Override
  public double radius() {
    return radiusOf(groups());
  }

  @Override
  public void report(VerificationErrors errors) {
    checkRadius(radius(), errors);
    reportStatistics(plan.radius(), errors);
  }

  /// @param farthest the distance at which the plan's farthest drop must be
  void reportStatistics(double farthest, VerificationErrors errors) {
    Map<List<Integer>, NearestSiteCounts.Group> groups = groups();
    Plan.SiteStatistics statistics = plan.statistics();
    if (statistics != null && !plan.sites().isEmpty()) {
      errors.require(
          statistics.drops().length == plan.sites().size()
              && statistics.weightsInThousandths().length == plan.sites().size()
              && statistics.radii().length == plan.sites().size()
              && (statistics.nearest() == null
                  || statistics.nearest().length == plan.sites().size()),
          "there are figures for more or fewer than the %s sites",
          plan.sites().size());
      checkFarthestDrop(statistics, farthest, errors);
      new SiteStatisticsCheck(statistics, groups).report(errors);
      distances.report(
          groups.values().stream().mapToLong(NearestSiteCounts.Group::drops).sum(), errors);
    }
  }

  private static double radiusOf(Map<List<Integer>, NearestSiteCounts.Group> groups) {
    return groups.values().stream().mapToDouble(NearestSiteCounts.Group::radius).max().orElse(0);
  }

  private Map<List<Integer>, NearestSiteCounts.Group> groups() {
    var groups = new HashMap<List<Integer>, NearestSiteCounts.Group>();
    idleCounters.forEach(counter -> counter.addTo(groups));
    return groups;
  }

  /// A distance on the sphere from its chord, at a fifth of the cost. Negative unless that is
  /// enough: the drop is well within the radius, and neither its site's nearest nor its farthest.
  private double estimate(double[] vectors, int place, int[] nearest, NearestSiteCounts seen) {
    if (plan.space() != Space.GEO || nearest.length != 1) {
      return -1;
    }
    double chord = sites.chord(vectors, place, nearest[0]);
    if (chord < MIN_ESTIMATED_METRES || chord > MAX_ESTIMATED_METRES) {
      return -1;
    }
    double arc = geometry.arc(chord);
    return arc < MAX_ESTIMATED_RADII * plan.radius()
            && seen.spans(nearest[0], arc * (1 - ESTIMATE_ERROR), arc * (1 + ESTIMATE_ERROR))
        ? arc
        : -1;
  }

  private double minDistance(Points places, int place, int[] candidates) {
    double least = Double.POSITIVE_INFINITY;
    for (int site : candidates) {
      least = Math.min(least, geometry.distance(places, place, plan.sites(), site));
    }
    return least;
  }

  private void checkRadius(double radius, VerificationErrors errors) {
    errors.require(
        VerificationErrors.isAtLeast(plan.radius(), radius),
        "the radius is %s, but a drop is %s from its nearest site",
        plan.radius(),
        radius);
    errors.require(
        plan.statistics() == null || VerificationErrors.isAtMostRoundedUp(plan.radius(), radius),
        "the radius is %s, but no drop is over %s from its nearest site",
        plan.radius(),
        radius);
  }

  private void checkFarthestDrop(
      Plan.SiteStatistics statistics, double farthest, VerificationErrors errors) {
    Points drop = Points.of(plan.space(), statistics.farthestDrop());
    errors.require(
        farthestDrop.unmatched().findAny().isEmpty(),
        "the farthest drop %s is not a covered drop of partition %s",
        Verifier.text(drop, 0),
        statistics.farthestPartition());
    double distance = minDistance(drop, 0, sites.new Search(geometry.vectors(drop)).nearest(0));
    errors.require(
        VerificationErrors.isAtMostRoundedUp(farthest, distance),
        "the farthest drop %s is only %s from its nearest site",
        Verifier.text(drop, 0),
        distance);
  }
}
