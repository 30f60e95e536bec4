package depot.planner;

import depot.plan.Plan;
import depot.search.Deadline;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Optional;

/// Puts the plans of one question into an order of all plans, along which no partition's version
/// falls. One thread uses it.
public interface PlanPublisher {
  /// For drops that never change, as in files. The cut is as current at the end as at its
  /// beginning, so the plan counts as published when it is issued.
  PlanPublisher ALONE =
      timeout -> Optional.of(plan -> Optional.of(plan.published(1, plan.issuedAt())));

  /// Waits for this planner's turn to pin its final cut and publish; empty if none came in time.
  /// Turns only keep planners from overtaking each other for ever. Safety rests on [Turn#publish].
  Optional<Turn> awaitTurn(Deadline timeout);

  /// Must be called before pinning a cut that may be published. Returns the `issuedAt` of a plan on
  /// that cut, or empty if the publisher's clock could not be read in time. Only the cut of the
  /// last call can be published.
  ///
  /// @param localClock serves a publisher that has no clock of its own
  default Optional<Instant> beginCut(InstantSource localClock, Deadline timeout) {
    return Optional.of(localClock.instant());
  }

  /// A short lease as the only publisher.
  interface Turn extends AutoCloseable {
    /// The plan with its id; or empty if it was not published, because its cut is too old, an
    /// earlier plan covers a newer version or the archive was out of reach. The planner then pins
    /// again.
    Optional<Plan> publish(Plan plan);

    @Override
    default void close() {}
  }
}
