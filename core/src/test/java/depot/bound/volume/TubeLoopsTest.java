package depot.bound.volume;

import static org.assertj.core.api.Assertions.assertThat;

import depot.bound.tiling.WeightedTiling;
import depot.search.VectorSwitch;
import depot.search.schedule.ParallelLoop;
import depot.search.schedule.Scheduler;
import depot.spatial.BoundingBox;
import depot.spatial.Slack;
import depot.spatial.Vec;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class TubeLoopsTest {
  @Test
  void theVectorLoopGivesTheSameBitsAsThePlainOne() {
    assertThat(VectorSwitch.isAvailable()).isTrue();
    for (long seed = 0; seed < 200; seed++) {
      assertThat(new TubeRehearsal(seed).applyAsLong(VectorTubeLoops.create()))
          .as("seed %d", seed)
          .isEqualTo(new TubeRehearsal(seed).applyAsLong(new TubeLoops()));
    }
  }

  @Test
  void floatsDoNotHideABallThatOnlyJustHoldsTwoRows() {
    long[] missed =
        Scheduler.unlimited(1, 1)
            .compute(loop ->
                LongStream.range(0, 300).filter(seed -> weightLeft(seed, loop) > 1).toArray());

    assertThat(missed).as("seeds").isEmpty();
  }

  /// The rows are a diameter apart, at the far end of the largest region, where floats are
  /// coarsest.
  private static double weightLeft(long seed, ParallelLoop loop) {
    var random = new SplittableRandom(seed);
    double radius = Math.pow(10, random.nextDouble(-9, 9));
    double[] corner = Vec.scaled(new double[] {20, 2.5, 2.5}, radius);
    double[] centre = Vec.plus(corner, -radius, random.doubles(3).toArray());
    double tilt = Math.pow(10, -random.nextInt(5));
    double[] way =
        Vec.unit(new double[] {1, tilt * random.nextGaussian(), tilt * random.nextGaussian()});
    double[][] ends = {Vec.plus(centre, radius, way), Vec.plus(centre, -radius, way)};
    var rows = WeightedTiling.of(Vec.pack(ends), new double[] {0.75, 0.75}, radius);
    var line =
        new BoundingBox(
            new double[] {0, centre[1], centre[2]}, new double[] {corner[0], centre[1], centre[2]});

    new TubeSearch(rows, radius * Slack.CHORD_SUM, (seed % 2 == 0 ? 1e-7 : 1e-4) * radius, loop)
        .makeFeasible(seed % 2 == 0 ? line : new BoundingBox(new double[3], corner));

    return rows.total();
  }
}
