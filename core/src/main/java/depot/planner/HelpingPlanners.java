package depot.planner;

import depot.plan.Coverage;
import depot.plan.Question;
import java.util.Optional;
import java.util.function.DoubleSupplier;

/// The idle planners that run a question's whole search too, each with a seed of its own. See
/// journal/decisions/several-planners.md.
public interface HelpingPlanners {
  /// Takes what the helpers find. Is called from several threads, and must not block.
  interface Listener {
    /// A helper has been asked, and [#ended] will follow.
    void asked(String planner);

    /// @param latest its best sites. The certificate may be an older one, if no newer was wanted
    void found(String planner, SearchDraft latest);

    void ended(String planner, Ending ending);
  }

  /// How a helper's search has ended.
  enum Ending {
    /// It never began, gave way to another question, failed or fell silent.
    GIVEN_UP,
    /// It ran to its end, and the radius of its sites is an estimate.
    ESTIMATED,
    /// It ran to its end, and its sites have been audited.
    AUDITED
  }

  /// The search with which this planner has been helping the one that it now replaces.
  ///
  /// @param left of all the planners' searches
  record OwnSearch(Coverage cut, Times left) {}

  /// The seconds from now after which the searches should end. A certificate holds on the final cut
  /// without an audit, so the search for one goes on while the sites have theirs.
  record Times(double sitesSeconds, double boundSeconds) {
    Times plus(Times other) {
      return new Times(sitesSeconds + other.sitesSeconds, boundSeconds + other.boundSeconds);
    }

    Times minus(Times other) {
      return new Times(sitesSeconds - other.sitesSeconds, boundSeconds - other.boundSeconds);
    }
  }

  /// Empty unless this planner has such a search for that very question and earlier plan.
  Optional<OwnSearch> ownSearch(Question question, long earlierId);

  /// Asks the helpers to search, unless they have that task already. It does not wait.
  ///
  /// @param knownBound no lower certificate is fetched
  void ask(SearchTask task, Times times, DoubleSupplier knownBound, Listener listener);
}
