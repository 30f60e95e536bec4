package depot.cluster.archive;

import depot.cluster.catalog.LeaderTime;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;

/// Identifies one attempt of one planner to publish a plan, and says how long it is valid.
///
/// @param cutBegan the time of the catalog's leader from before the cut was pinned
/// @param validNanos how long after that the request's client still waits for a plan
record PublicationTicket(String request, String planner, LeaderTime cutBegan, long validNanos) {
  PublicationTicket {
    Objects.requireNonNull(request, "request");
    Objects.requireNonNull(planner, "planner");
    Objects.requireNonNull(cutBegan, "cutBegan");
  }

  /// The cut's age. Empty if it is too old, or began under another leader, whose clock means
  /// nothing now.
  Optional<Duration> ageIfValid(LeaderTime now) {
    long limitNanos = Math.min(validNanos, PlanChain.MAX_CUT_AGE.toNanos());
    return now.since(cutBegan).filter(age -> !age.isNegative() && age.toNanos() <= limitNanos);
  }
}
