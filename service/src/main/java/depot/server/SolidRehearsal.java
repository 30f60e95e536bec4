package depot.server;

import depot.cut.NetCache;
import depot.geometry.Space;
import depot.plan.Question;
import depot.planner.PlanOutcome;
import depot.planner.PlanPublisher;
import depot.planner.Planner;
import depot.query.WarmUpDropSource;
import depot.search.Deadline;
import depot.search.schedule.WorkClock;
import java.time.InstantSource;
import java.util.function.BooleanSupplier;

/// A plan for synthetic drops that fill an area, which runs the code that anneals against hulls and
/// that proves a bound with solid discs. Its time is counted work, on one thread, so it gets
/// through every stage however cold the code or busy the machine. See
/// journal/decisions/cold-searches.md.
public final class SolidRehearsal {
  /// The bound gets half, which is enough for one full stage.
  private static final double WORK_SECONDS = 3;

  /// With half as much, the bound may do without discs.
  private static final long HEAP_BYTES = 64L << 20;

  private SolidRehearsal() {}

  /// @param space of two dimensions
  public static PlanOutcome run(Space space, BooleanSupplier cancelled) {
    return new Planner(
            WarmUpDropSource.solid(space),
            PlanPublisher.ALONE,
            new NetCache(),
            HEAP_BYTES,
            InstantSource.system(),
            0)
        .answer(
            Question.of(WarmUpDropSource.SOLID_SITES, WORK_SECONDS).withThreads(1),
            Deadline.after(WORK_SECONDS, new WorkClock()).orWhen(cancelled),
            null,
            _ -> {});
  }
}
