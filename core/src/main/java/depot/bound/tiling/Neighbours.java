package depot.bound.tiling;

import static depot.spatial.Vec.below;
import static depot.spatial.Vec.square;

import depot.spatial.BoundingBox;
import java.util.Arrays;

/// The vectors near a box, in arrays that one thread uses repeatedly.
///
/// They are measured from the box's low corner, so their rounding errors are relative to the reach,
/// however far out the box lies. Each has four components, the missing ones zero, and each
/// component has its own array, which lets the compiler vectorise loops over them.
public final class Neighbours {
  public int size;
  public int[] slots = new int[0];
  public double[] x = new double[0];
  public double[] y = new double[0];
  public double[] z = new double[0];
  double[] w = new double[0];
  public double[] weights = new double[0];

  private double[] squares = new double[0];
  private int components;
  private final double[] origin = new double[4];
  private final double[] half = new double[4];

  void reset(BoundingBox box) {
    size = 0;
    components = box.low().length;
    for (int axis = 0; axis < components; axis++) {
      origin[axis] = box.low()[axis];
      half[axis] = box.side(axis) / 2;
    }
  }

  /// Adds those of the packed vectors `[from, to)` that are within reach of the box.
  void addWithin(double squaredReach, double[] values, int from, int to) {
    reserve(size + to - from);
    int count = size;
    for (int slot = from; slot < to; slot++) {
      double a = local(values, slot, 0);
      double b = local(values, slot, 1);
      double c = local(values, slot, 2);
      double d = local(values, slot, 3);
      slots[count] = slot;
      x[count] = a;
      y[count] = b;
      z[count] = c;
      w[count] = d;
      count +=
          below(
              squaredGap(a, 0) + squaredGap(b, 1) + squaredGap(c, 2) + squaredGap(d, 3),
              squaredReach);
    }
    size = count;
  }

  /// One component of a packed vector, measured as the neighbours are.
  public double local(double[] values, int vector, int axis) {
    return axis < components ? values[vector * components + axis] - origin[axis] : 0;
  }

  /// The squared chord from a packed vector to each neighbour, valid until the next call.
  public double[] squaredChords(double[] values, int vector) {
    double a = local(values, vector, 0);
    double b = local(values, vector, 1);
    double c = local(values, vector, 2);
    double d = local(values, vector, 3);
    for (int i = 0; i < size; i++) {
      squares[i] = square(x[i] - a) + square(y[i] - b) + square(z[i] - c) + square(w[i] - d);
    }
    return squares;
  }

  public double[] column(int axis) {
    return axis == 0 ? x : axis == 1 ? y : axis == 2 ? z : w;
  }

  /// The vector with these components as the neighbours are measured.
  public double[] global(double[] local) {
    var vector = new double[components];
    Arrays.setAll(vector, axis -> origin[axis] + local[axis]);
    return vector;
  }

  /// Looks up the weight of each neighbour in an array by slot.
  public void readWeights(double[] bySlot) {
    for (int i = 0; i < size; i++) {
      weights[i] = bySlot[slots[i]];
    }
  }

  public void removeWeightless() {
    int count = 0;
    for (int i = 0; i < size; i++) {
      slots[count] = slots[i];
      x[count] = x[i];
      y[count] = y[i];
      z[count] = z[i];
      w[count] = w[i];
      weights[count] = weights[i];
      count += below(0, weights[count]);
    }
    size = count;
  }

  private double squaredGap(double value, int axis) {
    double beyond = Math.abs(value - half[axis]) - half[axis];
    return square(beyond + Math.abs(beyond)) / 4;
  }

  private void reserve(int wanted) {
    if (wanted > slots.length) {
      slots = Arrays.copyOf(slots, 2 * wanted);
      x = Arrays.copyOf(x, 2 * wanted);
      y = Arrays.copyOf(y, 2 * wanted);
      z = Arrays.copyOf(z, 2 * wanted);
      w = Arrays.copyOf(w, 2 * wanted);
      weights = new double[2 * wanted];
      squares = new double[2 * wanted];
    }
  }
}
