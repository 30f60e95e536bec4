package depot.planner;

import depot.geometry.Points;
import depot.plan.Siting;
import depot.search.Problem;
import depot.solver.greedy.FarthestFirst;
import depot.solver.greedy.Recentring;
import depot.spatial.KdTree;
import depot.spatial.NearestNeighbourIndex;
import depot.spatial.Vec;
import depot.spatial.Vectors;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/// Local changes to sites, whichever search found them: adds sites where drops lie uncovered, and
/// removes those that are missed least. All other sites stay where they are.
///
/// It sees only the drops that it is given, so an audit must follow.
record SiteExchange(Problem problem, BooleanSupplier cancelled) {
  /// A drop this far from every site is worth a site from elsewhere. Removing one leaves a gap of
  /// about this size, so a nearer drop is left to the search.
  private static final double REMOTE_RADII = 1.25;

  /// One pass removes only sites whose gaps are at most this many times the smallest.
  private static final double MAX_GAP_RATIO_IN_PASS = 1.25;

  /// The distance from the worst served of some drops to its site or fixed depot.
  double radius(Points sites, Points drops) {
    var depots = new NearestNeighbourIndex(problem.withFixed(sites));
    return IntStream.range(0, drops.size())
        .parallel()
        .mapToDouble(drop -> depots.distance(drops, drop))
        .max()
        .orElse(0);
  }

  /// Those of some drops that are farther than a radius from every site and fixed depot.
  Points beyond(Points sites, Points drops, double radius) {
    Vectors depots = Vectors.of(problem.withFixed(sites));
    var tree = new KdTree(depots);
    Vectors vectors = Vectors.of(drops);
    double[] values = vectors.values();
    double limit = Vec.square(problem.space().toChord(radius));
    return drops.select(
        IntStream.range(0, drops.size())
            .parallel()
            .filter(drop -> {
              int offset = vectors.offset(drop);
              return depots.squaredChord(tree.nearEnough(values, offset, limit), values, offset)
                  > limit;
            })
            .toArray());
  }

  /// How many of the later sites stand where no earlier one did.
  int countMoved(Points earlier, Points later) {
    return beyond(earlier, later, 0).size();
  }

  /// Whether [#covering] would change these sites.
  boolean isAnyRemote(Points sites, Points drops, double radius) {
    return !beyond(sites, drops, REMOTE_RADII * radius).isEmpty();
  }

  /// The sites, and then at most `count` more, for the drops that lie beyond a radius.
  Points extended(Points sites, Points drops, int count, double radius) {
    if (count == 0) {
      return sites;
    }
    Points uncovered = beyond(sites, drops, radius);
    Points network = problem.withFixed(sites);
    Points added = FarthestFirst.traverse(uncovered, network, count, radius, cancelled);
    if (added.isEmpty()) {
      return sites;
    }
    if (problem.siting() instanceof Siting.Among among) {
      added = GreedySolution.candidatesFor(added, among);
    } else if (radius > 0) {
      // Only the drops that the new sites serve may draw them away from the edge of a new area.
      added = new Recentring(uncovered, problem.siting(), cancelled).improve(network, added);
    }
    return sites.concat(FarthestFirst.traverse(added, network, count, 0));
  }

  /// At most k sites, each where a site may stand, from any sites that a question starts from.
  ///
  /// @param areDrops which of them are drops of the cut. It matters only for sites at drops.
  Points admitted(Points given, BitSet areDrops, Points net) {
    Points placed =
        switch (problem.siting()) {
          case Siting.Anywhere _ -> given;
          case Siting.Among among -> GreedySolution.candidatesFor(given, among);
          case Siting.AtDrops _ -> {
            var nearest = new NearestNeighbourIndex(net);
            yield given
                .select(areDrops.stream().toArray())
                .concat(
                    net.select(
                        IntStream.range(0, given.size())
                            .filter(site -> !areDrops.get(site))
                            .map(site -> nearest.to(given, site))
                            .toArray()));
          }
        };
    Points distinct = FarthestFirst.traverse(placed, problem.fixed(), placed.size(), 0, cancelled);
    return reduced(distinct, net, problem.k(), Double.POSITIVE_INFINITY);
  }

  /// Moves the last `count` sites to the drops that the others leave beyond a radius. Those that
  /// are not needed there stay.
  Points withLastMoved(Points sites, int count, Points drops, double radius) {
    int kept = Math.max(1, sites.size() - count);
    Points moved = extended(DraftPlan.firstOf(sites, kept), drops, problem.k() - kept, radius);
    Points unused = sites.select(IntStream.range(kept, sites.size()).toArray());
    return moved.concat(
        FarthestFirst.traverse(unused, problem.withFixed(moved), problem.k() - moved.size(), 0));
  }

