package depot.solver.cover;

import static org.assertj.core.api.Assertions.assertThat;

import depot.geometry.Points;
import depot.geometry.Space;
import depot.search.schedule.ParallelLoop;
import depot.solver.Fixtures;
import depot.solver.index.BucketIndex;
import depot.spatial.Vec;
import depot.spatial.Vectors;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class BreakoutWorkerTest {
  /// Round a pole nearly every drop has a bucket to itself, and a step reads most of them.
  @Test
  void aStepIsChargedForTheBucketsThatItReads() {
    var random = new SplittableRandom(1);
    var drops = new Points.Builder(Space.GEO);
    for (int drop = 0; drop < 40_000; drop++) {
      drops.add(new double[] {90 - 0.001 * random.nextDouble(), random.nextDouble(-180, 180)}, 0);
    }
    Points points = drops.build();
    ParallelLoop loop = Fixtures.loop(1);
    BucketIndex known = Fixtures.known(points, 2, 100, loop);
    var cover = new CoverState(known, 2, new double[0][]);
    cover.recount(Vec.unpack(Vectors.of(points.select(0, 1))), 100, loop);
    var worker = new BreakoutWorker(cover, new SweepPlacer(Space.GEO, random), random);
    Arrays.stream(cover.openBuckets()).forEach(worker.openBuckets()::add);

    long operations = 0;
    for (int step = 0; step < 20; step++) {
      worker.step(new int[] {0, 1}, MovePolicy.MAX_SLACK);
      operations += worker.takeOperations();
    }

    assertThat(known.bucketCount()).isGreaterThan(20_000);
    assertThat(operations).isGreaterThan(20L * known.bucketCount());
  }
}
