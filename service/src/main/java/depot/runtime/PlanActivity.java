package depot.runtime;

import java.util.concurrent.atomic.LongAdder;

/// Counts the pins and queries that reach this process. A full collection stops all of the process,
/// and a plan waits for the slowest of hundreds.
public final class PlanActivity {
  private static final LongAdder COUNT = new LongAdder();

  private PlanActivity() {}

  public static void note() {
    COUNT.increment();
  }

  public static long count() {
    return COUNT.sum();
  }
}
