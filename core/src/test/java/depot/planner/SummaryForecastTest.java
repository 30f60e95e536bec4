package depot.planner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import depot.cut.Cut;
import depot.cut.NetCache;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.index.Segment;
import depot.plan.Coverage;
import depot.plan.Plan;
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
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.SortedSet;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.DoubleSupplier;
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
  private final Queue<QueryType> heavyBesideHelper = new ConcurrentLinkedQueue<>();
  private final AtomicReference<Runnable> endHelper = new AtomicReference<>();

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

    var _ = answer(plannerOn(drops), DraftHandover.NONE);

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

  @Test
  void afterAPrefetchAFreshPlanAsksForNeither() {
    var planner = plannerOn(square(1));
    Deadline never = Deadline.after(1, () -> 0);
    assertThat(planner.prefetch(QUESTION, never, never)).isPresent();
    asked.clear();

    var _ = answer(planner, DraftHandover.NONE);

    assertThat(asked).map(Kind::type).doesNotContain(QueryType.HULLS, QueryType.OCCUPANCY);
  }

  @Test
  void aPrefetchFailsIfAPartitionIsSilent() {
    silent.add(0);
    Deadline never = Deadline.after(1, () -> 0);

    assertThat(plannerOn(square(1)).prefetch(QUESTION, never, never)).isEmpty();
  }

  @Test
  void aColdPlannerLeavesTheBitmapToAHelperAndTalliesNoGreedySites() {
    var _ = answer(plannerOn(square(1)), new BoundHelper());

    assertThat(heavyBesideHelper)
        .contains(QueryType.HULLS)
        .doesNotContain(QueryType.OCCUPANCY, QueryType.AUDIT);
  }

  /// It is at work until the first audit that follows the hulls, and finds nothing.
  private final class BoundHelper implements DraftHandover, HelpingPlanners {
    @Override
    public Optional<SearchDraft> inherited() {
      return Optional.empty();
    }

    @Override
    public void offer(SearchDraft draft) {}

    @Override
    public Optional<HelpingPlanners> helpers() {
      return Optional.of(this);
    }

    @Override
    public Optional<OwnSearch> ownSearch(Question question, long earlierId) {
      return Optional.empty();
    }

    @Override
    public void ask(SearchTask task, Times times, DoubleSupplier known, Listener listener) {
      listener.asked("n2", SearchFocus.BOUND);
      endHelper.set(() -> listener.ended("n2", Ending.GIVEN_UP));
    }
  }

  private static Planner plannerOn(DropSource drops) {
    return new Planner(
        drops, PlanPublisher.ALONE, new NetCache(), HEAP_BYTES, InstantSource.system(), 1);
  }

  private static Plan answer(Planner planner, DraftHandover handover) {
    Deadline deadline = Deadline.after(QUESTION.seconds(), new WorkClock());
    return Plans.issued(planner.answer(QUESTION, deadline, null, _ -> {}, handover));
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
        if (query.type() == QueryType.AUDIT && heavyBesideHelper.contains(QueryType.HULLS)) {
          Optional.ofNullable(endHelper.getAndSet(null)).ifPresent(Runnable::run);
        } else if (query.isHeavy() && endHelper.get() != null) {
          heavyBesideHelper.add(query.type());
        }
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
