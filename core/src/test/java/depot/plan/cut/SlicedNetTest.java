package depot.plan.cut;

import static org.assertj.core.api.Assertions.assertThat;

import depot.geometry.Grid;
import depot.geometry.Points;
import depot.geometry.Shapes;
import depot.geometry.Space;
import depot.plan.Coverage;
import depot.plan.planner.Plans;
import depot.plan.survey.Drops;
import depot.plan.survey.NetSurvey;
import depot.plan.survey.Survey;
import depot.search.Deadline;
import depot.summary.Net;
import depot.summary.Slice;
import java.nio.ByteBuffer;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class SlicedNetTest {
  /// The guide may come from an earlier cut, and the estimate may be far out.
  @Property(seed = "1", tries = 300)
  void slicesAddUpToTheNetOfOneSurvey(@ForAll long seed) {
    var random = new SplittableRandom(seed);
    Space space = Shapes.anySpace(random);
    var parts = Shapes.split(Shapes.awkward(space, random.nextInt(3_000), random), 5, random);
    int level = random.nextBoolean() ? Grid.FINEST : random.nextInt(45, 80) * space.axes();
    int budget = 1 << random.nextInt(13);
    Cut cut = cutOf(Plans.drops(parts));
    Net guide =
        cutOf(Plans.drops(parts.subList(0, 2)))
            .ask(new NetSurvey(space, level, random.nextInt(1, 100)));

    Net sliced =
        new SlicedNet(cut, 32, level, budget, Coverage.NONE)
            .fetch(guide.points(), random.nextInt(2_000));

    assertThat(sliced).isEqualTo(cut.ask(new NetSurvey(space, level, budget)));
  }

  @Test
  void aSliceCrossesTheWire() {
    Points guide = Points.of(Space.GEO, 1, 1, 2, 2, 3, 3);
    for (Slice slice : Slice.all(Space.GEO).split(guide, 3)) {
      var survey =
          new NetSurvey(Space.GEO, 100, 10, Coverage.of(new Coverage.Entry(1, 2, 3)), slice);
      assertThat(Survey.decode(ByteBuffer.wrap(survey.encode()))).isEqualTo(survey);
    }
  }

  private static Cut cutOf(Drops drops) {
    Deadline clock = Deadline.after(60, System::nanoTime);
    return new Cut(drops, drops.pin(clock), clock, 60);
  }
}
