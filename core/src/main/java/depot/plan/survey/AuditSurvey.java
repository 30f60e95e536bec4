package depot.plan.survey;

import depot.audit.Audit;
import depot.audit.Verdict;
import java.nio.ByteBuffer;

/// Asks for the drops that some sites serve worst.
public record AuditSurvey(Audit audit) implements Survey<Verdict> {

  @Override
  public Verdict answer(Holding holding) {
    return audit.of(holding.partition(), holding.segments());
  }

  /// A tally is repeated when it has taken so long that its cut is too old to publish.
  @Override
  public boolean recurs() {
    return audit.counts();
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
    return SurveyFormat.encode(audit);
  }

  @Override
  public byte[] encodeResult(Verdict result) {
    return ResultFormat.encode(result, audit.sites().space());
  }

  @Override
  public Verdict decodeResult(ByteBuffer bytes) {
    return ResultFormat.decodeVerdict(bytes, audit.sites());
  }
}
