package depot.verify;

/// A set of places for the centre of a ball, all of one radius.
///
/// The two tests may err only towards doubt. They return numbers, of which only the sign matters,
/// so that the search can count by them without branching.
sealed interface CentreRegion permits EuclideanBox, LatLonRectangle {
  /// Negative if the vector at this offset may be in one of the balls.
  double outsideAll(double[] vectors, int offset);

  /// Negative only if the vector at this offset is in every one of the balls.
  double outsideSome(double[] vectors, int offset);

  /// The vector of a point in it.
  double[] middle();

  /// The coordinates of that point, for a message.
  String middleText();

  /// A bound on the distance from its middle to any of its points.
  double reach();

  /// One of two regions that together cover this one.
  CentreRegion half(boolean upper);
}
