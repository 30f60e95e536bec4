package depot.raft.recovery;

import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;

/// Bounds the pieces of copies that a node has in flight, and so their memory.
///
/// A piece keeps its turn until its source answers or the call times out. So one source may take
/// only half of the turns, and a slow one holds up no copy from another.
public final class TransferLimit {
  /// As many as a source serves at once.
  private static final int MAX_PER_SOURCE = 3;

  /// Twelve pieces fill a link of 2 Gbit/s with a round trip of 50 ms.
  static final int MAX_READ_AHEAD = 12;

  private final Semaphore readAhead = new Semaphore(MAX_READ_AHEAD);
  private final Semaphore all = new Semaphore(2 * MAX_PER_SOURCE, true);
  private final Map<String, Semaphore> bySource = new ConcurrentHashMap<>();
  private final Set<String> exempt = ConcurrentHashMap.newKeySet();

  /// The right to one piece in flight.
  public interface Turn {
    void release();
  }

  /// This group never waits. It has no more pieces in flight than one [CatchUp] asks for.
  public void exempt(String group) {
    exempt.add(group);
  }

  /// One more turn, for a copy that has a piece in flight. It waits for none, and none waits for
  /// it.
  Optional<Turn> tryReadAhead() {
    return readAhead.tryAcquire() ? Optional.of(readAhead::release) : Optional.empty();
  }

  public Turn acquire(String group, String source) throws InterruptedException {
    if (exempt.contains(group)) {
      return () -> {};
    }
    Semaphore ofSource = bySource.computeIfAbsent(source, _ -> new Semaphore(MAX_PER_SOURCE, true));
    ofSource.acquire();
    try {
      all.acquire();
    } catch (InterruptedException e) {
      ofSource.release();
      throw e;
    }
    return () -> {
      all.release();
      ofSource.release();
    };
  }
}
