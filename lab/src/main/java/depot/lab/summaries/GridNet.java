package depot.lab.summaries;

import depot.geometry.Grid;
import depot.geometry.Points;
import depot.index.Segment;
import depot.search.NetSource.Coreset;
import depot.summary.Net;
import depot.summary.NetWalk;

/// The shipped summary, entered in the race with the cost of building its index.
record GridNet(int budget) implements Summary<Net> {
  @Override
  public Net of(Points drops) {
    return NetWalk.of(Segment.of(drops), Grid.FINEST, budget);
  }

  @Override
  public Net merge(Net left, Net right) {
    return left.merge(right, budget);
  }

  @Override
  public Coreset sample(Net net) {
    return new Coreset(net.points(), net.error());
  }
}
