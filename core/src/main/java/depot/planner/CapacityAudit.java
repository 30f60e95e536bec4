package depot.planner;

import depot.audit.AuditResult;
import depot.audit.TripAudit;
import depot.cut.Cut;
import depot.geometry.Points;
import depot.geometry.Weights;
import depot.plan.Assignment;
import depot.plan.Certificate;
import depot.plan.PartialCover;
import depot.plan.Plan;
import depot.query.NearestDropsQuery;
import depot.query.PackedQuery;
import depot.query.TripQuery;
import depot.search.cells.Openings;
import depot.search.cells.SiteCapacities;
import depot.solver.capacity.CellAssignment;
import depot.spatial.CellBoxes;
import depot.spatial.Rounding;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/// Turns an assignment of a cut's cells into the figures that a plan publishes, and checks on that
/// cut that it has every drop and that no depot is over its capacity.
record CapacityAudit(CapacityCells on, CellAssignment assigned) {
  /// A query looks strictly within its distance, whose square must be positive.
  private static final double MIN_WITHIN = 1e-150;

  /// With no certificate yet.
  SiteEvaluation run() {
    Points sites = assigned.sites();
    double[] exact = sites.coordinates().clone();
    Map<Integer, double[]> under = dropsUnderSites();
    under.forEach(
        (site, drop) -> System.arraycopy(drop, 0, exact, sites.offset(site), drop.length));
    CellAssignment joined = assigned.joined();
    var moved =
        new CellAssignment(
            joined.cells(), new Points(sites.space(), exact), joined.chord(), joined.rows());
    return new CapacityAudit(on, moved).evaluation(under.keySet());
  }

  /// The drop on which the search has put a site, give or take rounding. Another depot may serve
  /// it, but the site shows it, and the plan must say so for a purge and for later plans.
  private Map<Integer, double[]> dropsUnderSites() {
    var under = new HashMap<Integer, double[]>();
    if (on.places().isAnywhere()) {
      double rounding = Math.max(MIN_WITHIN, on.context().space().embeddingError());
      on.cut().ask(new NearestDropsQuery(assigned.sites(), rounding)).findings().stream()
          .filter(found -> found.site() >= on.context().fixed().size())
          // The nearest drop has the greatest figure, and so comes last.
          .sorted(Comparator.comparingDouble(AuditResult.Finding::distance))
          .forEachOrdered(found -> under.put(found.site(), found.drop()));
    }
    return under;
  }

  private SiteEvaluation evaluation(Set<Integer> onDrops) {
    Cut cut = on.cut();
    Assignment assignment = published();
    CellBoxes cells = assigned.cells();
    TripAudit.Result trips =
        cut.ask(PackedQuery.of(new TripQuery(tripAudit(assignment)), cut.drops()));
    int[] starts = assignment.boxStarts();
    require(trips.boxes().length == starts.length - 1, "a box is empty");
    var drops = new long[assigned.sites().size()];
    var weights = new long[drops.length];
    for (int box = 0; box + 1 < starts.length; box++) {
      long all = cells.weights()[assigned.rows().get(starts[box]).cell()];
      long before = 0;
      for (int row = starts[box]; row < starts[box + 1]; row++) {
        long after = before + assignment.weights()[row];
        drops[assignment.sites()[row]] +=
            dropsIn(after, all, trips.drops()[box]) - dropsIn(before, all, trips.drops()[box]);
        weights[assignment.sites()[row]] += assignment.weights()[row];
        before = after;
      }
      require(before <= all, "a box gives more than it holds");
    }
    requireWithinCapacities(weights);
    long unserved = cells.totalWeight() - Arrays.stream(weights).sum();
    long unservedDrops = cut.inArea().drops() - Arrays.stream(drops).sum();
    require(
        unserved <= on.allowance().uncovered() && (unserved > 0) == (unservedDrops > 0),
        "drops have no depot");
    Plan.SiteStatistics statistics = statistics(trips.trips(), drops, weights, onDrops);
    var evaluation =
        new SiteEvaluation(
            cut.coverage(),
            cut.inArea(),
            assigned.sites(),
            Rounding.radiusUp(trips.trips().radius()),
            Certificate.none(cells.space()),
            List.of(statistics, assignment, on.limits().outcome()),
            0,
            List.of());
    return on.context().model().cover().isEmpty()
        ? evaluation
        : evaluation.withDetails(
            new PartialCover.Outcome(
                false,
                new PartialCover.Beyond(unservedDrops, Weights.decimal(unserved), List.of())));
  }

  private Assignment published() {
    int[] cells = assigned.rows().stream().mapToInt(CellAssignment.Row::cell).toArray();
    return new Assignment(
        assigned.cells().lows().select(cells),
        assigned.cells().highs().select(cells),
        assigned.rows().stream().mapToInt(CellAssignment.Row::site).toArray(),
        assigned.rows().stream().mapToLong(CellAssignment.Row::weight).toArray());
  }

  private TripAudit tripAudit(Assignment assignment) {
    CellBoxes boxes =
        CellBoxes.between(assignment.boxLows(), assignment.boxHighs()).roundedOutwards();
    return new TripAudit(
        assigned.sites(),
        new Points(boxes.space(), boxes.corners()),
        assignment.boxStarts(),
        assignment.sites());
  }

  /// A box's drops go to its sites in proportion to their weights.
  private static long dropsIn(long part, long whole, long drops) {
    return part == 0
        ? 0
        : part == whole
            ? drops
            : BigInteger.valueOf(drops)
                .multiply(BigInteger.valueOf(part))
                .divide(BigInteger.valueOf(whole))
                .longValue();
  }

  private void requireWithinCapacities(long[] weights) {
    SiteCapacities capacities = on.limits().capacities();
    var openings = new Openings(on.context().question().siting(), capacities);
    for (int site = 0; site < weights.length; site++) {
      if (site < capacities.fixed().length) {
        require(weights[site] <= capacities.fixed()[site], "a fixed depot is over its capacity");
      } else {
        long weight = weights[site];
        Optional<Openings.Opening> opening =
            openings.at(assigned.sites().select(site)).filter(it -> weight <= it.capacity());
        require(opening.isPresent(), "a site is over its capacity, or its candidate is taken");
        opening.ifPresent(openings::take);
      }
    }
  }

  private static Plan.SiteStatistics statistics(
      AuditResult trips, long[] drops, long[] weights, Set<Integer> onDrops) {
    var radii = new double[drops.length];
    var nearest = new double[drops.length];
    for (AuditResult.Finding finding : trips.findings()) {
      radii[finding.site()] = Rounding.radiusUp(finding.distance());
      nearest[finding.site()] = finding.nearest();
    }
    onDrops.forEach(site -> nearest[site] = 0);
    require(
        trips.findings().size() == Arrays.stream(weights).filter(weight -> weight > 0).count(),
        "a site's trips were not measured");
    AuditResult.Finding farthest = trips.farthest().orElseThrow();
    return new Plan.SiteStatistics(
        farthest.drop(), farthest.partition(), drops, radii, nearest, null, weights);
  }

  private static void require(boolean holds, String otherwise) {
    if (!holds) {
      throw new IllegalStateException("in the audit of an assignment, " + otherwise);
    }
  }
}
