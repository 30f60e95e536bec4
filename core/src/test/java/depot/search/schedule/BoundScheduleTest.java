package depot.search.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import depot.search.Deadline;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class BoundScheduleTest {
  private final AtomicLong millis = new AtomicLong();
  private final AtomicBoolean cancelled = new AtomicBoolean();
  private final BoundSchedule schedule =
      new BoundSchedule(
          new Scheduler(
              1, Deadline.after(10, () -> millis.get() * 1_000_000).orWhen(cancelled::get), 1));

  @Test
  void onlyAProofMayBeLateAndNotByATenth() {
    Scheduler limit = schedule.withOvertime();
    schedule.beginStage();
    millis.set(10_300);
    assertThat(limit.isOver()).isTrue();
    schedule.beginConvergence();
    assertThat(limit.isOver()).isFalse();
    millis.set(10_700);
    assertThat(limit.isOver()).isTrue();
  }

  @Test
  void aCancelledSearchGetsNoOvertime() {
    millis.set(1_000);
    schedule.beginConvergence();
    cancelled.set(true);
    assertThat(schedule.withOvertime().isOver()).isTrue();
  }
}
