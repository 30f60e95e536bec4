package depot.roadsearch;

import static depot.geometry.RoadGraph.UNREACHABLE;

import depot.roads.Hierarchy;
import depot.roads.MinHeap;
import depot.search.IntList;
import java.util.Arrays;
import java.util.List;

/// Adds sites by farthest-first traversal. Each round works on a sample of an audit's outliers,
/// whose times it keeps exactly.
record GreedySites(RoadContext context) {
  private static final int MIN_SAMPLE = 1_000;
  private static final int SAMPLE_PER_SITE = 16;

  /// Adds sites until they reach a radius or number `maxSites`, and returns their audit.
  ///
  /// @param start with the outliers beyond that radius, or some of the worst
  /// @param radius no less than any client's least time
  RoadAudit extend(RoadAudit start, int radius, int maxSites) {
    RoadAudit audit = start;
    while (audit.radius() > radius && audit.sites().length < maxSites) {
      audit = context.audit(round(audit, radius, maxSites), radius);
    }
    return audit;
  }

  private int[] round(RoadAudit audit, int radius, int maxSites) {
    int room = maxSites - audit.sites().length;
    List<RoadAudit.Outlier> sample = audit.sample(Math.max(MIN_SAMPLE, SAMPLE_PER_SITE * room));
    TripEnds rows = context.problem().newRows();
    var millis = new int[sample.size()];
    var farthest = new MinHeap();
    for (int row = 0; row < millis.length; row++) {
      rows.add(sample.get(row).client());
      millis[row] = sample.get(row).millis();
      farthest.add(-millis[row], row);
    }
    context.buckets().fill(rows, context.loop());
    Hierarchy hierarchy = context.problem().hierarchy();
    var search = new UpwardSearch(hierarchy.forward());
    int[] core = Arrays.stream(audit.coreLabels()).mapToInt(DriveTimes::millis).toArray();
    var sites = new IntList();
    Arrays.stream(audit.sites()).forEach(sites::add);
    // Once sites are about as dense as the sample, it no longer shows where the next is needed.
    // Some sites wait for a new audit, which finds what this sample missed.
    int limit =
        sites.size()
            + Math.min(room - (room > 32 + maxSites / 4 ? maxSites / 8 : 0), 1 + sample.size() / 3);
    while (sites.size() < limit && !farthest.isEmpty()) {
      long entry = farthest.poll();
      int row = MinHeap.item(entry);
      if (millis[row] > radius && millis[row] < -MinHeap.key(entry)) {
        farthest.add(-millis[row], row);
      } else if (millis[row] > radius) {
        int site = context.problem().nearestAllowed(rows.get(row).id);
        sites.add(site);
        // For a given radius it matters only whether a row is covered, and not which is farthest.
        int horizon =
            context.goal() instanceof RoadGoal.FewestSites
                ? radius
                : Math.min(millis[row], UNREACHABLE - 1);
        int[] space =
            search.soonerThan(
                hierarchy.nodes()[site], context.problem().siteLegMillis(site), horizon, core);
        for (int at = 0; at < space.length; at += 2) {
          if (space[at] < core.length) {
            core[space[at]] = Math.min(core[space[at]], space[at + 1]);
          }
        }
        context
            .buckets()
            .meet(space, horizon, (met, time) -> millis[met] = Math.min(millis[met], time));
        context.loop().countWork(100L * space.length);
        context.loop().abortIfOver();
      }
    }
    return sites.toArray();
  }
}
