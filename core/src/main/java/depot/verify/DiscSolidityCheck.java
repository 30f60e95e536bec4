package depot.verify;

import depot.geometry.Space;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Checks that drops fill a certificate's solid discs: that every point of a disc has a drop within
/// the disc's *hole* radius.
///
/// It sees each drop once, in any order, and keeps few. A tree of [CentreRegion]s covers the discs,
/// and a leaf collects the drops near it. When a leaf is full, branch and bound tries to prove that
/// they fill it. If they do, the leaf is *closed* and takes no more; otherwise it is halved. So
/// drops are kept only around what is still empty. Nothing is rounded to a grid, and the check is
/// exact up to the margin that a certificate must leave. Safe for any number of threads.
///
/// Drops in random order fill no leaf for a long time. If the tree outgrows its memory, its last
/// regions are *deferred* to [another pass][#beginAnotherPass] over the drops. The first open leaf
/// never is, so every pass settles some of the area. Nor may one leaf outgrow it: that leaf is
/// halved, and keeps its drops for one half only.
///
/// A share of the drops fills only some of the area. It passes on those [FilledRegions], and its
/// *border drops*: enough to reach every other point that any of its drops reaches. So the check
/// that joins the shares has the verdict of one that saw all the drops.
final class DiscSolidityCheck {
  private static final String CHANGED = "the drops changed between two passes over them";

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

  /// The memory is compared with its limit after so many drops.
  private static final int DROPS_PER_MEMORY_CHECK = 4_096;

  /// Or after one for every so many bytes of the limit. A larger group shares more of its descent.
  private static final int BYTES_PER_UNCHECKED_DROP = 16_384;

  /// A node with its claims, but without its drops.
  private static final int NODE_BYTES = 400;

  /// One leaf may take this fraction of the memory. To thin it out takes twice as much again.
  private static final int LEAF_MEMORY_DIVISOR = 8;

  /// The edge of what a share's drops reach is traced by regions this many times narrower than the
  /// hole. Any number is exact; a greater one takes longer and leaves fewer border drops.
  private static final double EDGE_REGIONS_PER_HOLE = 32;

  private record BorderDrop(double x, double y, double z) {}

  /// The regions about one origin, to which the vectors of its discs and drops are relative.
  private record Tree(double[] origin, RegionNode root, FilledRegions filledByShares) {}

  private final ScaledDiscs discs;
  private final ReferenceGeometry geometry;

  /// Each is relative to the origin of its tree.
  private final double[] centres;

  private final double[] solidChords;
  private final double[] holeChords;
  private final double minRegionRadius;
  private final List<Tree> trees = new ArrayList<>();

  /// Drops are added under the read lock, and regions deferred under the write lock.
  private final ReadWriteLock deferral = new ReentrantReadWriteLock();

  private final long maxBytes;
  private final long maxLeafDrops;

  /// No less than the trees take: what they free is counted only when regions are deferred.
  private final AtomicLong bytes = new AtomicLong();

  /// Of this pass's drops, in any order.
  private final AtomicLong checksum = new AtomicLong();

  private @Nullable Long firstChecksum;

  /// In a share: for each pass so far, what it filled of each tree.
  private final List<FilledRegions> filledByPass = new ArrayList<>();

  DiscSolidityCheck(ScaledDiscs discs, double lowerBound) {
    this(discs, lowerBound, Long.MAX_VALUE);
  }

