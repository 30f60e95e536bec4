package depot.index;

import depot.geometry.Points;
import depot.geometry.Space;
import depot.spatial.NestedGrid;
import java.util.ArrayDeque;

/// Builds a segment from places that arrive in Z-order, holding one leaf and one path of the tree.
///
/// The levels that separate neighbouring places determine the whole tree: it is their Cartesian
/// tree.
final class SegmentWriter {
  private record Subtree(SegmentNode root, int splitBefore) {}

  private final SegmentFormat.Layout layout;
  private final int axes;
  private final Segment.Sink sink;
  private final byte[] record;
  private final SegmentLeaf buffered;
  private final LeafPacker packer;
  private final int[] splitBefore = new int[SegmentLeaf.CAPACITY + 1];
  private final ArrayDeque<Subtree> path = new ArrayDeque<>();
  private long written;

  /// @param weighted false if every drop will weigh 1
  SegmentWriter(Space space, boolean weighted, Segment.Sink sink) {
    this.layout = new SegmentFormat.Layout(space, weighted);
    this.axes = space.axes();
    this.sink = sink;
    this.record = new byte[layout.recordBytes()];
    this.buffered = new SegmentLeaf(axes);
    this.buffered.weighted = weighted;
    this.packer = new LeafPacker(space, buffered);
  }

  void add(double[] coordinates, int offset, long count, long weight) {
    int last = buffered.size - 1;
    int split =
        last < 0
            ? 0
            : NestedGrid.splitLevel(buffered.coordinates, last * axes, coordinates, offset, axes);
    add(coordinates, offset, count, weight, split);
  }

  /// For a caller that knows the level that separates this place from the last.
  void add(double[] coordinates, int offset, long count, long weight, int split) {
    if (split == NestedGrid.NEVER) {
      buffered.counts[buffered.size - 1] += count;
      buffered.weights[buffered.size - 1] += weight;
      return;
    }
    Points.copy(coordinates, offset, buffered.coordinates, buffered.size * axes, axes);
    buffered.counts[buffered.size] = count;
    buffered.weights[buffered.size] = weight;
    splitBefore[buffered.size++] = split;
    if (buffered.size > SegmentLeaf.CAPACITY) {
      writeLeaf();
    }
  }

  void finish() {
    while (buffered.size > 0) {
      writeLeaf();
    }
    joinFinerThan(0);
    sink.append(SegmentFormat.trailer(layout, written), SegmentFormat.TRAILER_BYTES);
  }

  private void writeLeaf() {
    joinFinerThan(splitBefore[0]);
    int places = largestCellThatFits();
    SegmentNode shape = packer.pack(places);
    int length = SegmentLeaf.packedBytes(shape);
    sink.append(buffered.bytes, length);
    long checksum = SegmentFormat.checksum(buffered.bytes, 0, length);
    push(
        new SegmentNode(
            written,
            written + length,
            shape.splitLevel(),
            places,
            shape.decimalAxes(),
            shape.drops(),
            shape.weight(),
            shape.weightCoding(),
            checksum,
            shape.box()),
        splitBefore[0]);
    buffered.size -= places;
    System.arraycopy(
        buffered.coordinates, places * axes, buffered.coordinates, 0, buffered.size * axes);
    System.arraycopy(buffered.counts, places, buffered.counts, 0, buffered.size);
    System.arraycopy(buffered.weights, places, buffered.weights, 0, buffered.size);
    System.arraycopy(splitBefore, places, splitBefore, 0, buffered.size);
  }

  /// How many places lie in the largest cell that starts at the first of them and fits a leaf.
  private int largestCellThatFits() {
    int coarsest = 1;
    for (int place = 1; place < buffered.size; place++) {
      if (splitBefore[place] < splitBefore[0]) {
        return place;
      }
      coarsest = splitBefore[place] < splitBefore[coarsest] ? place : coarsest;
    }
    return buffered.size > SegmentLeaf.CAPACITY ? coarsest : buffered.size;
  }

  private void joinFinerThan(int level) {
    while (path.size() > 1 && path.getFirst().splitBefore() > level) {
      Subtree right = path.pop();
      Subtree left = path.pop();
      var box = new double[2 * axes];
      for (int axis = 0; axis < axes; axis++) {
        box[axis] = Math.min(left.root().low(axis), right.root().low(axis));
        box[axes + axis] = Math.max(left.root().high(axis), right.root().high(axis));
      }
      long drops = left.root().drops() + right.root().drops();
      push(
          new SegmentNode(
              left.root().start(),
              written,
              right.splitBefore(),
              0,
              0,
              drops,
              left.root().weight() + right.root().weight(),
              0,
              left.root().offset(),
              box),
          left.splitBefore());
    }
  }

  private void push(SegmentNode node, int split) {
    SegmentFormat.writeRecord(node, record);
    sink.append(record, record.length);
    written = node.offset() + record.length;
    path.push(new Subtree(node, split));
  }
}
