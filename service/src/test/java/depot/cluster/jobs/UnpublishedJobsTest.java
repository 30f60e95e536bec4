package depot.cluster.jobs;

import static org.assertj.core.api.Assertions.assertThat;

import depot.cluster.archive.PlanChain;
import depot.cluster.archive.Requester;
import java.util.List;
import org.junit.jupiter.api.Test;

class UnpublishedJobsTest {
  private long nanos;
  private final UnpublishedJobs jobs = new UnpublishedJobs(() -> nanos);

  @Test
  void aJobWithoutAPlanCountsWhileItsThreadRunsAndForAsLongAsItsCutIsValid() {
    for (String id : List.of("open", "stopping", "published", "abandoned")) {
      jobs.began(id, () -> request(id));
    }
    nanos += 100 * UnpublishedJobs.LINGER_TIME.toNanos();
    jobs.ended("published", true);
    jobs.ended("abandoned", false);

    nanos += PlanChain.MAX_CUT_AGE.toNanos();
    assertThat(ended()).containsExactlyInAnyOrder("stopping", "abandoned");
    nanos += UnpublishedJobs.LINGER_TIME.toNanos();
    assertThat(ended()).containsExactly("stopping");
  }

  @Test
  void aNewProcessDoesNotVouchForTheCutsOfTheLast() {
    nanos += PlanChain.MAX_CUT_AGE.toNanos();
    assertThat(jobs.beside(List.of()).complete()).isFalse();
    nanos += UnpublishedJobs.LINGER_TIME.toNanos();
    assertThat(jobs.beside(List.of()).complete()).isTrue();
  }

  private List<String> ended() {
    return jobs.beside(List.of(request("open"))).ended().stream().map(OpenRequest::id).toList();
  }

  private static OpenRequest request(String id) {
    return new OpenRequest(id, "n0", Requester.USER, null, 1, 1, 1, 1);
  }
}
