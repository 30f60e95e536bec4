package depot.solver.capacity;

import static org.assertj.core.api.Assertions.assertThat;

import depot.cut.BoxFetcher;
import depot.cut.Cut;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.index.Segment;
import depot.plan.Siting;
import depot.query.LocalDropSource;
import depot.query.PartitionSnapshot;
import depot.search.Deadline;
import depot.search.cells.Allowance;
import depot.search.cells.AllowedPlaces;
import depot.search.cells.CellBalls;
import depot.search.cells.CellRefiner;
import depot.search.cells.SiteCapacities;
import depot.search.schedule.Scheduler;
import depot.search.schedule.WorkClock;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ForkJoinPool;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SupplyAnnealerTest {
  private static final Space PLANE = Space.EUCLIDEAN_2;
  private static final Points DROPS =
      new Points(PLANE, new SplittableRandom(1).doubles(6_000).toArray());

  @Test
  void depotsThatAllReachEveryDropGetFewCells() {
    assertThat(cellsAfterARound(0.03).size()).isGreaterThan(2_500);

    CellBalls few = cellsAfterARound(10);
    assertThat(few.size()).isBetween(100, 1_000);
    assertThat(few.boxes().totalWeight()).isEqualTo(3_000_000);
  }

  private static CellBalls cellsAfterARound(double radius) {
    var drops =
        new LocalDropSource(
            PLANE,
            List.of(PartitionSnapshot.of(0, 1, List.of(Segment.of(DROPS)))),
            ForkJoinPool.commonPool());
    Deadline never = Deadline.after(1_000, new WorkClock());
    var cut = new Cut(drops, drops.pin(never), never, 1_000);
    var refiner = new CellRefiner(new BoxFetcher(cut));
    CellBalls cells = refiner.toWeight(refiner.coarsest(PLANE), 1, 10_000);
    var problem =
        new CapacityProblem(
            Points.of(PLANE),
            Siting.ANYWHERE,
            AllowedPlaces.of(Siting.ANYWHERE, cells, refiner),
            new SiteCapacities(2_000, new long[0], new long[0]),
            new Allowance(0, 3_000_000),
            cut,
            refiner,
            10_000,
            () -> false);
    var annealer =
        new SupplyAnnealer(
            problem, cells, DROPS.select(IntStream.range(0, 2_000).toArray()), radius);
    Scheduler.unlimited(1, 1).runAbortably(loop -> annealer.round(0, loop));
    return annealer.cells();
  }
}
