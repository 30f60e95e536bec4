package depot.search.schedule;

import java.util.EnumSet;
import java.util.Set;
import java.util.concurrent.CancellationException;

/// Makes the searches of one plan fetch their large summaries one after another. The same cores
/// read them all, so side by side they would all arrive late. Safe to share between threads. See
/// journal/decisions/fetching-in-order.md.
public final class FetchOrder {
  /// Where drops fill an area, these gain about a quarter of the factor, a twentieth and a
  /// fiftieth.
  public enum Summary {
    HULLS,
    HOLES,
    FINE_NET
  }

  /// A span can be cancelled at any moment, so a wait polls it.
  private static final long POLL_MILLIS = 20;

  private final Set<Summary> awaited = EnumSet.noneOf(Summary.class);
  private boolean lifted;

  /// The later summaries wait from now on, until this one is [#settled].
  public synchronized void expect(Summary summary) {
    awaited.add(summary);
  }

  /// It has arrived, or never will.
  public synchronized void settled(Summary summary) {
    awaited.remove(summary);
    notifyAll();
  }

  /// Nothing waits any more. A search for sites that has no hulls needs fine nets at once.
  public synchronized void lift() {
    lifted = true;
    notifyAll();
  }

  /// Returns once no earlier summary is awaited.
  ///
  /// @return false if the span ended first
  public synchronized boolean awaitTurn(Summary summary, Scheduler span) {
    try {
      while (!lifted && awaited.stream().anyMatch(other -> other.compareTo(summary) < 0)) {
        if (span.isOver()) {
          return false;
        }
        wait(POLL_MILLIS);
      }
      return true;
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new CancellationException("interrupted while waiting to fetch a summary");
    }
  }
}
