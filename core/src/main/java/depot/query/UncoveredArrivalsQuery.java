package depot.query;

import depot.coreset.Net;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.plan.ShardId;
import depot.spatial.NearestNeighbourIndex;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Set;
import java.util.stream.IntStream;

/// Asks for a net of the newest drops, without the points that some sites cover. A [NetQuery] would
/// leave out the cells that older drops occupy instead, and walk all of a partition to find them.
///
/// @param newer reads only the layers above its known versions
@SuppressWarnings("ByteBufferBackingArray") // Every buffer whose array is taken was allocated here.
public record UncoveredArrivalsQuery(Points sites, double radius, NetQuery newer)
    implements PartitionQuery<Net> {
  public UncoveredArrivalsQuery {
    if (sites.isEmpty() || !(radius >= 0) || sites.space() != newer.space()) {
      throw new IllegalArgumentException(
          "arrivals in %s beyond %s of %s sites in %s"
              .formatted(newer.space(), radius, sites.size(), sites.space()));
    }
  }

  @Override
  public Net answer(PartitionSnapshot snapshot) {
    Net net = newer.ofNewerLayers(snapshot);
    if (net.size() == 0) {
      return net;
    }
    var nearest = new NearestNeighbourIndex(sites);
    int[] uncovered =
        IntStream.range(0, net.size())
            .filter(point -> nearest.distance(net.points(), point) > radius)
            .toArray();
    return new Net(net.level(), net.points().select(uncovered), false);
  }

  @Override
  public UncoveredArrivalsQuery restrictedTo(Set<ShardId> shards) {
    return new UncoveredArrivalsQuery(sites, radius, newer.restrictedTo(shards));
  }

  @Override
  public long maxResultBytes() {
    return newer.maxResultBytes();
  }

  @Override
  public Net emptyResult() {
    return newer.emptyResult();
  }

  @Override
  public Net combine(Net left, Net right) {
    return newer.combine(left, right);
  }

  @Override
  public QueryType type() {
    return QueryType.UNCOVERED_ARRIVALS;
  }

  /// `radius:8 count:4 points query`, where the query is a [NetQuery] with its header
  @Override
  public byte[] encode() {
    byte[] net = newer.encode();
    ByteBuffer bytes =
        type()
            .header(
                sites.space(), Double.BYTES + Integer.BYTES + QueryFields.size(sites) + net.length)
            .putDouble(radius)
            .putInt(sites.size());
    Arrays.stream(sites.coordinates()).forEachOrdered(bytes::putDouble);
    return bytes.put(net).array();
  }

  static UncoveredArrivalsQuery decode(ByteBuffer bytes, Space space) {
    double radius = bytes.getDouble();
    long length = (long) bytes.getInt() * space.axes() * Double.BYTES;
    QueryFields.require(
        length >= 0 && length <= bytes.remaining(),
        "%s bytes of sites in %s",
        length,
        bytes.remaining());
    Points sites = QueryFields.points(bytes, space, (int) length);
    QueryType.Header next = QueryType.Header.read(bytes);
    QueryFields.require(next.type() == QueryType.NET, "arrivals in %s of %s", space, next);
    return new UncoveredArrivalsQuery(sites, radius, NetQuery.decode(bytes, next.space()));
  }

  @Override
  public byte[] encodeResult(Net net) {
    return newer.encodeResult(net);
  }

  @Override
  public Net decodeResult(ByteBuffer bytes) {
    return newer.decodeResult(bytes);
  }
}
