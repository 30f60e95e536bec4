package depot.cli.plans;

import depot.assign.AssignmentBoxes;
import depot.assign.Trips;
import depot.geometry.Points;
import depot.plan.Assignment;
import java.math.BigInteger;
import java.util.Arrays;

/// The trips of the drops in the boxes of an [Assignment]. It does not say which drops of a shared
/// box go to which site, so each site takes its share of every one, and the figures do not depend
/// on the drops' order. Weights are in thousandths. Safe for any number of threads.
final class BoxTrips {
  private static final int LOCKS = 1024;

  private final AssignmentBoxes boxes;
  private final Assignment assignment;
  private final Points sites;
  private final double[] bands;
  private final Object[] locks = new Object[LOCKS];
  private final long[] boxWeights;

  /// For each row of the assignment, as if its site served all of its box.
  private final double[] weightedDistances;

  private final double[] longest;
  private final long[][] weightsWithinByBand;

  BoxTrips(Assignment assignment, AssignmentBoxes boxes, Points sites, double[] bands) {
    this.assignment = assignment;
    this.sites = sites;
    this.bands = bands;
    this.boxes = boxes;
    Arrays.setAll(locks, _ -> new Object());
    boxWeights = new long[boxes.size()];
    weightedDistances = new double[assignment.sites().length];
    longest = new double[weightedDistances.length];
    weightsWithinByBand = new long[bands.length][weightedDistances.length];
  }

  /// Says whether a box has the place.
  boolean add(Points places, int place, long weight) {
    int box = boxes.boxOf(places, place);
    if (box < 0) {
      return false;
    }
    synchronized (locks[box % LOCKS]) {
      boxWeights[box] += weight;
      for (int row = boxes.start(box); row < boxes.end(box); row++) {
        double distance = places.distance(place, sites, assignment.sites()[row]);
        weightedDistances[row] += distance * (double) weight;
        longest[row] = Math.max(longest[row], distance);
        for (int band = 0; band < bands.length; band++) {
          weightsWithinByBand[band][row] += distance <= bands[band] ? weight : 0;
        }
      }
    }
    return true;
  }

  /// After the last drop. What a box has beyond its planned weight goes to its main site, or under
  /// a cover to none.
  void addTo(TripTotals totals, boolean hasCover) {
    for (int box = 0; box < boxes.size(); box++) {
      long planned = boxes.weight(box);
      long shared = Math.min(boxWeights[box], planned);
      long plannedSoFar = 0;
      long given = 0;
      for (int row = boxes.start(box); row < boxes.end(box); row++) {
        plannedSoFar += assignment.weights()[row];
        long part = scaled(shared, plannedSoFar, planned) - given;
        given += part;
        addPart(totals, box, row, part);
      }
      long excess = boxWeights[box] - shared;
      if (hasCover) {
        totals.add(Trips.NO_SITE, Double.NaN, excess);
      } else {
        addPart(totals, box, boxes.mainRow(box), excess);
        totals.addUnplanned(excess);
      }
    }
  }

  private void addPart(TripTotals totals, int box, int row, long part) {
    if (part > 0) {
      long whole = boxWeights[box];
      totals.addTrips(
          assignment.sites()[row],
          part,
          weightedDistances[row] / (double) whole,
          longest[row],
          band -> scaled(part, weightsWithinByBand[band][row], whole));
    }
  }

  /// Rounded down.
  private static long scaled(long weight, long numerator, long denominator) {
    return BigInteger.valueOf(weight)
        .multiply(BigInteger.valueOf(numerator))
        .divide(BigInteger.valueOf(denominator))
        .longValueExact();
  }
}
