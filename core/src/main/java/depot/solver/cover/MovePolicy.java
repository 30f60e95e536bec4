package depot.solver.cover;

/// How freely a [CoverSearch] moves sites.
public enum MovePolicy {
  /// Sites go to the middle of the best region, which gives the next move the most freedom.
  MAX_SLACK(1, 0),

  /// Sites go hardly farther than they must, which uncovers few drops outside the working set.
  SHORT_MOVES(0.2, 40);

  /// Where a site goes: from 0 at the nearest point of the best region, to 1 in its middle.
  final double centring;

  /// The weight that a move must gain for each radius of its length, up to one radius.
  final int costPerRadius;

  MovePolicy(double centring, int costPerRadius) {
    this.centring = centring;
    this.costPerRadius = costPerRadius;
  }
}
