package depot.spatial;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/// A hash table from the keys of a grid's cells, with no boxing and no removal. Safe to share
/// between threads, but [#get] takes no lock, and may miss an entry that is being added.
public final class LongMap<T> {
  private record Entry<T>(long key, T value) {}

  private final List<T> values = new ArrayList<>();
  private volatile @Nullable Entry<T>[] table = newTable(16);

  public @Nullable T get(long key) {
    @Nullable Entry<T>[] entries = table;
    Entry<T> entry = entries[slotOf(entries, key)];
    return entry != null && entry.key() == key ? entry.value() : null;
  }

  public T computeIfAbsent(long key, LongFunction<T> make) {
    T known = get(key);
    return known != null ? known : add(new Entry<>(key, make.apply(key)));
  }

  /// In the order in which they were added.
  public synchronized List<T> values() {
    return List.copyOf(values);
  }

  public synchronized int size() {
    return values.size();
  }

  private synchronized T add(Entry<T> entry) {
    T known = get(entry.key());
    if (known != null) {
      return known;
    }
    if (4 * values.size() > table.length) {
      @Nullable Entry<T>[] larger = newTable(4 * table.length);
      for (Entry<T> old : table) {
        if (old != null) {
          larger[slotOf(larger, old.key())] = old;
        }
      }
      table = larger;
    }
    table[slotOf(table, entry.key())] = entry;
    values.add(entry.value());
    return entry.value();
  }

  private int slotOf(@Nullable Entry<T>[] entries, long key) {
    int mask = entries.length - 1;
    int slot = (int) ((key * 0x9e3779b97f4a7c15L) >>> Long.numberOfLeadingZeros(mask));
    for (Entry<T> at = entries[slot]; at != null && at.key() != key; at = entries[slot]) {
      slot = (slot + 1) & mask;
    }
    return slot;
  }

  @SuppressWarnings("unchecked")
  private @Nullable Entry<T>[] newTable(int size) {
    return (Entry<T>[]) new Entry<?>[size];
  }
}
