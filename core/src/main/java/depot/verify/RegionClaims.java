package depot.verify;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/// What a certificate's solid discs claim about one region, and whether some drops bear that out.
/// It decides by branch and bound over the region's halves.
final class RegionClaims {
  /// The edge of what a share's drops reach is traced by regions this many times narrower than the
  /// hole. Any number is exact; a greater one takes longer and leaves fewer border drops.
  private static final double EDGE_REGIONS_PER_HOLE = 32;

  /// All the discs, in the terms of the geometry.
  ///
  /// @param centres each is relative to the origin of its regions
  /// @param minRegionRadius a smaller region is not halved
  record DiscChords(
      ReferenceGeometry geometry,
      double[] centres,
      double[] solid,
      double[] holes,
      double minRegionRadius) {}

  private final DiscChords all;
  final CentreRegion region;
  final double[] middle;

  /// The region's bounding radius, widened by the errors of the vectors.
  final double boundingRadius;

  /// The discs that touch the region, the smallest hole first. A disc is left out if one that
  /// contains the whole region implies its claim.
  final int[] discs;

  /// The smallest and the largest hole radius of those discs, as chords.
  final double minHole;

  final double maxHole;

  /// The parts of the region that need no drops, since a share has filled them.
  final @Nullable FilledRegions filled;

  /// Which half of its parent it is.
  final boolean isUpper;

  RegionClaims(
      DiscChords all,
      CentreRegion region,
      int[] parentDiscs,
      @Nullable FilledRegions filled,
      boolean isUpper) {
    this.all = all;
    this.region = region;
    this.filled = filled;
    this.isUpper = isUpper;
    int[] candidates = filled != null && filled.isWhole() ? new int[0] : parentDiscs;
    middle = region.middle();
    boundingRadius =
        region.boundingRadius() * (1 + ReferenceGeometry.RELATIVE_ERROR)
            + all.geometry.chordError();
    double containingHole = Double.POSITIVE_INFINITY;
    int containing = -1;
    var touching = new int[candidates.length];
    int count = 0;
    for (int disc : candidates) {
      double chord = chordToMiddle(all.centres, disc);
      if (chord + boundingRadius < all.solid[disc] && all.holes[disc] < containingHole) {
        containingHole = all.holes[disc];
        containing = disc;
      }
      if (chord * (1 - ReferenceGeometry.RELATIVE_ERROR) - boundingRadius
          <= all.solid[disc] * (1 + ReferenceGeometry.RELATIVE_ERROR)) {
        touching[count++] = disc;
      }
    }
    int kept = 0;
    double max = 0;
    for (int i = 0; i < count; i++) {
      int disc = touching[i];
      if (disc == containing || all.holes[disc] < containingHole) {
        max = Math.max(max, all.holes[disc]);
        boolean smallest = kept > 0 && all.holes[disc] < all.holes[touching[0]];
        touching[kept++] = smallest ? touching[0] : disc;
        touching[0] = smallest ? disc : touching[0];
      }
    }
    discs = Arrays.copyOf(touching, kept);
    minHole = kept == 0 ? Double.POSITIVE_INFINITY : all.holes[discs[0]];
    maxHole = max;
  }

  RegionClaims half(boolean upper) {
    return new RegionClaims(
        all, region.half(upper), discs, filled == null ? null : filled.half(upper), upper);
  }

  /// Whether halving the region would gain nothing, or could not be done exactly.
  boolean isIndivisible() {
    double largest = Math.max(Math.abs(middle[0]), Math.abs(middle[1]));
    return region.boundingRadius()
        <= Math.max(all.minRegionRadius, 8 * Math.ulp(largest) + all.geometry.chordError());
  }

  /// Those of some vectors that are within a chord of the middle, and a few that nearly are.
  int[] within(double chord, double[] vectors, int[] indices) {
    double square = chord * chord * (1 + 4 * ReferenceGeometry.RELATIVE_ERROR);
    var near = new int[indices.length];
    int count = 0;
    for (int index : indices) {
      near[count] = index;
      count += squaredChordToMiddle(vectors, index) <= square ? 1 : 0;
    }
    return count == indices.length ? indices : Arrays.copyOf(near, count);
  }

