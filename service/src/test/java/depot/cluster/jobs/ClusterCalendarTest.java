package depot.cluster.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import depot.cluster.FakeNetwork;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClusterCalendarTest {
  private static final Instant NOW = Instant.parse("2027-01-04T02:00:00Z");

  private FakeNetwork network = new FakeNetwork(3, 1);
  private Instant right = NOW;
  private volatile int daysOffOnFirst;
  private volatile long nanos;

  @ParameterizedTest
  @CsvSource({"1, 0", "2, 0", "3, 1", "3, -1", "4, 1", "4, -1", "9, 400", "9, -400"})
  void oneWrongClockMovesNobodysCalendar(int nodes, int daysOff) {
    network = new FakeNetwork(nodes, 1);
    daysOffOnFirst = daysOff;

    assertThat(calendars()).extracting(ClusterCalendar::now).containsOnly(Optional.of(NOW));
  }

  @Test
  void aClockAloneDecidesNothing() {
    daysOffOnFirst = 1;
    ClusterCalendar first = calendars().getFirst();
    network.dead.addAll(List.of("n1", "n2"));
    assertThat(first.now()).isEmpty();

    network.dead.clear();
    await().atMost(Duration.ofMinutes(1)).until(() -> afterAMinute(first).isPresent());
    network.dead.addAll(List.of("n1", "n2"));

    assertThat(afterAMinute(first)).contains(right);
  }

  @ParameterizedTest
  @CsvSource({"0, 400", "0, -400", "1, 1", "1, -1"})
  void ofTwoClocksThatDisagreeTheOneThatWasRightCounts(int asked, int daysOff) {
    ClusterCalendar calendar = calendars().get(asked);
    calendar.refreshIfOld();
    network.dead.add("n2");
    daysOffOnFirst = daysOff;

    assertThat(afterAMinute(calendar)).contains(right);
  }

  @ParameterizedTest
  @CsvSource({"1", "-1"})
  void twoThatHaveAlwaysDisagreedGiveNoDate(int daysOff) {
    network = new FakeNetwork(2, 1);
    daysOffOnFirst = daysOff;

    assertThat(calendars()).extracting(ClusterCalendar::now).containsOnly(Optional.empty());
  }

  @Test
  void theyStillDecideWhatIsTheSameByBoth() {
    network = new FakeNetwork(2, 1);
    daysOffOnFirst = 1;
    ClusterCalendar first = calendars().getFirst();

    assertThat(first.nowFor(time -> time.atZone(ZoneOffset.UTC).getDayOfMonth())).isEmpty();
    assertThat(first.nowFor(time -> time.atZone(ZoneOffset.UTC).getMonth())).contains(NOW);
    assertThat(first.instant()).isEqualTo(NOW);
    assertThat(first.problem().orElseThrow()).contains(NOW.toString());
    assertThat(first.atLatest()).contains(NOW.plus(Duration.ofDays(1)));
  }

  @Test
  void aNodeThatHasJustStartedTakesTheLastTimeFromItsPeer() {
    daysOffOnFirst = -1;
    List<ClusterCalendar> calendars = calendars();
    calendars.get(1).refreshIfOld();
    network.dead.add("n2");

    assertThat(calendars.getFirst().now()).contains(NOW);
    assertThat(calendars.getFirst().problem()).isEmpty();
  }

  private Optional<Instant> afterAMinute(ClusterCalendar calendar) {
    right = right.plusSeconds(60);
    nanos = Duration.between(NOW, right).toNanos();
    return calendar.now();
  }

  private List<ClusterCalendar> calendars() {
    List<ClusterCalendar> calendars =
        IntStream.range(0, network.members().size())
            .mapToObj(node ->
                new ClusterCalendar(
                    network.topologyOf("n" + node),
                    network.peersOf("n" + node),
                    () -> right.plus(Duration.ofDays(node == 0 ? daysOffOnFirst : 0)),
                    () -> nanos))
            .toList();
    calendars.forEach(ClusterCalendar::serve);
    return calendars;
  }
}
