package depot.cluster.jobs;

import static org.assertj.core.api.Assertions.assertThat;

import depot.cluster.archive.PlanListing;
import depot.cluster.partition.PurgePoint;
import depot.cut.Cut;
import depot.cut.NetFetcher;
import depot.geometry.Drops;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.geometry.Weights;
import depot.index.Segment;
import depot.plan.Coverage;
import depot.plan.DateWindow;
import depot.plan.Plan;
import depot.plan.Question;
import depot.plan.Scope;
import depot.plan.ShardId;
import depot.plan.Siting;
import depot.planner.SearchDraft;
import depot.query.CoveredResult;
import depot.query.DropSource;
import depot.query.LocalDropSource;
import depot.query.PartitionQuery;
import depot.query.PartitionSnapshot;
import depot.query.QueryType;
import depot.search.Deadline;
import depot.search.schedule.WorkClock;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SortedSet;
import java.util.SplittableRandom;
import java.util.concurrent.ForkJoinPool;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/// A background planner on counted work, with one partition in memory.
class BackgroundPlannerTest {
  private static final Space PLANE = Space.EUCLIDEAN_2;
  private static final int DROPS = 4_000;
  private static final Question NIGHTLY = Question.of(6, 1).withName("nightly");

  private final WorkClock clock = new WorkClock();
  private final PlannerMemory memory = new PlannerMemory();
  private final OnePartition cluster = new OnePartition();
  private final BackgroundPlanner planner =
      new BackgroundPlanner(
          cluster, memory, new BackgroundPlanner.Sizes(DROPS, 0.01, 1, 64 << 20), clock);

  @BeforeEach
  void schedule() {
    planner.expect(() -> NIGHTLY);
  }

  @Test
  void aSmallClusterIsOnlySurveyedNowAndThen() throws Exception {
    cluster.save(DROPS - 1);

    assertThat(piecesOfWorkIn(100)).isZero();
    assertThat(cluster.surveys).isEqualTo(10);
  }

  @Test
  void itPreparesAndThenRestsUntilEnoughHasChanged() throws Exception {
    settle();
    assertThat(cachedCells()).isPositive();
    assertThat(piecesOfWorkIn(600)).isZero();

    cluster.save(1);
    assertThat(piecesOfWorkIn(600)).isZero();
    assertThat(piecesOfWorkIn(3_600)).isPositive();
    assertThat(piecesOfWorkIn(10_000)).isZero();

    cluster.save(10);
    assertThat(piecesOfWorkIn(60)).isPositive();
    assertThat(prepared().orElseThrow().cut().drops()).isEqualTo(DROPS + 11);
  }

  @Test
  void aLargeClusterIsMadeReadyForCoversAndCapacitiesOnce() throws Exception {
    cluster.saveRepeated(DROPS, 30_000);

    assertThat(piecesOfWorkIn(60)).isPositive();

    assertThat(memory.summaries().fineCells().arePrepared()).isTrue();
    assertThat(memory.summaries().finalSeconds("capacity")).isPresent();
    assertThat(piecesOfWorkIn(600)).isZero();
  }

  @Test
  void itWaitsForTheEndOfABackfill() throws Exception {
    for (int second = 0; second < 40; second++) {
      cluster.save(DROPS / 10);
      assertThat(piecesOfWorkIn(1)).isZero();
    }

    assertThat(piecesOfWorkIn(2)).isPositive();
  }

  @Test
  void duringABackfillItAnnouncesTheSealedShardsBitmapOnceAndRemembersNothing() throws Exception {
    cluster.save(DROPS);
    for (int second = 0; second < 40; second++) {
      cluster.dropsOfChild += DROPS;
      var _ = piecesOfWorkIn(1);
    }

    assertThat(cluster.askedDuringBackfill).containsOnlyOnce(QueryType.OCCUPANCY);
    assertThat(cachedCells()).isZero();
  }

  @Test
  void itBeginsNothingWhileAnyPlannerHasAQuestion() throws Exception {
    cluster.save(DROPS);
    cluster.questionOpen = true;
    assertThat(piecesOfWorkIn(60)).isZero();
    assertThat(cluster.surveys).isLessThanOrEqualTo(5);

    cluster.questionOpen = false;
    assertThat(piecesOfWorkIn(2)).isPositive();
  }

  @Test
  void itBeginsNothingAndSeldomSurveysDuringAnotherPlannersTurn() throws Exception {
    cluster.save(DROPS);
    cluster.anotherWorks = true;
    assertThat(piecesOfWorkIn(60)).isZero();
    assertThat(cluster.surveys).isLessThanOrEqualTo(5);

    cluster.anotherWorks = false;
    assertThat(piecesOfWorkIn(2)).isPositive();
  }

