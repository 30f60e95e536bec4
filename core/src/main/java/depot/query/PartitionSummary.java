package depot.query;

import depot.coreset.HullExtractor;
import depot.coreset.Net;
import depot.coreset.NetExtractor;
import depot.coreset.OccupancyBitmap;
import depot.geometry.Space;
import depot.index.Segment;
import depot.plan.Coverage;
import depot.plan.ShardId;
import depot.spatial.CellHulls;
import depot.spatial.NestedGrid;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/// All of one partition's net, hulls or bitmap at one version, ready to be kept. It answers a query
/// for any part of that, and on later versions only the newer segments must be read.
///
/// ```
/// summary = entry (length:4 query length:4 result)*      big-endian lengths
/// ```
///
/// @param of the version, whose digest tells it from any other of that number
/// @param parts none if the summary is too large to be worth keeping
public record PartitionSummary(Coverage.Entry of, List<Part> parts) {
  private static final int MAX_NET_CELLS = 1 << 18;
  private static final int MAX_BYTES = 4 << 20;
  private static final int MAX_PAGES = 2_048;

  /// A page of a bitmap is a cell of the grid this many levels above.
  private static final int LEVELS_IN_PAGE = 18;

  /// A query, and its encoded result.
  public record Part(PartitionQuery<?> query, ByteBuffer result) {}

  /// @param type that of nets, hulls or bitmaps
  /// @param scale the level of a net or a bitmap, or the exponent of hulls
  public record Kind(QueryType type, int scale) {
    /// What a query asks a partition to read from all its segments, if that is a summary.
    public static Optional<Kind> askedBy(PartitionQuery<?> query, ShardId shard) {
      return Optional.ofNullable(
          switch (query) {
            case NetQuery net
                when net.known().versionOf(shard) == 0 && net.level() < NestedGrid.FINEST ->
                new Kind(net.type(), net.level());
            case HullQuery hulls when hulls.known().versionOf(shard) == 0 ->
                new Kind(hulls.type(), hulls.exponent());
            case OccupancyQuery bits when bits.known().versionOf(shard) == 0 ->
                new Kind(bits.type(), bits.level());
            default -> null;
          });
    }

    /// A net also holds every coarser one.
    public boolean serves(Kind asked) {
      return type == asked.type
          && (type == QueryType.NET ? scale >= asked.scale : scale == asked.scale);
    }
  }

  /// Reads all of a snapshot.
  public static PartitionSummary of(Kind kind, Space space, PartitionSnapshot snapshot) {
    var parts = new ArrayList<Part>();
    long bytes = 0;
    for (PartitionQuery<?> query : queriesForAll(kind, space, snapshot)) {
      byte[] result = wholeResult(query, snapshot).orElse(null);
      bytes += result == null ? 0 : result.length;
      if (result == null || bytes > MAX_BYTES) {
        return new PartitionSummary(snapshot.entry(), List.of());
      }
      parts.add(new Part(query, ByteBuffer.wrap(result)));
    }
    return new PartitionSummary(snapshot.entry(), parts);
  }

  private static List<? extends PartitionQuery<?>> queriesForAll(
      Kind kind, Space space, PartitionSnapshot snapshot) {
    if (kind.type() == QueryType.NET) {
      return List.of(new NetQuery(space, kind.scale(), MAX_NET_CELLS));
    } else if (kind.type() == QueryType.HULLS) {
      return List.of(new HullQuery(space, kind.scale(), HullExtractor.ALL_SLICES, Coverage.NONE));
    }
    // No page may be left out: after a removal, a planner keeps those in which this had no drop.
    int level = Math.max(0, kind.scale() - LEVELS_IN_PAGE + 6);
    Net net = new NetQuery(space, level, MAX_NET_CELLS).answer(snapshot);
    List<Long> keys = OccupancyBitmap.pagesMeeting(net, kind.scale());
    return net.level() < level || keys.size() > MAX_PAGES
        ? List.of()
        : keys.stream()
            .gather(Gatherers.windowFixed(OccupancyQuery.MAX_PAGES / 8))
            .map(some -> new OccupancyQuery(space, kind.scale(), some, Coverage.NONE))
            .toList();
  }

  private static <R> Optional<byte[]> wholeResult(
      PartitionQuery<R> query, PartitionSnapshot snapshot) {
    R result = query.answer(snapshot);
    boolean overflows = result instanceof CellHulls hulls && hulls.overflows();
    return overflows ? Optional.empty() : Optional.of(query.encodeResult(result));
  }

