package depot.bound.tiling;

import depot.spatial.BoundingBox;
import depot.spatial.Vectors;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ForkJoinTask;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/// Vectors sorted into small *tiles*, the leaves of a tree of bounding boxes. Work goes a tile at a
/// time: one walk of the tree finds the [Neighbours] of all its vectors, and plain loops do the
/// rest.
///
/// A vector's place in the sorted order is its *slot*.
public final class Tiling {
  private static final int MIN_FORK_SIZE = 4_096;

  /// The slots `[from, to)`, and the box around their vectors.
  public record Tile(int from, int to, BoundingBox box) {}

  private record TileNode(Tile tile, @Nullable TileNode left, @Nullable TileNode right) {}

  private final int components;
  private final double[] values;
  private final int[] sources;
  private final double maxSide;
  private final int maxTileSize;
  private final TileNode root;
  private final List<Tile> tiles = new ArrayList<>();

  /// @param maxSide the longest side that a tile may have
  /// @param maxTileSize the most vectors that a tile may hold, unless they are all equal
  public Tiling(Vectors vectors, double maxSide, int maxTileSize) {
    this.components = vectors.components();
    this.values = vectors.values().clone();
    this.sources = IntStream.range(0, vectors.size()).toArray();
    this.maxSide = maxSide;
    this.maxTileSize = maxTileSize;
    this.root = build(0, size(), BoundingBox.around(values, components, 0, size()));
    collectTiles(root);
  }

  int size() {
    return sources.length;
  }

  public BoundingBox box() {
    return root.tile.box;
  }

  /// The vectors by slot.
  public Vectors vectors() {
    return new Vectors(components, values);
  }

  /// For each slot, the index that its vector had before sorting.
  public int[] sources() {
    return sources;
  }

  /// Puts in the order of the slots what was in the order of the vectors.
  double[] sorted(double[] bySource) {
    var bySlot = new double[sources.length];
    for (int slot = 0; slot < bySlot.length; slot++) {
      bySlot[slot] = bySource[sources[slot]];
    }
    return bySlot;
  }

  /// Tiles that are near in the list are mostly near in space.
  public List<Tile> tiles() {
    return tiles;
  }

  /// Replaces the contents of `found` with the vectors within `reach` of a box.
  public void gather(BoundingBox box, double reach, Neighbours found) {
    found.reset(box);
    gather(root, box, reach * reach, found);
  }

  /// The box around the tiles within `reach` of a box, or around enough of them to contain it.
  public BoundingBox boxOfTilesNear(BoundingBox box, double reach) {
    return widened(BoundingBox.around(values, components, 0, 0), root, box, reach * reach);
  }

  private BoundingBox widened(
      BoundingBox found, TileNode node, BoundingBox box, double squaredReach) {
    if (node.tile.box.squaredGap(box) > squaredReach
        || found.contains(node.tile.box)
        || found.contains(box)) {
      return found;
    }
    return node.left != null && node.right != null
        ? widened(widened(found, node.left, box, squaredReach), node.right, box, squaredReach)
        : found.union(node.tile.box);
  }

  private void gather(TileNode node, BoundingBox box, double squaredReach, Neighbours found) {
    if (node.tile.box.squaredGap(box) > squaredReach) {
      return;
    }
    if (node.left != null && node.right != null) {
      gather(node.left, box, squaredReach, found);
      gather(node.right, box, squaredReach, found);
    } else {
      found.addWithin(squaredReach, values, node.tile.from, node.tile.to);
    }
  }

  /// Computing the bounding box of every node would take most of the time. So a node is split by
  /// the box that it inherits, which is recomputed only if one side is empty, and tightened on the
  /// way up.
  private TileNode build(int from, int to, BoundingBox loose) {
    int axis = loose.longestAxis();
    double width = loose.side(axis);
    if (to - from <= 1 || !(width > 0) || (width <= maxSide && to - from <= maxTileSize)) {
      return new TileNode(
          new Tile(from, to, BoundingBox.around(values, components, from, to)), null, null);
    }
    double cut = loose.splitPoint(axis);
    int middle = partition(from, to, axis, cut);
    if (middle == from || middle == to) {
      return build(from, to, BoundingBox.around(values, components, from, to));
    }
    ForkJoinTask<TileNode> above =
        ForkJoinTask.adapt(() -> build(middle, to, loose.above(axis, cut)));
    boolean forked = to - from >= MIN_FORK_SIZE && ForkJoinTask.inForkJoinPool();
    if (forked) {
      above.fork();
    }
    TileNode left = build(from, middle, loose.below(axis, cut));
    TileNode right = forked ? above.join() : above.invoke();
    return new TileNode(new Tile(from, to, left.tile.box.union(right.tile.box)), left, right);
  }

  /// Moves the vectors below the cut to the front, and says where the others begin.
  private int partition(int from, int to, int axis, double cut) {
    int up = from;
    int down = to - 1;
    while (up <= down) {
      if (values[up * components + axis] < cut) {
        up++;
      } else if (values[down * components + axis] >= cut) {
        down--;
      } else {
        swap(up++, down--);
      }
    }
    return up;
  }

  private void swap(int a, int b) {
    int source = sources[a];
    sources[a] = sources[b];
    sources[b] = source;
    for (int component = 0; component < components; component++) {
      double value = values[a * components + component];
      values[a * components + component] = values[b * components + component];
      values[b * components + component] = value;
    }
  }

  private void collectTiles(TileNode node) {
    if (node.left != null && node.right != null) {
      collectTiles(node.left);
      collectTiles(node.right);
    } else if (node.tile.to > node.tile.from) {
      tiles.add(node.tile);
    }
  }
}
