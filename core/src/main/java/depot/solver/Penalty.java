package depot.solver;

/// A smooth stand-in for the radius: what one drop costs, by its distance from the nearest site.
///
/// Distances are in units of the radius aimed at. The cost is zero up to `1 - band`, and with the
/// excess `e` scaled to reach one at the radius, it is `e² (1 + 0.6 e^(2·steepness))`. The square
/// keeps cells in shape, and the high power makes the worst drops count the most.
record Penalty(double band, int steepness) {
  private static final double WALL = Tune.of("wall", 0.6);

  /// The squared distance up to which a drop costs nothing.
  double free() {
    return (1 - band) * (1 - band);
  }

  /// What turns a squared distance beyond [#free] into an excess.
  double scale() {
    return 1 / (1 - free());
  }

  /// The second term of the cost over the first.
  double wall(double excess) {
    double wall = WALL;
    double power = excess * excess;
    for (int rest = steepness; rest > 0; rest >>= 1, power *= power) {
      wall *= (rest & 1) == 0 ? 1 : power;
    }
    return wall;
  }

  double cost(double square) {
    double excess = Math.max(0, square - free()) * scale();
    return excess * excess * (1 + wall(excess));
  }
}
