package depot.planner;

import static org.assertj.core.api.Assertions.assertThat;

import depot.KCenter;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.index.Segment;
import depot.plan.ByRoad;
import depot.plan.Coverage;
import depot.plan.Plan;
import depot.plan.Question;
import depot.plan.RoadMap;
import depot.query.CoveredResult;
import depot.query.DropSource;
import depot.query.PartitionQuery;
import depot.query.PartitionSnapshot;
import depot.roads.RandomRoads;
import depot.search.Deadline;
import depot.search.schedule.WorkClock;
import java.time.InstantSource;
import java.util.List;
import java.util.Objects;
import java.util.SortedSet;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;

/// The drops change between the search and the final cut.
class RoadStrategyTest {
  private final SplittableRandom random = new SplittableRandom(1);
  private final RoadMap map = RandomRoads.grid(20, 0, random);
  private final Points corner = RandomRoads.places(100, 6, random);
  private final Points all = corner.concat(RandomRoads.places(500, 20, random));

  @Test
  void newPlacesAreServed() {
    assertThat(KCenter.verify(planWhile(corner, all, 0), all)).isEmpty();
  }

  @Test
  void removedDropsLeaveTheCertificate() {
    assertThat(KCenter.verify(planWhile(all, corner, 2), corner)).isEmpty();
  }

  private Plan planWhile(Points before, Points after, long lastRemoval) {
    var held = new AtomicReference<>(PartitionSnapshot.of(0, 1, List.of(Segment.of(before))));
    var later =
        new PartitionSnapshot(
            0, 2, List.of(new PartitionSnapshot.Layer(Segment.of(after), 2)), _ -> 0, lastRemoval);
    Question question = Question.of(5, 0.05).withThreads(1).withRoads(ByRoad.on(map));
    PlanOutcome outcome =
        new Planner(new OnePartition(held), PlanPublisher.ALONE, InstantSource.system(), 1)
            .answer(
                question,
                Deadline.after(question.seconds(), new WorkClock()),
                null,
                _ -> held.set(later));
    return ((PlanOutcome.Issued) outcome).plan();
  }

  private record OnePartition(AtomicReference<PartitionSnapshot> held) implements DropSource {
    @Override
    public Space space() {
      return Space.GEO;
    }

    @Override
    public SortedSet<Integer> partitions() {
      return Coverage.of(snapshot().entry()).partitions();
    }

    @Override
    public Coverage pin(Deadline deadline) {
      return Coverage.of(snapshot().entry());
    }

    @Override
    public <R> CoveredResult<R> ask(Coverage cut, PartitionQuery<R> query, Deadline deadline) {
      return query.run(snapshot());
    }

    @Override
    public long bytesMoved() {
      return 0;
    }

    private PartitionSnapshot snapshot() {
      return Objects.requireNonNull(held.get());
    }
  }
}
