package depot.query;

import depot.coreset.HullExtractor;
import depot.geometry.Space;
import depot.plan.Coverage;
import depot.plan.ShardId;
import depot.spatial.CellHulls;
import depot.spatial.CellHullsCodec;
import java.nio.ByteBuffer;
import java.util.Set;

/// Asks for the [CellHulls] of the cells of side `2^exponent`.
///
/// ```
/// query  = header exponent:4 slices:8 entry*
/// result = hulls        see CellHullsCodec
/// ```
///
/// @param slices one bit for each of the [HullExtractor]'s slices
/// @param known versions whose hulls the asker has already. Segments with nothing newer are
///   skipped.
@SuppressWarnings("ByteBufferBackingArray") // Every buffer whose array is taken was allocated here.
public record HullQuery(Space space, int exponent, long slices, Coverage known)
    implements PartitionQuery<CellHulls> {
  /// A result with more cells is [CellHulls#OVERFLOW]. A cell usually takes 10 to 25 bytes.
  public static final int MAX_CELLS = 1 << 17;

  /// The range of exponents in which the grid has square cells, and doubles can scale them.
  public static final int MIN_EXPONENT = -400;

  public static final int MAX_EXPONENT = 56;

  /// So few slices are a sample, for which the rest of a fetch waits.
  private static final int MAX_SAMPLE_SLICES = 16;

  public HullQuery {
    if (space.axes() != 2 || exponent < MIN_EXPONENT || exponent > MAX_EXPONENT) {
      throw new IllegalArgumentException("hulls of side 2^%s in %s".formatted(exponent, space));
    }
  }

  @Override
  public CellHulls answer(PartitionSnapshot snapshot) {
    long knownVersion = known.versionOf(snapshot.shard());
    CellHulls hulls = emptyResult();
    // The newest segments are the smallest, so merging them first copies least.
    for (PartitionSnapshot.Layer layer : snapshot.layers().reversed()) {
      if (layer.version() > knownVersion) {
        hulls = combine(hulls, HullExtractor.of(layer.segment(), exponent, slices, MAX_CELLS));
      }
    }
    return hulls;
  }

  @Override
  public HullQuery restrictedTo(Set<ShardId> shards) {
    return new HullQuery(space, exponent, slices, known.restrictedToShards(shards));
  }

  /// A cell's usual bytes twice, and its key.
  @Override
  public long maxResultBytes() {
    return 64L * MAX_CELLS;
  }

  @Override
  public boolean isBulk() {
    return known.entries().isEmpty() && Long.bitCount(slices) > MAX_SAMPLE_SLICES;
  }

  @Override
  public boolean returnsSummary() {
    return true;
  }

  @Override
  public CellHulls emptyResult() {
    return CellHulls.EMPTY;
  }

  @Override
  public CellHulls combine(CellHulls left, CellHulls right) {
    return left.merge(right, MAX_CELLS);
  }

  @Override
  public QueryType type() {
    return QueryType.HULLS;
  }

  @Override
  public byte[] encode() {
    byte[] entries = QueryFields.encodeCoverage(known);
    return type()
        .header(space, Integer.BYTES + Long.BYTES + entries.length)
        .putInt(exponent)
        .putLong(slices)
        .put(entries)
        .array();
  }

  /// Reads what follows the header.
  static HullQuery decode(ByteBuffer bytes, Space space) {
    return new HullQuery(space, bytes.getInt(), bytes.getLong(), QueryFields.coverage(bytes));
  }

  @Override
  public byte[] encodeResult(CellHulls hulls) {
    return CellHullsCodec.encode(hulls);
  }

  @Override
  public CellHulls decodeResult(ByteBuffer source) {
    return QueryFields.read(source, bytes -> CellHullsCodec.decode(bytes, MAX_CELLS));
  }
}
