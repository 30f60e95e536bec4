package depot.planner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import depot.cut.Cut;
import depot.cut.NetCache;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.index.Segment;
import depot.plan.Coverage;
import depot.plan.Question;
import depot.plan.ShardId;
import depot.query.CoveredResult;
import depot.query.DropSource;
import depot.query.LocalDropSource;
import depot.query.PartitionQuery;
import depot.query.PartitionSnapshot;
import depot.query.PartitionSummary.Kind;
import depot.query.QueryType;
import depot.search.Deadline;
import depot.search.schedule.WorkClock;
import java.time.InstantSource;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ForkJoinPool;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// Twenty partitions, each a strip of a square.
class SummaryForecastTest {
  private static final int PARTITIONS = 20;
  private static final int DROPS_PER_PARTITION = 20_000;
  private static final long HEAP_BYTES = 1L << 30;
  private static final Question QUESTION = Question.of(100, 3).withThreads(1);

  private final Set<Kind> asked = ConcurrentHashMap.newKeySet();
  private final Set<Integer> silent = new HashSet<>();

  /// The sides are half a level of the bitmap apart.
  @ParameterizedTest
  @ValueSource(doubles = {1, 1.19})
  void aFreshPlanAsksForWhatWasAnnouncedThoughSomePartitionsWereNotReadAndOneWasSilent(
      double side) {
    DropSource drops = square(side);
    silent.add(0);
    var _ = announce(drops, 16);
    Set<Kind> announced = Set.copyOf(asked);
    silent.clear();
    asked.clear();

    var _ =
        Plans.issued(
            new Planner(
                    drops,
                    PlanPublisher.ALONE,
                    new NetCache(),
                    HEAP_BYTES,
                    InstantSource.system(),
                    1)
                .answer(
                    QUESTION, Deadline.after(QUESTION.seconds(), new WorkClock()), null, _ -> {}));

    asked.removeIf(kind -> kind.type() == QueryType.NET);
    assertThat(asked)
        .map(Kind::type)
        .containsExactlyInAnyOrder(QueryType.HULLS, QueryType.OCCUPANCY);
    assertThat(announced).containsAll(asked);
  }

  @Test
  void withAllPartitionsThereIsOneScaleOfEach() {
    assertThat(announce(square(1), PARTITIONS)).hasSize(2);
  }

  @Test
  void nothingIsAnnouncedIfManyAreSilent() {
    silent.addAll(List.of(0, 1, 2));

    assertThatExceptionOfType(Cut.UnreachableException.class)
        .isThrownBy(() -> announce(square(1), PARTITIONS));
    assertThat(asked).allMatch(kind -> kind.type() == QueryType.NET);
  }

  @Test
  void dropsAtOnePlaceNeedNoSummary() {
    assertThat(announce(square(0), PARTITIONS)).isEmpty();
  }

  private List<Kind> announce(DropSource drops, int partitions) {
    Deadline never = Deadline.after(1, () -> 0);
    Coverage shards =
        drops
            .pin(never)
            .restrictedTo(IntStream.range(0, partitions).boxed().collect(Collectors.toSet()));
    return SummaryForecast.announce(
        QUESTION,
        drops,
        shards,
        (double) partitions / PARTITIONS,
        new NetCache(),
        HEAP_BYTES,
        never);
  }

  private static PartitionSnapshot strip(int partition, double side) {
    double[] places = new SplittableRandom(partition).doubles(2L * DROPS_PER_PARTITION).toArray();
    for (int at = 0; at < places.length; at += 2) {
      places[at] = side * (places[at] + partition) / PARTITIONS;
      places[at + 1] *= side;
    }
    return PartitionSnapshot.of(
        partition, 1, List.of(Segment.of(new Points(Space.EUCLIDEAN_2, places))));
  }

  private DropSource square(double side) {
    var local =
        new LocalDropSource(
            Space.EUCLIDEAN_2,
            IntStream.range(0, PARTITIONS).mapToObj(partition -> strip(partition, side)).toList(),
            ForkJoinPool.commonPool());
    return new DropSource() {
      @Override
      public Space space() {
        return local.space();
      }

      @Override
      public SortedSet<Integer> partitions() {
        return local.partitions();
      }

      @Override
      public Coverage pin(Deadline deadline) {
        return local.pin(deadline);
      }

      @Override
      public <R> CoveredResult<R> ask(Coverage cut, PartitionQuery<R> query, Deadline deadline) {
        Kind.askedBy(query, ShardId.root(1)).ifPresent(asked::add);
        SortedSet<Integer> answering = cut.partitions();
        answering.removeAll(silent);
        return local.ask(cut.restrictedTo(answering), query, deadline);
      }

      @Override
      public long bytesMoved() {
        return 0;
      }
    };
  }
}
