package depot.planner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.stream.DoubleStream;
import org.junit.jupiter.api.Test;

class LastStepTimesTest {
  private final LastStepTimes times = new LastStepTimes();

  @Test
  void withoutACatalogNothingIsSetAside() {
    assertThat(times.marginSeconds(10)).isZero();
    assertThat(times.finalCutSeconds(0.2)).isZero();
  }

  @Test
  void aFirstPlanGoesByTheTypicalCommitAndAllowsForColdCode() {
    DoubleStream.of(0.05, 6, 0.05).forEach(times::noteCommit);
    assertThat(times.marginSeconds(5)).isCloseTo(0.1 + 0.2, within(1e-9));
    assertThat(times.marginSeconds(10)).isCloseTo(0.1 + 1, within(1e-9));
    assertThat(times.finalCutSeconds(0.1)).isCloseTo(0.175, within(1e-9));
    assertThat(times.finalCutSeconds(1)).isCloseTo(1.075, within(1e-9));
    assertThat(times.finalCutSeconds(7)).isCloseTo(0.475, within(1e-9));
  }

  @Test
  void laterPlansGoBySimilarOnesButNotByASingleSlowOne() {
    times.noteCommit(0.05);
    times.notePlan(100, 0.9);
    DoubleStream.of(0.2, 5, 0.3).forEach(needed -> times.notePlan(5, needed));
    assertThat(times.marginSeconds(5)).isCloseTo(0.3, within(1e-9));
    assertThat(times.marginSeconds(120)).isCloseTo(0.9 + 0.3, within(1e-9));
  }

  @Test
  void aPlannerThatHasTimedNoCommitStillBeginsItsFinalCutEarly() {
    times.expectCommits();
    assertThat(times.finalCutSeconds(0.1)).isCloseTo(0.25, within(1e-9));

    times.noteCommit(0.02);
    times.expectCommits();
    assertThat(times.finalCutSeconds(0.1)).isCloseTo(0.13, within(1e-9));
  }

  @Test
  void aLongPlanGoesByTheSlowestOfTheLastEight() {
    times.noteCommit(0.05);
    DoubleStream.of(1.4, 0.9, 0.2, 0.2, 0.2, 0.2, 0.2, 0.2, 0.2)
        .forEach(needed -> times.notePlan(10, needed));
    assertThat(times.marginSeconds(10)).isCloseTo(0.9 + 0.3, within(1e-9));
    times.notePlan(10, 7);
    assertThat(times.marginSeconds(10)).isCloseTo(0.1 + 1.5, within(1e-9));
  }

  @Test
  void theFinalCutBeginsAsEarlyAsTheLastOnesNeeded() {
    times.noteCommit(0.05);
    DoubleStream.of(0.9, 0.8, 4).forEach(times::noteFinalCut);
    assertThat(times.finalCutSeconds(0.1)).isCloseTo(0.9, within(1e-9));
  }

  @Test
  void theMarginStaysBetweenTheRoundTripsAndATenthOfTheTimeMore() {
    times.noteCommit(0.05);
    times.notePlan(2, 8);
    times.notePlan(60, -50);
    assertThat(times.marginSeconds(2)).isCloseTo(0.3, within(1e-9));
    assertThat(times.marginSeconds(60)).isCloseTo(0.1, within(1e-9));
  }
}
