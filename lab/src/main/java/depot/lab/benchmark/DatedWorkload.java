package depot.lab.benchmark;

import depot.geometry.Days;
import depot.geometry.Drops;
import depot.geometry.Points;
import depot.workload.Workload;
import java.time.LocalDate;
import java.time.Month;
import java.time.temporal.ChronoUnit;
import java.util.SplittableRandom;

/// A workload's drops spread over 36 months. Their volume grows by 10% a year, and doubles in
/// December. They come in order of date, but for 1% that are up to 90 days late.
final class DatedWorkload {
  static final LocalDate LAST_DAY = LocalDate.of(2025, 12, 31);

  private static final LocalDate FIRST_DAY = LAST_DAY.plusDays(1).minusMonths(36);
  private static final int MAX_DAYS_LATE = 90;

  private final Workload workload;

  /// For each day, the volume up to its end.
  private final double[] volumeSoFar =
      FIRST_DAY
          .datesUntil(LAST_DAY.plusDays(1))
          .mapToDouble(day ->
              Math.pow(1.1, ChronoUnit.DAYS.between(FIRST_DAY, day) / 365.25)
                  * (day.getMonth() == Month.DECEMBER ? 2 : 1))
          .toArray();

  DatedWorkload(Workload workload) {
    this.workload = workload;
    for (int day = 1; day < volumeSoFar.length; day++) {
      volumeSoFar[day] += volumeSoFar[day - 1];
    }
  }

  Drops chunk(int partition, int chunk) {
    Points places = workload.chunk(partition, chunk);
    var random = new SplittableRandom((long) partition << Integer.SIZE | chunk);
    double volumePerDrop = volumeSoFar[volumeSoFar.length - 1] / workload.drops(partition);
    var days = new int[places.size()];
    int first = Days.of(FIRST_DAY);
    for (int drop = 0, day = 0; drop < days.length; drop++) {
      while (volumeSoFar[day] < ((double) chunk * Workload.CHUNK_DROPS + drop) * volumePerDrop) {
        day++;
      }
      days[drop] =
          first
              + Math.max(
                  0, day - (random.nextInt(100) == 0 ? random.nextInt(MAX_DAYS_LATE) + 1 : 0));
    }
    return new Drops(places, null, null, days);
  }

  /// Only the drops of some days, both included.
  BenchmarkCluster.Chunks between(LocalDate since, LocalDate until) {
    int first = Days.of(since);
    int last = Days.of(until);
    return (partition, chunk) -> {
      Drops all = chunk(partition, chunk);
      var kept = new Drops.Builder(all.space(), 16);
      for (int drop = 0; drop < all.size(); drop++) {
        if (all.day(drop) >= first && all.day(drop) <= last) {
          kept.add(all, drop, drop + 1);
        }
      }
      return kept.build();
    };
  }
}
