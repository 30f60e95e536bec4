package depot.bound.exact;

import static depot.spatial.Vec.below;
import static depot.spatial.Vec.square;

import depot.bound.tiling.Neighbours;
import depot.geometry.Space;
import depot.geometry.Sphere;
import depot.search.AngularSweep;
import depot.spatial.Slack;

/// The heaviest closed ball with a given row, the *anchor*, on its boundary, in the plane or on the
/// sphere. Any ball can slide until a row meets its boundary without losing another, so the
/// heaviest ball of all is that of some anchor.
///
/// The centre turns about the anchor. Take a neighbour at chord c, with components (x, y) in the
/// plane tangent at the anchor. It is inside while x·cos θ + y·sin θ ≥ slope·c², which is an arc of
/// θ. An [AngularSweep] finds the best θ. For one thread.
public final class MaxWeightDisc {
  private final Space space;
  private final double chord;

  /// How far the centre lies from the anchor along the tangent plane, and how far below it.
  private final double forward;

  private final double sag;
  private final double slope;

  /// Every neighbour counts as inside this much sooner, so that a computed arc always contains the
  /// true one for a radius up to [#maxRadius].
  private final double slack;

  private final AngularSweep arcs = new AngularSweep();
  private double[] frame = {1, 0, 0, 0, 1, 0, 0, 0, 0};
  private int[] close = new int[0];

  MaxWeightDisc(Space space, double radius) {
    this.space = space;
    double curvature = space == Space.GEO ? 1 / Sphere.RADIUS_METRES : 0;
    chord = space.toChord(radius);
    sag = chord * chord * curvature / 2;
    forward = Math.sqrt(chord * chord - sag * sag);
    slope = (1 - sag * curvature) / (2 * forward);
    slack = Slack.ofSweep(space, chord);
  }

  /// Nearer to the antipode, the centre's circle shrinks to nothing and errors grow without limit.
  public static double maxRadius(Space space) {
    return space == Space.GEO ? 3 * Sphere.RADIUS_METRES : Double.MAX_VALUE;
  }

  /// No row farther than this from the anchor shares a ball with it.
  double reach() {
    return 2 * (chord + slack);
  }

  /// The weight of the anchor's heaviest ball, or `floor` if that is more.
  ///
  /// @param near with its weights read, and holding at least the rows within [#reach] of the anchor
  double maxWeight(double[] rows, int anchor, Neighbours near, double floor) {
    if (space == Space.GEO) {
      frame = tangentFrame(rows, anchor * 3);
    }
    double[] squares = near.squaredChords(rows, anchor);
    int count = selectClose(squares, near.size);
    double anchorX = near.local(rows, anchor, 0);
    double anchorY = near.local(rows, anchor, 1);
    double anchorZ = near.local(rows, anchor, 2);
    double[] f = frame;
    arcs.reset(count);
    for (int j = 0; j < count; j++) {
      int i = close[j];
      double x = near.x[i] - anchorX;
      double y = near.y[i] - anchorY;
      double z = near.z[i] - anchorZ;
      arcs.add(
          x * f[0] + y * f[1] + z * f[2],
          x * f[3] + y * f[4] + z * f[5],
          slope * squares[i] - slack,
          near.weights[i]);
    }
    return arcs.maxWeight(floor);
  }

  /// The centre of the ball that was last found to be above the floor.
  double[] centre(double[] rows, int anchor) {
    double[] direction = arcs.direction();
    var centre = new double[space.components()];
    for (int axis = 0; axis < centre.length; axis++) {
      double along = direction[0] * frame[axis] + direction[1] * frame[3 + axis];
      centre[axis] =
          rows[anchor * centre.length + axis] + (forward * along - sag * frame[6 + axis]);
    }
    return centre;
  }

  private int selectClose(double[] squares, int size) {
    if (close.length < size) {
      close = new int[2 * size];
    }
    double limit = square(reach());
    int count = 0;
    for (int i = 0; i < size; i++) {
      close[count] = i;
      count += below(squares[i], limit);
    }
    return count;
  }

  /// Two unit tangents and the normal, by the formula of Duff et al., which has no bad pole.
  private static double[] tangentFrame(double[] values, int offset) {
    double x = values[offset] / Sphere.RADIUS_METRES;
    double y = values[offset + 1] / Sphere.RADIUS_METRES;
    double z = values[offset + 2] / Sphere.RADIUS_METRES;
    double sign = Math.copySign(1, z);
    double a = -1 / (sign + z);
    double b = x * y * a;
    return new double[] {
      1 + sign * x * x * a, sign * b, -sign * x, b, sign + y * y * a, -y, x, y, z
    };
  }
}
