package depot.verify;

import depot.geometry.Space;
import depot.verify.RegionClaims.DiscChords;
import depot.verify.RegionNode.BorderDrop;
import depot.verify.RegionNode.BoundingBall;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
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

  /// The regions about one origin, to which the vectors of its discs and drops are relative.
  private record Tree(double[] origin, RegionNode root, FilledRegions filledByShares) {}

  private final ScaledDiscs discs;
  private final ReferenceGeometry geometry;

  private final List<Tree> trees = new ArrayList<>();

  /// Drops are added under the read lock, and regions deferred under the write lock.
  private final ReadWriteLock deferral = new ReentrantReadWriteLock();

  private final RegionNode.Memory memory;

  /// Of this pass's drops, in any order.
  private final AtomicLong checksum = new AtomicLong();

  private @Nullable Long firstChecksum;

  /// In a share: for each pass so far, what it filled of each tree.
  private final List<FilledRegions> filledByPass = new ArrayList<>();

  DiscSolidityCheck(ScaledDiscs discs, double lowerBound) {
    this(discs, lowerBound, Long.MAX_VALUE);
  }

  DiscSolidityCheck(ScaledDiscs discs, double lowerBound, long maxBytes) {
    memory = new RegionNode.Memory(maxBytes, new AtomicLong());
    this.discs = discs;
    geometry = new ReferenceGeometry(discs.centres().space());
    double[] centres = geometry.vectors(discs.centres());
    int[] all = IntStream.range(0, discs.count()).toArray();
    double[] solidChords =
        IntStream.of(all).mapToDouble(it -> geometry.chord(discs.solidRadius(it))).toArray();
    double[] holeChords =
        IntStream.of(all).mapToDouble(it -> geometry.chord(discs.hole(it))).toArray();
    var chords =
        new DiscChords(
            geometry, centres, solidChords, holeChords, MIN_REGION_PER_BOUND * lowerBound);
    if (geometry.space() == Space.GEO) {
      addTree(chords, new double[2], LatLonRectangle.globe(0), all);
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
            chords,
            new double[] {origin.get(0), origin.get(1)},
            EuclideanBox.aboutOrigin(halfWidth, 0),
            own.stream().mapToInt(it -> it).toArray()));
  }

  private void addTree(DiscChords chords, double[] origin, CentreRegion region, int[] ownDiscs) {
    var filled = new FilledRegions();
    trees.add(
        new Tree(
            origin,
            new RegionNode(new RegionClaims(chords, region, ownDiscs, filled, false), memory),
            filled));
  }

  /// Takes the vectors of some drops.
  void accept(double[] vectors) {
    checksum.addAndGet(checksumOf(vectors));
    int count = vectors.length / ReferenceGeometry.STRIDE;
    int step =
        Math.clamp(memory.maxBytes() / BYTES_PER_UNCHECKED_DROP, DROPS_PER_MEMORY_CHECK, 1 << 20);
    for (Tree tree : trees) {
      double[] relative = relativeTo(tree.origin, vectors);
      for (int from = 0; from < count; from += step) {
        int[] some = RegionNode.indices(from, Math.min(count, from + step));
        deferral.readLock().lock();
        try {
          tree.root.add(relative, some, BoundingBall.of(relative, some));
        } finally {
          deferral.readLock().unlock();
        }
        if (memory.bytes().get() > memory.maxBytes()) {
          deferLastRegions();
        }
      }
    }
  }

  private void deferLastRegions() {
    deferral.writeLock().lock();
    try {
      if (memory.bytes().get() > memory.maxBytes()) {
        memory.bytes().set(0);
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
    memory.bytes().set(0);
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
      memory.bytes().set(0);
      for (Tree tree : trees) {
        Set<BorderDrop> border = ConcurrentHashMap.newKeySet();
        FilledRegions filled = tree.root.passOn(border);
        filledByPass.add(filled == null ? new FilledRegions() : filled);
        out.writeInt(border.size());
        for (BorderDrop drop : border) {
          out.writeDouble(drop.x() + tree.origin[0]);
          out.writeDouble(drop.y() + tree.origin[1]);
          out.writeDouble(drop.z());
        }
      }
    }
    out.writeInt(-1);
    return trees.stream().anyMatch(tree -> !tree.root.hasPassedOn());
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

  private static long checksumOf(double[] vectors) {
    long sum = 0;
    for (int at = 0; at < vectors.length; at += ReferenceGeometry.STRIDE) {
      long hash = 1;
      for (int component = 0; component < ReferenceGeometry.STRIDE; component++) {
        hash = (hash + Double.doubleToLongBits(vectors[at + component])) * 0x9E3779B97F4A7C15L;
        hash ^= hash >>> 32;
      }
      sum += hash;
    }
    return sum;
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
}
