package depot.solver;

/// How freely a [CoverSearch] moves sites.
enum Manner {
  /// Sites go to the middle of their room, which gives the next move the most freedom.
  BOLD(1, 0),

  /// Sites go hardly farther than they must, which uncovers few of the drops that are not known.
  GENTLE(0.2, 40);

  /// How much of the way a site goes from the nearest place that will do to the roomiest.
  final double boldness;

  /// The weight that a move must win for each radius of its length, up to one.
  final int toll;

  Manner(double boldness, int toll) {
    this.boldness = boldness;
    this.toll = toll;
  }
}
