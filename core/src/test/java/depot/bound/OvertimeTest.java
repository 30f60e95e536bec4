package depot.bound;

import static org.assertj.core.api.Assertions.assertThat;

import depot.search.Deadline;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class OvertimeTest {
  private final AtomicLong millis = new AtomicLong();
  private final AtomicBoolean cancelled = new AtomicBoolean();
  private final Overtime overtime =
      new Overtime(Deadline.after(10, () -> millis.get() * 1_000_000).orWhen(cancelled::get));

  @Test
  void onlyAProofMayBeLateAndNotByATenth() {
    Deadline limit = overtime.limit();
    millis.set(10_300);
    assertThat(limit.passed()).isTrue();
    overtime.grant(true);
    assertThat(limit.passed()).isFalse();
    millis.set(10_700);
    assertThat(limit.passed()).isTrue();
  }

  @Test
  void aCancelledSearchGetsNone() {
    overtime.grant(true);
    cancelled.set(true);
    assertThat(overtime.limit().passed()).isTrue();
  }
}
