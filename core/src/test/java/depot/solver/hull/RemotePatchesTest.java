package depot.solver.hull;

import static org.assertj.core.api.Assertions.assertThat;

import depot.geometry.Points;
import depot.geometry.Space;
import depot.search.Deadline;
import depot.search.Worker;
import depot.search.schedule.Scheduler;
import depot.search.schedule.TaskHost;
import depot.search.schedule.WorkClock;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/// Each worker counts its work on a clock of its own, so every run gives the same sites.
class RemotePatchesTest {
  private static final int SITES = 600;
  private static final int ROUNDS = 20;
  private static final HullRegion ISLAND = PatchRehearsal.island(Space.GEO);
  private static final Points DEPOTS = Points.of(Space.GEO, 8, 8, 4, 7);
  private final double radiusAlone = radiusWith(List.of());

  @Test
  void workersShortenTheRadius() {
    assertThat(radiusWith(Stream.generate(RemotePatchesTest::sound).limit(6).toList()))
        .isLessThan(radiusAlone);
  }

  @Test
  void workersThatKeepFailingCostLittle() {
    var calls = new AtomicInteger();
    List<Worker> workers =
        Stream.generate(RemotePatchesTest::sound)
            .limit(6)
            .<Worker>map(worker ->
                message ->
                    calls.incrementAndGet() % 7 == 0
                        ? CompletableFuture.failedFuture(new IllegalStateException("killed"))
                        : worker.call(message))
            .toList();

    assertThat(radiusWith(workers)).isLessThan(1.01 * radiusAlone);
    assertThat(calls).hasValueGreaterThan(50);
  }

  @Test
  void oneThatStallsGetsNothingMoreAndIsCancelledAtTheEnd() {
    var calls = new ArrayList<CompletableFuture<byte[]>>();
    Worker stalling =
        message -> {
          calls.add(calls.isEmpty() ? sound().call(message) : new CompletableFuture<>());
          return calls.getLast();
        };

    assertThat(radiusWith(List.of(stalling, sound(), sound()))).isLessThan(1.01 * radiusAlone);
    assertThat(calls).hasSize(2).last().matches(CompletableFuture::isCancelled);
  }

  private static Worker sound() {
    return new TaskHost(new PatchTask(new WorkClock())).onCallersThread(() -> {});
  }

  private static double radiusWith(List<Worker> workers) {
    var scheduler = new Scheduler(1, Deadline.after(0.1, new WorkClock()), 1, () -> workers);
    try (var remote = new RemotePatches(ISLAND, scheduler)) {
      HullAnnealer.Cover cover =
          scheduler.compute(loop -> {
            var annealer = new HullAnnealer(ISLAND, DEPOTS, SITES, 33_000, ROUNDS, loop);
            annealer.cool(scheduler.share(0.7), ROUNDS, remote);
            Scheduler rest = scheduler.share(1);
            return annealer.polish(rest, rest, 8, 0.03).orElseThrow();
          });
      assertThat(cover.sites().size()).isLessThanOrEqualTo(SITES);
      return cover.radius();
    }
  }
}
