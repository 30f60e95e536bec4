package depot.query;

import depot.coreset.DensityGrid;
import depot.geometry.Space;
import depot.index.Segment;
import depot.plan.Coverage;
import depot.search.Deadline;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;

/// Asks for the density in the smallest squares, down to `side`, of which at most `budget` are
/// occupied.
@SuppressWarnings("ByteBufferBackingArray") // Every buffer whose array is taken was allocated here.
public record DensityQuery(Space space, double side, int budget)
    implements PartitionQuery<DensityGrid> {
  private static final int SKETCH_SQUARES = 256;
  static final int MAX_SQUARES = 65_536;
  private static final int SQUARE_BYTES = 24;

  /// For a partition that is away. A read may wait under two seconds.
  private static final double PARTITION_WAIT_SECONDS = 1.5;

  public DensityQuery {
    if (budget < DensityGrid.MIN_BUDGET || budget > MAX_SQUARES) {
      throw new IllegalArgumentException("a density of %s squares".formatted(budget));
    }
  }

  /// The drops of the partitions that answer in time. A first, small query finds the scale.
  public static CoveredResult<DensityGrid> forMap(DropSource drops, Deadline deadline) {
    Coverage cut = pin(drops, deadline);
    var sketch = new DensityQuery(drops.space(), DensityGrid.FINEST_SIDE, SKETCH_SQUARES);
    CoveredResult<DensityGrid> rough = ask(drops, cut, sketch, deadline);
    double side = Math.max(DensityGrid.FINEST_SIDE, rough.result().side() / 32);
    return ask(
        drops,
        cut.restrictedTo(rough.coverage().partitions()),
        new DensityQuery(drops.space(), side, MAX_SQUARES),
        deadline);
  }

  static Coverage pin(DropSource drops, Deadline deadline) {
    return drops.pin(patience(deadline));
  }

  static CoveredResult<DensityGrid> ask(
      DropSource drops, Coverage cut, PartitionQuery<DensityGrid> query, Deadline deadline) {
    CoveredResult<DensityGrid> found = drops.ask(cut, query, patience(deadline), deadline);
    return new CoveredResult<>(found.coverage().wholePartitionsOf(cut), found.result());
  }

  private static Deadline patience(Deadline deadline) {
    return deadline.fromNow(Math.min(PARTITION_WAIT_SECONDS, deadline.secondsLeft()));
  }

  @Override
  public long maxResultBytes() {
    return 2L * budget * SQUARE_BYTES;
  }

  @Override
  public DensityGrid answer(PartitionSnapshot snapshot) {
    DensityGrid density = emptyResult();
    for (Segment segment : snapshot.segments()) {
      density = combine(density, DensityGrid.of(segment, density.side(), budget));
    }
    return density;
  }

  @Override
  public DensityGrid emptyResult() {
    return new DensityGrid(side, Map.of());
  }

  @Override
  public DensityGrid combine(DensityGrid left, DensityGrid right) {
    return left.merge(right, budget);
  }

  @Override
  public QueryType type() {
    return QueryType.DENSITY;
  }

  /// `side:8 budget:4`
  @Override
  public byte[] encode() {
    return type()
        .header(space, Double.BYTES + Integer.BYTES)
        .putDouble(side)
        .putInt(budget)
        .array();
  }

  static DensityQuery decode(ByteBuffer bytes, Space space) {
    return new DensityQuery(space, bytes.getDouble(), bytes.getInt());
  }

  /// `side:8 (first:8 second:8 drops:8)*`, big-endian
  @Override
  public byte[] encodeResult(DensityGrid result) {
    var encoded = new byte[Double.BYTES + SQUARE_BYTES * result.drops().size()];
    ByteBuffer bytes = ByteBuffer.wrap(encoded).putDouble(result.side());
    result
        .drops()
        .forEach((square, count) ->
            bytes.putDouble(square.first()).putDouble(square.second()).putLong(count));
    return encoded;
  }

  @Override
  public DensityGrid decodeResult(ByteBuffer bytes) {
    if (bytes.remaining() % SQUARE_BYTES != Double.BYTES
        || bytes.remaining() / SQUARE_BYTES > budget) {
      throw new IllegalArgumentException("%s bytes are not a density".formatted(bytes.remaining()));
    }
    var density = new DensityGrid(bytes.getDouble(), new HashMap<>());
    while (bytes.hasRemaining()) {
      density
          .drops()
          .put(new DensityGrid.Square(bytes.getDouble(), bytes.getDouble()), bytes.getLong());
    }
    return density;
  }
}
