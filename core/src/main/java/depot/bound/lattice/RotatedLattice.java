package depot.bound.lattice;

import depot.geometry.Points;
import depot.search.schedule.ParallelLoop;
import depot.spatial.BoundingBox;
import depot.spatial.KdTree;
import depot.spatial.Vec;
import depot.spatial.Vectors;
import depot.spatial.Vectors.VectorList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/// A body-centred cubic lattice over everything within some reach of a net, outside the data too.
/// It is rotated at random, so that its layers do not line up with a face of the data.
final class RotatedLattice {
  /// The nodes are counted at a spacing of this many reaches, to estimate the volume in reach.
  private static final double TRIAL_SPACING_REACHES = 2;

  private static final long OPERATIONS_PER_SEARCH = 1_500;

  /// @param nearestDrops for each node, the index of the nearest drop of the net
  record Nodes(Vectors positions, int[] nearestDrops) {}

  private final Points net;
  private final KdTree tree;
  private final double reach;
  private final ParallelLoop loop;
  private final int axes;
  private final double[][] basis;
  private final double[] origin;
  private final double diameter;

  RotatedLattice(IndexedNet indexed, double reach, ParallelLoop loop) {
    this.net = indexed.drops();
    this.tree = indexed.tree();
    this.reach = reach;
    this.loop = loop;
    this.axes = net.space().axes();
    this.basis = new double[axes][];
    for (int axis = 0; axis < axes; axis++) {
      double[] direction = new double[axes];
      Arrays.setAll(direction, _ -> loop.random().nextGaussian());
      for (int earlier = 0; earlier < axis; earlier++) {
        direction = Vec.rejection(direction, basis[earlier]);
      }
      basis[axis] = Vec.unit(direction);
    }
    BoundingBox box = indexed.box();
    this.origin = Vec.scaled(Vec.plus(box.low(), 1, box.high()), 0.5);
    this.diameter = Math.sqrt(Vec.squaredChord(box.low(), box.high())) + 2 * reach;
  }

  /// The side of the lattice's cubes at which about this many nodes are in reach.
  double spacingFor(double nodes) {
    double trial = TRIAL_SPACING_REACHES * reach;
    return trial
        * StrictMath.pow(Math.max(1, nodes(trial).nearestDrops().length) / nodes, 1.0 / axes);
  }

  /// The nodes in reach. Those that are near in the list are mostly near in space.
  Nodes nodes(double spacing) {
    List<double[]> blocks = blocksInReach(spacing);
    List<VectorList> positions = blocks.stream().map(_ -> new VectorList()).toList();
    List<int[]> nearest =
        loop.map(blocks.size(), block -> search(blocks.get(block), spacing, positions.get(block)));
    return new Nodes(
        VectorList.join(net.space(), positions),
        nearest.stream().flatMapToInt(IntStream::of).toArray());
  }

  /// The low corners, in lattice coordinates, of the blocks of two cubes a side that may have a
  /// node in reach. Larger blocks are halved only if they may, so empty space costs little.
  private List<double[]> blocksInReach(double spacing) {
    double side = Math.scalb(4.0, Math.max(0, Math.getExponent(diameter / spacing) - 1));
    List<double[]> corners = List.of(shifted(new double[axes], 0, 0, -side / 2));
    for (; side > 2; side /= 2) {
      List<double[]> parents = corners;
      double half = side / 2;
      loop.countWork((OPERATIONS_PER_SEARCH << axes) * parents.size());
      corners =
          loop
              .map(
                  parents.size(),
                  parent ->
                      IntStream.range(0, 1 << axes)
                          .mapToObj(child -> shifted(parents.get(parent), child, half, 0))
                          .filter(corner -> mayBeInReach(corner, half, spacing))
                          .toList())
              .stream()
              .flatMap(List::stream)
              .toList();
    }
    return corners;
  }

  private boolean mayBeInReach(double[] corner, double side, double spacing) {
    double halfExtent = (side - 0.5) / 2;
    double[] middle = position(shifted(corner, 0, 0, halfExtent), spacing);
    return tree.nearestWithin(middle, 0, reach + halfExtent * spacing * Math.sqrt(axes)) >= 0;
  }

  /// Adds a block's nodes in reach to the list, and returns their nearest drops.
  private int[] search(double[] corner, double spacing, VectorList positions) {
    var nearest = new int[2 << axes];
    int found = 0;
    loop.countWork(OPERATIONS_PER_SEARCH * nearest.length);
    for (int node = 0; node < nearest.length; node++) {
      double[] position = position(shifted(corner, node / 2, 1, node % 2 * 0.5), spacing);
      int drop = tree.nearestWithin(position, 0, reach);
      if (drop >= 0) {
        positions.add(position);
        nearest[found++] = drop;
      }
    }
    return Arrays.copyOf(nearest, found);
  }

  /// Moves by `step` on the axes whose bits are set, and by `offset` on all.
  private double[] shifted(double[] corner, int axisBits, double step, double offset) {
    var moved = new double[axes];
    for (int axis = 0; axis < axes; axis++) {
      moved[axis] = corner[axis] + (axisBits >> axis & 1) * step + offset;
    }
    return moved;
  }

  private double[] position(double[] latticeCoordinates, double spacing) {
    double[] position = origin.clone();
    for (int axis = 0; axis < axes; axis++) {
      for (int component = 0; component < axes; component++) {
        position[component] += spacing * latticeCoordinates[axis] * basis[axis][component];
      }
    }
    return position;
  }
}
