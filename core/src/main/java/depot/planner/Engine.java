package depot.planner;

import depot.cut.Cut;
import depot.search.schedule.Scheduler;
import java.util.List;
import java.util.OptionalDouble;

/// The searches for one kind of [Model], as steps that a [SearchLoop] calls in turn. An engine puts
/// all that it finds into the context's [BestSoFar], and keeps only its summary of the drops.
///
/// Any step may fail at a query, and the loop then begins again with [#start].
interface Engine {
  /// How the best sites suit a cut that has gained drops.
  enum Fit {
    GOOD,
    /// They can be audited, but a short search should do much better.
    POOR,
    /// They cannot be audited without another start.
    NONE
  }

  /// Summarises a cut, and makes first sites for it, with whatever bound still holds.
  default SearchTerms start(SearchStart start) {
    return SearchTerms.NO_SEARCH;
  }

  /// Searches for better sites and a higher bound. It ends with both, even if the time is over at
  /// once.
  default void improve(Scheduler scheduler) {}

  /// From now on it searches for another planner, which does all that follows the search.
  default void helpWith(SearchFocus focus) {
    throw new UnsupportedOperationException("this engine helps no other");
  }

  /// For an engine that can [#adopt]: the seconds that it expects to need after a search on a cut.
  default OptionalDouble reserveWhenHelped(Cut cut, double pinSeconds) {
    return OptionalDouble.empty();
  }

  /// Takes the best sites and the best certificate of other planners' searches, where they beat its
  /// own. It need not have been started.
  ///
  /// @param results at least one, all for this cut
  default void adopt(List<HelperResults.Result> results, Cut cut) {
    throw new UnsupportedOperationException("this engine asks for no help");
  }

  /// How much of a search's seconds [#polish] should get.
  default double polishSeconds(double searchSeconds) {
    return 0;
  }

  /// Spends the slack of the best sites on something other than the goal.
  default void polish() {}

  /// Fits the best sites, by a local change, to a cut that has all the drops of their own.
  ///
  /// @param inHaste as for [PlanSearch#evaluate]
  default Fit absorb(Cut cut, boolean inHaste) {
    return Fit.GOOD;
  }

  /// The published figures and the proof, on the cut that was last started on or absorbed. It
  /// changes the sites only if the guarantees, or idle sites, call for that.
  SiteEvaluation audit(Cut cut, boolean inHaste);
}
