package depot.assign;

import depot.geometry.Points;
import depot.plan.Assignment;
import depot.spatial.CellBoxes;

/// The boxes of an [Assignment] and the trips to them, by some measure. Safe for any number of
/// threads.
interface BoxFinder {
  /// -1 if none has the place.
  int boxOf(Points places, int place);

  /// From a place to a site of its box.
  double distance(Points places, int place, int site);

  /// Roughly, on the heap.
  long bytes();

  static void requireInOrder(boolean areInOrder) {
    if (!areInOrder) {
      throw new IllegalArgumentException(
          "assignment.csv: its rows are not in the order in which the plan had them; use the file as it was written");
    }
  }

  /// Rectangles, and straight lines.
  final class Straight implements BoxFinder {
    private final Points sites;
    private final double[] corners;

    Straight(Points sites, Assignment assignment) {
      this.sites = sites;
      corners = CellBoxes.between(assignment.boxLows(), assignment.boxHighs()).corners();
      requireInOrder(CellBoxes.areInOrder(corners));
    }

    @Override
    public int boxOf(Points places, int place) {
      int size = corners.length / CellBoxes.STRIDE;
      int offset = places.offset(place);
      int box = CellBoxes.firstEndingAtOrAfter(corners, places.coordinates(), offset, 0, size);
      return box < size && CellBoxes.holds(corners, box, places.coordinates(), offset) ? box : -1;
    }

    @Override
    public double distance(Points places, int place, int site) {
      return places.distance(place, sites, site);
    }

    @Override
    public long bytes() {
      return (long) Double.BYTES * corners.length;
    }
  }
}
