package depot.solver;

import static java.util.Objects.requireNonNull;

import depot.geometry.Points;
import depot.geometry.Space;
import depot.geometry.Sphere;
import depot.search.Auditor;
import depot.search.Auditor.AuditFindings;
import depot.search.NetSource.Coreset;
import depot.search.Problem;
import depot.search.Solution;
import depot.search.schedule.Scheduler;
import depot.search.workingset.WorkingSet;
import depot.spatial.KdTree;
import depot.spatial.NearestNeighbourIndex;
import depot.spatial.Vectors;
import depot.spatial.ZOrder;
import java.util.Arrays;
import java.util.BitSet;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/// The sites near some badly served drops, as a problem of their own. All other sites are *held*,
/// and those round it count as its fixed depots.
///
/// @param problem for as many sites as are free
/// @param radius the one that is to be reached
public record Neighbourhood(Problem problem, Points free, Points held, double radius) {
  /// A drop frees this many of its nearest sites, and so many more for each radius by which it lies
  /// beyond the radius, up to a limit.
  private static final int MIN_SITES_PER_DROP = 16;

  private static final int SITES_PER_EXCESS_RADIUS = 800;
  private static final int MAX_SITES_PER_DROP = 200;

  /// No drop farther than this from the free sites depends on them.
  private static final double REACH_RADII = 1.5;

  /// A depot farther than this from them serves none of the nearer drops.
  private static final double RING_RADII = 4;

  /// A search ends at this multiple of the radius.
  private static final double REACHED_GROWTH = 1.003;

  /// A lower threshold would find drops at every site of the map.
  private static final double MIN_AUDITED_RADII = 0.95;

  /// Consecutive points of a net lie near each other, and are tested so many at a time.
  private static final int POINTS_PER_RUN = 64;

  /// @param beyond drops that are farther than the radius from their sites
  /// @param isHeld holds for the sites that may not move in any case
  public static Neighbourhood of(
      Problem whole, Points sites, Points beyond, double radius, IntPredicate isHeld) {
    var nearest = new NearestNeighbourIndex(whole.withFixed(sites));
    Vectors vectors = Vectors.of(sites);
    var tree = new KdTree(vectors);
    Vectors drops = Vectors.of(beyond);
    var wanted = new int[sites.size()];
    for (int drop = 0; drop < beyond.size(); drop++) {
      double excess = nearest.distance(beyond, drop) / radius - 1;
      int site = tree.nearest(drops.values(), drops.offset(drop));
      wanted[site] =
          (int)
              Math.clamp(
                  MIN_SITES_PER_DROP + SITES_PER_EXCESS_RADIUS * excess,
                  wanted[site],
                  MAX_SITES_PER_DROP);
    }
    var free = new BitSet();
    for (int site = 0; site < wanted.length; site++) {
      var own = new BitSet();
      for (int count = 0; count < Math.min(wanted[site], sites.size()); count++) {
        own.set(tree.nearestAmong(vectors.values(), vectors.offset(site), it -> !own.get(it)));
      }
      free.or(own);
    }
    Points moving = sites.select(free.stream().filter(isHeld.negate()).toArray());
    Points held =
        sites.select(
            IntStream.range(0, sites.size())
                .filter(site -> !free.get(site) || isHeld.test(site))
                .toArray());
    Points ring = within(whole.withFixed(held), moving.concat(beyond), RING_RADII * radius);
    return new Neighbourhood(
        new Problem(whole.space(), Math.max(1, moving.size()), whole.siting(), ring),
        moving,
        held,
        radius);
  }

  /// The distance from the free sites within which drops matter.
  double reach() {
    return REACH_RADII * radius;
  }

  /// Those of some drops that matter.
  public Points select(Points drops) {
    return within(drops, free, reach());
  }

  /// Searches for the free sites as for any others, until they reach the radius.
  ///
  /// @param net of the drops that matter
  /// @param required more of those
  public Solution search(Coreset net, Points required, Auditor auditor, Scheduler span) {
    var start =
        new Solution(free, auditorOf(net.points().concat(required)).audit(free, radius).radius());
    var best = new AtomicReference<>(start);
    // The place may be newer than the net.
    Coreset some =
        net.points().isEmpty()
            ? new Coreset(required.select(ZOrder.of(required)), net.error())
            : net;
    try (var workingSet = new WorkingSet(problem.space(), (_, budget) -> thinned(some, budget))) {
      workingSet.add(required);
      var _ =
          RadiusSearch.improve(
              problem,
              start,
              true,
              workingSet,
              auditor,
              span.until(() -> requireNonNull(best.get()).radius() <= REACHED_GROWTH * radius),
              best::set);
    }
    return requireNonNull(best.get());
  }

  private static Coreset thinned(Coreset net, int budget) {
    int size = net.points().size();
    int stride = Math.max(1, Math.ceilDiv(size, budget));
    return new Coreset(
        net.points().select(IntStream.iterate(0, at -> at < size, at -> at + stride).toArray()),
        stride * net.error());
  }

  /// Measures free sites against the drops that matter, and no others.
  ///
  /// @param whole adds every other depot to them
  public Auditor auditorOf(Auditor whole) {
    return new Auditor() {
      @Override
      public AuditFindings audit(Points sites, double threshold) {
        double least = Math.max(threshold, MIN_AUDITED_RADII * radius);
        return auditorOf(select(whole.audit(sites, least).violators())).audit(sites, least);
      }

      @Override
      public Points nearest(Points points, double within) {
        return whole.nearest(points, within);
      }
    };
  }

  /// Measures them as if these were all the drops.
  public Auditor auditorOf(Points drops) {
    return (sites, threshold) -> {
      var depots = new NearestNeighbourIndex(problem.withFixed(sites));
      double[] distances =
          IntStream.range(0, drops.size()).mapToDouble(it -> depots.distance(drops, it)).toArray();
      return new AuditFindings(
          Arrays.stream(distances).reduce(threshold, Math::max),
          drops.select(
              IntStream.range(0, distances.length)
                  .filter(it -> distances[it] > threshold)
                  .toArray()));
    };
  }

  /// Those of some points that are within a distance of a centre.
  public static Points within(Points points, Points centres, double distance) {
    return points.select(indicesWithin(points, centres, distance));
  }

  static int[] indicesWithin(Points points, Points centres, double distance) {
    var index = new NearestNeighbourIndex(centres);
    return IntStream.range(0, Math.ceilDiv(points.size(), POINTS_PER_RUN))
        .parallel()
        .flatMap(run -> {
          int from = run * POINTS_PER_RUN;
          int to = Math.min(points.size(), from + POINTS_PER_RUN);
          return index.distance(points, from) > distance + extent(points, from, to)
              ? IntStream.empty()
              : IntStream.range(from, to).filter(it -> index.distance(points, it) <= distance);
        })
        .toArray();
  }

  /// No less than the distance from the first of some points to any other.
  private static double extent(Points points, int from, int to) {
    double sum = 0;
    for (int axis = 0; axis < points.space().axes(); axis++) {
      double most = 0;
      for (int point = from; point < to; point++) {
        most =
            Math.max(
                most, Math.abs(points.coordinate(point, axis) - points.coordinate(from, axis)));
      }
      sum += most;
    }
    return points.space() == Space.GEO ? sum * Sphere.METRES_PER_DEGREE : sum;
  }
}
