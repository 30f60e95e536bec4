package depot.bound.raster;

import depot.bound.raster.Tile.Balls;
import depot.search.VectorSwitch;
import java.util.Arrays;
import java.util.List;

/// The balls of the fractional cover that are near one tile, in its chart. It is filled again for
/// each tile.
final class NearBalls {
  private static final float MIN_BALL_COVER = 1e-4f;

  int count;
  float[] xs = {};
  float[] ys = {};

  /// About 1/[Chart#stretch] at each ball.
  float[] shrinks = {};

  float[] covers = {};

  private final double[] vector = new double[3];
  private final double[] seen = new double[2];

  /// Lists those of some tiles' balls that are within `reach` sides of a tile, and returns the
  /// operations that it took.
  long gather(Tile tile, List<Tile> others, double reach, double side) {
    count = 0;
    long operations = 0;
    float radius = (float) (reach * tile.chart.stretch(reach + 1, 0));
    for (Tile other : others) {
      if (tile.isWithin((reach + TileSet.DIAGONAL_SIDES) * side, other)) {
        if (other.balls.count > 0) {
          add(tile, other, radius);
        }
        operations += 50 + 3L * other.balls.count;
      }
    }
    Arrays.fill(covers, count, VectorSwitch.padded(count), 0);
    return operations;
  }

  /// Over one tile, the map between two charts is very nearly a rotation and a translation.
  private void add(Tile tile, Tile other, float radius) {
    Balls theirs = other.balls;
    reserve(count + theirs.count);
    seeFrom(tile, other, 0.5);
    float rightX = (float) seen[0];
    float rightY = (float) seen[1];
    seeFrom(tile, other, -0.5);
    float cosine = rightX - (float) seen[0];
    float sine = rightY - (float) seen[1];
    float middleX = rightX - cosine / 2;
    float middleY = rightY - sine / 2;
    float shrink = (float) (1 / tile.chart.stretch(middleX, middleY));
    int next = count;
    for (int ball = 0; ball < theirs.count; ball++) {
      float x = middleX + cosine * theirs.xs[ball] - sine * theirs.ys[ball];
      float y = middleY + sine * theirs.xs[ball] + cosine * theirs.ys[ball];
      xs[next] = x;
      ys[next] = y;
      shrinks[next] = shrink;
      covers[next] = theirs.covers[ball];
      // Both tests are sign bits, since a branch on either would be mispredicted.
      int covering = Float.floatToRawIntBits(MIN_BALL_COVER - theirs.covers[ball]);
      int near = Float.floatToRawIntBits((float) Tile.squaredGap(x, y) - radius * radius);
      next += (covering & near) >>> 31;
    }
    count = next;
  }

  /// Writes where a point on the other tile's first axis lies in this tile's chart.
  private void seeFrom(Tile tile, Tile other, double x) {
    other.chart.locate(x, 0, vector);
    tile.chart.project(vector[0], vector[1], vector[2], seen);
  }

  void reserve(int balls) {
    if (xs.length < balls) {
      int capacity = VectorSwitch.padded(2 * balls);
      xs = Arrays.copyOf(xs, capacity);
      ys = Arrays.copyOf(ys, capacity);
      shrinks = Arrays.copyOf(shrinks, capacity);
      covers = Arrays.copyOf(covers, capacity);
    }
  }
}