  /// A part of the region that is not proved to be filled by these drops, or null if there is none.
  /// The first disc of the result claims it.
  @Nullable RegionClaims findGap(double[] vectors, int[] drops) {
    if (discs.length == 0) {
      return null;
    }
    double nearest = nearestChord(vectors, drops);
    if (isFilledFrom(nearest)) {
      return null;
    }
    if (filled == null || filled.isEmpty()) {
      for (int disc : discs) {
        if (nearest > all.holes[disc] && chordToMiddle(all.centres, disc) <= all.solid[disc]) {
          return new RegionClaims(all, region, new int[] {disc}, null, isUpper);
        }
      }
      if (isIndivisible()) {
        return this;
      }
    }
    // The nearest drop of any point of the region is among these.
    int[] near = within(nearest + 2 * boundingRadius, vectors, drops);
    RegionClaims gap = half(false).findGap(vectors, near);
    return gap != null ? gap : half(true).findGap(vectors, near);
  }

  /// The parts of the region that these drops fill, down to the size of a hole. It marks the border
  /// drops of the rest.
  @Nullable FilledRegions findFilled(double[] vectors, int[] drops, boolean[] isBorder) {
    int[] near = within(maxHole + boundingRadius, vectors, drops);
    if (near.length == 0 || discs.length == 0) {
      return discs.length == 0 ? FilledRegions.whole() : null;
    }
    if (findGap(vectors, near) == null) {
      return FilledRegions.whole();
    }
    if (boundingRadius <= maxHole || isIndivisible()) {
      markBorderDrops(vectors, near, isBorder);
      return null;
    }
    return FilledRegions.of(
        half(false).findFilled(vectors, near, isBorder),
        half(true).findFilled(vectors, near, isBorder));
  }

  /// Marks drops until every point of the region has either one of them within its hole, or its
  /// nearest drop among them, or no drop within its hole at all.
  private void markBorderDrops(double[] vectors, int[] drops, boolean[] isBorder) {
    if (discs.length == 0) {
      return;
    }
    int nearestDrop = -1;
    double square = Double.POSITIVE_INFINITY;
    double markedSquare = Double.POSITIVE_INFINITY;
    int unmarked = 0;
    for (int drop : drops) {
      double own = squaredChordToMiddle(vectors, drop);
      if (own < square) {
        square = own;
        nearestDrop = drop;
      }
      if (isBorder[drop]) {
        markedSquare = Math.min(markedSquare, own);
      } else {
        unmarked++;
      }
    }
    if (unmarked == 0 || isFilledFrom(widenedRoot(markedSquare))) {
      return;
    }
    double nearest = widenedRoot(square);
    if (isFilledFrom(nearest)) {
      isBorder[nearestDrop] = true;
      return;
    }
    int[] near =
        within(Math.min(nearest + 2 * boundingRadius, maxHole + boundingRadius), vectors, drops);
    if (near.length <= 1 || boundingRadius * EDGE_REGIONS_PER_HOLE < maxHole || isIndivisible()) {
      for (int drop : near) {
        isBorder[drop] = true;
      }
      return;
    }
    half(false).markBorderDrops(vectors, near, isBorder);
    half(true).markBorderDrops(vectors, near, isBorder);
  }

  /// Whether a drop this far from the middle fills the whole region.
  private boolean isFilledFrom(double chord) {
    return chord + boundingRadius <= minHole * (1 - ReferenceGeometry.RELATIVE_ERROR);
  }

  private double nearestChord(double[] vectors, int[] drops) {
    double square = Double.POSITIVE_INFINITY;
    for (int drop : drops) {
      double own = squaredChordToMiddle(vectors, drop);
      square = own < square ? own : square;
    }
    return widenedRoot(square);
  }

  private static double widenedRoot(double square) {
    return Math.sqrt(square) * (1 + ReferenceGeometry.RELATIVE_ERROR);
  }

  double chordToMiddle(double[] vectors, int index) {
    return Math.sqrt(squaredChordToMiddle(vectors, index));
  }

  double squaredChordToMiddle(double[] vectors, int index) {
    double x = vectors[index * ReferenceGeometry.STRIDE] - middle[0];
    double y = vectors[index * ReferenceGeometry.STRIDE + 1] - middle[1];
    double z = vectors[index * ReferenceGeometry.STRIDE + 2] - middle[2];
    return x * x + y * y + z * z;
  }
}
