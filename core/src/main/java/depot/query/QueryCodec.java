package depot.query;

import static depot.query.QueryFields.ENTRY_BYTES;
import static depot.query.QueryFields.allocate;
import static depot.query.QueryFields.coverage;
import static depot.query.QueryFields.encodeCoverage;
import static depot.query.QueryFields.endWith;
import static depot.query.QueryFields.points;
import static depot.query.QueryFields.read;
import static depot.query.QueryFields.require;
import static depot.query.QueryFields.size;

import depot.audit.AuditRequest;
import depot.coreset.ZOrderRange;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.plan.Coverage;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/// The bytes of queries, little-endian, with the fields of [QueryFields].
///
/// ```
/// query    = version:1 kind:1 space:1 (net | density | audit | nearest | lookup | count |
///            ancestry | area | occupancy | outermost)
/// net      = level:4 budget:4 from to entry*
///   from, to = count:1 point?
/// density  = side:8 budget:4
/// audit    = beyond:8 stride:8 points
/// nearest  = within:8 points
/// outermost = level:4 points direction:1*, with one direction for each coordinate
/// lookup   = points
/// count    = nothing
/// ancestry = (count:4 entry*)*
/// occupancy = level:4 count:4 (pageKey:8)* entry*
/// ```
///
/// An area is in the [AreaCodec], and results are in the [QueryResultCodec].
@SuppressWarnings("ByteBufferBackingArray") // Every buffer whose array is taken was allocated here.
final class QueryCodec {
  private static final byte VERSION = 1;
  private static final byte NET = 1;
  private static final byte AUDIT = 2;
  private static final byte DROP_LOOKUP = 3;
  private static final byte COUNT = 4;
  static final byte AREA = 5;
  private static final byte ANCESTRY = 6;
  private static final byte NEAREST = 7;
  private static final byte DENSITY = 9;
  private static final byte OCCUPANCY = 12;
  static final byte HULLS = 13;
  private static final byte OUTERMOST = 14;

  private QueryCodec() {}

  static byte[] encode(NetQuery query) {
    List<Coverage.Entry> known = query.known().entries();
    ZOrderRange slice = query.slice();
    ByteBuffer bytes =
        header(
                NET,
                query.space(),
                10 + size(slice.from()) + size(slice.to()) + ENTRY_BYTES * known.size())
            .putInt(query.level())
            .putInt(query.budget());
    for (Points end : List.of(slice.from(), slice.to())) {
      bytes.put((byte) end.size());
      Arrays.stream(end.coordinates()).forEach(bytes::putDouble);
    }
    return bytes.put(encodeCoverage(query.known())).array();
  }

  static byte[] encode(CountQuery query) {
    return header(COUNT, query.space(), 0).array();
  }

  static byte[] encode(AncestryQuery query) {
    int length =
        query.earlier().stream().mapToInt(cut -> 4 + ENTRY_BYTES * cut.entries().size()).sum();
    ByteBuffer bytes = header(ANCESTRY, query.space(), length);
    query.earlier().forEach(cut -> bytes.putInt(cut.entries().size()).put(encodeCoverage(cut)));
    return bytes.array();
  }

  static byte[] encode(AuditRequest audit) {
    Points sites = audit.sites();
    return endWith(
        header(AUDIT, sites.space(), 16 + size(sites))
            .putDouble(audit.beyond())
            .putLong(audit.sampleStride()),
        sites);
  }

  static byte[] encode(NearestDropsQuery query) {
    Points points = query.sites();
    return endWith(
        header(NEAREST, points.space(), 8 + size(points)).putDouble(query.within()), points);
  }

  static byte[] encode(OutermostDropsQuery query) {
    Points middles = query.sites();
    ByteBuffer bytes =
        header(OUTERMOST, middles.space(), 4 + size(middles) + query.directions().length)
            .putInt(query.level());
    Arrays.stream(middles.coordinates()).forEach(bytes::putDouble);
    return bytes.put(query.directions()).array();
  }

