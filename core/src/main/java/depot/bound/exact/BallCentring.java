package depot.bound.exact;

import static depot.spatial.Vec.below;
import static depot.spatial.Vec.square;

import depot.bound.tiling.Neighbours;
import depot.geometry.Space;
import depot.geometry.Sphere;
import depot.spatial.Slack;

/// Moves a ball on a surface towards the smallest one around its rows, after Bădoiu and Clarkson:
/// by ever shorter steps towards the farthest. A swept ball has two rows on its boundary, and would
/// lose them as soon as the radius shrank. For one thread.
final class BallCentring {
  private static final int STEPS = 12;
  private static final double INITIAL_STEP = 0.006;
  private static final double STEP_DECAY = 0.8;

  /// The steps add up to 3% of the radius, so only rows this near the boundary, in squares, can
  /// matter.
  private static final double BOUNDARY_SQUARED_RADII = 0.94;

  private final Space space;
  private final double squaredChord;
  private final Neighbours near;
  private int[] boundary = new int[0];
  private int count;

  BallCentring(Space space, double radius, Neighbours near) {
    this.space = space;
    this.squaredChord = square(space.toChord(radius));
    this.near = near;
  }

  double[] centred(double[] centre) {
    selectBoundary(centre);
    double[] at = {near.local(centre, 0, 0), near.local(centre, 0, 1), near.local(centre, 0, 2)};
    double[] best = at.clone();
    double least = Double.POSITIVE_INFINITY;
    double length = INITIAL_STEP;
    for (int step = 0; step < STEPS && count > 0; step++, length *= STEP_DECAY) {
      int farthest = farthest(at);
      if (squaredChord(farthest, at) < least) {
        least = squaredChord(farthest, at);
        System.arraycopy(at, 0, best, 0, at.length);
      }
      stepTowards(farthest, at, length, centre);
    }
    return near.global(best);
  }

  private void selectBoundary(double[] centre) {
    if (boundary.length < near.size) {
      boundary = new int[2 * near.size];
    }
    double[] squares = near.squaredChords(centre, 0);
    count = 0;
    for (int i = 0; i < near.size; i++) {
      boundary[count] = i;
      count +=
          below(squares[i], squaredChord * Slack.CONSTRUCTION)
              & below(BOUNDARY_SQUARED_RADII * squaredChord, squares[i]);
    }
  }

  private int farthest(double[] at) {
    int farthest = boundary[0];
    for (int j = 1; j < count; j++) {
      farthest =
          squaredChord(boundary[j], at) > squaredChord(farthest, at) ? boundary[j] : farthest;
    }
    return farthest;
  }

  private double squaredChord(int i, double[] at) {
    return square(near.x[i] - at[0]) + square(near.y[i] - at[1]) + square(near.z[i] - at[2]);
  }

  /// On the sphere, the step keeps to the tangent plane at `centre`.
  private void stepTowards(int i, double[] at, double length, double[] centre) {
    double[] towards = {near.x[i] - at[0], near.y[i] - at[1], near.z[i] - at[2]};
    double outwards =
        space == Space.GEO
            ? (towards[0] * centre[0] + towards[1] * centre[1] + towards[2] * centre[2])
                / square(Sphere.RADIUS_METRES)
            : 0;
    for (int axis = 0; axis < centre.length; axis++) {
      at[axis] += length * (towards[axis] - outwards * centre[axis]);
    }
  }
}
