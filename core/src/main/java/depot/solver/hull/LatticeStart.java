package depot.solver.hull;

import depot.search.schedule.ParallelLoop;
import depot.spatial.KdTree;
import depot.spatial.LongMap;
import depot.spatial.Vec;
import depot.spatial.Vectors;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/// The sites from which annealing starts: a hexagonal lattice, which is the thinnest cover of the
/// plane, wherever the region is mostly solid, and greedy sites for the rest. On the sphere the
/// lattice is laid in Lambert's equal-area projection about the middle of the region.
final class LatticeStart {
  private static final double COUNT_TOLERANCE = 0.008;
  private static final int MAX_ATTEMPTS = 6;

  /// The count falls with the radius to about this power, until two attempts have measured it.
  private static final double COUNT_EXPONENT = 1.7;

  /// A lattice point becomes a site if this many of the probes around it are in the region.
  private static final int MIN_PROBES_INSIDE = 7;

  private static final int PROBES = 12;

  /// Greedy sites are added at samples that are farther from every site than each of these in turn.
  private static final double[] GAP_RADII = {2, 1.85, 1.7, 1.6, 1.5, 1.4};

  /// A prime, by which the samples are visited in a scattered order.
  private static final long STRIDE = 7_919;

  private static final int OPERATIONS_PER_SAMPLE = 200;

  /// Sites, and the radius that they were laid for.
  record Start(List<Frame> sites, double radius) {}

  private final HullRegion region;
  private final List<Frame> fixed;
  private final Vectors samples;
  private final KdTree sampleTree;
  private final Frame middle;
  private final double curvature;
  private final double cosine;
  private final double sine;

  /// The samples in the lattice's projection, as packed pairs.
  private final double[] projected;

  private LatticeStart(HullRegion region, List<Frame> fixed, double angle) {
    this.region = region;
    this.fixed = fixed;
    this.samples = region.samples();
    this.sampleTree = new KdTree(samples);
    this.curvature = region.surface().curvature();
    this.cosine = StrictMath.cos(angle);
    this.sine = StrictMath.sin(angle);
    // The sample nearest to the median, which outliers do not move.
    var median = new double[3];
    Arrays.setAll(median, this::medianOfSamples);
    middle = region.surface().frameAt(Vec.at(samples, sampleTree.nearest(median, 0)));
    projected = new double[2 * samples.size()];
    double[] values = samples.values();
    for (int i = 0; i < samples.size(); i++) {
      double squared = middle.squaredChord(values[3 * i], values[3 * i + 1], values[3 * i + 2]);
      double east = middle.east(values[3 * i], values[3 * i + 1]);
      double north = middle.north(values[3 * i], values[3 * i + 1], values[3 * i + 2]);
      double stretch = Math.sqrt(squared / (east * east + north * north + Double.MIN_NORMAL));
      projected[2 * i] = stretch * (cosine * east + sine * north);
      projected[2 * i + 1] = stretch * (cosine * north - sine * east);
    }
  }

  /// Finds the radius at which the start has nearly `count` sites.
  static Start of(
      HullRegion region, List<Frame> fixed, double count, double guess, ParallelLoop loop) {
    var lattice = new LatticeStart(region, fixed, loop.random().nextDouble(Math.PI));
    var start = new Start(lattice.sitesFor(guess), guess);
    double exponent = COUNT_EXPONENT * (count + fixed.size()) / count;
    for (int attempt = 1; attempt < MAX_ATTEMPTS; attempt++) {
      loop.abortIfOver();
      loop.countWork((long) OPERATIONS_PER_SAMPLE * region.samples().size());
      double excess = Math.max(1, start.sites().size()) / count;
      if (Math.abs(excess - 1) < COUNT_TOLERANCE) {
        break;
      }
      double growth = Math.clamp(StrictMath.pow(excess, 1 / exponent), 2.0 / 3, 1.5);
      var next = new Start(lattice.sitesFor(start.radius() * growth), start.radius() * growth);
      double fall = Math.max(1.0, start.sites().size()) / Math.max(1, next.sites().size());
      exponent =
          Math.clamp(StrictMath.log(fall) / StrictMath.log(growth), exponent / 2, 2 * exponent);
      start = next;
    }
    return start;
  }

