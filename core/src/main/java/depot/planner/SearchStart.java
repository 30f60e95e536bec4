package depot.planner;

import depot.cut.Cut;
import depot.geometry.Points;
import java.util.function.Supplier;

/// What an [Engine] is to start from, on which cut, and why.
///
/// @param sites the best so far, or else the [Origin]'s, less any that show a removed drop. It may
///   take queries
/// @param radius what those had on their own drops; 0 if that is not known
/// @param keepsBound whether the cut has all the drops that the best bound is about
/// @param pinSeconds how long the cut took to pin; 0 for a final cut
record SearchStart(
    Cut cut,
    Reason reason,
    Supplier<Points> sites,
    double radius,
    boolean keepsBound,
    double pinSeconds) {
  enum Reason {
    /// The question's search begins.
    SEARCH,
    /// It goes on where a lost planner stopped, on that planner's cut.
    TAKEOVER,
    /// There are no sites for a final cut: there was no search, or drops have been removed since.
    RESTART,
    /// A final cut has gained drops that no local change could absorb.
    LATE_DROPS
  }

  /// A final cut ages while it is searched.
  boolean isFinal() {
    return reason == Reason.RESTART || reason == Reason.LATE_DROPS;
  }
}
