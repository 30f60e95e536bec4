package depot.cli.plans;

import depot.assign.AssignmentBoxes;
import depot.geometry.Points;
import depot.plan.Assignment;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntToDoubleFunction;
import java.util.stream.Stream;

/// The trips of the drops in the boxes of an [Assignment]. It does not say which drops of a shared
/// box go to which site, so each site takes its share of every one, and the figures do not depend
/// on the drops' order. Weights are in thousandths. Safe for any number of threads.
final class BoxTrips {
  private final AssignmentBoxes boxes;
  private final Assignment assignment;

  private final double[] bands;

  /// For each box and district, the trips to each of the box's sites, as if that served them all.
  private final List<SortedMap<Integer, TripSums[]>> byBox;

  BoxTrips(Assignment assignment, AssignmentBoxes boxes, double[] bands) {
    this.assignment = assignment;

    this.bands = bands;
    this.boxes = boxes;
    byBox =
        Stream.<SortedMap<Integer, TripSums[]>>generate(TreeMap::new).limit(boxes.size()).toList();
  }

  /// Says whether a box has the place.
  ///
  /// @param secondDistance to the nearest site but the one that it is given
  boolean add(
      Points places,
      int place,
      long weight,
      int day,
      int district,
      IntToDoubleFunction secondDistance) {
    int box = boxes.boxOf(places, place);
    if (box < 0) {
      return false;
    }
    SortedMap<Integer, TripSums[]> byDistrict = byBox.get(box);
    synchronized (byDistrict) {
      TripSums[] rows =
          byDistrict.computeIfAbsent(
              district,
              _ ->
                  Stream.generate(() -> new TripSums(bands.length))
                      .limit(boxes.end(box) - boxes.start(box))
                      .toArray(TripSums[]::new));
      for (int row = 0; row < rows.length; row++) {
        int site = assignment.sites()[boxes.start(box) + row];
        rows[row].addTrip(
            weight, boxes.distance(places, place, site), secondDistance.applyAsDouble(site), bands);
        rows[row].days().add(day, weight);
      }
    }
    return true;
  }

  /// After the last drop. What a box has beyond its planned weight goes to its main site, or under
  /// a cover to none.
  void addTo(TripTotals totals, boolean hasCover) {
    for (int box = 0; box < boxes.size(); box++) {
      long whole = byBox.get(box).values().stream().mapToLong(rows -> rows[0].weight()).sum();
      long planned = boxes.weight(box);
      // Each site's part of the box, and last the excess. Each district takes its share of what is
      // left.
      var left = new long[boxes.end(box) - boxes.start(box) + 1];
      long[] weights = Arrays.copyOfRange(assignment.weights(), boxes.start(box), boxes.end(box));
      System.arraycopy(shares(Math.min(whole, planned), weights), 0, left, 0, weights.length);
      left[weights.length] = Math.max(0, whole - planned);
      for (Map.Entry<Integer, TripSums[]> district : byBox.get(box).entrySet()) {
        long[] parts = shares(district.getValue()[0].weight(), left);
        Arrays.setAll(left, row -> left[row] - parts[row]);
        long excess = parts[weights.length];
        if (hasCover) {
          totals.ofDistrict(district.getKey()).addUnserved(excess);
        } else {
          parts[boxes.mainRow(box) - boxes.start(box)] += excess;
          totals.addUnplanned(excess);
        }
        for (int row = 0; row < weights.length; row++) {
          TripSums part = district.getValue()[row].scaledTo(parts[row]);
          totals.ofSite(assignment.sites()[boxes.start(box) + row]).add(part);
          totals.ofDistrict(district.getKey()).add(part);
        }
      }
    }
  }

  /// Whole numbers in some proportions, which add up exactly.
  private static long[] shares(long total, long[] proportions) {
    long sum = Arrays.stream(proportions).sum();
    var shares = new long[proportions.length];
    long sumSoFar = 0;
    long given = 0;
    for (int at = 0; at < shares.length; at++) {
      sumSoFar += proportions[at];
      shares[at] = TripSums.scaled(total, sumSoFar, sum) - given;
      given += shares[at];
    }
    return shares;
  }
}
