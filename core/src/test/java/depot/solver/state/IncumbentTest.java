package depot.solver.state;

import static org.assertj.core.api.Assertions.assertThat;

import depot.geometry.Points;
import depot.geometry.Space;
import depot.search.Auditor;
import depot.search.Deadline;
import depot.search.Solution;
import depot.search.schedule.Scheduler;
import depot.search.schedule.SiteSchedule;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class IncumbentTest {
  private static final Points SITES = Points.of(Space.EUCLIDEAN_2, 0, 0);

  /// The clock stands still after the search, so only the audit's answer can end a wait.
  @ParameterizedTest
  @CsvSource({"7, 7", "9.5, 10"})
  void aSearchThatHasEndedWaitsOnlyForAnAuditOfALargeGain(double found, double kept) {
    var answer = new CompletableFuture<Double>();
    var nanos = new AtomicLong();
    var schedule = new SiteSchedule(new Scheduler(1, Deadline.after(2, nanos::get), 0));
    Auditor heldUp =
        new Auditor() {
          @Override
          public AuditFindings audit(Points sites, double beyond) {
            return new AuditFindings(answer.join(), Points.of(sites.space()));
          }

          @Override
          public Points nearest(Points points, double within) {
            return points;
          }
        };
    try (var incumbent = new Incumbent(new Solution(SITES, 10), heldUp, schedule, _ -> {})) {
      var _ = incumbent.startAudit(SITES, found);
      nanos.set(TimeUnit.SECONDS.toNanos(2));
      if (kept == found) {
        var _ = answer.completeOnTimeout(found, 50, TimeUnit.MILLISECONDS);
      }
      incumbent.awaitAuditOfLargeGain();

      assertThat(incumbent.radius()).isEqualTo(kept);
    } finally {
      answer.complete(found);
    }
  }
}
