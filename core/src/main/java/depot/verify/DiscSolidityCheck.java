package depot.verify;

import depot.geometry.Space;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/// Checks that drops fill a certificate's solid discs: that every point of a disc has a drop within
/// the disc's *hole* radius.
///
/// It sees each drop once, in any order, and keeps few. A tree of [CentreRegion]s covers the discs,
/// and a leaf collects the drops near it. When a leaf is full, branch and bound tries to prove that
/// they fill it. If they do, the leaf is *closed* and takes no more; otherwise it is halved. So
/// drops are kept only around what is still empty. Nothing is rounded to a grid, and the check is
/// exact up to the margin that a certificate must leave. Safe for any number of threads.
final class DiscSolidityCheck {
  private static final int LEAF_CAPACITY = 256;

  /// Halving a leaf that is this many times narrower than its hole would leave most of its drops in
  /// both halves. Such a leaf grows instead.
  private static final double MAX_LEAVES_PER_HOLE = 4;

  /// Keeps the removal of dominated drops linear where few are dominated, as along a straight line.
  private static final int MAX_DOMINANCE_TESTS = 32;

  /// A claim must still hold with a hole radius that is smaller by L/10⁶, for the lower bound L. So
  /// regions need be no smaller than a quarter of that.
  private static final double MIN_REGION_PER_BOUND = 2.5e-7;

  /// Within this many bounds of its origin, a tree's regions can be halved exactly down to their
  /// least size.
  private static final double TREE_WIDTH_BOUNDS = 0x1p24;

  /// The regions about one origin, to which the vectors of its discs and drops are relative.
  private record Tree(double[] origin, RegionNode root) {}

  private final ScaledDiscs discs;
  private final ReferenceGeometry geometry;

  /// Each is relative to the origin of its tree.
  private final double[] centres;

  private final double[] solidChords;
  private final double[] holeChords;
  private final double minRegionRadius;
  private final List<Tree> trees = new ArrayList<>();

  DiscSolidityCheck(ScaledDiscs discs, double lowerBound) {
    this.discs = discs;
    geometry = new ReferenceGeometry(discs.centres().space());
    centres = geometry.vectors(discs.centres());
    int[] all = IntStream.range(0, discs.count()).toArray();
    solidChords =
        IntStream.of(all).mapToDouble(it -> geometry.chord(discs.solidRadius(it))).toArray();
    holeChords = IntStream.of(all).mapToDouble(it -> geometry.chord(discs.hole(it))).toArray();
    minRegionRadius = MIN_REGION_PER_BOUND * lowerBound;
    if (geometry.space() == Space.GEO) {
      var globe = new RegionNode(new RegionClaims(LatLonRectangle.globe(0), all));
      trees.add(new Tree(new double[2], globe));
      return;
    }
    // A power of two, so that the origins are exact, and so is a step from one to anything near it.
    double width =
        Math.scalb(
            1.0,
            Math.getExponent(
                Math.max(TREE_WIDTH_BOUNDS * lowerBound, 16 * discs.maxSupportRadius())));
    var discsByOrigin = new LinkedHashMap<List<Double>, List<Integer>>();
    for (int disc : all) {
      var origin = new ArrayList<Double>();
      for (int axis = 0; axis < 2; axis++) {
        int at = disc * ReferenceGeometry.STRIDE + axis;
        double multiple = Math.rint(centres[at] / width);
        origin.add(Math.abs(multiple) < 2 ? 0 : multiple * width);
        centres[at] -= origin.getLast();
      }
      discsByOrigin.computeIfAbsent(origin, _ -> new ArrayList<>()).add(disc);
    }
    double halfWidth =
        Arrays.stream(centres).map(Math::abs).max().orElse(0) + discs.maxSupportRadius();
    discsByOrigin.forEach((origin, own) -> {
      var claims =
          new RegionClaims(
              EuclideanBox.aboutOrigin(halfWidth, 0), own.stream().mapToInt(it -> it).toArray());
      trees.add(new Tree(new double[] {origin.get(0), origin.get(1)}, new RegionNode(claims)));
    });
  }

  /// Takes the vectors of some drops.
  void accept(double[] vectors) {
    int[] all = IntStream.range(0, vectors.length / ReferenceGeometry.STRIDE).toArray();
    for (Tree tree : trees) {
      tree.root.add(relativeTo(tree.origin, vectors), all);
    }
  }

  /// A disc that the drops do not fill, once all of them have been seen.
  Optional<String> objection() {
    for (Tree tree : trees) {
      RegionClaims gap = tree.root.findGap();
      if (gap != null) {
        String point =
            geometry.space() == Space.GEO
                ? gap.region.middleText()
                : List.of(tree.origin[0] + gap.middle[0], tree.origin[1] + gap.middle[1])
                    .toString();
        return Optional.of(
            "%s is not solid: no covered drop is within its hole of %s of the point %s"
                .formatted(discs.name(gap.discs[0]), discs.hole(gap.discs[0]), point));
      }
    }
    return Optional.empty();
  }

