package depot.query;

import depot.spatial.Area;
import java.nio.ByteBuffer;

/// Puts another survey to the drops of an area alone.
public record AreaQuery<R>(Area area, PartitionQuery<R> survey) implements PartitionQuery<R> {
  @Override
  public R answer(PartitionSnapshot holding) {
    return survey.answer(holding.mapSegments(segment -> segment.clippedTo(area)));
  }

  @Override
  public boolean summarises() {
    return survey.summarises();
  }

  @Override
  public boolean recurs() {
    return survey.recurs();
  }

  @Override
  public R nothing() {
    return survey.nothing();
  }

  @Override
  public R combine(R left, R right) {
    return survey.combine(left, right);
  }

  @Override
  public byte[] encode() {
    return AreaCodec.encode(this);
  }

  @Override
  public byte[] encodeResult(R result) {
    return survey.encodeResult(result);
  }

  @Override
  public R decodeResult(ByteBuffer bytes) {
    return survey.decodeResult(bytes);
  }
}
