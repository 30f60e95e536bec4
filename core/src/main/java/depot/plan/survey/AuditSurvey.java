package depot.plan.survey;

import depot.audit.Audit;
import depot.audit.Verdict;
import depot.geometry.Points;

/// Asks for the drops that some sites serve worst.
public record AuditSurvey(Audit audit) implements VerdictSurvey {
  @Override
  public Points sites() {
    return audit.sites();
  }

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
  public byte[] encode() {
    return SurveyFormat.encode(audit);
  }
}
