package depot.planner;

import depot.search.Deadline;
import org.jspecify.annotations.Nullable;

/// Times all that follows an engine's search on fine cells, for later plans: its overrun, the final
/// pin and the work on that cut. Such a search makes no queries from which it could tell.
final class FinalSteps {
  /// With nothing to go by but the first pin, which takes about as long as a query's round trip.
  private static final double FIRST_SECONDS = 2;

  private static final int FIRST_ROUND_TRIPS = 3;
  private static final double MAX_SHARE = 0.5;

  /// The two engines' final steps read about as much, so each serves until the other is timed.
  enum Kind {
    COVER,
    CAPACITY
  }

  private final SearchContext context;
  private final Kind kind;

  /// It begins when the search's time ends.
  private @Nullable Deadline due;

  FinalSteps(SearchContext context, Kind kind) {
    this.context = context;
    this.kind = kind;
  }

  /// The seconds that a search must leave.
  ///
  /// @param byQueries what the search's own queries suggest
  /// @param publishing for what follows these steps
  double reserve(SearchStart start, CountedDrops drops, double byQueries, double publishing) {
    due = null;
    if (drops.fine().isEmpty()) {
      return byQueries + publishing;
    }
    Kind other = kind == Kind.COVER ? Kind.CAPACITY : Kind.COVER;
    double expected =
        context
            .planner()
            .cache()
            .finalSeconds(kind.name())
            .or(() -> context.planner().cache().finalSeconds(other.name()))
            .orElse(FIRST_SECONDS + FIRST_ROUND_TRIPS * start.pinSeconds());
    double reserve = Math.min(expected, MAX_SHARE * context.question().seconds()) + publishing;
    due = context.deadline().fromNow(Math.max(0, context.deadline().secondsLeft() - reserve));
    return reserve;
  }

  /// Only the first final cut counts, and only after a search that used its time.
  void end() {
    if (due != null) {
      double seconds = (due.clock().getAsLong() - due.endNanos()) / 1e9;
      if (seconds > 0) {
        context.planner().cache().rememberFinalSeconds(kind.name(), seconds);
      }
      due = null;
    }
  }
}
