package depot.search.schedule;

import java.util.function.DoubleConsumer;
import java.util.function.IntConsumer;

/// Repeats a search that cools over a given number of rounds, each run longer than the last. Short
/// runs end easy questions early. Once the next would take a good part of the time, it gets all.
public final class GrowingRuns {
  /// A run with this many rounds lasts as long as its scheduler.
  public static final int UNLIMITED = Integer.MAX_VALUE;

  private static final int GROWTH = 3;
  private static final double MAX_SHARE_OF_SHORT_RUN = 0.08;

  /// Runs as brief as this grow slowly: a small question gains more from many starts.
  private static final double MAX_SHARE_OF_BRIEF_RUN = 0.005;

  /// Starting threads and auditing the result.
  private static final int OPERATIONS_PER_RUN = 1_000_000;

  private GrowingRuns() {}

  /// One run: some rounds, or fewer if the time ends first. Each is told the progress, from 0 to 1.
  public static void repeat(double rounds, Scheduler scheduler, DoubleConsumer round) {
    for (int done = 0; done < rounds && !scheduler.isOver(); done++) {
      round.accept(Math.max(done / rounds, scheduler.progress()));
    }
  }

  public static void run(int firstRounds, Scheduler scheduler, IntConsumer run) {
    for (int rounds = firstRounds; !scheduler.isOver(); ) {
      double before = scheduler.progress();
      run.accept(rounds);
      scheduler.countWork(OPERATIONS_PER_RUN);
      double share = scheduler.progress() - before;
      int next = share < MAX_SHARE_OF_BRIEF_RUN ? rounds + 1 + rounds / 16 : GROWTH * rounds;
      boolean isShort = GROWTH * share < MAX_SHARE_OF_SHORT_RUN;
      rounds = isShort && rounds < UNLIMITED / GROWTH ? next : UNLIMITED;
    }
  }
}
