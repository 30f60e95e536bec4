package depot.plan.survey;

import depot.audit.NearestDrops;
import depot.audit.Verdict;
import depot.geometry.Points;

/// Asks for the [NearestDrops] around the places where sites would like to stand, within a
/// distance.
public record NearestSurvey(Points sites, double within) implements VerdictSurvey {
  public NearestSurvey {
    if (!(within >= 0 && within < 1e100)) {
      throw new IllegalArgumentException("the drops within a distance of " + within);
    }
  }

  @Override
  public Verdict answer(Holding holding) {
    return NearestDrops.of(sites, within, holding.partition(), holding.segments());
  }

  @Override
  public byte[] encode() {
    return SurveyFormat.encode(this);
  }
}
