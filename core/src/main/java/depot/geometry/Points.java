package depot.geometry;

import java.util.Arrays;
import java.util.Optional;

/// Points of one space, their coordinates packed point after point. The array is shared, not
/// copied: whoever hands it over or reads it must leave it alone.
public record Points(Space space, double[] coordinates) {
  public Points {
    if (coordinates.length % space.axes() != 0) {
      throw new IllegalArgumentException(
          "%s coordinates do not make whole points of %s".formatted(coordinates.length, space));
    }
  }

  public static Points of(Space space, double... coordinates) {
    return new Points(space, coordinates);
  }

  /// Copies one point, in a fraction of the time that a loop or an array copy takes to start.
  public static void copy(double[] source, int from, double[] target, int to, int axes) {
    target[to] = source[from];
    target[to + 1] = source[from + 1];
    if (axes > 2) {
      target[to + 2] = source[from + 2];
      if (axes > 3) {
        target[to + 3] = source[from + 3];
      }
    }
  }

  public int size() {
    return coordinates.length / space.axes();
  }

  public boolean isEmpty() {
    return coordinates.length == 0;
  }

  /// Where a point starts in [#coordinates].
  public int offset(int point) {
    return point * space.axes();
  }

  public double coordinate(int point, int axis) {
    return coordinates[offset(point) + axis];
  }

  /// A copy of one point's coordinates.
  public double[] at(int point) {
    return Arrays.copyOfRange(coordinates, offset(point), offset(point + 1));
  }

  public double distance(int point, Points others, int other) {
    return space.distance(coordinates, offset(point), others.coordinates, others.offset(other));
  }

  public Points select(int... points) {
    var selected = new Builder(space, points.length);
    for (int point : points) {
      selected.add(this, point);
    }
    return selected.build();
  }

  public Points concat(Points more) {
    return new Builder(space, size() + more.size()).addAll(this).addAll(more).build();
  }

  /// Why the space does not allow one of the coordinates, if that is so.
  public Optional<String> objection() {
    for (int i = 0; i < coordinates.length; i++) {
      if (!space.allows(i % space.axes(), coordinates[i])) {
        return space.objection(i % space.axes(), coordinates[i]);
      }
    }
    return Optional.empty();
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Points that
        && space == that.space
        && Arrays.equals(coordinates, that.coordinates);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(coordinates);
  }

  @Override
  public String toString() {
    return size() <= 32 ? space + Arrays.toString(coordinates) : size() + " points of " + space;
  }

  /// Collects points, growing as needed.
  public static final class Builder {
    private final Space space;
    private double[] coordinates;
    private int length;

    public Builder(Space space) {
      this(space, 16);
    }

    public Builder(Space space, int expectedSize) {
      this.space = space;
      this.coordinates = new double[expectedSize * space.axes()];
    }

    public Builder add(double[] source, int offset) {
      reserve(space.axes());
      copy(source, offset, coordinates, length, space.axes());
      length += space.axes();
      return this;
    }

    public Builder add(Points points, int point) {
      return add(points.coordinates, points.offset(point));
    }

    public Builder addAll(Points points) {
      reserve(points.coordinates.length);
      System.arraycopy(points.coordinates, 0, coordinates, length, points.coordinates.length);
      length += points.coordinates.length;
      return this;
    }

    public int size() {
      return length / space.axes();
    }

    public void clear() {
      length = 0;
    }

    public Points build() {
      return new Points(space, Arrays.copyOf(coordinates, length));
    }

    private void reserve(int more) {
      if (length + more > coordinates.length) {
        coordinates = Arrays.copyOf(coordinates, Math.max(length + more, length + length / 2));
      }
    }
  }
}
