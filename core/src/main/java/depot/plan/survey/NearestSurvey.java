package depot.plan.survey;

import depot.audit.NearestDrops;
import depot.audit.Verdict;
import depot.geometry.Points;
import java.nio.ByteBuffer;

/// Asks for the [NearestDrops] around some points, within a distance.
public record NearestSurvey(Points points, double within) implements Survey<Verdict> {
  public NearestSurvey {
    if (!(within >= 0 && within < 1e100)) {
      throw new IllegalArgumentException("the drops within a distance of " + within);
    }
  }

  @Override
  public Verdict answer(Holding holding) {
    return NearestDrops.of(points, within, holding.partition(), holding.segments());
  }

  @Override
  public Verdict nothing() {
    return Verdict.NONE;
  }

  @Override
  public Verdict combine(Verdict left, Verdict right) {
    return left.merge(right);
  }

  @Override
  public byte[] encode() {
    return SurveyFormat.encode(this);
  }

  @Override
  public byte[] encodeResult(Verdict result) {
    return ResultFormat.encode(result, points.space());
  }

  @Override
  public Verdict decodeResult(ByteBuffer bytes) {
    return ResultFormat.decodeVerdict(bytes, points);
  }
}
