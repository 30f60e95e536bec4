package depot.query;

import depot.index.Segment;
import depot.plan.Coverage;
import depot.plan.ShardId;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongUnaryOperator;
import java.util.function.UnaryOperator;

/// All the drops of one shard at one version.
///
/// @param digests gives [Coverage.Entry#digest] for this version and for any before it
/// @param lastRemoval the latest version, up to this one, that took drops away; 0 if none did
public record PartitionSnapshot(
    ShardId shard, long version, List<Layer> layers, LongUnaryOperator digests, long lastRemoval) {
  /// A segment, and the version of the newest batch in it.
  public record Layer(Segment segment, long version) {}

  public PartitionSnapshot {
    layers = List.copyOf(layers);
  }

  /// A partition's first shard.
  public PartitionSnapshot(
      int partition,
      long version,
      List<Layer> layers,
      LongUnaryOperator digests,
      long lastRemoval) {
    this(ShardId.root(partition), version, layers, digests, lastRemoval);
  }

  /// The same, if it has had no removal.
  public PartitionSnapshot(
      int partition, long version, List<Layer> layers, LongUnaryOperator digests) {
    this(partition, version, layers, digests, 0);
  }

  /// Drops with no history that could be lost.
  public PartitionSnapshot(int partition, long version, List<Layer> layers) {
    this(partition, version, layers, _ -> 0);
  }

  /// Gives every segment the snapshot's own version.
  public static PartitionSnapshot of(ShardId shard, long version, List<Segment> segments) {
    return new PartitionSnapshot(
        shard,
        version,
        segments.stream().map(segment -> new Layer(segment, version)).toList(),
        _ -> 0,
        0);
  }

  /// The same for a partition's first shard.
  public static PartitionSnapshot of(int partition, long version, List<Segment> segments) {
    return of(ShardId.root(partition), version, segments);
  }

  public int partition() {
    return shard.partition();
  }

  public List<Segment> segments() {
    return layers.stream().map(Layer::segment).toList();
  }

  /// The same snapshot, seen through a view of each segment.
  public PartitionSnapshot mapSegments(UnaryOperator<Segment> view) {
    return splitSegments(segment -> List.of(view.apply(segment)));
  }

  /// The same with any number of views of each.
  public PartitionSnapshot splitSegments(Function<Segment, List<Segment>> views) {
    var split = new ArrayList<Layer>();
    for (Layer layer : layers) {
      views.apply(layer.segment()).forEach(view -> split.add(new Layer(view, layer.version())));
    }
    return withLayers(split);
  }

  /// The same version with the same history, but other layers.
  public PartitionSnapshot withLayers(List<Layer> others) {
    return new PartitionSnapshot(shard, version, others, digests, lastRemoval);
  }

  /// Whether no drop has been removed since an earlier version.
  boolean hasOnlyGrownSince(Coverage.Entry earlier) {
    return lastRemoval <= earlier.version();
  }

  /// The count comes from the segments themselves, so a lost or doubled one shows in it.
  public Coverage.Entry entry() {
    return new Coverage.Entry(
        shard,
        version,
        segments().stream().mapToLong(Segment::drops).sum(),
        digests.applyAsLong(version));
  }
}
