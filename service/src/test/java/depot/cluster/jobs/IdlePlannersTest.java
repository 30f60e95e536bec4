package depot.cluster.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import depot.cluster.FakeNetwork;
import depot.cluster.archive.Requester;
import java.time.Duration;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class IdlePlannersTest {
  @Test
  void aRehearsalWaitsForAQuestionOnAnotherPlannerAndStopsForTheNext() throws Exception {
    var network = new FakeNetwork(2, 1);
    var busyPolls = new AtomicInteger(1);
    OpenRequest[] open = {new OpenRequest("a", "n1", Requester.USER, null, 3, 1, 0, 1)};
    network
        .peersOf("n1")
        .serve(
            PlanJobServer.LIST,
            (_, _) -> busyPolls.getAndDecrement() > 0 ? open : new OpenRequest[0]);
    var idle =
        new IdlePlanners(
            new PlannerClient(network.topologyOf("n0"), network.peersOf("n0")), () -> false);

    boolean stopped =
        idle.run(stop -> {
          assertThat(busyPolls).hasNegativeValue();
          assertThat(stop.getAsBoolean()).isFalse();
          busyPolls.set(Integer.MAX_VALUE);
          await().atMost(Duration.ofMinutes(1)).until(stop::getAsBoolean);
          return stop.getAsBoolean();
        });

    assertThat(stopped).isTrue();
  }

  /// A poll that takes 25 ms is followed by a pause of 0.5 s, for every three planners.
  @ParameterizedTest
  @CsvSource({"3, 500", "12, 2000"})
  void manySlowPlannersArePolledSeldom(int planners, long minPauseMillis) {
    var network = new FakeNetwork(planners, 1, 1, planners);
    var polledAtNanos = new CopyOnWriteArrayList<Long>();
    network
        .peersOf("n1")
        .serve(
            PlanJobServer.LIST,
            (_, _) -> {
              polledAtNanos.add(System.nanoTime());
              Thread.sleep(25);
              return new OpenRequest[0];
            });
    var client = new PlannerClient(network.topologyOf("n0"), network.peersOf("n0"));

    try (var _ = new QuestionWatch(client, () -> false, _ -> true)) {
      await().atMost(Duration.ofMinutes(1)).until(() -> polledAtNanos.size() >= 2);
    }

    assertThat(Duration.ofNanos(polledAtNanos.get(1) - polledAtNanos.get(0)))
        .isGreaterThanOrEqualTo(Duration.ofMillis(minPauseMillis));
  }
}
