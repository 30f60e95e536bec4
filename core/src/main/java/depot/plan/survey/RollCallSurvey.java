package depot.plan.survey;

import depot.audit.RollCall;
import depot.geometry.Points;
import java.nio.ByteBuffer;
import java.util.BitSet;

/// Asks which of some points are drops.
public record RollCallSurvey(Points points) implements Survey<BitSet> {

  @Override
  public BitSet answer(Holding holding) {
    return RollCall.of(points, holding.segments());
  }

  @Override
  public BitSet nothing() {
    return new BitSet();
  }

  @Override
  public BitSet combine(BitSet left, BitSet right) {
    return Bits.union(left, right);
  }

  @Override
  public byte[] encode() {
    return SurveyFormat.encode(this);
  }

  @Override
  public byte[] encodeResult(BitSet result) {
    return result.toByteArray();
  }

  @Override
  public BitSet decodeResult(ByteBuffer bytes) {
    return Bits.decode(bytes, points.size());
  }
}
