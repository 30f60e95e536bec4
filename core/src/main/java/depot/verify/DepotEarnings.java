package depot.verify;

import static depot.verify.ReferenceGeometry.EARTH_RADIUS_METRES;
import static depot.verify.ReferenceGeometry.STRIDE;

import depot.geometry.Points;
import depot.geometry.Space;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Optional;
import java.util.concurrent.ForkJoinTask;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/// Bounds what a depot could *earn* from priced boxes: the sum over their drops of weight × max(0,
/// price − distance). docs/guide/cost.md proves each step. It works on the caller's fork-join pool.
final class DepotEarnings {
  private static final int MIN_PAYERS_TO_FORK = 1_000;

  /// Up to here the series misses under 1e-15 of an arc.
  private static final double MAX_SERIES_SQUARED_SINE = 2e-3;

  /// A patch is not split once it is known to this share of the limit.
  private static final double FINEST_SHARE = 1e-10;

  /// The drops of one box.
  ///
  /// @param spread the root mean square of their chords to their centroid
  /// @param reach at least the greatest of those
  record Payer(
      double x, double y, double z, double weight, double price, double spread, double reach) {
    double squaredChord(double[] vectors, int at) {
      double dx = x - vectors[at];
      double dy = y - vectors[at + 1];
      double dz = z - vectors[at + 2];
      return dx * dx + dy * dy + dz * dz;
    }

    /// The mean of max(0, margin + X) is convex in the margin, if X has mean 0 and is within the
    /// reach. It is 0 at −reach, the margin at +reach, and at most half the spread at 0.
    double pays(double margin) {
      if (margin <= -reach || margin >= reach) {
        return margin > 0 ? weight * margin : 0;
      }
      double blend = Math.abs(margin) / reach;
      return weight * ((1 - blend) * spread / 2 + (margin > 0 ? margin : 0));
    }
  }

  private final ReferenceGeometry geometry;
  private final boolean isSphere;
  private final Payer[] payers;

  /// A depot serves no drop at a longer chord, and so earns nothing from it.
  private final double longestChord;

  DepotEarnings(ReferenceGeometry geometry, Payer[] payers, double longestTrip) {
    this.longestChord = geometry.chord(longestTrip) * (1 + 1e-9) + 2 * geometry.chordError();
    this.geometry = geometry;
    this.isSphere = geometry.space() == Space.GEO;
    this.payers = payers;
  }

  /// What all the boxes pay at their prices.
  double revenue() {
    return Arrays.stream(payers).mapToDouble(payer -> payer.weight * payer.price).sum();
  }

  /// The most that some weight of them pays.
  double dearest(double weight) {
    double paid = 0;
    double left = weight;
    Payer[] byPrice = weight > 0 ? payers.clone() : new Payer[0];
    Arrays.sort(byPrice, Comparator.comparingDouble(payer -> -payer.price));
    for (Payer payer : byPrice) {
      paid += Math.min(left, payer.weight) * payer.price;
      left = Math.max(0, left - payer.weight);
    }
    return paid;
  }

  /// At least what a depot at each of some places earns.
  double[] at(Points places) {
    var ranges = new double[6 * payers.length];
    for (int box = 0; box < payers.length; box++) {
      Payer payer = payers[box];
      double[] centroid = {payer.x, payer.y, payer.z};
      double range = range(payer) * (1 + 1e-9);
      for (int axis = 0; axis < 3; axis++) {
        ranges[6 * box + axis] = Math.nextDown(centroid[axis] - range);
        ranges[6 * box + 3 + axis] = Math.nextUp(centroid[axis] + range);
      }
    }
    var inRange = new RangeTree(ranges, 3);
    double[] vectors = geometry.vectors(places);
    return IntStream.range(0, places.size())
        .parallel()
        .mapToDouble(place -> {
          var earned = new double[1];
          var _ =
              inRange.find(
                  vectors,
                  STRIDE * place,
                  box -> {
                    Payer payer = payers[box];
                    double chord = Math.sqrt(payer.squaredChord(vectors, STRIDE * place));
                    earned[0] += paysAt(payer, chord);
                    return false;
                  });
          return earned[0];
        })
        .toArray();
  }

  /// A payer pays nothing to a depot beyond this chord from its centroid.
  private double range(Payer payer) {
    return (payer.price < longestChord ? payer.price : longestChord) + payer.reach;
  }

  private double paysAt(Payer payer, double chord) {
    return chord > range(payer) ? 0 : payer.pays(payer.price - chord - detour(chord - payer.reach));
  }

  /// At most what an arc has beyond its chord, if that is no shorter than this. For a short one, it
  /// is the start of the series of the arcsine.
  private double detour(double chord) {
    if (!isSphere || chord <= 0) {
      return 0;
    }
    double t = chord * chord * (0.25 / (EARTH_RADIUS_METRES * EARTH_RADIUS_METRES));
    if (t > MAX_SERIES_SQUARED_SINE) {
      return geometry.arc(Math.min(chord, 2 * EARTH_RADIUS_METRES)) - chord;
    }
    return chord * t * (1.0 / 6 + t * (3.0 / 40 + t * (5.0 / 112 + t * (35.0 / 1_152))));
  }

