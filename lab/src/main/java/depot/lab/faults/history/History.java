package depot.lab.faults.history;

import depot.geometry.Space;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/// All that clients saw of a cluster that began empty.
///
/// @param partitions those that it began with
/// @param began the time of day at microsecond 0
/// @param drift of the time of day since then; null in a file from before it was recorded
/// @param wrongClocks when some node's time of day could not be trusted
public record History(
    Space space,
    int partitions,
    Instant began,
    ClockDrift drift,
    List<Span> wrongClocks,
    List<HttpExchangeRecord> exchanges) {

  /// Followed by the number of partitions that is asked for.
  public static final String GROWTH_TARGET = "/v1/admin/partitions?total=";

  public record Span(long fromMicros, long toMicros) {}

  public History {
    drift = Objects.requireNonNullElse(drift, ClockDrift.NONE);
    wrongClocks = List.copyOf(wrongClocks);
    exchanges =
        exchanges.stream()
            .sorted(Comparator.comparingLong(HttpExchangeRecord::sentMicros))
            .toList();
  }

  /// The numbers of partitions that the cluster may have had by some time.
  IntStream partitionCountsBy(long micros) {
    return IntStream.concat(
        IntStream.of(partitions),
        exchanges.stream()
            .filter(it -> it.target().startsWith(GROWTH_TARGET) && it.sentMicros() <= micros)
            .mapToInt(it -> Integer.parseInt(it.target().substring(GROWTH_TARGET.length()))));
  }

  boolean clocksWereRight(long fromMicros, long toMicros) {
    return wrongClocks.stream()
        .allMatch(wrong -> wrong.toMicros < fromMicros || toMicros < wrong.fromMicros);
  }

  /// The first moment, from `fromMicros` on, at which the clients' time of day may have been
  /// `time`.
  long earliestMicrosAt(Instant time, long fromMicros) {
    return drift.earliestMicrosAt(Duration.between(began, time).toNanos() / 1_000, fromMicros);
  }

  History withExchanges(List<HttpExchangeRecord> others) {
    return new History(space, partitions, began, drift, wrongClocks, others);
  }
}