  DiscSolidityCheck(ScaledDiscs discs, double lowerBound, long maxBytes) {
    this.maxBytes = maxBytes;
    maxLeafDrops =
        Math.max(
            LEAF_CAPACITY,
            maxBytes / LEAF_MEMORY_DIVISOR / Double.BYTES / ReferenceGeometry.STRIDE);
    this.discs = discs;
    geometry = new ReferenceGeometry(discs.centres().space());
    centres = geometry.vectors(discs.centres());
    int[] all = IntStream.range(0, discs.count()).toArray();
    solidChords =
        IntStream.of(all).mapToDouble(it -> geometry.chord(discs.solidRadius(it))).toArray();
    holeChords = IntStream.of(all).mapToDouble(it -> geometry.chord(discs.hole(it))).toArray();
    minRegionRadius = MIN_REGION_PER_BOUND * lowerBound;
    if (geometry.space() == Space.GEO) {
      addTree(new double[2], LatLonRectangle.globe(0), all);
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
    discsByOrigin.forEach((origin, own) ->
        addTree(
            new double[] {origin.get(0), origin.get(1)},
            EuclideanBox.aboutOrigin(halfWidth, 0),
            own.stream().mapToInt(it -> it).toArray()));
  }

  private void addTree(double[] origin, CentreRegion region, int[] ownDiscs) {
    var filled = new FilledRegions();
    trees.add(
        new Tree(
            origin, new RegionNode(new RegionClaims(region, ownDiscs, filled, false)), filled));
  }

  /// Takes the vectors of some drops.
  void accept(double[] vectors) {
    accept(OrderedDrops.ofVectors(vectors));
  }

  void accept(OrderedDrops drops) {
    checksum.addAndGet(drops.checksum);
    for (Tree tree : drops.size() == 0 ? List.<Tree>of() : trees) {
      add(tree, relativeTo(tree.origin, drops.vectors), drops.root);
    }
  }

  private void add(Tree tree, double[] relative, Block block) {
    if (block.size()
        > Math.clamp(maxBytes / BYTES_PER_UNCHECKED_DROP, DROPS_PER_MEMORY_CHECK, 1 << 20)) {
      for (Block half : block.halves()) {
        add(tree, relative, half);
      }
      return;
    }
    deferral.readLock().lock();
    try {
      tree.root.add(relative, block, tree.origin);
    } finally {
      deferral.readLock().unlock();
    }
    if (bytes.get() > maxBytes) {
      deferLastRegions();
    }
  }

  private void deferLastRegions() {
    deferral.writeLock().lock();
    try {
      if (bytes.get() > maxBytes) {
        bytes.set(0);
        trees.forEach(tree -> tree.root.keepWhileThereIsRoom());
      }
    } finally {
      deferral.writeLock().unlock();
    }
  }

  /// Whether all the drops must be given again, for regions that were deferred. Call it only while
  /// no drops are being added.
  boolean beginAnotherPass() {
    if (!hasDeferred() || objectionOfThisPass().isPresent()) {
      return false;
    }
    firstChecksum = checksum.getAndSet(0);
    bytes.set(0);
    trees.forEach(tree -> tree.root.exchangeLeavesForDeferred());
    return true;
  }

  /// Ends a share's pass, and says whether deferred regions need another.
  ///
  /// @param wasRead false if this pass was made only for the discs of other plans
  boolean writeBorderDrops(boolean wasRead, DataOutput out) throws IOException {
    if (wasRead) {
      if (firstChecksum != null && firstChecksum != checksum.get()) {
        throw new IOException(CHANGED + "; run this share again");
      }
      firstChecksum = checksum.getAndSet(0);
      bytes.set(0);
      for (Tree tree : trees) {
        Set<BorderDrop> border = ConcurrentHashMap.newKeySet();
        FilledRegions filled = tree.root.passOn(border);
        filledByPass.add(filled == null ? new FilledRegions() : filled);
        out.writeInt(border.size());
        for (BorderDrop drop : border) {
          out.writeDouble(drop.x + tree.origin[0]);
          out.writeDouble(drop.y + tree.origin[1]);
          out.writeDouble(drop.z);
        }
      }
    }
    out.writeInt(-1);
    return trees.stream().anyMatch(tree -> !tree.root.passedOn);
  }

  /// Reads what one pass of a share has written.
  void readBorderDrops(boolean needed, DataInput in) throws IOException {
    for (int count = in.readInt(); count >= 0; count = in.readInt()) {
      for (int left = count; left > 0; left -= DROPS_PER_MEMORY_CHECK) {
        var vectors = new double[Math.min(left, DROPS_PER_MEMORY_CHECK) * ReferenceGeometry.STRIDE];
        for (int at = 0; at < vectors.length; at += ReferenceGeometry.STRIDE) {
          vectors[at] = in.readDouble();
          vectors[at + 1] = in.readDouble();
          vectors[at + 2] = in.readDouble();
        }
        if (needed) {
          accept(vectors);
        }
      }
    }
  }

  void writeShare(DataOutput out) throws IOException {
    out.writeInt(filledByPass.size() / trees.size());
    for (FilledRegions filled : filledByPass) {
      filled.write(out);
    }
  }

  void readShare(DataInput in) throws IOException {
    for (int passes = in.readInt(); passes > 0; passes--) {
      for (Tree tree : trees) {
        tree.filledByShares.read(in);
      }
    }
  }

  /// A disc that the drops do not fill, once all of them have been seen.
  Optional<String> objection() {
    return objectionOfThisPass()
        .or(() ->
            hasDeferred()
                ? Optional.of("some of its discs need another pass over the drops")
                : Optional.empty());
  }

  private boolean hasDeferred() {
    return trees.stream().anyMatch(tree -> tree.root.hasDeferred());
  }

  private Optional<String> objectionOfThisPass() {
    if (firstChecksum != null && firstChecksum != checksum.get()) {
      return Optional.of(CHANGED);
    }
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

  private static int[] indices(int from, int to) {
    var indices = new int[to - from];
    for (int i = 0; i < indices.length; i++) {
      indices[i] = from + i;
    }
    return indices;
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

    /// The parts of the region that need no drops, since a share has filled them.
    final @Nullable FilledRegions filled;

    /// Which half of its parent it is.
    final boolean isUpper;

    RegionClaims(
        CentreRegion region, int[] parentDiscs, @Nullable FilledRegions filled, boolean isUpper) {
      this.region = region;
      this.filled = filled;
      this.isUpper = isUpper;
      int[] candidates = filled != null && filled.isWhole() ? new int[0] : parentDiscs;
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
      return new RegionClaims(
          region.half(upper), discs, filled == null ? null : filled.half(upper), upper);
    }

    /// No drop that is farther from the middle fills any of the region.
    double reach() {
      return maxHole + boundingRadius;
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
      double nearest = nearestChord(vectors, drops);
      if (isFilledFrom(nearest)) {
        return null;
      }
      if (filled == null || filled.isEmpty()) {
        for (int disc : discs) {
          if (nearest > holeChords[disc] && chordToMiddle(centres, disc) <= solidChords[disc]) {
            return new RegionClaims(region, new int[] {disc}, null, isUpper);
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

    /// The parts of the region that these drops fill, down to the size of a hole. It marks the
    /// border drops of the rest.
    @Nullable FilledRegions findFilled(double[] vectors, int[] drops, boolean[] isBorder) {
      int[] near = within(reach(), vectors, drops);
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
      int[] near = within(Math.min(nearest + 2 * boundingRadius, reach()), vectors, drops);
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

  /// A node of the tree: a leaf with its drops, the parent of two halves, closed or deferred.
  private final class RegionNode {
    private final RegionClaims claims;

    /// Null for a leaf. Otherwise the halves that were open when last seen: none once it is closed.
    private volatile @Nullable List<RegionNode> children;

    private double[] held = new double[0];
    private int heldCount;
    private int capacity = LEAF_CAPACITY;

    /// It then has no halves either, but is not closed.
    private boolean deferred;

    /// The same, in a share that has passed on all that it knows of the region.
    private boolean passedOn;

    RegionNode(RegionClaims claims) {
      this.claims = claims;
      children = claims.discs.length == 0 ? List.of() : null;
      bytes.addAndGet(NODE_BYTES);
    }

    boolean isClosed() {
      List<RegionNode> halves = children;
      return halves != null && halves.isEmpty() && !deferred && !passedOn;
    }

    boolean hasDeferred() {
      List<RegionNode> halves = children;
      return deferred || (halves != null && halves.stream().anyMatch(RegionNode::hasDeferred));
    }

    /// Adds up the memory of the open leaves, in order, and defers all that comes after three
    /// quarters of the limit. Each stands for its own node and one parent.
    void keepWhileThereIsRoom() {
      List<RegionNode> halves = children;
      if (takesNoDrops()) {
        return;
      }
      if (bytes.get() > maxBytes / 4 * 3) {
        defer();
      } else if (halves == null && claims.findGap(held, allHeld()) == null) {
        // Drops in spatial order leave leaves behind that are filled, but never get full.
        clear(List.of());
      } else if (halves == null) {
        bytes.addAndGet(2 * NODE_BYTES + (long) Double.BYTES * held.length);
      } else {
        halves.forEach(RegionNode::keepWhileThereIsRoom);
      }
    }

    /// Closes the leaves, which must have no gap, and makes a leaf of each deferred region.
    void exchangeLeavesForDeferred() {
      List<RegionNode> halves = children;
      if (deferred || halves == null) {
        clear(deferred ? null : List.of());
        deferred = false;
      } else {
        halves.forEach(RegionNode::exchangeLeavesForDeferred);
        children = halves.stream().filter(half -> !half.isClosed()).toList();
      }
    }

    /// Ends a share's pass: collects the leaves' border drops, returns what was filled, and makes a
    /// leaf of each deferred region.
    @Nullable FilledRegions passOn(Set<BorderDrop> border) {
      if (deferred) {
        deferred = false;
        clear(null);
        return null;
      }
      if (passedOn) {
        return null;
      }
      List<RegionNode> halves = children;
      FilledRegions filled = halves == null ? passOnLeaf(border) : passOnHalves(halves, border);
      if (halves == null || halves.stream().allMatch(half -> half.passedOn)) {
        passedOn = true;
        clear(List.of());
      }
      return filled;
    }

    /// A half that is not listed was closed.
    private static @Nullable FilledRegions passOnHalves(
        List<RegionNode> halves, Set<BorderDrop> border) {
      @Nullable FilledRegions[] filled = {FilledRegions.whole(), FilledRegions.whole()};
      halves.parallelStream()
          .forEach(half -> filled[half.claims.isUpper ? 1 : 0] = half.passOn(border));
      return FilledRegions.of(filled[0], filled[1]);
    }

    private @Nullable FilledRegions passOnLeaf(Set<BorderDrop> border) {
      var isBorder = new boolean[heldCount];
      FilledRegions filled = claims.findFilled(held, allHeld(), isBorder);
      for (int drop = 0; drop < heldCount; drop++) {
        if (isBorder[drop]) {
          int at = drop * ReferenceGeometry.STRIDE;
          border.add(new BorderDrop(held[at], held[at + 1], held[at + 2]));
        }
      }
      return filled;
    }

    private void defer() {
      deferred = true;
      clear(List.of());
    }

    private void clear(@Nullable List<RegionNode> halves) {
      children = halves;
      held = new double[0];
      heldCount = 0;
      capacity = LEAF_CAPACITY;
    }

    /// Descends both trees, the wider node first.
    void add(double[] vectors, Block block, double[] origin) {
      if (takesNoDrops()
          || claims.chordToMiddle(relativeTo(origin, block.centre), 0)
              > (claims.reach() + block.radius) * (1 + 8 * ReferenceGeometry.RELATIVE_ERROR)) {
        return;
      }
      List<RegionNode> halves = children;
      if (halves != null && block.radius <= claims.boundingRadius) {
        for (RegionNode half : halves) {
          half.add(vectors, block, origin);
        }
        closeIfAllAre(halves);
      } else if (block.isLeaf()) {
        add(vectors, indices(block.from, block.to));
      } else {
        for (Block half : block.halves()) {
          add(vectors, half, origin);
        }
      }
    }

    private boolean takesNoDrops() {
      return isClosed() || deferred || passedOn;
    }

    private void closeIfAllAre(List<RegionNode> halves) {
      for (RegionNode half : halves) {
        if (!half.isClosed()) {
          return;
        }
      }
      children = List.of();
    }

    private void add(double[] vectors, int[] drops) {
      if (takesNoDrops()) {
        return;
      }
      int[] near = claims.within(claims.reach(), vectors, drops);
      int taken = near.length > 0 && children == null ? addToLeaf(vectors, near) : 0;
      List<RegionNode> halves = children;
      if (taken < near.length && halves != null) {
        int[] rest = taken == 0 ? near : Arrays.copyOfRange(near, taken, near.length);
        for (RegionNode half : halves) {
          half.add(vectors, rest);
        }
        closeIfAllAre(halves);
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
          bytes.addAndGet((long) Double.BYTES * held.length);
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
          makeRoom();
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

    /// Of drops on a circle about a region, none makes another needless. But a smaller region is
    /// filled by fewer of them, or lies off the centre, where most are dominated.
    private void makeRoom() {
      removeDominated();
      if (claims.isIndivisible()) {
        // Its verdict rests on the nearest drop alone.
        heldCount = Math.min(heldCount, 1);
      }
      if (2L * heldCount <= maxLeafDrops) {
        capacity = Math.max(capacity, 2 * heldCount);
        return;
      }
      List<RegionNode> halves =
          Stream.of(claims.half(false), claims.half(true))
              .filter(half -> half.findGap(held, allHeld()) != null)
              .map(RegionNode::new)
              .toList();
      if (halves.size() == 2) {
        halves.getLast().defer();
      }
      if (!halves.isEmpty()) {
        RegionNode heir = halves.getFirst();
        heir.held = held;
        heir.heldCount = heldCount;
        heir.capacity = capacity;
        held = new double[0];
        heir.makeRoom();
      }
      clear(halves);
    }

    /// A dense cluster beside an empty area would otherwise be kept whole, by every leaf that is
    /// one hole's radius from it. Removing a drop can never make a false claim pass. The rest are
    /// left in order of distance, and each place once.
    private void removeDominated() {
      double[] all = held;
      held = new double[all.length];
      int[] order =
          IntStream.of(claims.within(claims.reach(), all, allHeld()))
              .boxed()
              .sorted(
                  Comparator.<Integer>comparingDouble(it -> claims.squaredChordToMiddle(all, it))
                      .thenComparing((a, b) -> compare(all, a, b)))
              .mapToInt(it -> it)
              .toArray();
      heldCount = 0;
      for (int i = 0; i < order.length; i++) {
        boolean repeated = i > 0 && compare(all, order[i - 1], order[i]) == 0;
        if (!repeated && !isDominated(all, order[i])) {
          System.arraycopy(
              all,
              order[i] * ReferenceGeometry.STRIDE,
              held,
              heldCount++ * ReferenceGeometry.STRIDE,
              ReferenceGeometry.STRIDE);
        }
      }
    }

    private static int compare(double[] vectors, int a, int b) {
      int stride = ReferenceGeometry.STRIDE;
      return Arrays.compare(
          vectors, a * stride, (a + 1) * stride, vectors, b * stride, (b + 1) * stride);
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
      return indices(0, heldCount);
    }
  }
}
