package depot.solver;

import depot.coreset.Net;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.search.Deadline;
import depot.search.schedule.ParallelLoop;
import depot.search.schedule.Scheduler;
import depot.solver.index.BucketIndex;
import depot.spatial.NestedGrid;
import depot.spatial.Vec;
import depot.spatial.ZOrder;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;

/// Inputs that the solver's tests share.
public final class Fixtures {
  private Fixtures() {}

  /// Drops strewn evenly over a cube, or over this many degrees each way.
  public static Points even(Space space, int size, double side, SplittableRandom random) {
    return new Points(space, random.doubles((long) size * space.axes(), 0, side).toArray());
  }

  /// A working set of all the distinct drops.
  public static BucketIndex known(Points drops, int k, double radius, ParallelLoop loop) {
    var sorted = new Net(NestedGrid.FINEST, drops.select(ZOrder.of(drops)), true);
    return BucketIndex.of(
        sorted.coarsened(NestedGrid.FINEST, Integer.MAX_VALUE).points(), k, radius, loop);
  }

  /// On the common pool, with no time limit.
  public static ParallelLoop loop(int threads) {
    return Scheduler.unlimited(threads, 1).compute(loop -> loop);
  }

  /// Passes after this many readings, however fast the machine is.
  public static Deadline afterReadings(int readings) {
    var nanos = new AtomicLong();
    return Deadline.after(10, () -> nanos.addAndGet(10_000_000_000L / readings));
  }

  public static double chord(double[] drop, double[][] sites) {
    double square = Double.POSITIVE_INFINITY;
    for (double[] site : sites) {
      square = Math.min(square, Vec.squaredChord(drop, site));
    }
    return Math.sqrt(square);
  }
}
