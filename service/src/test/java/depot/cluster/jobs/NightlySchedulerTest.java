package depot.cluster.jobs;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import depot.cluster.archive.PlanHeader;
import depot.cluster.archive.PlanListing;
import depot.formats.QuestionJson;
import depot.plan.OpenLoad;
import depot.plan.Question;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NightlySchedulerTest {
  private static final Question QUESTION =
      QuestionJson.read("{\"k\": 2, \"name\": \"nightly\"}".getBytes(UTF_8));

  private final Map<String, PlanListing> chain = new HashMap<>();
  private final List<String> asked = new ArrayList<>();
  private Instant now = Instant.parse("2027-01-04T00:00:00Z");
  private long nanos;
  private boolean refusing;
  private boolean cancelled;
  private boolean restoring;
  private Supplier<List<OpenLoad>> openLoads = List::of;

  @Test
  void eachDayIsAskedOnceAtItsTimeByWhicheverNodeComesFirst() throws InterruptedException {
    run(Duration.ofDays(2), node("02:00 America/Chicago"), node("02:00 America/Chicago"));
    assertThat(asked)
        .containsExactly(
            "nightly-2027-01-04 at 2027-01-04T08:00:00Z",
            "nightly-2027-01-05 at 2027-01-05T08:00:00Z");
  }

  @Test
  void daylightSavingNeitherSkipsNorRepeatsADay() throws InterruptedException {
    now = Instant.parse("2027-03-14T00:00:00Z");
    run(Duration.ofDays(1), node("02:30 America/Chicago"));
    now = Instant.parse("2027-11-07T00:00:00Z");
    run(Duration.ofDays(1), node("01:30 America/Chicago"));
    assertThat(asked)
        .containsExactly(
            "nightly-2027-03-14 at 2027-03-14T08:30:00Z",
            "nightly-2027-11-07 at 2027-11-07T06:30:00Z");
  }

  @Test
  void aRefusalIsTriedAgainUnderTheSameId() throws InterruptedException {
    NightlyScheduler node = node("00:00 UTC");
    refusing = true;
    run(Duration.ofMinutes(2), node);
    assertThat(node.overdueSeconds()).isEqualTo(120);
    refusing = false;
    run(Duration.ofHours(1), node);
    assertThat(asked).hasSize(3).last().asString().startsWith("nightly-2027-01-04 at");
    assertThat(chain).containsOnlyKeys("nightly-2027-01-04");
    assertThat(node.overdueSeconds()).isZero();
  }

  @Test
  void aPlanCountsAsOverdueWhileTheDateIsNotKnown() throws InterruptedException {
    NightlyScheduler node = node("00:00 UTC");
    node.waitForDate();
    now = now.plusSeconds(90);
    node.waitForDate();
    assertThat(node.overdueSeconds()).isEqualTo(90);

    node.runIfDue();
    assertThat(node.overdueSeconds()).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, -400})
  void aShortJumpOfEveryClockPlansNoOtherNight(int days) throws InterruptedException {
    NightlyScheduler node = node("00:00 UTC");
    run(Duration.ofMinutes(5), node);
    asked.clear();
    now = now.plus(Duration.ofDays(days));
    run(Duration.ofMinutes(29), node);
    now = now.minus(Duration.ofDays(days));

    run(Duration.ofDays(1), node);

    assertThat(asked).containsExactly("nightly-2027-01-05 at 2027-01-05T00:00:00Z");
  }

  @Test
  void aJumpOfMinutesIsWaitedOutForAsLongAsItIs() throws InterruptedException {
    NightlyScheduler node = node("00:05 UTC");
    run(Duration.ofMinutes(1), node);
    now = now.plus(Duration.ofMinutes(10));

    run(Duration.ofHours(1), node);

    assertThat(asked).containsExactly("nightly-2027-01-04 at 2027-01-04T00:21:00Z");
  }

  @Test
  void clocksThatHaveBeenSetCountAfterHalfAnHour() throws InterruptedException {
    NightlyScheduler node = node("00:00 UTC");
    run(Duration.ofMinutes(5), node);
    now = now.plus(Duration.ofDays(3));

    run(Duration.ofHours(1), node);

    assertThat(asked).last().isEqualTo("nightly-2027-01-07 at 2027-01-07T00:35:00Z");
  }

  @Test
  void aCancelledDayIsNotTriedAgain() throws InterruptedException {
    cancelled = true;
    run(Duration.ofHours(25), node("00:00 UTC"));
    assertThat(asked)
        .containsExactly(
            "nightly-2027-01-04 at 2027-01-04T00:00:00Z",
            "nightly-2027-01-05 at 2027-01-05T00:00:00Z");
  }

  @Test
  void aMissedDayIsMadeUpForSixHours() throws InterruptedException {
    run(Duration.ofMinutes(5), node("17:59 UTC"));
    assertThat(asked).isEmpty();
    run(Duration.ofMinutes(5), node("18:06 UTC"));
    assertThat(chain).containsOnlyKeys("nightly-2027-01-03");
  }

  @Test
  void theDayOfARestoreGetsItsPlanWhenThatEndsHoweverLate() throws InterruptedException {
    restoring = true;
    NightlyScheduler node = node("00:00 UTC");
    run(Duration.ofHours(9), node);
    NightlyScheduler restarted = node("00:00 UTC");
    run(Duration.ofHours(1), restarted);
    assertThat(asked).isEmpty();
    assertThat(restarted.overdueSeconds()).isEqualTo(10 * 3600);

    restoring = false;
    run(Duration.ofMinutes(1), restarted);
    assertThat(chain).containsOnlyKeys("nightly-2027-01-04");
  }

  @Test
  void itWaitsForALoadThatIsBeingSent() throws InterruptedException {
    NightlyScheduler node = node("00:00 UTC");
    openLoads = this::growingLoad;
    run(Duration.ofMinutes(20), node);
    assertThat(asked).isEmpty();

    openLoads = List::of;
    run(Duration.ofMinutes(1), node);
    assertThat(asked).hasSize(1);
  }

  @Test
  void butForAnHourAtMost() throws InterruptedException {
    openLoads = this::growingLoad;
    run(Duration.ofHours(2), node("00:00 UTC"));
    assertThat(asked).containsExactly("nightly-2027-01-04 at 2027-01-04T01:00:00Z");
  }

  @Test
  void aLoadThatWasLeftOpenDelaysOnlyTheFirstNight() throws InterruptedException {
    openLoads = () -> List.of(new OpenLoad(0, "monday", 100, 40));
    run(Duration.ofHours(25), node("00:00 UTC"));
    assertThat(asked)
        .containsExactly(
            "nightly-2027-01-04 at 2027-01-04T00:02:00Z",
            "nightly-2027-01-05 at 2027-01-05T00:00:00Z");
  }

  private List<OpenLoad> growingLoad() {
    return List.of(new OpenLoad(0, "monday", Long.MAX_VALUE, now.getEpochSecond()));
  }

  private NightlyScheduler node(String when) {
    return new NightlyScheduler(
        NightlySchedule.of(when, QUESTION),
        request -> Optional.ofNullable(chain.get(request)),
        () -> restoring,
        new LoadProgress(() -> openLoads.get()),
        (request, _) -> answer(request),
        () -> now,
        () -> nanos);
  }

  private RequestState answer(String request) {
    asked.add(request + " at " + now);
    if (cancelled) {
      return new RequestState.Withdrawn();
    }
    if (refusing) {
      return new RequestState.Unavailable("away", List.of(3));
    }
    var header =
        new PlanHeader(
            request,
            "nightly",
            "",
            Question.Kind.PLAN,
            true,
            false,
            now,
            2,
            9,
            1,
            1,
            0,
            0,
            "0".repeat(64),
            1,
            1);
    var listing = new PlanListing(chain.size() + 1, now, header, List.of(), false);
    chain.put(request, listing);
    return new RequestState.Published(listing);
  }

  private void run(Duration span, NightlyScheduler... nodes) throws InterruptedException {
    for (Instant end = now.plus(span); now.isBefore(end); now = now.plusSeconds(60)) {
      for (NightlyScheduler node : nodes) {
        node.runIfDue();
      }
      nanos += Duration.ofMinutes(1).toNanos();
    }
  }
}
