package depot.lab.summaries;

import depot.coreset.Net;
import depot.coreset.NetExtractor;
import depot.geometry.Points;
import depot.index.Segment;
import depot.search.NetSource.Coreset;
import depot.spatial.NestedGrid;

/// The shipped summary. Its time in the comparison includes building its index.
record GridNet(int budget) implements Summary<Net> {
  @Override
  public Net of(Points drops) {
    return NetExtractor.of(Segment.of(drops), NestedGrid.FINEST, budget);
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