  static byte[] encode(DropLookupQuery query) {
    return endWith(
        header(DROP_LOOKUP, query.points().space(), size(query.points())), query.points());
  }

  static byte[] encode(DensityQuery query) {
    return header(DENSITY, query.space(), 12)
        .putDouble(query.side())
        .putInt(query.budget())
        .array();
  }

  static byte[] encode(OccupancyQuery query) {
    byte[] known = encodeCoverage(query.known());
    int pages = query.pageKeys().size();
    ByteBuffer bytes =
        header(OCCUPANCY, query.space(), 8 + Long.BYTES * pages + known.length)
            .putInt(query.level())
            .putInt(pages);
    query.pageKeys().forEach(bytes::putLong);
    return bytes.put(known).array();
  }

  static PartitionQuery<?> decode(ByteBuffer source) {
    return read(
        source,
        bytes -> {
          byte version = bytes.get();
          byte kind = bytes.get();
          int spaceCode = Byte.toUnsignedInt(bytes.get());
          require(
              version == VERSION && spaceCode < Space.values().length,
              "format %s in space %s",
              version,
              spaceCode);
          Space space = Space.values()[spaceCode];
          return switch (kind) {
            case NET -> netQuery(bytes, space);
            case DENSITY -> new DensityQuery(space, bytes.getDouble(), bytes.getInt());
            case AUDIT -> {
              double beyond = bytes.getDouble();
              long stride = bytes.getLong();
              yield new AuditQuery(
                  new AuditRequest(points(bytes, space, bytes.remaining()), beyond, stride));
            }
            case NEAREST -> {
              double within = bytes.getDouble();
              yield new NearestDropsQuery(points(bytes, space, bytes.remaining()), within);
            }
            case OUTERMOST -> outermostQuery(bytes, space);
            case DROP_LOOKUP -> new DropLookupQuery(points(bytes, space, bytes.remaining()));
            case COUNT -> new CountQuery(space);
            case ANCESTRY -> ancestryQuery(bytes, space);
            case OCCUPANCY -> occupancyQuery(bytes, space);
            case HULLS -> HullQuery.decode(bytes, space);
            case AREA -> AreaCodec.decode(bytes, space);
            default -> throw new IllegalArgumentException("no query is of kind " + kind);
          };
        });
  }

  private static AncestryQuery ancestryQuery(ByteBuffer bytes, Space space) {
    var earlier = new ArrayList<Coverage>();
    while (bytes.hasRemaining()) {
      earlier.add(coverage(bytes, bytes.getInt()));
    }
    return new AncestryQuery(space, earlier);
  }

  private static OutermostDropsQuery outermostQuery(ByteBuffer bytes, Space space) {
    int level = bytes.getInt();
    var directions = new byte[bytes.remaining() / (Double.BYTES + 1)];
    Points middles = points(bytes, space, directions.length * Double.BYTES);
    bytes.get(directions);
    return new OutermostDropsQuery(middles, level, directions);
  }

  private static NetQuery netQuery(ByteBuffer bytes, Space space) {
    int level = bytes.getInt();
    int budget = bytes.getInt();
    int pointBytes = space.axes() * Double.BYTES;
    Points from = points(bytes, space, Byte.toUnsignedInt(bytes.get()) * pointBytes);
    Points to = points(bytes, space, Byte.toUnsignedInt(bytes.get()) * pointBytes);
    return new NetQuery(space, level, budget, coverage(bytes), new ZOrderRange(from, to));
  }

  private static OccupancyQuery occupancyQuery(ByteBuffer bytes, Space space) {
    int level = bytes.getInt();
    var pageKeys = new ArrayList<Long>();
    for (int pages = bytes.getInt(); pageKeys.size() < pages; ) {
      pageKeys.add(bytes.getLong());
    }
    return new OccupancyQuery(space, level, pageKeys, coverage(bytes));
  }

  static ByteBuffer header(byte kind, Space space, int more) {
    return allocate(3 + more).put(VERSION).put(kind).put((byte) space.ordinal());
  }
}
