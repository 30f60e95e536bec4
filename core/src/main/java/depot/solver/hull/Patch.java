package depot.solver.hull;

import depot.spatial.Vec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;

/// One thread's private copy of the sites in a convex part of the map, and of those around it.
/// Sites near a cut stay still, so that patches can change at the same time.
final class Patch {
  private static final int SITES_PER_PATCH = 250;

  /// Sites move only if they are this many radii inside every cut. Their moves change the cells of
  /// sites up to the second distance outside it, which depend on sites up to the third.
  private static final double MOVABLE_DEPTH_RADII = 0.8;

  private static final double EVALUATED_DEPTH_RADII = -1.6;
  private static final double COPIED_DEPTH_RADII = -3.8;

  /// Twice a site's sight, and a little for its drift.
  private static final double NEIGHBOUR_RANGE_RADII = 2 * Objective.SIGHT_RADII + 0.3;

  /// The work of finding one site's neighbours, for a [depot.search.schedule.WorkClock].
  static final int OPERATIONS_PER_SITE = 2_000;

  /// The points `p` with `p · normal ≥ offset`.
  private record HalfSpace(double[] normal, double offset) {
    double depth(Frame point) {
      return point.x * normal[0] + point.y * normal[1] + point.z * normal[2] - offset;
    }

    HalfSpace opposite() {
      return new HalfSpace(Vec.scaled(normal, -1), -offset);
    }
  }

  private final List<HalfSpace> cuts;
  private final double radius;
  private final SplittableRandom random;
  private final List<Site> own = new ArrayList<>();
  private final List<Site> all = new ArrayList<>();
  private long[] byDistance = {};

  private Patch(List<Site> near, List<HalfSpace> cuts, double radius, SplittableRandom random) {
    this.cuts = cuts;
    this.radius = radius;
    this.random = random;
    for (Site original : near) {
      Site site = original.copy();
      double depth = depth(cuts, site.frame) / radius;
      site.movable = !site.fixed && depth > MOVABLE_DEPTH_RADII;
      site.evaluated = depth > EVALUATED_DEPTH_RADII;
      all.add(site);
      if (depth > 0) {
        own.add(site);
      }
    }
  }

  /// Cuts the map at random into patches with about as many sites each, the same number for every
  /// thread. Each site is owned by exactly one. Call [#findNeighbours] on a patch before using it.
  static List<Patch> split(List<Site> sites, double radius, int threads, SplittableRandom random) {
    int maxCount = Math.max(1, 3 * sites.size() / SITES_PER_PATCH);
    int count = threads * Math.ceilDiv(sites.size(), SITES_PER_PATCH * threads);
    var patches = new ArrayList<Patch>();
    split(sites, List.of(), Math.min(count, maxCount), radius, random, patches);
    return patches;
  }

  private static void split(
      List<Site> near,
      List<HalfSpace> cuts,
      int count,
      double radius,
      SplittableRandom random,
      List<Patch> patches) {
    List<Site> inside = near.stream().filter(site -> depth(cuts, site.frame) > 0).toList();
    if (count == 1 || inside.size() < 2) {
      patches.add(new Patch(near, cuts, radius, random.split()));
      return;
    }
    int below = Math.clamp(Math.round(count * random.nextDouble(0.3, 0.7)), 1, count - 1);
    HalfSpace cut = cutAcross(inside, (double) below / count, radius, random);
    for (HalfSpace side : List.of(cut, cut.opposite())) {
      var narrower = new ArrayList<>(cuts);
      narrower.add(side);
      List<Site> kept =
          near.stream().filter(s -> side.depth(s.frame) > COPIED_DEPTH_RADII * radius).toList();
      split(kept, narrower, side.equals(cut) ? count - below : below, radius, random, patches);
    }
  }

