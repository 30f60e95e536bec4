package depot.plan;

import depot.geometry.Points;
import depot.geometry.Space;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/// The rows of a [Certificate] that stand for areas which drops fill.
///
/// Let L be the lower bound. Disc i has a *scale* ρ, which is L + `holes[i]` on the plane and a
/// little more on the sphere. It claims that every point within `sizes[i]`·ρ of its centre has a
/// drop within `holes[i]`. Balls of radius L that cover the drops then cover the whole disc once
/// they are widened to ρ, and so must overlap. A [DiscKernel] counts that overlap, which weights on
/// drops alone cannot. `design/proofs.md` has the exact claim and its proof.
///
/// @param centres the centre of each disc, in a space of two dimensions
/// @param sizes for each disc, its radius in units of its scale; a kernel of that size must exist
/// @param holes for each disc, the distance within which each of its points has a drop
/// @param weights for each disc, a positive weight, in the units of the certificate's rows
/// @param kernelTables the text of `kernels.txt`, if the kernels are not [DiscKernel#PROVED]
@SuppressWarnings("exports") // Users need not have the nullness annotations.
public record SolidDiscs(
    Points centres, double[] sizes, double[] holes, long[] weights, @Nullable String kernelTables) {
  public SolidDiscs {
    int count = centres.size();
    if (sizes.length != count || holes.length != count || weights.length != count) {
      throw new IllegalArgumentException(
          "%s sizes, %s holes and %s weights for %s discs"
              .formatted(sizes.length, holes.length, weights.length, count));
    }
    if (count > 0 && centres.space().axes() != 2) {
      throw new IllegalArgumentException("there are no solid discs in " + centres.space());
    }
    if (Arrays.stream(holes).anyMatch(hole -> !(hole >= 0) || Double.isInfinite(hole))) {
      throw new IllegalArgumentException("a disc's hole is negative or not finite");
    }
    if (Arrays.stream(weights).anyMatch(weight -> weight <= 0)) {
      throw new IllegalArgumentException("a disc's weight is not positive");
    }
  }

  /// Discs with the kernels of [DiscKernel#PROVED].
  public SolidDiscs(Points centres, double[] sizes, double[] holes, long[] weights) {
    this(centres, sizes, holes, weights, null);
  }

  public static SolidDiscs none(Space space) {
    return new SolidDiscs(Points.of(space), new double[0], new double[0], new long[0]);
  }

  public int count() {
    return centres.size();
  }

  public boolean isEmpty() {
    return centres.isEmpty();
  }
}
