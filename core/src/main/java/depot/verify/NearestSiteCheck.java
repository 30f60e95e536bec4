package depot.verify;

import depot.geometry.Points;
import depot.plan.Plan;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/// Finds each drop's nearest site, and checks the radius and the plan's statistics against that.
final class NearestSiteCheck implements RuleCheck {
  /// A planner chooses the nearest site by chords of its own, so sites tie when their chords are
  /// within the errors of both programs: on the Earth, a tenth of a micrometre.
  private static final int TIE_TOLERANCE_CHORD_ERRORS = 5;

  private final Plan plan;
  private final ReferenceGeometry geometry;
  private final VantagePointTree sites;
  private final ClaimedDrops farthestDrop;
  private final DistancesCheck distances;

  /// A pool of counters, which grows to one for each concurrent caller.
  private final Queue<NearestSiteCounts> idleCounters = new ConcurrentLinkedQueue<>();

  NearestSiteCheck(Plan plan) {
    this.plan = plan;
    geometry = new ReferenceGeometry(plan.space());
    sites =
        new VantagePointTree(
            geometry.vectors(plan.sites()), TIE_TOLERANCE_CHORD_ERRORS * geometry.chordError());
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
    VantagePointTree.Search search = sites.new Search(drops.vectors());
    var toSite = new double[places.size()];
    for (int place = 0; place < places.size(); place++) {
      int[] nearest = search.nearest(place, -1);
      toSite[place] = minDistance(places, place, nearest);
      listener.measured(place, nearest, toSite[place]);
      counter.add(nearest, toSite[place], counts[place], drops.weights()[place]);
    }
    distances.add(toSite, counts);
    idleCounters.add(counter);
    Plan.SiteStatistics statistics = plan.statistics();
    if (statistics != null && statistics.farthestPartition() == drops.partition()) {
      farthestDrop.markSeen(places);
    }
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
    double distance = minDistance(drop, 0, sites.new Search(geometry.vectors(drop)).nearest(0, -1));
    errors.require(
        VerificationErrors.isAtMostRoundedUp(farthest, distance),
        "the farthest drop %s is only %s from its nearest site",
        Verifier.text(drop, 0),
        distance);
  }
}
