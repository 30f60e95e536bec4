package depot.lab.faults.history;

import depot.geometry.Space;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;

/// All that clients saw of a cluster that began empty.
///
/// @param began the time of day at microsecond 0
/// @param wrongClocks when some node's time of day could not be trusted
public record History(
    Space space,
    int partitions,
    Instant began,
    List<Span> wrongClocks,
    List<HttpExchangeRecord> exchanges) {

  public record Span(long fromMicros, long toMicros) {}

  public History {
    wrongClocks = List.copyOf(wrongClocks);
    exchanges =
        exchanges.stream()
            .sorted(Comparator.comparingLong(HttpExchangeRecord::sentMicros))
            .toList();
  }

  boolean clocksWereRight(long fromMicros, long toMicros) {
    return wrongClocks.stream()
        .allMatch(wrong -> wrong.toMicros < fromMicros || toMicros < wrong.fromMicros);
  }

  long microsAt(Instant time) {
    return Duration.between(began, time).toNanos() / 1_000;
  }

  History withExchanges(List<HttpExchangeRecord> others) {
    return new History(space, partitions, began, wrongClocks, others);
  }
}
