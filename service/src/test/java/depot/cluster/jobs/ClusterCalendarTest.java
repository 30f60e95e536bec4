package depot.cluster.jobs;

import static org.assertj.core.api.Assertions.assertThat;

import depot.cluster.FakeNetwork;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClusterCalendarTest {
  private static final Instant NOW = Instant.parse("2027-01-04T02:00:00Z");

  @ParameterizedTest
  @CsvSource({"2, 1", "3, 1", "3, -1", "4, 1", "4, -1", "9, 400", "9, -400"})
  void oneWrongClockMovesNobodysCalendar(int nodes, int daysOff) {
    var network = new FakeNetwork(nodes, 1);
    Instant wrong = NOW.plus(Duration.ofDays(daysOff));
    List<ClusterCalendar> calendars =
        IntStream.range(0, nodes)
            .mapToObj(node ->
                new ClusterCalendar(
                    network.topologyOf("n" + node),
                    network.peersOf("n" + node),
                    InstantSource.fixed(node == 0 ? wrong : NOW),
                    Optional::empty,
                    () -> 0))
            .toList();
    calendars.forEach(ClusterCalendar::serve);

    calendars.forEach(ClusterCalendar::refreshIfDue);

    assertThat(calendars).extracting(ClusterCalendar::instant).containsOnly(NOW);
  }
}
