package depot.plan;

import depot.geometry.Points;
import depot.geometry.Space;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/// Proof that no k sites reach a radius below `lowerBound`: the rows are drops, and every open ball
/// of that radius, centred anywhere, holds less than one k-th of their total weight.
///
/// The bound is ready to publish, already rounded down.
///
/// @param rows the drops that have a weight
/// @param weights for each row, a positive weight
/// @param lowerBound the radius that no k sites can beat; 0 claims nothing
/// @param discs more rows, which stand for areas that drops fill
/// @param centres the centres for which the limit on a ball's weight holds
/// @param boxes null unless the question has a [PartialCover] or a [Capacity]. A ball then holds
///   every row whose box it touches, and the total is less what the boxes that may be left out
///   weigh
@SuppressWarnings("exports") // Users need not have the nullness annotations.
public record Certificate(
    Points rows,
    long[] weights,
    double lowerBound,
    SolidDiscs discs,
    Centres centres,
    @Nullable RowBoxes boxes) {
  /// The centres whose balls count, where the question has no candidate sites.
  public enum Centres {
    ANYWHERE,
    /// Only for sites at drops. It holds for one cut alone, since a new drop is a new centre.
    DROPS
  }

  public Certificate {
    if (weights.length != rows.size()) {
      throw new IllegalArgumentException(
          "%s weights for %s rows".formatted(weights.length, rows.size()));
    }
    if (Arrays.stream(weights).anyMatch(weight -> weight <= 0)) {
      throw new IllegalArgumentException("a weight is not positive");
    }
    if (boxes != null
        && (boxes.highs().size() != rows.size()
            || boxes.highs().space() != rows.space()
            || rows.space().axes() != 2)) {
      throw new IllegalArgumentException("each row needs one box, on the plane or the sphere");
    }
    if (!(lowerBound >= 0) || Double.isInfinite(lowerBound)) {
      throw new IllegalArgumentException("the lower bound is " + lowerBound);
    }
  }

  /// A certificate whose rows are drops.
  public Certificate(
      Points rows, long[] weights, double lowerBound, SolidDiscs discs, Centres centres) {
    this(rows, weights, lowerBound, discs, centres, null);
  }

  /// A certificate of drops alone, for balls centred anywhere.
  public Certificate(Points rows, long[] weights, double lowerBound) {
    this(rows, weights, lowerBound, SolidDiscs.none(rows.space()), Centres.ANYWHERE);
  }

  /// A certificate whose rows are the least corners of boxes.
  public static Certificate ofBoxes(
      Points rows, long[] weights, double lowerBound, RowBoxes boxes) {
    return new Certificate(
        rows, weights, lowerBound, SolidDiscs.none(rows.space()), Centres.ANYWHERE, boxes);
  }

  /// The same rows and discs, claiming another bound.
  public Certificate withBound(double bound) {
    return new Certificate(rows, weights, bound, discs, centres, boxes);
  }

  /// The bound of zero, which needs no proof.
  public static Certificate none(Space space) {
    return new Certificate(Points.of(space), new long[0], 0);
  }
}
