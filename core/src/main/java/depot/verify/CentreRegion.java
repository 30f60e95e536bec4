package depot.verify;

/// A region of possible centres for balls of one radius, which branch and bound can halve.
///
/// The two tests are conservative: they may leave a point undecided, but never misclassify it. They
/// return numbers, of which only the sign matters, so that the search can count by them without
/// branching.
sealed interface CentreRegion permits EuclideanBox, LatLonRectangle {
  /// Negative if the vector at this offset may be in one of the balls.
  double excessOverNearestBall(double[] vectors, int offset);

  /// Negative only if the vector at this offset is in every one of the balls.
  double excessOverFarthestBall(double[] vectors, int offset);

  /// The vector of a point in the region.
  double[] middle();

  /// The coordinates of that point, for a message.
  String middleText();

  /// A bound on the distance from its middle to any of its points.
  double boundingRadius();

  /// One of two regions that together cover this one.
  CentreRegion half(boolean upper);
}