  private double medianOfSamples(int axis) {
    int step = 1 + samples.size() / 1_000;
    var values = new double[Math.ceilDiv(samples.size(), step)];
    Arrays.setAll(values, i -> samples.values()[3 * i * step + axis]);
    Arrays.sort(values);
    return values[values.length / 2];
  }

  private List<Frame> sitesFor(double radius) {
    var squaredGaps = new double[samples.size()];
    Arrays.fill(squaredGaps, Double.POSITIVE_INFINITY);
    fixed.forEach(depot -> lowerGaps(squaredGaps, depot, radius));
    KdTree depots = fixed.isEmpty() ? null : new KdTree(Surface.vectorsOf(fixed));
    var sites = new ArrayList<Frame>();
    for (Frame point : latticePoints(radius)) {
      boolean served =
          depots != null
              && point.squaredChord(fixed.get(depots.nearest(point.vector(), 0))) < radius * radius;
      if (!served && isMostlyInside(point, radius)) {
        sites.add(point);
        lowerGaps(squaredGaps, point, radius);
      }
    }
    long stride = samples.size() % STRIDE == 0 ? 1 : STRIDE;
    for (double gap : GAP_RADII) {
      for (int i = 0; i < samples.size(); i++) {
        int sample = (int) (i * stride % samples.size());
        if (squaredGaps[sample] > Vec.square(gap * radius)) {
          sites.add(region.surface().frameAt(Vec.at(samples, sample)));
          lowerGaps(squaredGaps, sites.getLast(), radius);
        }
      }
    }
    return sites;
  }

  private void lowerGaps(double[] squaredGaps, Frame site, double radius) {
    double[] at = site.vector();
    sampleTree.within(
        at,
        0,
        GAP_RADII[0] * radius,
        i -> squaredGaps[i] = Math.min(squaredGaps[i], samples.squaredChord(i, at, 0)));
  }

  /// The lattice points that have a sample near them.
  private List<Frame> latticePoints(double radius) {
    record Index(long column, long row) {}
    double rowHeight = 1.5 * radius;
    double spacing = Math.sqrt(3) * radius;
    var indexes = new LongMap<Index>();
    for (int at = 0; at < projected.length; at += 2) {
      long row = Math.round(projected[at + 1] / rowHeight);
      long column = Math.round(projected[at] / spacing - row / 2.0);
      indexes.computeIfAbsent((row << Integer.SIZE) + column, _ -> new Index(column, row));
    }
    var points = new ArrayList<Frame>();
    for (Index index : indexes.values()) {
      double along = (index.column() + index.row() / 2.0) * spacing;
      double across = index.row() * rowHeight;
      double squared = along * along + across * across;
      double height = 1 - squared * curvature * curvature / 2;
      if (height > -1) {
        double[] direction =
            middle.direction(cosine * along - sine * across, sine * along + cosine * across);
        double[] foot = Vec.scaled(middle.vector(), height);
        double fromFoot = Math.sqrt(squared * (1 + height) / 2);
        points.add(region.surface().frameAt(Vec.plus(foot, fromFoot, direction)));
      }
    }
    return points;
  }

  /// The probes lie alternately at the corners of the point's hexagon, and halfway to its sides.
  private boolean isMostlyInside(Frame point, double radius) {
    var grid = new double[3];
    double stepCosine = Math.sqrt(3) / 2;
    double east = cosine;
    double north = sine;
    int inside = 0;
    for (int probe = 0; probe < PROBES; probe++) {
      double length = probe % 2 == 0 ? radius / 2 : radius;
      point.toGrid(length * east, length * north, grid);
      inside += region.contains(grid[0], grid[1]) ? 1 : 0;
      double turned = stepCosine * east - 0.5 * north;
      north = stepCosine * north + 0.5 * east;
      east = turned;
    }
    return inside >= MIN_PROBES_INSIDE;
  }
}