  @Test
  void afterTwoRehearsalsItLetsColdPlannersGoFirst() throws Exception {
    cluster.save(DROPS);
    cluster.anotherWaits = true;
    assertThat(piecesOfWorkIn(60)).isEqualTo(2);

    cluster.anotherWaits = false;
    assertThat(piecesOfWorkIn(2)).isPositive();
  }

  @Test
  void workThatFailsIsNotTriedAgainAtOnceAndRestsLongerEachTime() throws Exception {
    cluster.save(DROPS);
    cluster.answersNoQuery = true;

    int pieces = piecesOfWorkIn(8);

    assertThat(cluster.queries).isEqualTo(pieces);
    assertThat(cluster.rests).startsWith(0.01, 0.02, 0.04, 0.08, 0.16, 0.16);
    cluster.answersNoQuery = false;
    assertThat(piecesOfWorkIn(60)).isPositive();
    assertThat(prepared()).isPresent();
  }

  @Test
  void aStreamOfWhatIfsElsewhereDoesNotKeepItCold() throws Exception {
    cluster.save(DROPS);
    cluster.questionOpen = true;

    assertThat(piecesOfWorkIn(200)).isPositive();
    assertThat(prepared()).isPresent();
  }

  @Test
  void aQuestionEndsTheWorkThatIsUnderWay() throws Exception {
    cluster.save(DROPS);
    cluster.asksOnceWorkBegins = true;

    assertThat(piecesOfWorkIn(60)).isOne();
    assertThat(cachedCells()).isZero();
  }

  @Test
  void onlyTheSameQuestionStartsFromTheSearch() throws Exception {
    settle();

    assertThat(memory.preparedFor(Question.of(6, 60).withThreads(3), null)).isPresent();
    assertThat(
            List.of(
                NIGHTLY.withFresh(true),
                Question.of(7, 1),
                Question.sites(List.of(5, 6)),
                NIGHTLY.withFrom(Points.of(PLANE, 0, 0)),
                NIGHTLY.withFixed(Points.of(PLANE, 0, 0)),
                NIGHTLY.withSiting(Siting.AT_DROPS),
                NIGHTLY.withShorterTrips(0.05),
                NIGHTLY.withScope(
                    Scope.EVERYTHING.withWindow(
                        new DateWindow(
                            LocalDate.EPOCH, null, null, List.of(), DateWindow.Undated.UNSTATED))),
                NIGHTLY.withScope(new Scope(List.of(0), List.of(), List.of()))))
        .allMatch(other -> memory.preparedFor(other, null).isEmpty());
  }

  @Test
  void aFreshScheduleGetsSummariesAndNoSearch() throws Exception {
    planner.expect(() -> NIGHTLY.withFresh(true));
    settle();

    assertThat(cachedCells()).isPositive();
    assertThat(prepared()).isEmpty();
  }

  @Test
  void theSitesServeOnlyThePublishedPlanThatTheyStartedFrom() throws Exception {
    settle();
    Plan published =
        Plan.builder(NIGHTLY, Points.of(PLANE, 0, 0), 2).build().published(3, Instant.EPOCH);

    SearchDraft draft = memory.preparedFor(NIGHTLY, published).orElseThrow();

    assertThat(draft.sites().size()).isZero();
    assertThat(draft.certificate().lowerBound()).isPositive();
  }

  @Test
  void aRemovalIsFollowedAtOnce() throws Exception {
    settle();
    cluster.removeOne();

    assertThat(piecesOfWorkIn(15)).isPositive();
    assertThat(prepared().orElseThrow().cut().drops()).isEqualTo(DROPS);
  }

  @Test
  void aPurgeForgetsWhatIsOlderThanItsRemovalAndThatIsPreparedAgain() throws Exception {
    settle();
    cluster.removeOne();

    memory.purge(List.of(new PurgePoint(0, cluster.version, 0)));

    assertThat(prepared()).isEmpty();
    assertThat(new NetFetcher(cluster.first, memory.summaries(), 1).cachedCells()).isZero();
    assertThat(piecesOfWorkIn(60)).isPositive();
    assertThat(prepared()).isPresent();
  }

  @Test
  void summariesOfLostBatchesAreForgottenThoughTheirVersionIsMadeAgain() throws Exception {
    settle();
    memory.forgetLostDrops(cluster::cut);
    assertThat(cachedCells()).isPositive();
    cluster.digest++;

    memory.forgetLostDrops(cluster::cut);

    assertThat(new NetFetcher(cluster.first, memory.summaries(), 1).cachedCells()).isZero();
  }

