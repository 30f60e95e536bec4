package depot.cluster.jobs;

import static org.assertj.core.api.Assertions.assertThat;

import depot.cluster.partition.PurgePoint;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.plan.Certificate;
import depot.plan.Coverage;
import depot.plan.Plan;
import depot.plan.Question;
import depot.search.Deadline;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class LadderTest {
  private static final Question SCHEDULE = Question.sites(2_000);
  private static final Coverage CUT = Coverage.of(new Coverage.Entry(0, 1, 5));
  private static final Coverage LATER = Coverage.of(new Coverage.Entry(0, 2, 6));

  private final AtomicLong nanos = new AtomicLong();
  private final Ladder ladder = new Ladder(1 << 30);

  @Test
  void rungsAreFourPerCentApartAndTheWidestGapsCloseFirst() {
    List<Integer> made = fill(ladder, CUT);

    assertThat(made).startsWith(2_040, 3_079, 987).doesNotHaveDuplicates().hasSize(30);
    assertThat(ladder.rungs()).extracting(Plan::k).contains(1_923, 2_080, 2_163);
  }

  @Test
  void rungsAreMadeAgainOnlyIfTheyAreOldAndTheDropsHaveChanged() {
    fill(ladder, CUT);
    assertThat(fill(ladder, LATER)).isEmpty();
    nanos.addAndGet(Duration.ofHours(7).toNanos());

    assertThat(fill(ladder, CUT)).isEmpty();
    assertThat(fill(ladder, LATER)).hasSize(30);
  }

  @Test
  void aWeakRungGetsOneMoreTry() {
    var _ = ladder.next(SCHEDULE, CUT);
    put(ladder, 2_040, 1.3, CUT);

    assertThat(fill(ladder, CUT)).endsWith(2_040).hasSize(30);
    assertThat(ladder.rungs()).allMatch(rung -> rung.factor() < 1.2);
  }

  @Test
  void aSmallHeapAnotherQuestionOrAPurgeLeavesFewerRungs() {
    assertThat(fill(new Ladder(1_000), CUT)).hasSizeBetween(1, 5);
    fill(ladder, CUT);
    assertThat(ladder.next(SCHEDULE.withCover(0.9), CUT)).isEmpty();
    assertThat(ladder.rungs()).isEmpty();

    var memory = new PlannerMemory();
    Ladder begun = memory.ladder();
    memory.purge(List.<PurgePoint>of());
    fill(begun, CUT);
    assertThat(memory.ladder().rungs()).isEmpty();
  }

  private List<Integer> fill(Ladder some, Coverage cut) {
    var made = new ArrayList<Integer>();
    for (Optional<Question> next = some.next(SCHEDULE, cut);
        next.isPresent() && made.size() < 100;
        next = some.next(SCHEDULE, cut)) {
      made.add(next.get().k());
      put(some, next.get().k(), 1.1, cut);
    }
    return made;
  }

  private void put(Ladder some, int k, double factor, Coverage cut) {
    Points place = Points.of(Space.GEO, 0, 0);
    Plan plan =
        Plan.builder(Question.sites(k), place, factor)
            .certificate(new Certificate(place, new long[] {1}, 1))
            .build();
    some.put(k, Optional.of(plan), cut, Deadline.after(0, nanos::get));
  }
}
