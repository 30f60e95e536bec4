package depot.roads;

import java.util.Arrays;

/// A hash map of `int`s that numbers its entries in the order of their insertion. A search of a
/// small part of a large graph keeps its labels here, since an array for each thread would not fit.
public final class IntMap {
  private static final int SLOTS_PER_ENTRY = 4;

  private int[] keys = new int[64];
  private int[] values = new int[keys.length];
  private int[] slots = new int[keys.length];

  /// For each slot, one more than the number of its entry; 0 if it is free.
  private int[] table = new int[SLOTS_PER_ENTRY * keys.length];

  private int size;

  public int size() {
    return size;
  }

  public int key(int entry) {
    return keys[entry];
  }

  public int value(int entry) {
    return values[entry];
  }

  public void setValue(int entry, int value) {
    values[entry] = value;
  }

  /// The number of a key's entry, or -1.
  public int find(int key) {
    return table[slotOf(key)] - 1;
  }

  public int get(int key, int absent) {
    int entry = find(key);
    return entry < 0 ? absent : values[entry];
  }

  /// The number of a key's entry, which is added with this value if there is none.
  public int entry(int key, int initial) {
    int slot = slotOf(key);
    if (table[slot] != 0) {
      return table[slot] - 1;
    }
    if (size == keys.length) {
      grow();
      slot = slotOf(key);
    }
    keys[size] = key;
    values[size] = initial;
    slots[size] = slot;
    table[slot] = size + 1;
    return size++;
  }

  public void clear() {
    while (size > 0) {
      table[slots[--size]] = 0;
    }
  }

  private int slotOf(int key) {
    int mask = table.length - 1;
    int slot = (key * 0x9E3779B9) >>> Integer.numberOfLeadingZeros(mask);
    while (table[slot] != 0 && keys[table[slot] - 1] != key) {
      slot = (slot + 1) & mask;
    }
    return slot;
  }

  private void grow() {
    keys = Arrays.copyOf(keys, 2 * size);
    values = Arrays.copyOf(values, keys.length);
    slots = new int[keys.length];
    table = new int[SLOTS_PER_ENTRY * keys.length];
    for (int entry = 0; entry < size; entry++) {
      slots[entry] = slotOf(keys[entry]);
      table[slots[entry]] = entry + 1;
    }
  }
}
