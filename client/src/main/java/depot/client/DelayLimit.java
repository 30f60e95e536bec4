package depot.client;

import java.time.Duration;

/// A limit on concurrent work that follows its delay, as TCP Vegas's window does. It grows by one
/// for each piece that ends within a quarter of its timeout, and shrinks by one for each that takes
/// over half. So it can double or vanish in one round trip, and under overload it settles where
/// nothing times out. Not safe for several threads.
final class DelayLimit {
  private final int min;
  private final int max;
  private int value;

  DelayLimit(int min, int initial, int max) {
    this.min = min;
    this.max = max;
    this.value = initial;
  }

  int value() {
    return value;
  }

  void note(long tookNanos, Duration timeout) {
    if (tookNanos < timeout.toNanos() / 4) {
      value = Math.min(value + 1, max);
    } else if (tookNanos > timeout.toNanos() / 2) {
      value = Math.max(value - 1, min);
    }
  }
}
