package depot.query;

import depot.geometry.Space;
import depot.plan.FormatLevel;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.BiFunction;

/// Every kind of query that a node can be sent. Each query's class has the layout of its own fields
/// and of its result, little-endian, with the shared fields of [QueryFields].
///
/// ```
/// query = version:1 tag:1 space:1 fields
/// ```
///
/// A released layout never changes: a new one gets the next tag, and the level of its release.
@SuppressWarnings("ImmutableEnumChecker") // The decoders hold no state.
public enum QueryType {
  NET(1, FormatLevel.FIRST, NetQuery::decode),
  UNCOVERED_ARRIVALS(40, FormatLevel.RELEASE_0_2, UncoveredArrivalsQuery::decode),
  AUDIT(2, FormatLevel.FIRST, AuditQuery::decode),
  DROP_LOOKUP(3, FormatLevel.FIRST, DropLookupQuery::decode),
  COUNT(4, FormatLevel.FIRST, (_, space) -> new CountQuery(space)),
  AREA(5, FormatLevel.FIRST, AreaFilter::decode),
  ANCESTRY(6, FormatLevel.FIRST, AncestryQuery::decode),
  NEAREST_DROPS(7, FormatLevel.FIRST, NearestDropsQuery::decode),
  DENSITY(9, FormatLevel.FIRST, DensityQuery::decode),
  OCCUPANCY(12, FormatLevel.FIRST, OccupancyQuery::decode),
  HULLS(13, FormatLevel.FIRST, HullQuery::decode),
  OUTERMOST_DROPS(14, FormatLevel.FIRST, OutermostDropsQuery::decode),
  COUNTED_CELLS(15, FormatLevel.RELEASE_0_2, CountedCellsQuery::decode),
  SPLIT_BOXES(20, FormatLevel.RELEASE_0_2, SplitBoxesQuery::decode),
  SHRINK_BOXES(21, FormatLevel.RELEASE_0_2, ShrinkBoxesQuery::decode),
  BAND(22, FormatLevel.RELEASE_0_2, BandQuery::decode),
  MONTHS(23, FormatLevel.RELEASE_0_2, (_, space) -> new MonthsQuery(space)),
  DAYS(24, FormatLevel.RELEASE_0_2, DayFilter::decode),
  PIVOT_CELLS(30, FormatLevel.RELEASE_0_2, PivotCellsQuery::decode),
  TRIPS(31, FormatLevel.RELEASE_0_2, TripQuery::decode),
  STOP_DEMAND(25, FormatLevel.RELEASE_0_2, StopDemandQuery::decode),
  WEIGHTED(26, FormatLevel.RELEASE_0_4, (_, space) -> new WeightedQuery(space)),
  PACKED(32, FormatLevel.RELEASE_0_4, PackedQuery::decode);

  /// The types of [FilteredQuery], from the innermost to the outermost.
  static final List<QueryType> FILTERS = List.of(AREA, DAYS);

  private static final byte VERSION = 1;
  private static final int HEADER_BYTES = 3;

  private final byte tag;
  private final int formatLevel;
  private final BiFunction<ByteBuffer, Space, PartitionQuery<?>> decoder;

  /// @param decoder reads the fields, to the end of the buffer
  QueryType(int tag, int formatLevel, BiFunction<ByteBuffer, Space, PartitionQuery<?>> decoder) {
    this.tag = (byte) tag;
    this.formatLevel = formatLevel;
    this.decoder = decoder;
  }

  /// The least [FormatLevel] at which every node of a cluster can read it.
  int formatLevel() {
    return formatLevel;
  }

  /// Whether a filter of this type may have a query of another directly inside it.
  boolean mayHold(QueryType inner) {
    return FILTERS.indexOf(inner) < FILTERS.indexOf(this);
  }

  /// A buffer that holds the header, and has room for the fields.
  ByteBuffer header(Space space, int fieldBytes) {
    return QueryFields.allocate(HEADER_BYTES + fieldBytes)
        .put(VERSION)
        .put(tag)
        .put((byte) space.ordinal());
  }

  static PartitionQuery<?> decode(ByteBuffer source) {
    return QueryFields.read(
        source,
        bytes -> {
          Header header = Header.read(bytes);
          return header.type.decoder.apply(bytes, header.space);
        });
  }

  /// What the first bytes of a query say.
  record Header(QueryType type, Space space) {
    static Header read(ByteBuffer bytes) {
      byte version = bytes.get();
      byte tag = bytes.get();
      int spaceCode = Byte.toUnsignedInt(bytes.get());
      QueryFields.require(
          version == VERSION && spaceCode < Space.values().length,
          "format %s in space %s",
          version,
          spaceCode);
      for (QueryType type : values()) {
        if (type.tag == tag) {
          return new Header(type, Space.values()[spaceCode]);
        }
      }
      throw new IllegalArgumentException("no query is of kind " + tag);
    }
  }
}