  private void settle() throws InterruptedException {
    cluster.save(DROPS);
    cluster.first = cluster.cut();
    assertThat(piecesOfWorkIn(60)).isPositive();
  }

  private Optional<SearchDraft> prepared() {
    return memory.preparedFor(NIGHTLY, null);
  }

  private int cachedCells() {
    return new NetFetcher(cluster.cut(), memory.summaries(), 1).cachedCells();
  }

  private int piecesOfWorkIn(int seconds) throws InterruptedException {
    int before = cluster.turns;
    for (int second = 0; second < seconds; second++) {
      clock.advance(1_000_000_000);
      planner.step();
    }
    return cluster.turns - before;
  }

  private static final class OnePartition implements BackgroundPlanner.Cluster {
    private final List<PartitionSnapshot.Layer> layers = new ArrayList<>();
    long version;
    long digest;
    private long lastRemoval;
    Cut first = cut();
    int surveys;
    int turns;
    volatile boolean questionOpen;
    boolean asksOnceWorkBegins;
    boolean anotherWorks;
    boolean anotherWaits;
    boolean answersNoQuery;
    int queries;

    /// A further shard, which only surveys see.
    long dropsOfChild;

    final List<QueryType> askedDuringBackfill = new ArrayList<>();
    final List<Double> rests = new ArrayList<>();

    void save(int drops) {
      double[] coordinates = new SplittableRandom(++version).doubles(2L * drops).toArray();
      layers.add(new PartitionSnapshot.Layer(Segment.of(new Points(PLANE, coordinates)), version));
    }

    void saveRepeated(int places, long times) {
      double[] coordinates = new SplittableRandom(++version).doubles(2L * places).toArray();
      var drops = new Drops.Builder(PLANE, places);
      for (int place = 0; place < places; place++) {
        drops.add(coordinates, 2 * place, times, times * Weights.UNIT);
      }
      layers.add(new PartitionSnapshot.Layer(Segment.of(drops.build()), version));
    }

    /// Its drop arrived and went between two surveys, so only the version has changed.
    void removeOne() {
      version += 2;
      lastRemoval = version;
    }

    Cut cut() {
      long history = digest;
      var snapshot = new PartitionSnapshot(0, version, layers, _ -> history, lastRemoval);
      var drops = new LocalDropSource(PLANE, List.of(snapshot), ForkJoinPool.commonPool());
      Deadline never = Deadline.after(1, () -> 0);
      return new Cut(drops, drops.pin(never), never, 1);
    }

    @Override
    public BackgroundPlanner.Survey survey() {
      surveys++;
      var child = new Coverage.Entry(new ShardId(0, 1), 1, dropsOfChild, 0);
      return new BackgroundPlanner.Survey(
          cut().coverage().disjointUnion(dropsOfChild == 0 ? Coverage.NONE : Coverage.of(child)),
          0);
    }

    @Override
    public DropSource drops(int turn) {
      turns++;
      questionOpen = asksOnceWorkBegins;
      return answersNoQuery || dropsOfChild > 0 ? watched(cut().drops()) : cut().drops();
    }

    private DropSource watched(DropSource drops) {
      return new DropSource() {
        @Override
        public Space space() {
          return PLANE;
        }

        @Override
        public SortedSet<Integer> partitions() {
          return drops.partitions();
        }

        @Override
        public Coverage pin(Deadline deadline) {
          return drops.pin(deadline);
        }

        @Override
        public <R> CoveredResult<R> ask(Coverage cut, PartitionQuery<R> query, Deadline deadline) {
          if (!answersNoQuery) {
            askedDuringBackfill.add(query.type());
            return drops.ask(cut, query, deadline);
          }
          queries++;
          return query.emptyCoveredResult();
        }

        @Override
        public long bytesMoved() {
          return 0;
        }
      };
    }

    @Override
    public boolean takeTurn(boolean queues) {
      return !anotherWorks && (queues || !anotherWaits);
    }

    @Override
    public void endTurn(double restSeconds, boolean keepsPlace) {
      rests.add(restSeconds);
    }

    @Override
    public Optional<PlanListing> newestPlan() {
      return Optional.empty();
    }

    @Override
    public Optional<Plan> earlier(Question question) {
      return Optional.empty();
    }

    @Override
    public BackgroundPlanner.Watch watch(boolean overdue) {
      return () -> questionOpen && !overdue;
    }
  }
}
