package depot.plan.survey;

import depot.audit.RollCall;
import depot.geometry.Points;
import java.util.BitSet;

/// Asks which of some points are drops.
public record RollCallSurvey(Points points) implements YesNoSurvey {

  @Override
  public int questions() {
    return points.size();
  }

  @Override
  public BitSet answer(Holding holding) {
    return RollCall.of(points, holding.segments());
  }

  @Override
  public byte[] encode() {
    return SurveyFormat.encode(this);
  }
}
