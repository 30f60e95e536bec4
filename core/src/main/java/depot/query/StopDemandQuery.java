package depot.query;

import depot.geometry.Space;
import depot.index.PlaceCursor;
import depot.index.Segment;
import depot.roads.StopDemand;
import depot.roads.StopIndex;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.SplittableRandom;

/// Asks for the drops, snapped to the stops of a road map. The map travels only as its hash.
///
/// @param sampleStride one drop is sampled at random from each run of this many
@SuppressWarnings("ByteBufferBackingArray") // Every buffer whose array is taken was allocated here.
public record StopDemandQuery(String mapHash, StopIndex stops, long sampleStride)
    implements PartitionQuery<StopDemand> {
  private static final int CLIENT_BYTES = 44;
  private static final int OFF_MAP_BYTES = 28;

  @Override
  public StopDemand answer(PartitionSnapshot snapshot) {
    var demand = new StopDemand.Builder(stops, snapshot.partition());
    var random = new SplittableRandom(snapshot.partition() + (snapshot.entry().drops() << 20));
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
    return demand.build();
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
    return 2L * CLIENT_BYTES * stops.stops().length;
  }

  @Override
  public boolean returnsSummary() {
    return true;
  }

  @Override
  public boolean isBulk() {
    return true;
  }

  /// `mapHash:32 sampleStride:8`
  @Override
  public byte[] encode() {
    byte[] hash = HexFormat.of().parseHex(mapHash);
    return type()
        .header(Space.GEO, hash.length + Long.BYTES)
        .put(hash)
        .putLong(sampleStride)
        .array();
  }

  /// A node has no road maps in which to look the hash up.
  static StopDemandQuery decode(ByteBuffer bytes, Space space) {
    throw new IllegalArgumentException("this node holds no road maps");
  }

  /// ```
  /// clients:4 sampled:4 (stop:4 drops:8 weight:8 legMillis:4 lat:8 lon:8 partition:4)*
  /// (legMillis:4 stop:4)* (partition:4 drops:8 lat:8 lon:8)*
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
        .forEach((partition, lost) ->
            bytes
                .putInt(partition)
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
