package depot.audit;

import depot.geometry.Sphere;
import depot.index.SegmentLeaf;
import depot.index.SegmentNode;
import depot.spatial.Vectors;

/// Measures a leaf's places against a few sites on the sphere, in its tangent plane at the leaf's
/// middle. That costs two products for each place and site, and no sine. One instance is filled
/// again and again, on one thread.
final class TangentPlane {
  /// In place of a site, where two are too nearly tied to tell.
  static final int UNCLEAR = -1;

  /// Outweighs all rounding, here and in the exact embedding.
  private static final double ROUNDING_METRES = 1e-3;

  private static final double RADIANS_PER_DEGREE = Math.toRadians(1);

  private final double[] sites;
  private final double[] norths = new double[SegmentLeaf.CAPACITY];
  private final double[] easts = new double[SegmentLeaf.CAPACITY];
  private final double[] squares = new double[SegmentLeaf.CAPACITY];
  private final double[] secondSquares = new double[SegmentLeaf.CAPACITY];
  private final int[] nearest = new int[SegmentLeaf.CAPACITY];
  private double margin;

  TangentPlane(Vectors sites) {
    this.sites = sites.values();
  }

  /// @param from the first of the node's candidates
  void measure(
      SegmentLeaf leaf,
      SegmentNode node,
      BoundingBall ball,
      CandidateSites candidates,
      int from,
      int to) {
    double[] middle = ball.middle();
    double[] centre = ball.centre();
    double sinLatitude = Sphere.sin(middle[0]);
    double cosLatitude = Sphere.cos(middle[0]);
    double sinLongitude = Sphere.sin(middle[1]);
    double cosLongitude = Sphere.cos(middle[1]);
    project(leaf, middle, Sphere.METRES_PER_DEGREE * cosLatitude);
    for (int i = from; i < to; i++) {
      int site = candidates.get(i);
      double x = sites[3 * site] - centre[0];
      double y = sites[3 * site + 1] - centre[1];
      double z = sites[3 * site + 2] - centre[2];
      double outwards = x * cosLongitude + y * sinLongitude;
      double up = outwards * cosLatitude + z * sinLatitude;
      compare(
          leaf.size(),
          site,
          z * cosLatitude - outwards * sinLatitude,
          y * cosLongitude - x * sinLongitude,
          up * up);
    }
    // No second derivative of the embedding is longer than the radius, which bounds Taylor's
    // remainder.
    double reach =
        RADIANS_PER_DEGREE * (node.high(0) - node.low(0) + node.high(1) - node.low(1)) / 2;
    double error = Sphere.RADIUS_METRES * reach * reach / 2 + ROUNDING_METRES;
    double maxChord =
        Math.sqrt(candidates.squaredChord(candidates.get(from), centre)) + ball.chord() + error;
    // Each of two chords is off by up to e, and (c + 2e)² − c² = 4e(c + e).
    margin = 4 * error * (maxChord + error);
  }

  private void project(SegmentLeaf leaf, double[] middle, double metresPerDegreeEast) {
    double[] places = leaf.coordinates();
    double latitude = middle[0];
    double longitude = middle[1];
    for (int place = 0; place < leaf.size(); place++) {
      norths[place] = (places[2 * place] - latitude) * Sphere.METRES_PER_DEGREE;
      easts[place] = (places[2 * place + 1] - longitude) * metresPerDegreeEast;
      squares[place] = Double.POSITIVE_INFINITY;
    }
  }

  private void compare(int places, int site, double north, double east, double squaredHeight) {
    for (int place = 0; place < places; place++) {
      double y = norths[place] - north;
      double x = easts[place] - east;
      double square = x * x + y * y + squaredHeight;
      if (square < squares[place]) {
        secondSquares[place] = squares[place];
        squares[place] = square;
        nearest[place] = site;
      } else if (square < secondSquares[place]) {
        secondSquares[place] = square;
      }
    }
  }

  /// The one site that is nearest to a place, or [#UNCLEAR].
  int nearest(int place) {
    return secondSquares[place] - squares[place] > margin ? nearest[place] : UNCLEAR;
  }

  /// Whether the squared chord from a place to its nearest site is surely less than this.
  boolean isNearer(int place, double square) {
    return squares[place] + margin < square;
  }

  /// Whether it is surely greater.
  boolean isFarther(int place, double square) {
    return squares[place] - margin > square;
  }
}
