package depot.spatial;

import depot.geometry.Points;
import depot.spatial.Area.Overlap;

/// A set of points to which a tree can be clipped. Safe to share between threads.
public interface Region {
  boolean contains(double[] coordinates, int offset);

  /// @param box the least coordinate on each axis, then the greatest
  Overlap overlapWith(double[] box);

  /// Just these points, which must be in Z-order.
  static Region of(Points sorted) {
    return new Places(sorted);
  }

  default Region complement() {
    return new Complement(this);
  }

  default Region intersection(Region other) {
    return new Intersection(this, other);
  }

  record Places(Points sorted) implements Region {
    @Override
    public boolean contains(double[] coordinates, int offset) {
      return ZOrder.search(sorted, coordinates, offset) >= 0;
    }

    /// In Z-order, all of a box lies between its least corner and its greatest.
    @Override
    public Overlap overlapWith(double[] box) {
      int axes = sorted.space().axes();
      int first = ZOrder.countBefore(sorted, box, 0);
      return first < sorted.size()
              && NestedGrid.compare(sorted.coordinates(), sorted.offset(first), box, axes, axes)
                  <= 0
          ? Overlap.SOME
          : Overlap.NONE;
    }
  }

  record Complement(Region hidden) implements Region {
    @Override
    public boolean contains(double[] coordinates, int offset) {
      return !hidden.contains(coordinates, offset);
    }

    @Override
    public Overlap overlapWith(double[] box) {
      return switch (hidden.overlapWith(box)) {
        case NONE -> Overlap.ALL;
        case SOME -> Overlap.SOME;
        case ALL -> Overlap.NONE;
      };
    }
  }

  record Intersection(Region one, Region other) implements Region {
    @Override
    public boolean contains(double[] coordinates, int offset) {
      return one.contains(coordinates, offset) && other.contains(coordinates, offset);
    }

    @Override
    public Overlap overlapWith(double[] box) {
      return switch (one.overlapWith(box)) {
        case NONE -> Overlap.NONE;
        case SOME -> other.overlapWith(box) == Overlap.NONE ? Overlap.NONE : Overlap.SOME;
        case ALL -> other.overlapWith(box);
      };
    }
  }
}
