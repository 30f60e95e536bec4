package depot.planner;

import depot.search.Deadline;
import java.util.Locale;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/// Times all that follows an engine's search, for later plans: its overrun, the final pin and the
/// work on that cut. A search on fine cells makes no queries from which it could tell.
final class FinalSteps {
  /// With nothing to go by but the first pin, which takes about as long as a query's round trip.
  private static final double FIRST_SECONDS = 2;

  private static final int FIRST_ROUND_TRIPS = 3;
  private static final double MAX_SHARE = 0.5;

  /// The two engines' final steps read about as much, so each serves until the other is timed.
  enum Kind {
    COVER,
    CAPACITY;

    String key() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  private final SearchContext context;
  private final Kind kind;

  /// It ends when the search's time ends.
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
    double reserve = (drops.fine().isEmpty() ? byQueries : expectedSeconds(start)) + publishing;
    due = context.deadline().fromNow(Math.max(0, context.deadline().secondsLeft() - reserve));
    return reserve;
  }

  private double expectedSeconds(SearchStart start) {
    double seconds =
        timed(kind)
            .or(() -> timed(kind == Kind.COVER ? Kind.CAPACITY : Kind.COVER))
            .orElse(FIRST_SECONDS + FIRST_ROUND_TRIPS * start.pinSeconds());
    return Math.min(seconds, MAX_SHARE * context.question().seconds());
  }

  private Optional<Double> timed(Kind steps) {
    return context.planner().cache().finalSeconds(steps.key());
  }

  /// Whether the search that is under way is this planner's first of its kind.
  boolean areUntried() {
    return due != null && timed(kind).isEmpty();
  }

  /// At the first work on a final cut. A search may have ended before its time.
  void begin() {
    if (due != null && due.secondsLeft() > 0) {
      due = due.fromNow(0);
    }
  }

  /// Only the first final cut counts.
  void end() {
    if (due != null) {
      double seconds = Math.max(0, due.clock().getAsLong() - due.endNanos()) / 1e9;
      context.planner().cache().rememberFinalSeconds(kind.key(), seconds);
      due = null;
    }
  }
}
