package depot.cli.plans;

import depot.geometry.Points;
import depot.plan.Plan;
import depot.spatial.KdTree;
import depot.spatial.Vectors;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;

/// What became of one depot between two plans.
///
/// @param before its index among the first plan's sites, or -1 if it opened
/// @param after the same for the second, or -1 if it closed
/// @param distance between the two, in a straight line
record SiteChange(Kind kind, int before, int after, double distance) {
  enum Kind {
    MOVED,
    OPENED,
    CLOSED,
    STAYED;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /// Bounds the work where sites are much denser than the radius.
  private static final int MAX_PAIRS = 10_000_000;

  /// A depot has stayed unless it is farther than this from where it was.
  static double threshold(Plan first, Plan second) {
    return reach(first, second) / 10;
  }

  /// Pairs the sites by distance, the closest first, as the map does: plans that were made afresh
  /// use the same ids for unrelated sites. The result is by kind, with the farthest moves first.
  static List<SiteChange> between(Plan first, Plan second) {
    var changes = new ArrayList<SiteChange>();
    var pairedBefore = new BitSet();
    var pairedAfter = new BitSet();
    for (SiteChange pair : nearPairs(first, second)) {
      if (!pairedBefore.get(pair.before) && !pairedAfter.get(pair.after)) {
        pairedBefore.set(pair.before);
        pairedAfter.set(pair.after);
        changes.add(pair);
      }
    }
    pairedAfter.flip(0, second.sites().size());
    pairedAfter.stream().forEach(site -> changes.add(new SiteChange(Kind.OPENED, -1, site, 0)));
    pairedBefore.flip(0, first.sites().size());
    pairedBefore.stream().forEach(site -> changes.add(new SiteChange(Kind.CLOSED, site, -1, 0)));
    changes.sort(Comparator.comparing(SiteChange::kind).thenComparingDouble(it -> -it.distance));
    return changes;
  }

  private static double reach(Plan first, Plan second) {
    return Math.min(first.straightRadius(), second.straightRadius());
  }

  private static List<SiteChange> nearPairs(Plan first, Plan second) {
    Points sites = second.sites();
    var tree = new KdTree(Vectors.of(first.sites()));
    Vectors vectors = Vectors.of(sites);
    double reach = reach(first, second);
    double threshold = threshold(first, second);
    var pairs = new ArrayList<SiteChange>();
    for (int site = 0; site < sites.size(); site++) {
      int at = vectors.offset(site);
      IntStream.Builder near = IntStream.builder().add(tree.nearest(vectors.values(), at));
      tree.within(
          vectors.values(), at, sites.space().toChord(reach), MAX_PAIRS / sites.size(), near);
      for (int old : near.build().toArray()) {
        double distance = sites.distance(site, first.sites(), old);
        if (distance <= reach) {
          pairs.add(
              new SiteChange(distance > threshold ? Kind.MOVED : Kind.STAYED, old, site, distance));
        }
      }
    }
    // Depots may share a place, and are then known by their ids.
    pairs.sort(
        Comparator.comparingDouble(SiteChange::distance)
            .thenComparing(
                it -> first.labels().get(it.before).id() != second.labels().get(it.after).id()));
    return pairs;
  }
}
