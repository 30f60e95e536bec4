package depot.cluster.jobs;

import depot.cluster.archive.Requester;
import depot.formats.QuestionJson;
import depot.plan.Question;
import java.util.Objects;

/// A question on its way to a planner.
///
/// One with candidate sites or polygons may run to megabytes. That is too much for the catalog, and
/// to repeat four times a second, so only the node that took it has it, and sends it once.
///
/// @param json empty if it is withheld
record PlanJob(byte[] json, double seconds, Requester requester) {
  PlanJob {
    Objects.requireNonNull(json, "json");
    Objects.requireNonNull(requester, "requester");
  }

  private static final int LARGEST_REPEATED_BYTES = 8 << 10;

  static PlanJob of(Question question, Requester requester) {
    return new PlanJob(QuestionJson.write(question), question.seconds(), requester);
  }

  /// Its share of a node's limit on large questions.
  int bulk() {
    return json.length > LARGEST_REPEATED_BYTES ? json.length : 0;
  }

  /// Withholds a large question.
  PlanJob inBrief() {
    return bulk() > 0 ? new PlanJob(new byte[0], seconds, requester) : this;
  }
}