  /// A place where a depot may earn more than a limit. Empty if there is none in all the space.
  Optional<double[]> placeEarningOver(double limit) {
    var found = new AtomicReference<double @Nullable []>();
    if (isSphere) {
      search(new Patch(-90, 90, -180, 180), payers, limit, found);
    } else if (payers.length > 0) {
      // From outside the centroids' bounding box, a step towards it shortens every chord.
      var xs = Arrays.stream(payers).mapToDouble(Payer::x).summaryStatistics();
      var ys = Arrays.stream(payers).mapToDouble(Payer::y).summaryStatistics();
      search(new Patch(xs.getMin(), xs.getMax(), ys.getMin(), ys.getMax()), payers, limit, found);
    }
    return Optional.ofNullable(found.get());
  }

  /// The points with a first coordinate from `a` to `b`, and a second from `c` to `d`.
  private record Patch(double a, double b, double c, double d) {}

  /// Within a radius of the patch's middle, a payer's chord is at least its tangent, and what it
  /// pays is at most linear between the two ends of that.
  private void search(
      Patch patch, Payer[] inherited, double limit, AtomicReference<double @Nullable []> found) {
    if (found.get() != null) {
      return;
    }
    double[] middle = {(patch.a + patch.b) / 2, (patch.c + patch.d) / 2};
    double[] centre = geometry.vectors(new Points(geometry.space(), middle));
    double first = Math.max(middle[0] - patch.a, patch.b - middle[0]);
    double second = Math.max(middle[1] - patch.c, patch.d - middle[1]);
    if (isSphere) {
      double widest = ReferenceGeometry.cosine(Math.clamp(0.0, patch.a, patch.b));
      first = EARTH_RADIUS_METRES * Math.toRadians(first);
      second = EARTH_RADIUS_METRES * Math.toRadians(second) * widest;
    }
    double radius = Math.hypot(first, second) * (1 + 1e-12) + geometry.chordError();
    var near = new Payer[inherited.length];
    int count = 0;
    double atMiddle = 0;
    double level = 0;
    var slope = new double[3];
    for (Payer payer : inherited) {
      double square = payer.squaredChord(centre, 0);
      double range = range(payer) + radius;
      if (square < range * range) {
        near[count++] = payer;
        double chord = Math.sqrt(square);
        double margin = payer.price - chord - detour(chord - payer.reach - radius);
        double nearEnd = payer.pays(margin + radius);
        double farEnd = payer.pays(margin - radius);
        atMiddle += paysAt(payer, chord);
        level += (nearEnd + farEnd) / 2;
        double perLength = chord == 0 ? 0 : (nearEnd - farEnd) / (2 * chord);
        slope[0] += perLength * (payer.x - centre[0]);
        slope[1] += perLength * (payer.y - centre[1]);
        slope[2] += perLength * (payer.z - centre[2]);
      }
    }
    double most = level + greatestRise(slope, centre, radius);
    if (most <= limit) {
      return;
    }
    boolean splitsFirst = first >= second;
    double cut = middle[splitsFirst ? 0 : 1];
    Patch lower =
        splitsFirst
            ? new Patch(patch.a, cut, patch.c, patch.d)
            : new Patch(patch.a, patch.b, patch.c, cut);
    Patch upper =
        splitsFirst
            ? new Patch(cut, patch.b, patch.c, patch.d)
            : new Patch(patch.a, patch.b, cut, patch.d);
    if (!(atMiddle <= limit && most - atMiddle > FINEST_SHARE * limit)
        || radius < 1.5 * geometry.chordError()
        || lower.equals(patch)
        || upper.equals(patch)) {
      found.set(middle);
      return;
    }
    Payer[] paying = Arrays.copyOf(near, count);
    if (count < MIN_PAYERS_TO_FORK) {
      search(lower, paying, limit, found);
      search(upper, paying, limit, found);
    } else {
      ForkJoinTask.invokeAll(
          ForkJoinTask.adapt(() -> search(lower, paying, limit, found)),
          ForkJoinTask.adapt(() -> search(upper, paying, limit, found)));
    }
  }

  /// How much a linear function rises within the radius. On the sphere, a step of that length goes
  /// down by radius / 2R of itself at most.
  ///
  /// @param slope its gradient times the radius
  private double greatestRise(double[] slope, double[] centre, double radius) {
    double steepest = Math.hypot(Math.hypot(slope[0], slope[1]), slope[2]);
    if (!isSphere) {
      return steepest;
    }
    double upwards =
        (slope[0] * centre[0] + slope[1] * centre[1] + slope[2] * centre[2]) / EARTH_RADIUS_METRES;
    double square = 0;
    for (int component = 0; component < 3; component++) {
      double sideways = slope[component] - upwards * centre[component] / EARTH_RADIUS_METRES;
      square += sideways * sideways;
    }
    return Math.min(
        steepest, Math.sqrt(square) + Math.abs(upwards) * radius / (2 * EARTH_RADIUS_METRES));
  }
}
