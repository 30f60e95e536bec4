package depot.plan.survey;

import depot.index.Segment;
import depot.plan.Coverage;
import java.util.List;

/// All the drops of one partition at one version.
public record Holding(int partition, long version, List<Layer> layers) {
  /// A segment, and the version of the newest batch in it.
  public record Layer(Segment segment, long version) {}

  public Holding {
    layers = List.copyOf(layers);
  }

  /// Segments whose ages are not told apart.
  public static Holding of(int partition, long version, List<Segment> segments) {
    return new Holding(
        partition, version, segments.stream().map(segment -> new Layer(segment, version)).toList());
  }

  public List<Segment> segments() {
    return layers.stream().map(Layer::segment).toList();
  }

  /// The count comes from the segments themselves, so a lost or doubled one shows in it.
  public Coverage.Entry entry() {
    return new Coverage.Entry(
        partition, version, segments().stream().mapToLong(Segment::drops).sum());
  }
}
