package depot.cut;

import static org.assertj.core.api.Assertions.assertThat;

import depot.coreset.Net;
import depot.coreset.ZOrderRange;
import depot.geometry.Points;
import depot.geometry.Shapes;
import depot.geometry.Space;
import depot.plan.Coverage;
import depot.planner.Plans;
import depot.query.DropSource;
import depot.query.NetQuery;
import depot.query.PartitionQuery;
import depot.search.Deadline;
import depot.spatial.NestedGrid;
import java.nio.ByteBuffer;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class SlicedNetFetcherTest {
  /// The guide may come from an earlier cut, and the estimate may be far out.
  @Property(seed = "1", tries = 300)
  void slicesAddUpToTheNetOfOneQuery(@ForAll long seed) {
    var random = new SplittableRandom(seed);
    Space space = Shapes.anySpace(random);
    var parts = Shapes.split(Shapes.awkward(space, random.nextInt(3_000), random), 5, random);
    int level = random.nextBoolean() ? NestedGrid.FINEST : random.nextInt(45, 80) * space.axes();
    int budget = 1 << random.nextInt(13);
    Cut cut = cutOf(Plans.drops(parts));
    Net guide =
        cutOf(Plans.drops(parts.subList(0, 2)))
            .ask(new NetQuery(space, level, random.nextInt(1, 100)));

    Net sliced =
        new SlicedNetFetcher(cut, 32, level, budget, Coverage.NONE)
            .fetch(guide.points(), random.nextInt(2_000));

    assertThat(sliced).isEqualTo(cut.ask(new NetQuery(space, level, budget)));
  }

  @Test
  void aSliceSurvivesEncoding() {
    Points guide = Points.of(Space.GEO, 1, 1, 2, 2, 3, 3);
    for (ZOrderRange slice : ZOrderRange.all(Space.GEO).split(guide, 3)) {
      var query = new NetQuery(Space.GEO, 100, 10, Coverage.of(new Coverage.Entry(1, 2, 3)), slice);
      assertThat(PartitionQuery.decode(ByteBuffer.wrap(query.encode()))).isEqualTo(query);
    }
  }

  private static Cut cutOf(DropSource drops) {
    Deadline clock = Deadline.after(60, System::nanoTime);
    return new Cut(drops, drops.pin(clock), clock, 60);
  }
}
