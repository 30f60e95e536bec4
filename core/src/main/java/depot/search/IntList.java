package depot.search;

import java.util.Arrays;
import java.util.function.IntToDoubleFunction;

/// A growing list of `int`s.
public final class IntList {
  private int[] values = new int[16];
  private int size;

  public int size() {
    return size;
  }

  public int get(int index) {
    return values[index];
  }

  public void add(int value) {
    if (size == values.length) {
      values = Arrays.copyOf(values, 2 * size);
    }
    values[size++] = value;
  }

  /// Moves the last value into the gap.
  public void removeAt(int index) {
    values[index] = values[--size];
  }

  /// Sorts by a key, to six digits. Neither keys nor values may be negative.
  public void sortBy(IntToDoubleFunction key) {
    var keys = new long[size];
    for (int i = 0; i < size; i++) {
      keys[i] = (Double.doubleToRawLongBits(key.applyAsDouble(values[i])) >>> 32 << 32) | values[i];
    }
    Arrays.sort(keys);
    for (int i = 0; i < size; i++) {
      values[i] = (int) keys[i];
    }
  }

  public void clear() {
    size = 0;
  }

  public int[] toArray() {
    return Arrays.copyOf(values, size);
  }
}
