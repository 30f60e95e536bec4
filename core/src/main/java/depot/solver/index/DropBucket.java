package depot.solver.index;

import depot.geometry.Points;
import depot.geometry.Space;
import depot.spatial.BoundingBox;
import depot.spatial.Slack;
import depot.spatial.Vec;
import depot.spatial.Vectors;
import java.util.Arrays;

/// Drops that lie close together, and a ball that holds them all.
///
/// @param alwaysWeighted for each drop, whether a cover search gives it a weight from the start and
///   never removes it
public record DropBucket(
    Points drops, Vectors vectors, boolean[] alwaysWeighted, double[] centre, double radius) {

  public static DropBucket of(Points drops, boolean[] alwaysWeighted) {
    Vectors vectors = embed(drops);
    var box = BoundingBox.around(vectors.values(), vectors.components(), 0, vectors.size());
    var centre = new double[vectors.components()];
    Arrays.setAll(centre, axis -> (box.low()[axis] + box.high()[axis]) / 2);
    return around(centre, drops, vectors, alwaysWeighted);
  }

  /// In a flat space one array serves as both, which halves the memory of a working set.
  private static Vectors embed(Points drops) {
    Space space = drops.space();
    return space == Space.GEO ? Vectors.of(drops) : new Vectors(space.axes(), drops.coordinates());
  }

  private static DropBucket around(
      double[] centre, Points drops, Vectors vectors, boolean[] alwaysWeighted) {
    double square = 0;
    for (int drop = 0; drop < alwaysWeighted.length; drop++) {
      square = Math.max(square, vectors.squaredChord(drop, centre, 0));
    }
    return new DropBucket(
        drops, vectors, alwaysWeighted, centre, Math.sqrt(square) * Slack.CHORD_SUM);
  }

  public int size() {
    return alwaysWeighted.length;
  }

  public double squaredChord(int drop, double[] to) {
    return Vectors.squaredChord(vectors.values(), drop * to.length, to, 0, to.length);
  }

  /// No drop here is farther from a vector than this.
  public double maxChordFrom(double[] vector) {
    return Math.sqrt(Vec.squaredChord(centre, vector)) * Slack.CHORD_SUM + radius;
  }

  /// No drop here is nearer to a vector than this.
  public double minChordFrom(double[] vector) {
    return Math.sqrt(Vec.squaredChord(centre, vector)) / Slack.CHORD_SUM - radius;
  }

  /// The same centre and the same drops, followed by more that are always weighted.
  DropBucket with(Points more) {
    Points all = drops.concat(more);
    boolean[] flags = Arrays.copyOf(alwaysWeighted, all.size());
    Arrays.fill(flags, size(), flags.length, true);
    return around(centre, all, embed(all), flags);
  }
}