  /// How many drops the leaves hold. Call it only while no drops are being added.
  long heldDrops() {
    return trees.stream().mapToLong(tree -> tree.root.heldDrops()).sum();
  }

  private static double[] relativeTo(double[] origin, double[] vectors) {
    if (origin[0] == 0 && origin[1] == 0) {
      return vectors;
    }
    double[] moved = vectors.clone();
    for (int at = 0; at < moved.length; at += ReferenceGeometry.STRIDE) {
      moved[at] -= origin[0];
      moved[at + 1] -= origin[1];
    }
    return moved;
  }

  /// What the discs claim about one region.
  private final class RegionClaims {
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

    RegionClaims(CentreRegion region, int[] candidates) {
      this.region = region;
      middle = region.middle();
      boundingRadius =
          region.boundingRadius() * (1 + ReferenceGeometry.RELATIVE_ERROR) + geometry.chordError();
      double containingHole = Double.POSITIVE_INFINITY;
      int containing = -1;
      var touching = new int[candidates.length];
      int count = 0;
      for (int disc : candidates) {
        double chord = chordToMiddle(centres, disc);
        if (chord + boundingRadius < solidChords[disc] && holeChords[disc] < containingHole) {
          containingHole = holeChords[disc];
          containing = disc;
        }
        if (chord * (1 - ReferenceGeometry.RELATIVE_ERROR) - boundingRadius
            <= solidChords[disc] * (1 + ReferenceGeometry.RELATIVE_ERROR)) {
          touching[count++] = disc;
        }
      }
      int kept = 0;
      double max = 0;
      for (int i = 0; i < count; i++) {
        int disc = touching[i];
        if (disc == containing || holeChords[disc] < containingHole) {
          max = Math.max(max, holeChords[disc]);
          boolean smallest = kept > 0 && holeChords[disc] < holeChords[touching[0]];
          touching[kept++] = smallest ? touching[0] : disc;
          touching[0] = smallest ? disc : touching[0];
        }
      }
      discs = Arrays.copyOf(touching, kept);
      minHole = kept == 0 ? Double.POSITIVE_INFINITY : holeChords[discs[0]];
      maxHole = max;
    }

    RegionClaims half(boolean upper) {
      return new RegionClaims(region.half(upper), discs);
    }

    /// Whether halving the region would gain nothing, or could not be done exactly.
    boolean isIndivisible() {
      double largest = Math.max(Math.abs(middle[0]), Math.abs(middle[1]));
      return region.boundingRadius()
          <= Math.max(minRegionRadius, 8 * Math.ulp(largest) + geometry.chordError());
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

    /// A part of the region that is not proved to be filled by these drops, or null if there is
    /// none. The first disc of the result claims it.
    @Nullable RegionClaims findGap(double[] vectors, int[] drops) {
      if (discs.length == 0) {
        return null;
      }
      double square = Double.POSITIVE_INFINITY;
      for (int drop : drops) {
        square = Math.min(square, squaredChordToMiddle(vectors, drop));
      }
      double nearest = Math.sqrt(square) * (1 + ReferenceGeometry.RELATIVE_ERROR);
      if (nearest + boundingRadius <= minHole * (1 - ReferenceGeometry.RELATIVE_ERROR)) {
        return null;
      }
      for (int disc : discs) {
        if (nearest > holeChords[disc] && chordToMiddle(centres, disc) <= solidChords[disc]) {
          return new RegionClaims(region, new int[] {disc});
        }
      }
      if (isIndivisible()) {
        return this;
      }
      // The nearest drop of any point of the region is among these.
      int[] near = within(nearest + 2 * boundingRadius, vectors, drops);
      RegionClaims gap = half(false).findGap(vectors, near);
      return gap != null ? gap : half(true).findGap(vectors, near);
    }

    private double chordToMiddle(double[] vectors, int index) {
      return Math.sqrt(squaredChordToMiddle(vectors, index));
    }

    private double squaredChordToMiddle(double[] vectors, int index) {
      double x = vectors[index * ReferenceGeometry.STRIDE] - middle[0];
      double y = vectors[index * ReferenceGeometry.STRIDE + 1] - middle[1];
      double z = vectors[index * ReferenceGeometry.STRIDE + 2] - middle[2];
      return x * x + y * y + z * z;
    }
  }

  /// A node of the tree: a leaf with its drops, the parent of two halves, or closed.
  private final class RegionNode {
    private final RegionClaims claims;

    /// Null for a leaf. Otherwise the halves that were open when last seen: none once it is closed.
    private volatile @Nullable List<RegionNode> children;

    private double[] held = new double[0];
    private int heldCount;
    private int capacity = LEAF_CAPACITY;

    RegionNode(RegionClaims claims) {
      this.claims = claims;
      children = claims.discs.length == 0 ? List.of() : null;
    }