  /// At most k sites that leave none of some drops remote, if that can be done without leaving
  /// others as remote.
  ///
  /// @param net of all the drops, these included
  /// @param maxAdded the most sites that may go to new places
  Points covering(Points sites, Points drops, Points net, double radius, int maxAdded) {
    Points remote = beyond(sites, drops, REMOTE_RADII * radius);
    return reduced(
        extended(sites, remote, Math.clamp(maxAdded, 0, problem.k()), radius),
        net,
        problem.k(),
        Double.POSITIVE_INFINITY);
  }

  /// Removes sites until `count` are left. A site's *gap* is the longest distance from one of its
  /// drops to the next depot. Of the sites with small gaps, those go first that uncover least.
  ///
  /// @param maxGapRadii it stops before a gap of more than this many times the radius on the net
  Points reduced(Points sites, Points net, int count, double maxGapRadii) {
    if (sites.size() <= count) {
      return sites;
    }
    Vectors drops = Vectors.of(net);
    var gaps = new Gaps(sites, problem.fixed(), drops);
    double maxGap = Double.isInfinite(maxGapRadii) ? maxGapRadii : maxGapRadii * gaps.radius;
    for (Points left = sites; ; gaps = new Gaps(left, problem.fixed(), drops)) {
      if (cancelled.getAsBoolean()) {
        throw new CancellationException("the question was withdrawn");
      }
      BitSet removed = gaps.smallest(left.size() - count, maxGap);
      left =
          left.select(IntStream.range(0, left.size()).filter(site -> !removed.get(site)).toArray());
      if (removed.isEmpty() || left.size() == count) {
        return left;
      }
    }
  }

  /// The gap that each of at least two sites would leave, as a chord.
  private static final class Gaps {
    private final double[] gaps;

    /// For each site, the sum of the squared lengths by which its drops would exceed the radius.
    private final double[] losses;

    /// For each site, those whose gaps would grow without it, or on which its own gap depends.
    private final List<Set<Integer>> neighbours = new ArrayList<>();

    private double radius;

    Gaps(Points sites, Points fixed, Vectors drops) {
      Vectors depots = Vectors.of(sites.concat(fixed));
      var tree = new KdTree(depots);
      double[] values = drops.values();
      var nearest = new int[drops.size()];
      var next = new int[drops.size()];
      Arrays.parallelSetAll(nearest, drop -> tree.nearest(values, drops.offset(drop)));
      Arrays.parallelSetAll(
          next, drop -> tree.nearestExcept(values, drops.offset(drop), nearest[drop]));
      gaps = new double[sites.size()];
      IntStream.range(0, depots.size()).forEach(_ -> neighbours.add(new HashSet<>()));
      for (int drop = 0; drop < nearest.length; drop++) {
        int site = nearest[drop];
        int offset = drops.offset(drop);
        radius = Math.max(radius, Math.sqrt(depots.squaredChord(site, values, offset)));
        if (site < gaps.length) {
          gaps[site] =
              Math.max(gaps[site], Math.sqrt(depots.squaredChord(next[drop], values, offset)));
          if (drop == 0 || site != nearest[drop - 1] || next[drop] != next[drop - 1]) {
            neighbours.get(site).add(next[drop]);
            neighbours.get(next[drop]).add(site);
          }
        }
      }
      losses = new double[gaps.length];
      for (int drop = 0; drop < nearest.length; drop++) {
        double chord = Math.sqrt(depots.squaredChord(next[drop], values, drops.offset(drop)));
        if (nearest[drop] < losses.length && chord > radius) {
          losses[nearest[drop]] += Vec.square(chord - radius);
        }
      }
    }

    /// At most `count` sites with small gaps and low losses, of which no two are neighbours.
    BitSet smallest(int count, double maxGap) {
      double limit =
          Math.min(maxGap, MAX_GAP_RATIO_IN_PASS * Arrays.stream(gaps).min().orElseThrow());
      List<Integer> order =
          IntStream.range(0, gaps.length)
              .filter(site -> gaps[site] <= limit)
              .boxed()
              .sorted(
                  Comparator.<Integer>comparingDouble(site -> losses[site])
                      .thenComparingDouble(site -> gaps[site]))
              .toList();
      var chosen = new BitSet();
      for (int site : order) {
        if (chosen.cardinality() < count && neighbours.get(site).stream().noneMatch(chosen::get)) {
          chosen.set(site);
        }
      }
      return chosen;
    }
  }
}
