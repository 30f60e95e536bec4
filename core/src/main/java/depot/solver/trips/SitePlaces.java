package depot.solver.trips;

import depot.geometry.Points;
import depot.geometry.Space;
import depot.geometry.Sphere;
import depot.plan.Siting;
import depot.spatial.KdTree;
import depot.spatial.Vectors;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/// Proposes places where a site may stand, near to the weighted median of some cells.
final class SitePlaces {
  private static final int WEISZFELD_STEPS = 8;
  private static final int MAX_PROJECTIONS = 12;
  private static final int BISECTIONS = 10;

  /// All of so few allowed places are proposed. Of more, this many near the median are.
  private static final int MAX_PROPOSALS = 24;

  private static final int MAX_PLACES_EXAMINED = 2_048;

  /// A site that would stand this near to a cell's middle stands on it. A purge recognises a site
  /// on a drop, and not one that has almost converged to it.
  private static final double SNAP_RADII = 0.01;

  private final Space space;
  private final TripCosts costs;
  private final double snapChord;
  private final Points allowed;

  /// Null if sites may stand anywhere.
  private final @Nullable KdTree allowedTree;

  /// @param drops where a site may stand, if it must be at a drop
  SitePlaces(Siting siting, Points drops, TripCosts costs, double radiusChord) {
    this.space = drops.space();
    this.costs = costs;
    this.snapChord = SNAP_RADII * radiusChord;
    this.allowed = siting instanceof Siting.Among among ? among.candidates() : drops;
    this.allowedTree =
        switch (siting) {
          case Siting.Anywhere _ -> null;
          case Siting.AtDrops _ -> new KdTree(Vectors.of(drops));
          case Siting.Among among -> among.tree();
        };
  }

  static double[] vectorOf(Points place) {
    return Vectors.of(place).values();
  }

  /// The allowed place that is nearest to a cell.
  Points nearestTo(int cell) {
    return allowedTree == null
        ? located(vectorOf(costs.middles.select(cell)))
        : allowed.select(allowedTree.nearest(costs.cells.values(), costs.cells.offset(cell)));
  }

  /// Places for a site that serves these cells. The caller checks them against the tether.
  List<Points> proposals(double[] site, int[] served, KnownDrops.Tether tether) {
    double[] median = median(site, served);
    double[] pulled = projected(median, tether);
    if (allowedTree == null) {
      return List.of(
          snapped(farthestAllowed(site, median, tether)),
          snapped(farthestAllowed(site, pulled, tether)));
    }
    if (allowed.size() <= MAX_PROPOSALS) {
      return IntStream.range(0, allowed.size()).mapToObj(allowed::select).toList();
    }
    var near = new ArrayList<Integer>(List.of(allowedTree.nearest(pulled, 0)));
    allowedTree.within(pulled, 0, chord(site, pulled), MAX_PLACES_EXAMINED, near::add);
    record Ranked(Points place, double chord) {}
    return near.stream()
        .map(index -> allowed.select(index))
        .map(place -> new Ranked(place, chord(vectorOf(place), pulled)))
        .sorted(Comparator.comparingDouble(Ranked::chord))
        .limit(MAX_PROPOSALS)
        .map(Ranked::place)
        .toList();
  }

  /// Weiszfeld's iteration. It leaves out a cell on which it stands, so that it can get away; the
  /// caller takes a step only if it gains.
  private double[] median(double[] start, int[] served) {
    double[] at = start;
    for (int step = 0; step < WEISZFELD_STEPS; step++) {
      var sum = new double[at.length];
      double total = 0;
      for (int cell : served) {
        double chord = costs.chord(cell, at, 0);
        double pull = chord > space.embeddingError() ? costs.weights[cell] / chord : 0;
        total += pull;
        for (int i = 0; i < sum.length; i++) {
          sum[i] += pull * costs.cells.values()[costs.cells.offset(cell) + i];
        }
      }
      if (total == 0) {
        break;
      }
      at = between(new double[at.length], sum, 1 / total);
    }
    return at;
  }

  /// Projects on to the ball of the most strained drop, again and again.
  private double[] projected(double[] start, KnownDrops.Tether tether) {
    double[] at = start;
    for (int step = 0, worst;
        step < MAX_PROJECTIONS && (worst = tether.mostStrained(at)) >= 0;
        step++) {
      var drop = new double[at.length];
      Vectors drops = tether.drops();
      System.arraycopy(drops.values(), drops.offset(tether.held()[worst]), drop, 0, drop.length);
      at = between(drop, at, tether.chords()[worst] / chord(drop, at));
    }
    return at;
  }

  /// The allowed region is convex and holds the site, so a bisection finds where the way leaves it.
  private double[] farthestAllowed(double[] site, double[] target, KnownDrops.Tether tether) {
    if (tether.allows(target)) {
      return target;
    }
    double share = 0;
    double step = 1;
    for (int i = 0; i < BISECTIONS; i++) {
      step /= 2;
      share += tether.allows(between(site, target, share + step)) ? step : 0;
    }
    return between(site, target, share);
  }

  /// A share of the way from one vector to another, on the sphere if that is the space.
  private double[] between(double[] from, double[] to, double share) {
    var at = new double[from.length];
    for (int i = 0; i < at.length; i++) {
      at[i] = from[i] + share * (to[i] - from[i]);
    }
    double length = space == Space.GEO ? chord(at, new double[at.length]) : 0;
    for (int i = 0; length > 0 && i < at.length; i++) {
      at[i] *= Sphere.RADIUS_METRES / length;
    }
    return at;
  }

  private Points snapped(double[] vector) {
    int cell = costs.tree.nearestWithin(vector, 0, snapChord);
    return cell >= 0 ? nearestTo(cell) : located(vector);
  }

  private Points located(double[] vector) {
    return new Vectors(vector.length, vector).locate(space);
  }

  private static double chord(double[] a, double[] b) {
    return Math.sqrt(Vectors.squaredChord(a, 0, b, 0, a.length));
  }
}
