package depot.plan;

import depot.index.Segment;
import java.util.List;

/// All the drops of one partition at one version.
public record Holding(int partition, long version, List<Segment> segments) {
  public Holding {
    segments = List.copyOf(segments);
  }

  /// The count comes from the segments themselves, so a lost or doubled one shows in it.
  public Coverage.Entry entry() {
    return new Coverage.Entry(
        partition, version, segments.stream().mapToLong(Segment::drops).sum());
  }
}
