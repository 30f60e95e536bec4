package depot.index;

import depot.geometry.Area;
import depot.geometry.Grid;
import java.lang.foreign.MemorySegment;
import java.util.BitSet;
import java.util.IdentityHashMap;
import java.util.Optional;

/// A segment's tree with the places outside an area cut away.
///
/// Only the nodes that the area's edge passes through are visited and replaced. A subtree wholly
/// inside stays as it is, so every walk skips and counts whole boxes as it does without an area.
final class Clipping {
  private record Fork(Node left, Node right) {}

  /// @param kept which of the whole leaf's places are in the area
  private record Remnant(Node whole, BitSet kept) {}

  private final MemorySegment bytes;
  private final Area area;
  private final Runnable yieldPoint;
  private final IdentityHashMap<Node, Fork> forks = new IdentityHashMap<>();
  private final IdentityHashMap<Node, Remnant> remnants = new IdentityHashMap<>();
  private final Optional<Node> root;

  Clipping(MemorySegment bytes, Area area, Runnable yieldPoint) {
    this.bytes = bytes;
    this.area = area;
    this.yieldPoint = yieldPoint;
    var reader = new SegmentReader(bytes, area.space(), yieldPoint);
    this.root = reader.root().flatMap(node -> clip(reader, node));
  }

  SegmentReader reader() {
    return new Reader();
  }

  private Optional<Node> clip(SegmentReader reader, Node node) {
    return switch (area.shareOf(node.box())) {
      case NONE -> Optional.empty();
      case ALL -> Optional.of(node);
      case SOME -> node.isLeaf() ? clipLeaf(reader.places(node), node) : clipHalves(reader, node);
    };
  }

  private Optional<Node> clipHalves(SegmentReader reader, Node node) {
    Optional<Node> left = clip(reader, reader.left(node));
    Optional<Node> right = clip(reader, reader.right(node));
    if (left.isEmpty() || right.isEmpty()) {
      return left.or(() -> right);
    }
    Node fork = replace(node, node.splitLevel(), 0, left.get().drops() + right.get().drops());
    forks.put(fork, new Fork(left.get(), right.get()));
    return Optional.of(fork);
  }

  private Optional<Node> clipLeaf(Leaf leaf, Node node) {
    int axes = node.axes();
    double[] places = leaf.coordinates();
    var kept = new BitSet();
    long drops = 0;
    for (int place = 0; place < leaf.size(); place++) {
      // One place may have to be held against every edge.
      yieldPoint.run();
      if (area.contains(places, place * axes)) {
        kept.set(place);
        drops += leaf.count(place);
      }
    }
    if (kept.isEmpty()) {
      return Optional.empty();
    }
    int first = kept.nextSetBit(0) * axes;
    int splitLevel = Grid.splitLevel(places, first, places, (kept.length() - 1) * axes, axes);
    Node remnant = replace(node, splitLevel, kept.cardinality(), drops);
    remnants.put(remnant, new Remnant(node, kept));
    return Optional.of(remnant);
  }

  /// The box stays as it was, which costs an audit a little time and nothing else.
  private static Node replace(Node node, int splitLevel, int places, long drops) {
    return new Node(node.start(), node.offset(), splitLevel, places, 0, drops, 0, node.box());
  }

  private final class Reader extends SegmentReader {
    Reader() {
      super(bytes, area.space(), yieldPoint);
    }

    @Override
    public Optional<Node> root() {
      return root;
    }

    @Override
    public Node left(Node parent) {
      Fork fork = forks.get(parent);
      return fork == null ? super.left(parent) : fork.left();
    }

    @Override
    public Node right(Node parent) {
      Fork fork = forks.get(parent);
      return fork == null ? super.right(parent) : fork.right();
    }

    @Override
    Leaf unpack(Node node, int places) {
      yieldPoint.run();
      Remnant remnant = remnants.get(node);
      if (remnant == null) {
        return super.unpack(node, places);
      }
      Leaf leaf = super.unpack(remnant.whole(), remnant.whole().places());
      int axes = node.axes();
      for (int to = 0, from = -1; to < places; to++) {
        from = remnant.kept().nextSetBit(from + 1);
        System.arraycopy(leaf.coordinates, from * axes, leaf.coordinates, to * axes, axes);
        leaf.counts[to] = leaf.counts[from];
      }
      leaf.size = places;
      return leaf;
    }
  }
}
