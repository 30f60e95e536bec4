package depot.search.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import depot.search.Deadline;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/// One stage of six seconds.
class RasterLpScheduleTest {
  private final AtomicLong millis = new AtomicLong();
  private final RasterLpSchedule schedule =
      new RasterLpSchedule(
          new Scheduler(5, Deadline.after(6, () -> millis.get() * 1_000_000), 1), 2_000);

  @Test
  void generationThatColdCodeCutShortIsResumedOnce() {
    generate(1_400, 1_400);
    assertThat(convergeOnce(300)).isTrue();

    round(450);
    assertThat(schedule.generationRoundsLeft()).isGreaterThan(1);
    assertThat(convergeOnce(100)).isFalse();
  }

  @Test
  void roundsThatStaySlowLeaveConvergenceItsTime() {
    generate(1_400, 1_400);
    assertThat(convergeOnce(900)).isFalse();
  }

  @Test
  void aResumedRoundMustFitEvenIfItIsAsSlowAsBefore() {
    generate(1_000, 2_500);
    assertThat(convergeOnce(100)).isFalse();
  }

  @Test
  void aStageThatHasHadManyRoundsIsNotResumed() {
    generate(400, 400, 400, 400, 400, 400, 400, 1_000);
    assertThat(convergeOnce(100)).isFalse();
  }

  private void generate(long... roundsMillis) {
    schedule.beginStage(0, false, false);
    for (long roundMillis : roundsMillis) {
      round(roundMillis);
    }
    assertThat(schedule.generationRoundsLeft()).isLessThan(1);
  }

  private boolean convergeOnce(long roundMillis) {
    schedule.beginConvergence();
    round(roundMillis);
    return schedule.resumeGeneration();
  }

  private void round(long roundMillis) {
    schedule.timeRound(() -> millis.addAndGet(roundMillis), 256, false);
  }
}
