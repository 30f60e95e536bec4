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

  /// Between these lengths, the arc that follows from a chord is right to [#ESTIMATE_ERROR] of
  /// itself.
  private static final double MIN_ESTIMATED_METRES = 100;

  private static final double MAX_ESTIMATED_METRES = 5e6;
  private static final double ESTIMATE_ERROR = 1e-9;

  /// No tolerance about the radius is this share of it.
  private static final double RADIUS_MARGIN = 1e-4;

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

  /// Gets a place's nearest sites, of which there are several in a tie, and its distance from them.
  /// It may be spared the places that are well within the radius.
  interface Listener {
    void measured(int place, int[] sites, double distance);
  }

  void accept(DropsInScope drops, Listener listener) {
    var pass = new Pass(drops.ordered(), listener);
    pass.measure(drops.ordered().root);
    distances.add(pass.toSite, drops.counts());
    idleCounters.add(pass.counter);
    Plan.SiteStatistics statistics = plan.statistics();
    if (statistics != null && statistics.farthestPartition() == drops.partition()) {
      farthestDrop.markSeen(drops.ordered());
    }
  }

  /// Measures some drops. A distance from a chord costs a fiftieth of the exact one, and is enough
  /// for a drop that is not close to the radius, and neither its site's nearest nor its farthest.
  private final class Pass {
    final NearestSiteCounts counter = takeCounter();
    final double[] toSite;

    private final OrderedDrops drops;
    private final Listener listener;
    private final CandidateGrid.Search search;

    Pass(OrderedDrops drops, Listener listener) {
      this.drops = drops;
      this.listener = listener;
      search = sites.new Search(drops.vectors);
      toSite = new double[drops.size()];
    }

    void measure(Block block) {
      int[] sole = sites.soleNearest(block);
      if (sole != null) {
        measure(block.from, block.to, sole);
      } else if (block.isLeaf()) {
        for (int place = block.from; place < block.to; place++) {
          measure(place, place + 1, search.nearest(place));
        }
      } else {
        for (Block half : block.halves()) {
          measure(half);
        }
      }
    }

    /// For places that have the same nearest sites.
    private void measure(int from, int to, int[] nearest) {
      for (int place = from; place < to; place++) {
        if (nearest.length == 1) {
          place = estimateWhileWithin(place, to, nearest[0]);
        }
        if (place < to) {
          add(place, nearest);
        }
      }
    }

    /// Adds places until one needs a closer look, or the listener, and returns that one.
    private int estimateWhileWithin(int from, int to, int site) {
      double low = minEstimate(site);
      double high = Math.min(maxEstimate(site), plan.radius() * (1 - RADIUS_MARGIN));
      int place = from;
      for (; place < to; place++) {
        double estimate = geometry.quickArc(sites.chord(drops.vectors, place, site));
        toSite[place] = estimate;
        if (!(estimate > low && estimate < high)) {
          break;
        }
      }
      counter.addBetween(site, drops.count(from, place), drops.weight(from, place));
      return place;
    }

    private void add(int place, int[] nearest) {
      double estimate = toSite[place];
      boolean isEnough =
          nearest.length == 1
              && estimate > Math.max(minEstimate(nearest[0]), plan.radius() * (1 + RADIUS_MARGIN))
              && estimate < maxEstimate(nearest[0]);
      double distance = isEnough ? estimate : minDistance(drops.places, place, nearest);
      toSite[place] = distance;
      listener.measured(place, nearest, distance);
      int[] serving = nearest;
      if (nearest.length > 1) {
        serving =
            drops.weights[place] == drops.counts[place] * Weights.UNIT
                ? thoseThatClaim(nearest, distance)
                : firstOf(nearest, drops.places, place, Comparator.naturalOrder());
      }
      counter.add(serving, distance, drops.counts[place], drops.weights[place]);
    }

    private double minEstimate(int site) {
      double low = counter.nearest(site) * (1 + ESTIMATE_ERROR);
      return plan.space() == Space.GEO && low < MIN_ESTIMATED_METRES ? MIN_ESTIMATED_METRES : low;
    }

    private double maxEstimate(int site) {
      double high = counter.radius(site) * (1 - ESTIMATE_ERROR);
      return plan.space() == Space.GEO && high > MAX_ESTIMATED_METRES ? MAX_ESTIMATED_METRES : high;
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
