package depot.plan.survey;

import depot.audit.Verdict;
import depot.geometry.Points;
import java.nio.ByteBuffer;

/// A survey that finds drops around each of some sites.
public sealed interface VerdictSurvey extends Survey<Verdict> permits AuditSurvey, NearestSurvey {
  Points sites();

  @Override
  default Verdict nothing() {
    return Verdict.NONE;
  }

  @Override
  default Verdict combine(Verdict left, Verdict right) {
    return left.merge(right);
  }

  @Override
  default byte[] encodeResult(Verdict result) {
    return ResultFormat.encode(result, sites().space());
  }

  @Override
  default Verdict decodeResult(ByteBuffer bytes) {
    return ResultFormat.decodeVerdict(bytes, sites());
  }
}
