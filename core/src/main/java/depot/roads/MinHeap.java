package depot.roads;

import java.util.Arrays;

/// A binary heap of items by key. An entry is one `long`, with the key in its upper half.
public final class MinHeap {
  private long[] entries = new long[64];
  private int size;

  /// Entries sort by key and then by item, which must not be negative.
  public static long entry(int key, int item) {
    return ((long) key << 32) | item;
  }

  public static int key(long entry) {
    return (int) (entry >> 32);
  }

  public static int item(long entry) {
    return (int) entry;
  }

  public boolean isEmpty() {
    return size == 0;
  }

  public void clear() {
    size = 0;
  }

  public void add(int key, int item) {
    if (size == entries.length) {
      entries = Arrays.copyOf(entries, 2 * size);
    }
    long entry = entry(key, item);
    int at = size++;
    for (; at > 0 && entries[(at - 1) >> 1] > entry; at = (at - 1) >> 1) {
      entries[at] = entries[(at - 1) >> 1];
    }
    entries[at] = entry;
  }

  public long poll() {
    long least = entries[0];
    long last = entries[--size];
    int at = 0;
    for (int child = 1; child < size; child = 2 * at + 1) {
      // The slot after the end still holds `last`, so it is safe to compare.
      child += entries[child + 1] < entries[child] ? 1 : 0;
      if (entries[child] >= last) {
        break;
      }
      entries[at] = entries[child];
      at = child;
    }
    entries[at] = last;
    return least;
  }
}
