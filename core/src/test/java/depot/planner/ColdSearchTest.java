package depot.planner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import depot.cut.Cut;
import depot.cut.NetCache;
import depot.geometry.Space;
import depot.plan.Coverage;
import depot.plan.FormatLevel;
import depot.plan.Question;
import depot.query.AuditQuery;
import depot.query.CoveredResult;
import depot.query.DropSource;
import depot.query.NetQuery;
import depot.query.PartitionQuery;
import depot.query.QueryType;
import depot.query.WarmUpDropSource;
import depot.search.Deadline;
import depot.search.schedule.WorkClock;
import depot.search.workingset.NetSizes;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import java.util.SortedSet;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/// What a planner with no summaries asks of drops that fill an area, and in which order.
class ColdSearchTest {
  private static final int K = WarmUpDropSource.SOLID_SITES;
  private static final DropSource SOLID = WarmUpDropSource.solid(Space.GEO);

  /// Each query when it begins, and again when it ends.
  private final List<PartitionQuery<?>> events = new CopyOnWriteArrayList<>();

  private Runnable onAudit = () -> {};
  private int level = FormatLevel.RELEASE_0_5;

  private final DropSource drops =
      new DropSource() {
        @Override
        public Space space() {
          return Space.GEO;
        }

        @Override
        public SortedSet<Integer> partitions() {
          return SOLID.partitions();
        }

        @Override
        public Coverage pin(Deadline deadline) {
          return SOLID.pin(deadline);
        }

        @Override
        public int formatLevel() {
          return level;
        }

        @Override
        public <R> CoveredResult<R> ask(Coverage cut, PartitionQuery<R> query, Deadline deadline) {
          events.add(query);
          if (query instanceof AuditQuery) {
            onAudit.run();
          }
          CoveredResult<R> result = SOLID.ask(cut, query, deadline);
          events.add(query);
          return result;
        }

        @Override
        public long bytesMoved() {
          return 0;
        }
      };

  @Test
  void theHullsComeFirstThenTheBitmapAndThenAFineNet() {
    Predicate<PartitionQuery<?>> isFineNet =
        query -> query instanceof NetQuery net && net.budget() > 4 * NetSizes.coarse(K);
    // Its clock stands still, so no wait ends for lack of time.
    Deadline untilFineNet =
        Deadline.after(4, () -> 0).orWhen(() -> events.stream().anyMatch(isFineNet));

    help(SearchFocus.BOTH, 4, untilFineNet);

    List<QueryType> summaries =
        events.stream()
            .filter(query ->
                query.returnsSummary() && (query.type() != QueryType.NET || isFineNet.test(query)))
            .map(PartitionQuery::type)
            .toList();
    List<QueryType> order = List.of(QueryType.HULLS, QueryType.OCCUPANCY, QueryType.NET);
    assertThat(summaries).containsAll(order);
    assertThat(summaries.stream().map(order::indexOf).toList()).isSorted();
  }

  @Test
  void aHelperForTheSitesNeedsNoBitmapAndCountsNoDrops() {
    help(SearchFocus.SITES, 1, Deadline.after(0.3, new WorkClock()));

    assertThat(types()).contains(QueryType.HULLS).doesNotContain(QueryType.OCCUPANCY);
    assertThat(events).noneMatch(query -> query instanceof AuditQuery it && it.audit().counts());
  }

  @Test
  void slowAuditsLeaveTheLastStageItsTimeAndItsEstimateIsClose() {
    var clock = new WorkClock();
    onAudit = () -> clock.advance(400_000_000);

    SearchDraft last = help(SearchFocus.SITES, 1, Deadline.after(4, clock));

    assertThat(events)
        .noneMatch(query -> query instanceof AuditQuery it && it.sites().equals(last.sites()));
    Deadline never = Deadline.after(1, () -> 0);
    double radius = new Cut(SOLID, SOLID.pin(never), never, 1).tally(last.sites()).radius();
    assertThat(last.radius()).isCloseTo(radius, withinPercentage(0.6));
  }

  @Test
  void aHelperForTheBoundNeedsNoHullsAndAsksForTheRim() {
    help(SearchFocus.BOUND, 1, Deadline.after(1, new WorkClock()));

    assertThat(types())
        .contains(QueryType.OCCUPANCY, QueryType.OUTERMOST_DROPS)
        .doesNotContain(QueryType.HULLS);
  }

  @Test
  void olderNodesAreNotAskedForARimOnTheSphere() {
    level--;

    help(SearchFocus.BOUND, 1, Deadline.after(1, new WorkClock()));

    assertThat(types()).contains(QueryType.OCCUPANCY).doesNotContain(QueryType.OUTERMOST_DROPS);
  }

  private List<QueryType> types() {
    return events.stream().map(PartitionQuery::type).toList();
  }

  private SearchDraft help(SearchFocus focus, int threads, Deadline deadline) {
    var drafts = new CopyOnWriteArrayList<SearchDraft>();
    var handover =
        new DraftHandover() {
          @Override
          public Optional<SearchDraft> inherited() {
            return Optional.empty();
          }

          @Override
          public void offer(SearchDraft draft) {
            drafts.add(draft);
          }
        };
    var task = new SearchTask(Question.of(K, 10).withThreads(threads), 0, drops.pin(deadline));
    var _ =
        new Planner(drops, PlanPublisher.ALONE, new NetCache(), 1 << 30, InstantSource.system(), 1)
            .help(task, focus, deadline, null, handover, _ -> {});
    return drafts.getLast();
  }
}
