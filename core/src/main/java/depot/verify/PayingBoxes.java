package depot.verify;

import static depot.verify.ReferenceGeometry.STRIDE;

import depot.geometry.Space;
import depot.geometry.Weights;
import depot.plan.PriceCertificate;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.stream.IntStream;

/// Measures the drops in each box of a [PriceCertificate]. A drop counts for one box at most, so
/// nothing depends on the boxes being disjoint.
final class PayingBoxes {
  /// Weight × the offset from the box's least corner on three components, and × its square.
  private static final int SUMS = 4;

  /// In a wider box of the sphere, the farthest point need not be a corner.
  private static final double MAX_CORNERED_DEGREES = 90;

  private final PriceCertificate certificate;
  private final ReferenceGeometry geometry;
  private final RangeTree boxes;
  private final double[] cornerVectors;
  private final long[] weights;
  private final double[] sums;
  private final Object[] locks = IntStream.range(0, 256).mapToObj(_ -> new Object()).toArray();

  PayingBoxes(PriceCertificate certificate) {
    this.certificate = certificate;
    geometry = new ReferenceGeometry(certificate.corners().space());
    boxes = new RangeTree(certificate.corners().coordinates(), 2);
    cornerVectors = geometry.vectors(certificate.corners());
    weights = new long[certificate.size()];
    sums = new double[SUMS * certificate.size()];
  }

  void accept(RuleCheck.DropsInScope drops) {
    double[] places = drops.places().coordinates();
    double[] vectors = drops.vectors();
    long[] theirWeights = drops.weights();
    for (int place = 0; place < theirWeights.length; ) {
      int box = boxes.find(places, 2 * place, _ -> true);
      if (box < 0) {
        place++;
        continue;
      }
      int corner = 2 * STRIDE * box;
      long weight = 0;
      double sumX = 0;
      double sumY = 0;
      double sumZ = 0;
      double squares = 0;
      do {
        double x = vectors[STRIDE * place] - cornerVectors[corner];
        double y = vectors[STRIDE * place + 1] - cornerVectors[corner + 1];
        double z = vectors[STRIDE * place + 2] - cornerVectors[corner + 2];
        long own = theirWeights[place++];
        weight += own;
        sumX += own * x;
        sumY += own * y;
        sumZ += own * z;
        squares += own * (x * x + y * y + z * z);
      } while (place < theirWeights.length && boxes.holds(box, places, 2 * place));
      add(box, weight, sumX, sumY, sumZ, squares);
    }
  }

  private void add(int box, long weight, double x, double y, double z, double squares) {
    synchronized (locks[box % locks.length]) {
      weights[box] += weight;
      sums[SUMS * box] += x;
      sums[SUMS * box + 1] += y;
      sums[SUMS * box + 2] += z;
      sums[SUMS * box + 3] += squares;
    }
  }

  void writeShare(DataOutput out) throws IOException {
    for (int box = 0; box < weights.length; box++) {
      if (weights[box] > 0) {
        out.writeInt(box);
        out.writeLong(weights[box]);
        for (int sum = 0; sum < SUMS; sum++) {
          out.writeDouble(sums[SUMS * box + sum]);
        }
      }
    }
    out.writeInt(-1);
  }

  void readShare(DataInput in) throws IOException {
    for (int box = in.readInt(); box >= 0; box = in.readInt()) {
      if (box >= weights.length) {
        throw new IOException("a share has box %s of %s".formatted(box, weights.length));
      }
      add(box, in.readLong(), in.readDouble(), in.readDouble(), in.readDouble(), in.readDouble());
    }
  }

  /// Whether every box holds the weight that pays.
  boolean holdsItsWeights(VerificationErrors errors) {
    boolean all = true;
    for (int box = 0; box < weights.length; box++) {
      if (weights[box] < certificate.weights()[box]) {
        all = false;
        errors.require(
            false,
            "the priced box at %s holds a weight of %s, and not %s",
            Verifier.text(certificate.corners(), 2 * box),
            Weights.decimal(weights[box]),
            Weights.decimal(certificate.weights()[box]));
      }
    }
    return all;
  }

  /// After the last drop, and only if it [holds its weights][#holdsItsWeights].
  DepotEarnings earnings(double longestTrip) {
    var payers = new DepotEarnings.Payer[weights.length];
    for (int box = 0; box < payers.length; box++) {
      var centroid = new double[STRIDE];
      double variance = sums[SUMS * box + 3] / weights[box];
      for (int component = 0; component < 3; component++) {
        double mean = sums[SUMS * box + component] / weights[box];
        centroid[component] = cornerVectors[2 * STRIDE * box + component] + mean;
        variance -= mean * mean;
      }
      double reach = reach(box, centroid);
      payers[box] =
          new DepotEarnings.Payer(
              centroid[0],
              centroid[1],
              centroid[2],
              (double) certificate.weights()[box] / Weights.UNIT,
              certificate.prices()[box],
              Math.min(reach, Math.sqrt(Math.max(0, variance))),
              reach);
    }
    return new DepotEarnings(geometry, payers, longestTrip);
  }

  /// The greatest chord from a centroid to its box.
  private double reach(int box, double[] centroid) {
    double[] low = certificate.corners().at(2 * box);
    double[] high = certificate.corners().at(2 * box + 1);
    if (geometry.space() == Space.GEO && high[1] - low[1] > MAX_CORNERED_DEGREES) {
      return 2 * ReferenceGeometry.EARTH_RADIUS_METRES;
    }
    return geometry.chordToFarthestCorner(low, high, centroid, 0);
  }
}
