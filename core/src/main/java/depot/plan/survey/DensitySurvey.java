package depot.plan.survey;

import depot.geometry.Space;
import depot.index.Segment;
import depot.plan.Coverage;
import depot.search.Deadline;
import depot.summary.Density;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;

/// Asks for the density in the smallest squares, down to `side`, of which at most `budget` are
/// occupied.
public record DensitySurvey(Space space, double side, int budget) implements Survey<Density> {
  private static final int SKETCH_SQUARES = 256;
  private static final int PICTURE_SQUARES = 65_536;
  private static final int SQUARE_BYTES = 24;

  public DensitySurvey {
    if (budget < Density.LEAST_BUDGET || budget > PICTURE_SQUARES) {
      throw new IllegalArgumentException("a density of %s squares".formatted(budget));
    }
  }

  /// The drops of the partitions that answer in time. A sketch first agrees on the scale.
  public static Covered<Density> picture(Drops drops, Deadline patience) {
    Coverage cut = drops.pin(patience.fromNow(patience.secondsLeft() / 3));
    var sketch = new DensitySurvey(drops.space(), Density.FINEST_SIDE, SKETCH_SQUARES);
    double side =
        Math.max(Density.FINEST_SIDE, drops.ask(cut, sketch, patience).result().side() / 32);
    return drops.ask(cut, new DensitySurvey(drops.space(), side, PICTURE_SQUARES), patience);
  }

  @Override
  public Density answer(Holding holding) {
    Density density = nothing();
    for (Segment segment : holding.segments()) {
      density = combine(density, Density.of(segment, density.side(), budget));
    }
    return density;
  }

  @Override
  public Density nothing() {
    return new Density(side, Map.of());
  }

  @Override
  public Density combine(Density left, Density right) {
    return left.merge(right, budget);
  }

  @Override
  public byte[] encode() {
    return SurveyFormat.encode(this);
  }

  /// `side:8 (first:8 second:8 drops:8)*`
  @Override
  public byte[] encodeResult(Density result) {
    var encoded = new byte[Double.BYTES + SQUARE_BYTES * result.drops().size()];
    ByteBuffer bytes = ByteBuffer.wrap(encoded).putDouble(result.side());
    result
        .drops()
        .forEach((square, count) ->
            bytes.putDouble(square.first()).putDouble(square.second()).putLong(count));
    return encoded;
  }

  @Override
  public Density decodeResult(ByteBuffer bytes) {
    if (bytes.remaining() % SQUARE_BYTES != Double.BYTES
        || bytes.remaining() / SQUARE_BYTES > budget) {
      throw new IllegalArgumentException("%s bytes are not a density".formatted(bytes.remaining()));
    }
    var density = new Density(bytes.getDouble(), new HashMap<>());
    while (bytes.hasRemaining()) {
      density
          .drops()
          .put(new Density.Square(bytes.getDouble(), bytes.getDouble()), bytes.getLong());
    }
    return density;
  }
}
