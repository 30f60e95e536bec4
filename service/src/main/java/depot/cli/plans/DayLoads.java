package depot.cli.plans;

import depot.geometry.Days;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/// The weight of some drops on each [day][Days], in thousandths. For one thread.
final class DayLoads {
  private static final int BLOCK_DAYS = 32;

  private final Map<Integer, long[]> byBlock = new HashMap<>();

  /// A drop without a date counts for no day.
  void add(int day, long weight) {
    if (day != Days.NONE && weight > 0) {
      byBlock.computeIfAbsent(day / BLOCK_DAYS, _ -> new long[BLOCK_DAYS])[day % BLOCK_DAYS] +=
          weight;
    }
  }

  /// Adds `part` in `whole` of each day's weight, rounded down.
  void addShare(DayLoads other, long part, long whole) {
    other
        .days()
        .forEach(day ->
            add(day, part == whole ? other.on(day) : TripSums.scaled(other.on(day), part, whole)));
  }

  long on(int day) {
    long[] block = byBlock.get(day / BLOCK_DAYS);
    return block == null ? 0 : block[day % BLOCK_DAYS];
  }

  /// The earliest, if several are equal.
  Optional<Integer> busiest() {
    return days().boxed().max(Comparator.comparingLong(this::on).thenComparingInt(day -> -day));
  }

  long daysOver(long capacity) {
    return byBlock.values().stream()
        .flatMapToLong(Arrays::stream)
        .filter(weight -> weight > capacity)
        .count();
  }

  private IntStream days() {
    return byBlock.keySet().stream()
        .flatMapToInt(block -> IntStream.range(block * BLOCK_DAYS, (block + 1) * BLOCK_DAYS))
        .filter(day -> on(day) > 0);
  }
}
