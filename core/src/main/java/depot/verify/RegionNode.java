package depot.verify;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// A node of the tree in which [DiscSolidityCheck] keeps the drops around what is still empty: a
/// leaf with its drops, the parent of two halves, closed or deferred.
final class RegionNode {
  private static final int LEAF_CAPACITY = 256;

  /// Halving a leaf that is this many times narrower than its hole would leave most of its drops in
  /// both halves. Such a leaf grows instead.
  private static final double MAX_LEAVES_PER_HOLE = 4;

  /// Keeps the removal of dominated drops linear where few are dominated, as along a straight line.
  private static final int MAX_DOMINANCE_TESTS = 32;

  /// A node with its claims, but without its drops.
  private static final int NODE_BYTES = 400;

  /// One leaf may take this fraction of the memory. To thin it out takes twice as much again.
  private static final int LEAF_MEMORY_DIVISOR = 8;

  /// Spares the large regions a test of each drop.
  record BoundingBall(double[] centre, double radius) {
    static final BoundingBall EVERYWHERE =
        new BoundingBall(new double[ReferenceGeometry.STRIDE], Double.POSITIVE_INFINITY);

    static BoundingBall of(double[] vectors, int[] drops) {
      int first = drops[0] * ReferenceGeometry.STRIDE;
      double[] centre = Arrays.copyOfRange(vectors, first, first + ReferenceGeometry.STRIDE);
      double square = 0;
      for (int drop : drops) {
        double own = ReferenceGeometry.squaredChord(centre, 0, vectors, drop);
        square = own > square ? own : square;
      }
      return new BoundingBall(centre, Math.sqrt(square));
    }
  }

  record BorderDrop(double x, double y, double z) {}

  /// What all the nodes of a check may take.
  ///
  /// @param bytes no less than they take: what they free is counted only when regions are deferred
  record Memory(long maxBytes, AtomicLong bytes) {
    long maxLeafDrops() {
      return Math.max(
          LEAF_CAPACITY, maxBytes / LEAF_MEMORY_DIVISOR / Double.BYTES / ReferenceGeometry.STRIDE);
    }
  }

  private final Memory memory;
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

  RegionNode(RegionClaims claims, Memory memory) {
    this.memory = memory;
    this.claims = claims;
    children = claims.discs.length == 0 ? List.of() : null;
    memory.bytes.addAndGet(NODE_BYTES);
  }

  boolean isClosed() {
    List<RegionNode> halves = children;
    return halves != null && halves.isEmpty() && !deferred && !passedOn;
  }

  boolean hasPassedOn() {
    return passedOn;
  }

  boolean hasDeferred() {
    List<RegionNode> halves = children;
    return deferred || (halves != null && halves.stream().anyMatch(RegionNode::hasDeferred));
  }

  /// Adds up the memory of the open leaves, in order, and defers all that comes after three
  /// quarters of the limit. Each stands for its own node and one parent.
  void keepWhileThereIsRoom() {
    List<RegionNode> halves = children;
    if (isClosed() || deferred || passedOn) {
      return;
    }
    if (memory.bytes.get() > memory.maxBytes / 4 * 3) {
      defer();
    } else if (halves == null) {
      memory.bytes.addAndGet(2 * NODE_BYTES + (long) Double.BYTES * held.length);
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

  /// @param ball holds all the drops
  void add(double[] vectors, int[] drops, BoundingBall ball) {
    if (isClosed() || deferred || passedOn) {
      return;
    }
    double reach = claims.maxHole + claims.boundingRadius;
    double apart = claims.chordToMiddle(ball.centre, 0);
    if (apart > (reach + ball.radius) * (1 + 8 * ReferenceGeometry.RELATIVE_ERROR)) {
      return;
    }
    int[] near = apart + ball.radius <= reach ? drops : claims.within(reach, vectors, drops);
    int taken = near.length > 0 && children == null ? addToLeaf(vectors, near) : 0;
    List<RegionNode> halves = children;
    if (taken < near.length && halves != null) {
      int[] rest = taken == 0 ? near : Arrays.copyOfRange(near, taken, near.length);
      boolean allClosed = true;
      for (RegionNode half : halves) {
        half.add(vectors, rest, ball);
        allClosed &= half.isClosed();
      }
      if (allClosed) {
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
        memory.bytes.addAndGet((long) Double.BYTES * held.length);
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
      if (claims.isIndivisible() || claims.boundingRadius * MAX_LEAVES_PER_HOLE < claims.maxHole) {
        makeRoom();
        return;
      }
      for (boolean upper : new boolean[] {false, true}) {
        RegionClaims half = claims.half(upper);
        if (half.findGap(held, all) != null) {
          halves.add(new RegionNode(half, memory));
          halves.getLast().add(held, all, BoundingBall.EVERYWHERE);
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
    if (2L * heldCount <= memory.maxLeafDrops()) {
      capacity = Math.max(capacity, 2 * heldCount);
      return;
    }
    List<RegionNode> halves =
        Stream.of(claims.half(false), claims.half(true))
            .filter(half -> half.findGap(held, allHeld()) != null)
            .map(half -> new RegionNode(half, memory))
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

  /// A dense cluster beside an empty area would otherwise be kept whole, by every leaf that is one
  /// hole's radius from it. Removing a drop can never make a false claim pass. The rest are left in
  /// order of distance, and each place once.
  private void removeDominated() {
    double[] all = held;
    held = new double[all.length];
    int[] order =
        IntStream.of(claims.within(claims.maxHole + claims.boundingRadius, all, allHeld()))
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
      if (square - claims.squaredChordToMiddle(held, other) >= 2 * claims.boundingRadius * apart) {
        return true;
      }
    }
    return false;
  }

  private int[] allHeld() {
    return indices(0, heldCount);
  }

  static int[] indices(int from, int to) {
    var indices = new int[to - from];
    for (int i = 0; i < indices.length; i++) {
      indices[i] = from + i;
    }
    return indices;
  }
}
