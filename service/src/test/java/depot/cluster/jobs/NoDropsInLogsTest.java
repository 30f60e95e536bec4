package depot.cluster.jobs;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import depot.geometry.Points;
import depot.geometry.Space;
import depot.plan.Question;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.time.Instant;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/// No purge reaches a node's log, so it names no place that may be a drop.
class NoDropsInLogsTest {
  @Test
  void aQuestionIsLoggedWithoutItsSites() {
    Points home = Points.of(Space.GEO, 33.123456, -111.654321);
    Question question = Question.of(2, 0).withFixed(home).withFrom(home).withCandidates(home);

    assertThat(question.toString()).contains("k=2", "epsilon=0.1").doesNotContain("33.12", "111.6");
  }

  @Test
  void theScheduleLogsARefusalWithoutItsDrop() throws InterruptedException {
    var scheduler =
        new NightlyScheduler(
            NightlySchedule.of("00:00 UTC", Question.of(2, 0).withName("nightly")),
            _ -> Optional.empty(),
            (_, _) ->
                new RequestState.Unanswerable(
                    "no choice of sites reaches a radius of 5 m: the drop at [33.123456, -111.654321] is 9 m from the nearest"),
            () -> Instant.parse("2027-01-04T00:00:00Z"));
    var logged = new ByteArrayOutputStream();
    PrintStream stderr = System.err;
    System.setErr(new PrintStream(logged, true, UTF_8));
    try {
      scheduler.runIfDue();
    } finally {
      System.setErr(stderr);
    }

    assertThat(logged.toString(UTF_8)).contains("no choice of sites").doesNotContain("33.123456");
  }
}