  /// Whether every drop that it shows is in the snapshot.
  public boolean holdsFor(PartitionSnapshot snapshot) {
    return of.shard().equals(snapshot.shard()) && AncestryQuery.hasAllDropsOf(snapshot, of);
  }

  /// The snapshot's answer to a query that this summary's kind [serves][Kind#serves]. Empty if the
  /// summary has no parts, is too coarse, or does not [hold][#holdsFor].
  public <R> Optional<R> answer(PartitionQuery<R> query, PartitionSnapshot snapshot) {
    if (parts.isEmpty() || isTooCoarseFor(query) || !holdsFor(snapshot)) {
      return Optional.empty();
    }
    List<PartitionSnapshot.Layer> newer =
        snapshot.layers().stream().filter(layer -> layer.version() > of.version()).toList();
    @SuppressWarnings("unchecked") // Each case gives the result of its own type of query.
    R kept =
        (R)
            switch (query) {
              case NetQuery net -> partOfNet(net);
              case HullQuery hulls ->
                  hulls
                      .decodeResult(parts.getFirst().result().duplicate())
                      .retaining(key -> HullExtractor.isInSlices(key, hulls.slices()));
              case OccupancyQuery bits -> partOfBitmap(bits);
              default -> throw new IllegalArgumentException("no summary answers " + query.type());
            };
    return Optional.of(query.combine(kept, query.answer(snapshot.withLayers(newer))));
  }

  /// A net with too many cells is kept at the finest level that fits, which its result begins with.
  private boolean isTooCoarseFor(PartitionQuery<?> query) {
    return query instanceof NetQuery net
        && parts.getFirst().result().duplicate().order(ByteOrder.LITTLE_ENDIAN).getInt()
            < net.level();
  }

  /// The result of a [NetQuery] holds a segment, of which a slice can be read by itself.
  private Net partOfNet(NetQuery query) {
    ByteBuffer bytes = parts.getFirst().result().duplicate();
    boolean exhaustive = bytes.position(Integer.BYTES).get() == 1;
    Net part =
        NetExtractor.of(
            Segment.open(MemorySegment.ofBuffer(bytes)),
            query.level(),
            query.budget(),
            query.slice());
    return new Net(part.level(), part.points(), exhaustive && part.exhaustive());
  }

  private OccupancyBitmap partOfBitmap(OccupancyQuery query) {
    Set<Long> wanted = Set.copyOf(query.pageKeys());
    var pages = new HashMap<Long, OccupancyBitmap.Page>();
    for (Part part : parts) {
      if (part.query() instanceof OccupancyQuery own
          && !Collections.disjoint(wanted, own.pageKeys())) {
        pages.putAll(own.decodeResult(part.result().duplicate()).pages());
      }
    }
    pages.keySet().retainAll(wanted);
    return new OccupancyBitmap(query.level(), pages);
  }

  @SuppressWarnings("ByteBufferBackingArray") // It is allocated here.
  public byte[] encode() {
    List<ByteBuffer> fields =
        parts.stream()
            .flatMap(it -> Stream.of(ByteBuffer.wrap(it.query().encode()), it.result().duplicate()))
            .toList();
    int length = fields.stream().mapToInt(field -> Integer.BYTES + field.remaining()).sum();
    ByteBuffer bytes =
        ByteBuffer.allocate(QueryFields.ENTRY_BYTES + length)
            .put(QueryFields.encodeCoverage(Coverage.of(of)));
    fields.forEach(field -> bytes.putInt(field.remaining()).put(field));
    return bytes.array();
  }

  /// Reads the rest of a buffer, which has passed a checksum.
  public static PartitionSummary decode(ByteBuffer bytes) {
    Coverage of = QueryFields.decodeCoverage(next(bytes, QueryFields.ENTRY_BYTES));
    var parts = new ArrayList<Part>();
    while (bytes.hasRemaining()) {
      parts.add(
          new Part(
              PartitionQuery.decode(next(bytes, bytes.getInt())), next(bytes, bytes.getInt())));
    }
    return new PartitionSummary(of.entries().getFirst(), parts);
  }

  private static ByteBuffer next(ByteBuffer bytes, int length) {
    ByteBuffer field = bytes.slice(bytes.position(), length);
    bytes.position(bytes.position() + length);
    return field;
  }
}
