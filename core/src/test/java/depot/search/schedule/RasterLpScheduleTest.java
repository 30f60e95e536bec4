package depot.search.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import depot.search.Deadline;
import org.junit.jupiter.api.Test;

/// With 2,000 sites on ten threads, a unit of work is one second.
class RasterLpScheduleTest {
  private double now;
  private final RasterLpSchedule schedule =
      new RasterLpSchedule(
          new Scheduler(10, Deadline.after(8, () -> (long) (now * 1e9)), 1), 2_000);

  @Test
  void aSafeguardThatIsALittleLateGetsItsProof() {
    now = 1.5 * schedule.beginStage(0, false, false);
    assertThat(schedule.isSafeguardOverdue()).isFalse();
  }

  @Test
  void soDoesOneThatLeavesNoTimeForAnotherStage() {
    var _ = schedule.beginStage(0, false, false);
    now = 7.5;
    assertThat(schedule.isSafeguardOverdue()).isFalse();
  }

  @Test
  void theStageAfterAnOverdueSafeguardInheritsItsOvertime() {
    double work = schedule.beginStage(0, false, false);
    now = 3 * work;
    assertThat(schedule.isSafeguardOverdue()).isTrue();

    var _ = schedule.beginStage(work, false, false);
    assertThat(schedule.isSafeguardOverdue()).isFalse();
    schedule.beginConvergence();
    now = 9;
    assertThat(schedule.withOvertime().isOver()).isFalse();
  }
}
