package depot.query;

import static depot.query.QueryFields.require;

import depot.coreset.HullExtractor;
import depot.geometry.Space;
import depot.plan.Coverage;
import depot.spatial.CellHulls;
import depot.spatial.HullBuilder;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Set;

/// Asks for the [CellHulls] of the cells of side `2^exponent`.
///
/// ```
/// query  = header exponent:4 slices:8 entry*
/// result = overflows:1 (keyIncrease:varint places:1 count:1 (vertex:2)*)*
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

  private static final int MAX_CELL_HEADER_BYTES = 11;

  public HullQuery {
    if (space.axes() != 2 || exponent < MIN_EXPONENT || exponent > MAX_EXPONENT) {
      throw new IllegalArgumentException("hulls of side 2^%s in %s".formatted(exponent, space));
    }
  }

  @Override
  public CellHulls answer(PartitionSnapshot snapshot) {
    long knownVersion = known.versionOf(snapshot.partition());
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
  public HullQuery restrictedTo(Set<Integer> partitions) {
    return new HullQuery(space, exponent, slices, known.restrictedTo(partitions));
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
    int capacity = 1;
    for (int cell = 0; cell < hulls.size(); cell++) {
      capacity += MAX_CELL_HEADER_BYTES + Character.BYTES * hulls.vertexCount(cell);
    }
    ByteBuffer bytes = QueryFields.allocate(capacity).put((byte) (hulls.overflows() ? 1 : 0));
    for (int cell = 0; cell < hulls.size(); cell++) {
      long increase = hulls.key(cell) - (cell == 0 ? 0 : hulls.key(cell - 1));
      for (; increase > 0x7f; increase >>>= 7) {
        bytes.put((byte) (increase | 0x80));
      }
      // A convex polygon on 256 × 256 lattice points has fewer than 150 vertices.
      bytes.put((byte) increase).put((byte) hulls.places(cell)).put((byte) hulls.vertexCount(cell));
      for (int i = 0; i < hulls.vertexCount(cell); i++) {
        bytes.putChar(hulls.vertex(cell, i));
      }
    }
    return Arrays.copyOf(bytes.array(), bytes.position());
  }

  @Override
  public CellHulls decodeResult(ByteBuffer source) {
    return QueryFields.read(source, bytes -> bytes.get() == 0 ? cells(bytes) : CellHulls.OVERFLOW);
  }

  /// Each hull is computed again from its vertices, so that damaged bytes give a convex one too.
  private static CellHulls cells(ByteBuffer bytes) {
    var cells = new CellHulls.Builder();
    var hull = new HullBuilder();
    for (long key = 0; bytes.hasRemaining(); ) {
      for (int shift = 0, next = -1; next < 0; shift += 7) {
        next = bytes.get();
        key += (long) (next & 0x7f) << shift;
      }
      int places = Byte.toUnsignedInt(bytes.get());
      int count = Byte.toUnsignedInt(bytes.get());
      require(
          count > 0 && cells.size() < MAX_CELLS, "cell %s has %s vertices", cells.size(), count);
      for (int i = 0; i < count; i++) {
        hull.add(bytes.getChar());
      }
      hull.finish();
      cells.add(key, places, hull);
    }
    return cells.build();
  }
}
