package depot.cluster.purge;

import static org.assertj.core.api.Assertions.assertThat;

import depot.geometry.Days;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DropRetentionTest {
  /// There are drops in each month from 2024-01 to 2026-12, and one in 2072.
  @ParameterizedTest
  @CsvSource({
    "2026-12, 12, 2025-12",
    "2026-06, 12, 2025-06",
    "2026-12, 35, none",
    "2027-03, 12, 2025-12",
    "2060-01, 12, 2025-12",
    "2099-01, 12, none",
    "1971-01, 12, none"
  })
  void theCalendarAndTheDropsMustBothSayThatTheTimeHasPassed(
      String clock, int months, String kept) {
    var drops = new TreeMap<>(Map.of(Days.NONE, 1_000_000L, month("2072-01"), 1L));
    IntStream.rangeClosed(month("2024-01"), month("2026-12"))
        .forEach(month -> drops.put(month, 100L));

    assertThat(DropRetention.firstKeptMonth(drops, month(clock), months))
        .isEqualTo(kept.equals("none") ? Days.NONE : month(kept));
  }

  private static int month(String text) {
    return Days.monthOf(Days.parseMonth(text));
  }
}