    boolean isClosed() {
      List<RegionNode> halves = children;
      return halves != null && halves.isEmpty();
    }

    void add(double[] vectors, int[] drops) {
      if (isClosed()) {
        return;
      }
      int[] near = claims.within(claims.maxHole + claims.boundingRadius, vectors, drops);
      int taken = near.length > 0 && children == null ? addToLeaf(vectors, near) : 0;
      List<RegionNode> halves = children;
      if (taken < near.length && halves != null) {
        int[] rest = taken == 0 ? near : Arrays.copyOfRange(near, taken, near.length);
        halves.forEach(half -> half.add(vectors, rest));
        if (halves.stream().allMatch(RegionNode::isClosed)) {
          children = List.of();
        }
      }
    }

    @Nullable RegionClaims findGap() {
      List<RegionNode> halves = children;
      if (halves == null) {
        return claims.findGap(held, allHeld());
      }
      return halves.parallelStream()
          .map(half -> Optional.ofNullable(half.findGap()))
          .flatMap(Optional::stream)
          .findFirst()
          .orElse(null);
    }

    long heldDrops() {
      List<RegionNode> halves = children;
      return halves == null ? heldCount : halves.stream().mapToLong(RegionNode::heldDrops).sum();
    }

    /// Takes drops for as long as this is a leaf, and says how many it took.
    private synchronized int addToLeaf(double[] vectors, int[] drops) {
      int taken = 0;
      while (taken < drops.length && children == null) {
        if (heldCount * ReferenceGeometry.STRIDE == held.length) {
          held =
              Arrays.copyOf(
                  held, Math.clamp(2L * heldCount, 32, capacity) * ReferenceGeometry.STRIDE);
        }
        System.arraycopy(
            vectors,
            drops[taken++] * ReferenceGeometry.STRIDE,
            held,
            heldCount++ * ReferenceGeometry.STRIDE,
            ReferenceGeometry.STRIDE);
        if (heldCount == capacity) {
          closeOrDivide();
        }
      }
      return taken;
    }

    private void closeOrDivide() {
      int[] all = allHeld();
      var halves = new ArrayList<RegionNode>(2);
      if (claims.findGap(held, all) != null) {
        if (claims.isIndivisible()
            || claims.boundingRadius * MAX_LEAVES_PER_HOLE < claims.maxHole) {
          removeDuplicates();
          removeDominated();
          capacity = Math.max(capacity, 2 * heldCount);
          return;
        }
        for (boolean upper : new boolean[] {false, true}) {
          RegionClaims half = claims.half(upper);
          if (half.findGap(held, all) != null) {
            halves.add(new RegionNode(half));
            halves.getLast().add(held, all);
          }
        }
      }
      children = List.copyOf(halves);
      held = new double[0];
    }

    /// Millions of drops may have the same coordinates.
    private void removeDuplicates() {
      var seen = new HashSet<List<Double>>();
      int kept = 0;
      for (int at = 0; at < heldCount * ReferenceGeometry.STRIDE; at += ReferenceGeometry.STRIDE) {
        if (seen.add(List.of(held[at], held[at + 1], held[at + 2]))) {
          System.arraycopy(
              held, at, held, kept++ * ReferenceGeometry.STRIDE, ReferenceGeometry.STRIDE);
        }
      }
      heldCount = kept;
    }

    /// A dense cluster beside an empty area would otherwise be kept whole, by every leaf that is
    /// one hole's radius from it. Removing a drop can never make a false claim pass.
    private void removeDominated() {
      double[] all = held;
      held = new double[all.length];
      int[] order =
          IntStream.range(0, heldCount)
              .boxed()
              .sorted(Comparator.comparingDouble(it -> claims.squaredChordToMiddle(all, it)))
              .mapToInt(it -> it)
              .toArray();
      heldCount = 0;
      for (int drop : order) {
        if (!isDominated(all, drop)) {
          System.arraycopy(
              all,
              drop * ReferenceGeometry.STRIDE,
              held,
              heldCount++ * ReferenceGeometry.STRIDE,
              ReferenceGeometry.STRIDE);
        }
      }
    }

    /// Whether one of the first drops held is at least as near as this one to every point of the
    /// region. That is so if the plane that bisects the two misses the region's bounding ball.
    private boolean isDominated(double[] vectors, int drop) {
      double square = claims.squaredChordToMiddle(vectors, drop);
      for (int other = 0; other < Math.min(heldCount, MAX_DOMINANCE_TESTS); other++) {
        double apart = Math.sqrt(ReferenceGeometry.squaredChord(vectors, drop, held, other));
        if (square - claims.squaredChordToMiddle(held, other)
            >= 2 * claims.boundingRadius * apart) {
          return true;
        }
      }
      return false;
    }

    private int[] allHeld() {
      return IntStream.range(0, heldCount).toArray();
    }
  }
}
