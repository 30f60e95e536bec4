package depot.spatial;

import depot.geometry.Points;
import depot.spatial.Area.Overlap;

/// A set of points to which a tree can be clipped. Safe to share between threads.
public interface Region {
  boolean contains(double[] coordinates, int offset);

  /// @param box the least coordinate on each axis, then the greatest
  Overlap overlapWith(double[] box);

  /// A region that is the same inside a box, and may be quicker to test there.
  default Region narrowedTo(double[] box) {
    return this;
  }

  /// Just these points, which must be in Z-order.
  static Region of(Points sorted) {
    return new Places(sorted, 0, sorted.size());
  }

  default Region complement() {
    return new Complement(this);
  }

  default Region intersection(Region other) {
    return new Intersection(this, other);
  }

  record Places(Points sorted, int from, int to) implements Region {
    @Override
    public boolean contains(double[] coordinates, int offset) {
      int end = endOfThoseUpTo(coordinates, offset);
      return end > from && compare(end - 1, coordinates, offset) == 0;
    }

    /// In Z-order, all of a box lies between its least corner and its greatest.
    @Override
    public Overlap overlapWith(double[] box) {
      int end = endOfThoseUpTo(box, box.length / 2);
      return end > from && compare(end - 1, box, 0) >= 0 ? Overlap.SOME : Overlap.NONE;
    }

    @Override
    public Region narrowedTo(double[] box) {
      return new Places(
          sorted, Math.max(from, endOfThoseUpTo(box, 0) - 1), endOfThoseUpTo(box, box.length / 2));
    }

    private int endOfThoseUpTo(double[] point, int offset) {
      int low = from;
      int high = to;
      while (low < high) {
        int middle = (low + high) >>> 1;
        if (compare(middle, point, offset) <= 0) {
          low = middle + 1;
        } else {
          high = middle;
        }
      }
      return low;
    }

    private int compare(int place, double[] point, int offset) {
      return NestedGrid.compare(
          sorted.coordinates(), sorted.offset(place), point, offset, sorted.space().axes());
    }
  }

  record Complement(Region hidden) implements Region {
    @Override
    public Region narrowedTo(double[] box) {
      return hidden.narrowedTo(box).complement();
    }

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
    public Region narrowedTo(double[] box) {
      return one.narrowedTo(box).intersection(other.narrowedTo(box));
    }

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
