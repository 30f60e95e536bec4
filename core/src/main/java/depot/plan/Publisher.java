package depot.plan;

import depot.search.Deadline;
import java.util.Optional;

/// Puts plans in one order, along which no partition's version falls.
public interface Publisher {
  /// For a plan that stands alone, as one over files does.
  Publisher ALONE = patience -> Optional.of(plan -> Optional.of(plan.withId(1)));

  /// Waits for this planner's turn to pin its final cut and publish; empty if none came in time.
  /// Turns only keep planners from overtaking each other for ever. Safety rests on [Turn#publish].
  Optional<Turn> awaitTurn(Deadline patience);

  /// A short spell as the only publisher.
  interface Turn extends AutoCloseable {
    /// The plan with its id; or empty if it was not published, because an earlier plan covers a
    /// newer version or the archive was out of reach. The planner then pins again.
    Optional<Plan> publish(Plan plan);

    @Override
    default void close() {}
  }
}
