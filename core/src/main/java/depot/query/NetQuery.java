package depot.query;

import static depot.query.QueryFields.require;

import depot.coreset.Net;
import depot.coreset.NetExtractor;
import depot.coreset.ZOrderRange;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.index.PlaceCursor;
import depot.index.Segment;
import depot.plan.Coverage;
import depot.plan.ShardId;
import depot.spatial.NestedGrid;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/// Asks for the net at the finest level, up to `level`, that has at most `budget` cells in a slice.
///
/// @param known versions whose net, at this level or a finer one, the asker has already. Partitions
///   then leave out most of the cells that they can tell it has.
@SuppressWarnings("ByteBufferBackingArray") // Every buffer whose array is taken was allocated here.
public record NetQuery(Space space, int level, int budget, Coverage known, ZOrderRange slice)
    implements PartitionQuery<Net> {
  /// The hard limit on any net, which only a planner holds whole: 128 MB in four dimensions.
  public static final int MAX_CELLS = 1 << 22;

  /// Sending this many cells that the asker may have costs less than a walk to find out.
  private static final int MAX_UNCHECKED_CELLS = 256;

  public NetQuery {
    if (level < 0 || level > NestedGrid.FINEST || budget < 1 || budget > MAX_CELLS) {
      throw new IllegalArgumentException("a net at level %s of %s cells".formatted(level, budget));
    }
  }

  public NetQuery(Space space, int level, int budget) {
    this(space, level, budget, Coverage.NONE, ZOrderRange.all(space));
  }

  @Override
  public Net answer(PartitionSnapshot snapshot) {
    long knownVersion = known.versionOf(snapshot.shard());
    Net newer = ofNewerLayers(snapshot);
    // A net that overflowed stays whole, as the guide to smaller slices.
    return newer.size() <= MAX_UNCHECKED_CELLS || knownVersion == 0 || newer.level() < level
        ? newer
        : newer.without(netOf(snapshot, layer -> layer.version() <= knownVersion));
  }

  /// The net of the layers that hold a drop from after the known version.
  Net ofNewerLayers(PartitionSnapshot snapshot) {
    long knownVersion = known.versionOf(snapshot.shard());
    return netOf(snapshot, layer -> layer.version() > knownVersion);
  }

  private Net netOf(PartitionSnapshot snapshot, Predicate<PartitionSnapshot.Layer> wanted) {
    Net net = emptyResult();
    for (PartitionSnapshot.Layer layer : snapshot.layers()) {
      if (wanted.test(layer)) {
        net = combine(net, NetExtractor.of(layer.segment(), net.level(), budget, slice));
      }
    }
    return net;
  }

  @Override
  public NetQuery restrictedTo(Set<ShardId> shards) {
    return new NetQuery(space, level, budget, known.restrictedToShards(shards), slice);
  }

  @Override
  public long maxResultBytes() {
    return 2L * budget * space.axes() * Double.BYTES;
  }

  @Override
  public boolean isBulk() {
    return known.entries().isEmpty();
  }

  @Override
  public boolean returnsSummary() {
    return true;
  }

  @Override
  public Net emptyResult() {
    return new Net(level, Points.of(space), true);
  }

  @Override
  public Net combine(Net left, Net right) {
    boolean leftAddsNothing = left.size() == 0 && left.level() >= right.level();
    return leftAddsNothing ? right : left.merge(right, budget);
  }

  @Override
  public QueryType type() {
    return QueryType.NET;
  }

  /// `level:4 budget:4 from to entry*`, where each end of the slice is `count:1 point?`
  @Override
  public byte[] encode() {
    byte[] entries = QueryFields.encodeCoverage(known);
    int ends = 2 + QueryFields.size(slice.from()) + QueryFields.size(slice.to());
    ByteBuffer bytes =
        type()
            .header(space, 2 * Integer.BYTES + ends + entries.length)
            .putInt(level)
            .putInt(budget);
    for (Points end : List.of(slice.from(), slice.to())) {
      bytes.put((byte) end.size());
      Arrays.stream(end.coordinates()).forEach(bytes::putDouble);
    }
    return bytes.put(entries).array();
  }

  static NetQuery decode(ByteBuffer bytes, Space space) {
    int level = bytes.getInt();
    int budget = bytes.getInt();
    int pointBytes = space.axes() * Double.BYTES;
    Points from = QueryFields.points(bytes, space, Byte.toUnsignedInt(bytes.get()) * pointBytes);
    Points to = QueryFields.points(bytes, space, Byte.toUnsignedInt(bytes.get()) * pointBytes);
    return new NetQuery(
        space, level, budget, QueryFields.coverage(bytes), new ZOrderRange(from, to));
  }

  /// `level:4 exhaustive:1 segment`. A segment packs a drop on a map into about six bytes, and
  /// brings its own checksums.
  @Override
  public byte[] encodeResult(Net net) {
    ByteBuffer segment = Segment.of(net.points()).bytes().asByteBuffer();
    return QueryFields.allocate(5 + segment.remaining())
        .putInt(net.level())
        .put((byte) (net.exhaustive() ? 1 : 0))
        .put(segment)
        .array();
  }

  @Override
  public Net decodeResult(ByteBuffer source) {
    return QueryFields.read(
        source,
        bytes -> {
          int found = bytes.getInt();
          boolean exhaustive = bytes.get() == 1;
          Segment segment = Segment.open(MemorySegment.ofBuffer(bytes));
          bytes.position(bytes.limit());
          boolean asked = segment.space() == space && segment.drops() <= budget;
          require(asked, "a net of %s points in %s", segment.drops(), segment.space());
          return new Net(found, placesInOrder(segment), exhaustive);
        });
  }

  /// The count that a segment claims gets no more room than its bytes could fill.
  private static Points placesInOrder(Segment segment) {
    int axes = segment.space().axes();
    var points =
        new Points.Builder(
            segment.space(), (int) Math.min(segment.drops(), segment.bytes().byteSize()));
    for (PlaceCursor places = segment.places(); places.next(); ) {
      points.add(places.coordinates(), places.offset());
    }
    Points all = points.build();
    require(all.size() == segment.drops(), "%s points in a net of %s", all.size(), segment.drops());
    double[] coordinates = all.coordinates();
    for (int at = axes; at < coordinates.length; at += axes) {
      if (NestedGrid.compare(coordinates, at - axes, coordinates, at, axes) >= 0) {
        throw new IllegalArgumentException(
            "point %s of a net is out of order".formatted(at / axes));
      }
    }
    return all;
  }
}
