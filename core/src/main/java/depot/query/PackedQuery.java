package depot.query;

import depot.geometry.Space;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Set;
import java.util.zip.DataFormatException;
import java.util.zip.Deflater;
import java.util.zip.Inflater;

/// A query about many boxes, in fewer bytes: each node of a tree sends it to all its children.
/// Boxes in Z-order differ in few bits, once they are
/// [rounded][depot.spatial.CellBoxes#roundedOutwards].
@SuppressWarnings("ByteBufferBackingArray") // Every buffer whose array is taken was allocated here.
public record PackedQuery<R>(Space space, PartitionQuery<R> inner) implements PartitionQuery<R> {
  private static final Set<QueryType> INNER_TYPES = Set.of(QueryType.PIVOT_CELLS, QueryType.TRIPS);
  private static final int MAX_BYTES = 64 << 20;

  /// No bytes deflate to less than their length divided by this.
  private static final long MAX_RATIO = 1_032;

  private static final int MAX_OVERHEAD_BYTES = 128;
  private static final int LANES = BoxQuery.BOX_BYTES;

  public PackedQuery {
    QueryFields.require(INNER_TYPES.contains(inner.type()), "%s packed in %s", inner.type(), space);
  }

  /// The query itself, until all the nodes can unpack it.
  public static <R> PartitionQuery<R> of(PartitionQuery<R> query, DropSource drops) {
    return drops.formatLevel() < QueryType.PACKED.formatLevel()
        ? query
        : new PackedQuery<>(drops.space(), query);
  }

  @Override
  public R answer(PartitionSnapshot snapshot) {
    return inner.answer(snapshot);
  }

  @Override
  public R emptyResult() {
    return inner.emptyResult();
  }

  @Override
  public R combine(R left, R right) {
    return inner.combine(left, right);
  }

  @Override
  public long maxResultBytes() {
    return inner.maxResultBytes();
  }

  @Override
  public boolean returnsSummary() {
    return inner.returnsSummary();
  }

  @Override
  public QueryType type() {
    return QueryType.PACKED;
  }

  /// `length:4 zlib`, of the inner query's bytes in 32 lanes. Lane i has the bytes i, i + 32 and so
  /// on, each less the one before.
  @Override
  public byte[] encode() {
    byte[] plain = inner.encode();
    var lanes = new byte[plain.length];
    for (int lane = 0, to = 0; lane < LANES; lane++) {
      for (int at = lane; at < plain.length; at += LANES) {
        lanes[to++] = (byte) (plain[at] - (at < LANES ? 0 : plain[at - LANES]));
      }
    }
    // Bytes that cannot be packed grow by far less than this.
    ByteBuffer packed = type().header(space, plain.length + plain.length / 8 + MAX_OVERHEAD_BYTES);
    try (var deflater = new Deflater(Deflater.BEST_SPEED)) {
      deflater.setInput(lanes);
      deflater.finish();
      var _ = deflater.deflate(packed.putInt(plain.length));
      if (!deflater.finished()) {
        throw new IllegalStateException("%s bytes grew when packed".formatted(plain.length));
      }
    }
    return Arrays.copyOf(packed.array(), packed.position());
  }

  static PackedQuery<?> decode(ByteBuffer bytes, Space space) {
    int length = bytes.getInt();
    QueryFields.require(
        length > 0 && length <= Math.min(MAX_BYTES, MAX_RATIO * bytes.remaining()),
        "%s bytes packed in %s",
        length,
        bytes.remaining());
    var lanes = new byte[length + 1];
    try (var inflater = new Inflater()) {
      inflater.setInput(bytes);
      int found = inflater.inflate(lanes);
      QueryFields.require(found == length && inflater.finished(), "%s bytes of %s", found, length);
    } catch (DataFormatException e) {
      throw new IllegalArgumentException("a packed query is damaged", e);
    }
    var plain = new byte[length];
    for (int lane = 0, from = 0; lane < LANES; lane++) {
      for (int at = lane; at < length; at += LANES) {
        plain[at] = (byte) (lanes[from++] + (at < LANES ? 0 : plain[at - LANES]));
      }
    }
    QueryType.Header next = QueryType.Header.read(ByteBuffer.wrap(plain));
    QueryFields.require(
        next.space() == space && INNER_TYPES.contains(next.type()), "%s packed in %s", next, space);
    return new PackedQuery<>(space, QueryType.decode(ByteBuffer.wrap(plain)));
  }

  @Override
  public byte[] encodeResult(R result) {
    return inner.encodeResult(result);
  }

  @Override
  public R decodeResult(ByteBuffer bytes) {
    return inner.decodeResult(bytes);
  }
}
