package depot.cluster.jobs;

import depot.geometry.Points;
import depot.plan.Plan;
import depot.plan.Question;
import depot.planner.SearchDraft;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/// The best that a background search has found for the scheduled question.
///
/// @param earlierId the published plan from which the search started; 0 if there was none
record PreparedAnswer(Question question, long earlierId, SearchDraft draft) {
  static long idOf(@Nullable Plan earlier) {
    return earlier == null ? 0 : earlier.id();
  }

  /// What a question may start from. It may differ only in its effort and its names. The sites are
  /// left out if it starts from another plan, from which they may all be moves.
  Optional<SearchDraft> draftFor(Question asked, @Nullable Plan earlier) {
    boolean same =
        asked.startsWarm()
            && asked.goal().equals(question.goal())
            && asked.rules().equals(question.rules())
            && asked.scope().equals(question.scope())
            && asked.constraints().equals(question.constraints());
    if (!same) {
      return Optional.empty();
    }
    Points none = Points.of(draft.sites().space());
    return Optional.of(
        idOf(earlier) == earlierId && asked.maxMoved() == question.maxMoved()
            ? draft
            : new SearchDraft(
                draft.cut(), none, Double.POSITIVE_INFINITY, none, draft.certificate()));
  }
}
