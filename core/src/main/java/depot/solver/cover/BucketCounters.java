package depot.solver.cover;

import depot.search.IntList;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;

/// The [CoverWord] of each drop in one bucket. Safe to share between threads.
///
/// A bucket is *open* while one of its drops may be uncovered, and is then on the list of exactly
/// one thread: the one that opened it, or was assigned it.
final class BucketCounters {
  private static final VarHandle WORD = MethodHandles.arrayElementVarHandle(long[].class);

  private final long[] words;
  private volatile int[] weighted;
  private volatile boolean open;

  BucketCounters(long[] words) {
    this.words = words;
    var drops = new IntList();
    boolean uncovered = false;
    for (int drop = 0; drop < words.length; drop++) {
      uncovered |= CoverWord.count(words[drop]) == 0;
      if (CoverWord.weight(words[drop]) > 0) {
        drops.add(drop);
      }
    }
    weighted = drops.toArray();
    open = uncovered;
  }

  int size() {
    return words.length;
  }

  /// May miss what another thread has just done, which can cost a poor move but no more.
  long get(int drop) {
    return words[drop];
  }

  /// Returns the word as it was before.
  long add(int drop, long change) {
    return (long) WORD.getAndAdd(words, drop, change);
  }

  /// The drops that have a weight.
  int[] weighted() {
    return weighted;
  }

  synchronized void markWeighted(int drop) {
    int[] longer = Arrays.copyOf(weighted, weighted.length + 1);
    longer[longer.length - 1] = drop;
    weighted = longer;
  }

  synchronized void unmarkWeightless() {
    weighted = Arrays.stream(weighted).filter(drop -> CoverWord.weight(words[drop]) > 0).toArray();
  }

  boolean isOpen() {
    return open;
  }

  /// Says whether this call opened the bucket.
  synchronized boolean open() {
    boolean wasClosed = !open;
    open = true;
    return wasClosed;
  }

  /// Closes the bucket if all its drops are covered. The flag is cleared before they are read, so a
  /// thread that uncovers one meanwhile is either seen here, or sees the cleared flag.
  synchronized boolean close() {
    open = false;
    for (int drop = 0; drop < words.length && !open; drop++) {
      if (CoverWord.count((long) WORD.getVolatile(words, drop)) == 0) {
        open = true;
      }
    }
    return !open;
  }
}
