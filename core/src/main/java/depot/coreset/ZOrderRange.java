package depot.coreset;

import depot.geometry.Points;
import depot.geometry.Space;
import depot.spatial.NestedGrid;
import java.util.ArrayList;
import java.util.List;

/// A run of the Z-order, so that a net too large for one message can be fetched in parts.
///
/// @param from its first point, or none if it starts at the very beginning
/// @param to the first point after it, or none if it runs to the very end
public record ZOrderRange(Points from, Points to) {
  public ZOrderRange {
    if (from.size() > 1 || to.size() > 1 || from.space() != to.space()) {
      throw new IllegalArgumentException("a slice from %s to %s".formatted(from, to));
    }
  }

  public static ZOrderRange all(Space space) {
    return new ZOrderRange(Points.of(space), Points.of(space));
  }

  /// Cuts this slice, in order, into parts that each hold about as many of the guide's points.
  ///
  /// @param guide points of this slice, in Z-order
  public List<ZOrderRange> split(Points guide, int parts) {
    int count = Math.min(parts, guide.size());
    var slices = new ArrayList<ZOrderRange>();
    Points start = from;
    for (int part = 1; part < count; part++) {
      Points end = guide.select((int) ((long) part * guide.size() / count));
      slices.add(new ZOrderRange(start, end));
      start = end;
    }
    slices.add(new ZOrderRange(start, to));
    return slices;
  }

  boolean startsAfter(double[] point, int offset) {
    return !from.isEmpty() && compare(from, point, offset) > 0;
  }

  boolean endsBefore(double[] point, int offset) {
    return !to.isEmpty() && compare(to, point, offset) <= 0;
  }

  private static int compare(Points bound, double[] point, int offset) {
    return NestedGrid.compare(bound.coordinates(), 0, point, offset, bound.space().axes());
  }
}
