package depot.planner;

import depot.search.Deadline;
import java.util.OptionalDouble;
import java.util.OptionalLong;

/// What an [Engine] tells the [SearchLoop] about the search that it has started.
///
/// @param reserveSeconds it needs these after the search, for the final cut
/// @param leastSeconds the search gets these, even if the plan is then late
/// @param isPunctual whether it ends when its time does, so that the final cut may begin beside it
/// @param handedOver the weight that its certificates must let be left out, for a standby to use
///   them. Empty if a standby could not tell what they hold for
/// @param repairSeconds what a repair on a final cut should get, if the engine can tell
record SearchTerms(
    double reserveSeconds,
    double leastSeconds,
    boolean isPunctual,
    OptionalLong handedOver,
    OptionalDouble repairSeconds) {
  /// It takes none of the question's time.
  static final SearchTerms NO_SEARCH = reserving(Double.POSITIVE_INFINITY);

  static SearchTerms reserving(double seconds) {
    return new SearchTerms(seconds, 0, false, OptionalLong.empty(), OptionalDouble.empty());
  }

  /// For a final cut. It takes none of the question's time, and this much if it is repaired.
  static SearchTerms repairingIn(double seconds) {
    return new SearchTerms(
        Double.POSITIVE_INFINITY, 0, false, OptionalLong.empty(), OptionalDouble.of(seconds));
  }

  SearchTerms punctual(double least) {
    return new SearchTerms(reserveSeconds, least, true, handedOver, repairSeconds);
  }

  SearchTerms handingOver(long uncovered) {
    return new SearchTerms(
        reserveSeconds, leastSeconds, isPunctual, OptionalLong.of(uncovered), repairSeconds);
  }

  double searchSeconds(Deadline deadline) {
    return Math.max(deadline.secondsLeft() - reserveSeconds, leastSeconds);
  }
}