  /// Of two random directions at right angles, cuts across the one in which the sites spread more.
  private static HalfSpace cutAcross(
      List<Site> sites, double shareBelow, double radius, SplittableRandom random) {
    Frame origin = sites.get(random.nextInt(sites.size())).frame;
    double east = random.nextGaussian();
    double north = random.nextGaussian();
    double[] first = origin.direction(east, north);
    double[] second = origin.direction(-north, east);
    double[] alongFirst = sortedPositions(sites, first);
    double[] alongSecond = sortedPositions(sites, second);
    boolean firstIsWider = interquartileRange(alongFirst) > interquartileRange(alongSecond);
    double[] positions = firstIsWider ? alongFirst : alongSecond;
    var cut =
        new HalfSpace(
            firstIsWider ? first : second,
            positions[(int) (shareBelow * positions.length)] + random.nextDouble(-0.1, 0) * radius);
    // A site exactly on the cut would belong to neither side. Far from the origin, the random shift
    // may always be lost in rounding.
    while (holdsAny(cut, sites)) {
      cut = new HalfSpace(cut.normal, Math.nextDown(cut.offset));
    }
    return cut;
  }

  private static boolean holdsAny(HalfSpace cut, List<Site> sites) {
    return sites.stream().anyMatch(site -> cut.depth(site.frame) == 0);
  }

  private static double[] sortedPositions(List<Site> sites, double[] direction) {
    var axis = new HalfSpace(direction, 0);
    var positions = new double[sites.size()];
    Arrays.setAll(positions, i -> axis.depth(sites.get(i).frame));
    Arrays.sort(positions);
    return positions;
  }

  private static double interquartileRange(double[] sorted) {
    return sorted[3 * sorted.length / 4] - sorted[sorted.length / 4];
  }

  private static double depth(List<HalfSpace> cuts, Frame point) {
    double depth = Double.POSITIVE_INFINITY;
    for (HalfSpace cut : cuts) {
      depth = Math.min(depth, cut.depth(point));
    }
    return depth;
  }

  boolean contains(Frame point) {
    return depth(cuts, point) > 0;
  }

  SplittableRandom random() {
    return random;
  }

  /// The sites that this patch answers for, with those that it has removed.
  List<Site> own() {
    return own;
  }

  /// Its own sites, and its copies of others.
  List<Site> all() {
    return all;
  }

  /// Gives every evaluated site its list of neighbours.
  void findNeighbours() {
    int axis = widestAxis();
    var sorted = new ArrayList<>(all);
    sorted.sort(Comparator.comparingDouble(site -> site.frame.component(axis)));
    double range = NEIGHBOUR_RANGE_RADII * radius;
    int from = 0;
    int to = 0;
    for (Site site : sorted) {
      double position = site.frame.component(axis);
      while (sorted.get(from).frame.component(axis) < position - range) {
        from++;
      }
      while (to < sorted.size() && sorted.get(to).frame.component(axis) <= position + range) {
        to++;
      }
      if (site.evaluated) {
        findNeighbours(site, sorted, from, to);
      }
    }
  }

  private int widestAxis() {
    var spreads = new double[3];
    for (Site site : all) {
      for (int axis = 0; axis < spreads.length; axis++) {
        spreads[axis] +=
            Math.abs(site.frame.component(axis) - all.getFirst().frame.component(axis));
      }
    }
    int wider = spreads[1] > spreads[0] ? 1 : 0;
    return spreads[2] > spreads[wider] ? 2 : wider;
  }

  void findNeighbours(Site site) {
    findNeighbours(site, all, 0, all.size());
  }

  private void findNeighbours(Site site, List<Site> among, int from, int to) {
    if (byDistance.length < all.size()) {
      byDistance = new long[2 * all.size()];
    }
    double squaredRange = Vec.square(NEIGHBOUR_RANGE_RADII * radius);
    int count = 0;
    for (int i = from; i < to; i++) {
      Site other = among.get(i);
      double squared = site.frame.squaredChord(other.frame);
      if (squared < squaredRange && other != site && other.present) {
        // The bits of a float that is not negative sort as the float does.
        byDistance[count++] = (long) Float.floatToIntBits((float) squared) << 32 | i;
      }
    }
    Arrays.sort(byDistance, 0, count);
    site.neighbours = new Site[Math.min(count, VoronoiCell.MAX_NEIGHBOURS)];
    for (int i = 0; i < site.neighbours.length; i++) {
      site.neighbours[i] = among.get((int) byDistance[i]);
    }
  }

  void add(Site site) {
    own.add(site);
    all.add(site);
  }

  /// Puts a site that is new, or has moved far, into the lists of its neighbours.
  void introduce(Site site) {
    findNeighbours(site);
    for (Site other : site.neighbours) {
      if (other.evaluated && !Arrays.asList(other.neighbours).contains(site)) {
        findNeighbours(other);
      }
    }
  }
}
