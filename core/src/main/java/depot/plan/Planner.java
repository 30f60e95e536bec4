package depot.plan;

import depot.search.Deadline;
import java.time.InstantSource;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/// Answers a question in five steps: pin, summarise, solve, audit, issue.
public record Planner(
    Drops drops, Publisher publisher, NetMemory memory, InstantSource calendar, long seed) {
  /// A planner that remembers nothing from other plans.
  public Planner(Drops drops, Publisher publisher, InstantSource calendar, long seed) {
    this(drops, publisher, new NetMemory(), calendar, seed);
  }

  /// @param deadline the question's seconds, counted from when it was asked
  /// @param earlier a plan to start from, unless the question wants a fresh one
  public Outcome answer(
      Question question, Deadline deadline, @Nullable Plan earlier, Consumer<Progress> progress) {
    boolean warm =
        earlier != null
            && !question.fresh()
            && !question.oneRound()
            && earlier.space() == drops.space()
            && earlier.question().k() == question.k()
            && earlier.question().siting().equals(question.siting());
    return new Proceedings(this, question, deadline, warm ? earlier : null, progress).conclude();
  }
}
