package depot.plan.planner;

import depot.plan.Outcome;
import depot.plan.Plan;
import depot.plan.Progress;
import depot.plan.Publisher;
import depot.plan.Question;
import depot.plan.Scope;
import depot.plan.cut.NetMemory;
import depot.plan.cut.ScopedDrops;
import depot.plan.survey.Drops;
import depot.plan.survey.NetSurvey;
import depot.search.Deadline;
import java.time.InstantSource;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/// Answers a question in five steps: pin, summarise, solve, audit, issue.
///
/// @param heapBytes about the most that the searches should take
public record Planner(
    Drops drops,
    Publisher publisher,
    NetMemory memory,
    long heapBytes,
    InstantSource calendar,
    long seed) {
  /// The searches' memory follows the cells that they are given: see journal/sharing-a-planner.md.
  private static final long BYTES_FOR_A_CELL_AND_AXIS = 256;

  private static final int LEAST_CELLS = 1 << 16;

  /// A planner that remembers nothing from other plans.
  public Planner(Drops drops, Publisher publisher, InstantSource calendar, long seed) {
    this(drops, publisher, new NetMemory(), Runtime.getRuntime().maxMemory(), calendar, seed);
  }

  /// The largest net that a search may have.
  int mostCells() {
    long bytesForACell = BYTES_FOR_A_CELL_AND_AXIS * drops.space().axes();
    return Math.clamp(heapBytes / bytesForACell, LEAST_CELLS, NetSurvey.MOST_CELLS);
  }

  /// @param deadline the question's seconds, counted from when it was asked
  /// @param earlier a plan to start from, unless the question wants a fresh one
  /// @throws IllegalArgumentException if the question names another space or an unknown partition
  public Outcome answer(
      Question question, Deadline deadline, @Nullable Plan earlier, Consumer<Progress> progress) {
    question.requireSuits(drops.space(), drops.partitions());
    boolean warm =
        earlier != null
            && question.startsWarm()
            && earlier.space() == drops.space()
            && earlier.question().sharesSubjectWith(question);
    return new Proceedings(
            within(question.scope()), question, deadline, warm ? earlier : null, progress)
        .conclude();
  }

  /// The remembered nets are of all the drops, so a narrower scope neither reads nor adds to them.
  private Planner within(Scope scope) {
    return scope.equals(Scope.EVERYTHING)
        ? this
        : new Planner(
            ScopedDrops.of(drops, scope), publisher, new NetMemory(), heapBytes, calendar, seed);
  }
}
