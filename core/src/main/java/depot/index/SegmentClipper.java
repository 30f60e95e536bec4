package depot.index;

import depot.spatial.NestedGrid;
import depot.spatial.Region;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.BitSet;
import java.util.IdentityHashMap;
import java.util.Optional;

/// A segment's tree with the places outside a region cut away.
///
/// Only the nodes that the region's edge passes through are visited and replaced. A subtree wholly
/// inside stays as it is, so every walk skips and counts whole boxes as it does without a region. A
/// replaced node gets the tight box of what it keeps, so no walk can tell a hidden place from it.
final class SegmentClipper {
  private record Branch(SegmentNode left, SegmentNode right) {}

  /// @param kept which of the whole leaf's places are in the region
  private record ClippedLeaf(SegmentNode whole, BitSet kept) {}

  private final MemorySegment bytes;
  private final SegmentFormat.Layout layout;

  private final IdentityHashMap<SegmentNode, Branch> branches = new IdentityHashMap<>();
  private final IdentityHashMap<SegmentNode, ClippedLeaf> clippedLeaves = new IdentityHashMap<>();
  private final Optional<SegmentNode> root;

  SegmentClipper(
      MemorySegment bytes, SegmentFormat.Layout layout, Region region, Runnable yieldPoint) {
    this.layout = layout;
    this.bytes = bytes;

    var reader = new SegmentReader(bytes, layout, yieldPoint);
    this.root = reader.root().flatMap(node -> clip(reader, node, region));
  }

  SegmentReader reader(Runnable yieldPoint) {
    return new Reader(yieldPoint);
  }

  private Optional<SegmentNode> clip(SegmentReader reader, SegmentNode node, Region region) {
    return switch (region.overlapWith(node.box())) {
      case NONE -> Optional.empty();
      case ALL -> Optional.of(node);
      case SOME -> {
        Region near = region.narrowedTo(node.box());
        yield node.isLeaf() ? clipLeaf(reader, node, near) : clipHalves(reader, node, near);
      }
    };
  }

  private Optional<SegmentNode> clipHalves(SegmentReader reader, SegmentNode node, Region region) {
    Optional<SegmentNode> left = clip(reader, reader.left(node), region);
    Optional<SegmentNode> right = clip(reader, reader.right(node), region);
    if (left.isEmpty() || right.isEmpty()) {
      return left.or(() -> right);
    } else if (left.get().drops() + right.get().drops() == node.drops()) {
      return Optional.of(node);
    }
    double[] box = left.get().box().clone();
    include(box, right.get().box(), 0);
    include(box, right.get().box(), node.axes());
    SegmentNode branch =
        replace(
            node,
            box,
            0,
            left.get().drops() + right.get().drops(),
            left.get().weight() + right.get().weight());
    branches.put(branch, new Branch(left.get(), right.get()));
    return Optional.of(branch);
  }

  private Optional<SegmentNode> clipLeaf(SegmentReader reader, SegmentNode node, Region region) {
    SegmentLeaf leaf = reader.places(node);
    int axes = node.axes();
    double[] places = leaf.coordinates();
    var kept = new BitSet();
    long drops = 0;
    long weight = 0;
    for (int place = 0; place < leaf.size(); place++) {
      // One place may have to be tested against every edge.
      reader.yieldPoint.run();
      if (region.contains(places, place * axes)) {
        kept.set(place);
        drops += leaf.count(place);
        weight += leaf.weight(place);
      }
    }
    if (kept.isEmpty()) {
      return Optional.empty();
    } else if (drops == node.drops()) {
      return Optional.of(node);
    }
    int first = kept.nextSetBit(0) * axes;
    var box = new double[2 * axes];
    Arrays.setAll(box, edge -> places[first + edge % axes]);
    for (int place = kept.nextSetBit(0); place >= 0; place = kept.nextSetBit(place + 1)) {
      include(box, places, place * axes);
    }
    SegmentNode clipped = replace(node, box, kept.cardinality(), drops, weight);
    clippedLeaves.put(clipped, new ClippedLeaf(node, kept));
    return Optional.of(clipped);
  }

  private static void include(double[] box, double[] point, int offset) {
    int axes = box.length / 2;
    for (int axis = 0; axis < axes; axis++) {
      box[axis] = Math.min(box[axis], point[offset + axis]);
      box[axes + axis] = Math.max(box[axes + axis], point[offset + axis]);
    }
  }

  private static SegmentNode replace(
      SegmentNode node, double[] box, int places, long drops, long weight) {
    int splitLevel = NestedGrid.splitLevel(box, 0, box, node.axes(), node.axes());
    return new SegmentNode(
        node.start(), node.offset(), splitLevel, places, 0, drops, weight, 0, 0, box);
  }

  private final class Reader extends SegmentReader {
    Reader(Runnable yieldPoint) {
      super(bytes, layout, yieldPoint);
    }

    @Override
    public Optional<SegmentNode> root() {
      return root;
    }

    @Override
    public SegmentNode left(SegmentNode parent) {
      Branch branch = branches.get(parent);
      return branch == null ? super.left(parent) : branch.left();
    }

    @Override
    public SegmentNode right(SegmentNode parent) {
      Branch branch = branches.get(parent);
      return branch == null ? super.right(parent) : branch.right();
    }

    @Override
    SegmentLeaf unpack(SegmentNode node, int places) {
      yieldPoint.run();
      ClippedLeaf clipped = clippedLeaves.get(node);
      if (clipped == null) {
        return super.unpack(node, places);
      }
      SegmentLeaf leaf = super.unpack(clipped.whole(), clipped.whole().places());
      int axes = node.axes();
      for (int to = 0, from = -1; to < places; to++) {
        from = clipped.kept().nextSetBit(from + 1);
        System.arraycopy(leaf.coordinates, from * axes, leaf.coordinates, to * axes, axes);
        leaf.counts[to] = leaf.counts[from];
        leaf.weights[to] = leaf.weights[from];
      }
      leaf.size = places;
      return leaf;
    }
  }
}
