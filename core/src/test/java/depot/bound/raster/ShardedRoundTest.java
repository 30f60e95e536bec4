package depot.bound.raster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import depot.geometry.Points;
import depot.geometry.Space;
import depot.plan.Siting;
import depot.search.HoleMap;
import depot.search.Problem;
import depot.search.Worker;
import depot.search.schedule.Scheduler;
import depot.search.schedule.TaskHost;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// A solid square with a side of 16 bounds, and two fixed depots.
class ShardedRoundTest {
  private static final Space PLANE = Space.EUCLIDEAN_2;
  private static final Round.Effort EFFORT = Round.Effort.of(2);
  private static final Points DROPS =
      new Points(PLANE, new SplittableRandom(1).doubles(40_000, -8, 8).toArray());

  private static final class Square implements HoleMap {
    @Override
    public double bound(double[] centre, double radius) {
      double farthest = Math.max(Math.abs(centre[0]), Math.abs(centre[1])) + radius;
      return farthest < 8 ? 0.02 : Double.POSITIVE_INFINITY;
    }

    @Override
    public double estimate(double[] centre, double radius) {
      return bound(centre, radius);
    }
  }

  private final AtomicInteger callsUntilFailure = new AtomicInteger(-1);

  @Test
  void manyShardsProveNearlyAsMuchAsOne() {
    Function<RasterLp, Double> provedWeight =
        lp -> {
          for (int round = 0; round <= 6; round++) {
            lp.run(Round.generating(EFFORT, round / 6.0), 1);
          }
          for (int round = 1; round <= 3; round++) {
            lp.run(Round.converging(EFFORT, round / 3.0), 1);
          }
          assertThat(lp.prove()).isPresent();
          return lp.totalWeight();
        };

    assertThat(on(15, provedWeight)).isCloseTo(on(0, provedWeight), withinPercentage(1.5));
  }

  /// Three workers get five calls each in a round, and one each in a proof.
  @ParameterizedTest
  @ValueSource(ints = {1, 5, 9, 14})
  void aWorkerThatFailsAtAnyStepOfARoundChangesNoWeight(int call) {
    assertThat(weightsAfterFailure(call, false)).isEqualTo(weightsAfterFailure(-1, false));
  }

  @Test
  void norDoesOneThatFailsInAProof() {
    assertThat(weightsAfterFailure(17, true)).isEqualTo(weightsAfterFailure(-1, true));
  }

  private float[] weightsAfterFailure(int call, boolean proved) {
    return on(
        3,
        lp -> {
          lp.run(Round.generating(EFFORT, 0), 1);
          callsUntilFailure.set(call);
          lp.run(Round.generating(EFFORT, 0.5), 1);
          if (proved) {
            assertThat(lp.prove()).isPresent();
          }
          assertThat(callsUntilFailure.get()).isNotPositive();
          return lp.rows.anchors;
        });
  }

  private <T> T on(int workerCount, Function<RasterLp, T> search) {
    List<Worker> workers = Stream.generate(this::newWorker).limit(workerCount).toList();
    var problem = new Problem(PLANE, 1, Siting.ANYWHERE, Points.of(PLANE, 0, 0, 7, 3));
    return Scheduler.unlimited(1, 1)
        .withWorkers(() -> workers)
        .compute(loop -> {
          var lp = new RasterLp(problem, 1, new Square(), 2, loop);
          lp.maxShards = Integer.MAX_VALUE;
          lp.setCandidates(DROPS, Points.of(PLANE));
          return search.apply(lp);
        });
  }

  private Worker newWorker() {
    Worker sound = new TaskHost(new ShardTask()).onCallersThread(() -> {});
    return message ->
        callsUntilFailure.decrementAndGet() == 0
            ? CompletableFuture.failedFuture(new IllegalStateException("killed"))
            : sound.call(message);
  }
}
