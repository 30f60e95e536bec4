package depot.query;

import depot.geometry.Space;
import depot.index.PlaceCursor;
import depot.index.Segment;
import depot.plan.Coverage;
import depot.plan.ShardId;
import depot.roads.StopDemand;
import depot.roads.StopPages;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.Set;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/// Asks for the drops, snapped to the stops of a road map. The map travels only as its hash, so on
/// a cluster each node answers through its [StopDemandCache].
///
/// @param stops null once the query has travelled
/// @param sampleStride one drop is sampled at random from each run of this many; a power of two
/// @param fromStop and `toStop` bound the [slice][StopDemand#slice] that is wanted
/// @param since unless it is empty, only the drops that have arrived since these versions are
///   wanted. A partition that cannot tell which they are answers with none, so count them
@SuppressWarnings("ByteBufferBackingArray") // Every buffer whose array is taken was allocated here.
public record StopDemandQuery(
    String mapHash,
    @Nullable StopPages stops,
    long sampleStride,
    int fromStop,
    int toStop,
    Coverage since)
    implements PartitionQuery<StopDemand> {
  static final int CLIENT_BYTES = 44;
  private static final int OFF_MAP_BYTES = 28;
  private static final int HASH_BYTES = 32;

  public StopDemandQuery {
    if (sampleStride < 1 || fromStop < 0 || toStop <= fromStop) {
      throw new IllegalArgumentException(
          "the stops from %s to %s, at a stride of %s".formatted(fromStop, toStop, sampleStride));
    }
  }

  /// Asks for all the drops.
  public StopDemandQuery(String mapHash, @Nullable StopPages stops, long sampleStride) {
    this(mapHash, stops, sampleStride, 0, Integer.MAX_VALUE, Coverage.NONE);
  }

  @Override
  public StopDemandQuery restrictedTo(Set<ShardId> shards) {
    return new StopDemandQuery(
        mapHash, stops, sampleStride, fromStop, toStop, since.restrictedToShards(shards));
  }

  @Override
  public StopDemand answer(PartitionSnapshot snapshot) {
    if (stops == null) {
      throw new IllegalStateException(
          "the stops of the road map %s are not at hand".formatted(mapHash));
    }
    if (!since.entries().isEmpty()) {
      return emptyResult();
    }
    var demand = new StopDemand.Builder(stops, snapshot.partition(), snapshot.shard().code());
    SplittableRandom random = randomFor(snapshot);
    long counted = 0;
    long sampled = random.nextLong(sampleStride);
    for (Segment segment : snapshot.segments()) {
      for (PlaceCursor place = segment.places(); place.next(); ) {
        demand.add(place.coordinates(), place.offset(), place.count(), place.weight());
        counted += place.count();
        while (sampled < counted) {
          demand.sampleLast();
          sampled = (sampled / sampleStride + 1) * sampleStride + random.nextLong(sampleStride);
        }
      }
    }
    return demand.build().slice(fromStop, toStop);
  }

  /// Layers that are sampled apart get other numbers, even if they are equally large.
  static SplittableRandom randomFor(PartitionSnapshot snapshot) {
    long versions = snapshot.layers().stream().mapToLong(PartitionSnapshot.Layer::version).sum();
    return new SplittableRandom(
        snapshot.shard().code() + (snapshot.entry().drops() << 20) + (versions << 44));
  }

  @Override
  public StopDemand emptyResult() {
    return StopDemand.ofSize(0, 0);
  }

  @Override
  public StopDemand combine(StopDemand left, StopDemand right) {
    return left.merge(right);
  }

  @Override
  public QueryType type() {
    return QueryType.STOP_DEMAND;
  }

  @Override
  public long maxResultBytes() {
    return isBulk() ? 2L * CLIENT_BYTES * (toStop - fromStop) : 0;
  }

  @Override
  public boolean returnsSummary() {
    return true;
  }

  @Override
  public boolean isBulk() {
    return since.entries().isEmpty();
  }

  /// `mapHash:32 sampleStride:8 fromStop:4 toStop:4 entry*`
  @Override
  public byte[] encode() {
    byte[] entries = QueryFields.encodeCoverage(since);
    return type()
        .header(Space.GEO, HASH_BYTES + Long.BYTES + 2 * Integer.BYTES + entries.length)
        .put(HexFormat.of().parseHex(mapHash))
        .putLong(sampleStride)
        .putInt(fromStop)
        .putInt(toStop)
        .put(entries)
        .array();
  }

  static StopDemandQuery decode(ByteBuffer bytes, Space space) {
    QueryFields.require(space == Space.GEO, "%s in %s", QueryType.STOP_DEMAND, space);
    var hash = new byte[HASH_BYTES];
    bytes.get(hash);
    return new StopDemandQuery(
        HexFormat.of().formatHex(hash),
        null,
        bytes.getLong(),
        bytes.getInt(),
        bytes.getInt(),
        QueryFields.coverage(bytes));
  }

  /// ```
  /// clients:4 sampled:4 (stop:4 drops:8 weight:8 legMillis:4 lat:8 lon:8 partition:4)*
  /// (legMillis:4 stop:4)* (shard:4 drops:8 lat:8 lon:8)*
  /// ```
  @Override
  public byte[] encodeResult(StopDemand demand) {
    ByteBuffer bytes =
        QueryFields.allocate(
            Math.toIntExact(
                (long) CLIENT_BYTES * demand.size()
                    + Long.BYTES * (1L + demand.sample().length)
                    + (long) OFF_MAP_BYTES * demand.offMap().size()));
    bytes.putInt(demand.size()).putInt(demand.sample().length);
    for (int client = 0; client < demand.size(); client++) {
      bytes
          .putInt(demand.stops()[client])
          .putLong(demand.drops()[client])
          .putLong(demand.weights()[client])
          .putInt(demand.legMillis()[client])
          .putDouble(demand.farthest().coordinate(client, 0))
          .putDouble(demand.farthest().coordinate(client, 1))
          .putInt(demand.partitions()[client]);
    }
    for (long sampled : demand.sample()) {
      bytes.putLong(sampled);
    }
    demand
        .offMap()
        .forEach((shard, lost) ->
            bytes
                .putInt(shard)
                .putLong(lost.drops())
                .putDouble(lost.latitude())
                .putDouble(lost.longitude()));
    return bytes.array();
  }

  @Override
  public StopDemand decodeResult(ByteBuffer source) {
    return QueryFields.read(source, StopDemandQuery::readResult);
  }

  private static StopDemand readResult(ByteBuffer bytes) {
    int clients = bytes.getInt();
    int sampled = bytes.getInt();
    QueryFields.require(
        clients >= 0
            && sampled >= 0
            && (long) CLIENT_BYTES * clients + (long) Long.BYTES * sampled <= bytes.remaining(),
        "%s stops and %s sampled drops",
        clients,
        sampled);
    StopDemand demand = StopDemand.ofSize(clients, sampled);
    for (int client = 0, last = -1; client < clients; last = demand.stops()[client++]) {
      demand.stops()[client] = bytes.getInt();
      QueryFields.require(
          demand.stops()[client] > last, "stop %s after %s", demand.stops()[client], last);
      demand.drops()[client] = bytes.getLong();
      demand.weights()[client] = bytes.getLong();
      demand.legMillis()[client] = bytes.getInt();
      demand.farthest().coordinates()[2 * client] = bytes.getDouble();
      demand.farthest().coordinates()[2 * client + 1] = bytes.getDouble();
      demand.partitions()[client] = bytes.getInt();
    }
    for (int drop = 0; drop < sampled; drop++) {
      demand.sample()[drop] = bytes.getLong();
    }
    while (bytes.hasRemaining()) {
      demand
          .offMap()
          .put(
              bytes.getInt(),
              new StopDemand.OffMap(bytes.getLong(), bytes.getDouble(), bytes.getDouble()));
    }
    return demand;
  }
}
