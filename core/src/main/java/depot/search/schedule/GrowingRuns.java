package depot.search.schedule;

import java.util.function.IntConsumer;
/// Repeats a search that cools over a given number of rounds, each run longer than the last. Short
/// runs end easy questions early. Once the next would take a good part of the time, it gets all.
public final class GrowingRuns {
  /// A run with this many rounds lasts as long as its scheduler.
  public static final int UNLIMITED = Integer.MAX_VALUE;

  private static final int GROWTH = 3;
  private static final double MAX_SHARE_OF_SHORT_RUN = 0.08;

  private GrowingRuns() {}

  public static void run(int firstRounds, Scheduler scheduler, IntConsumer run) {
    for (int rounds = firstRounds; !scheduler.isOver(); ) {
      double before = scheduler.progress();
      run.accept(rounds);
      boolean isShort = GROWTH * (scheduler.progress() - before) < MAX_SHARE_OF_SHORT_RUN;
      rounds = isShort && rounds < UNLIMITED / GROWTH ? GROWTH * rounds : UNLIMITED;
    }
  }
}
