package depot.cluster.purge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import depot.cluster.FakeNetwork;
import depot.cluster.archive.FakeCatalog;
import depot.cluster.archive.PlanArchive;
import depot.cluster.archive.PlanListing;
import depot.cluster.archive.Requester;
import depot.cluster.archive.SamplePlans;
import depot.cluster.jobs.OpenRequest;
import depot.cluster.jobs.RecentRequests;
import depot.cluster.jobs.UnpublishedJobs;
import depot.cluster.rpc.Timeouts;
import depot.cut.Cut;
import depot.geometry.Points;
import depot.geometry.Polygon;
import depot.geometry.Space;
import depot.index.Segment;
import depot.plan.Plan;
import depot.plan.Question;
import depot.plan.ShardId;
import depot.query.LocalDropSource;
import depot.query.PartitionSnapshot;
import depot.runtime.Timing;
import depot.store.PlaceFilter;
import depot.store.RemovedPlaces;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntConsumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// Two nodes with a real archive. The square around [#HOME] is erased, and has no drop. The one
/// around [#IN_TOWN] has drops again.
class PlanPurgeTest {
  private static final Points HOME = Points.of(Space.EUCLIDEAN_2, 50.5, 50.5);
  private static final Points ELSEWHERE = Points.of(Space.EUCLIDEAN_2, 7, 7);
  private static final Points IN_TOWN = Points.of(Space.EUCLIDEAN_2, 0.5, 0.5);
  private static final Question QUESTION = Question.of(1, 0);

  @TempDir Path directory;
  private final FakeNetwork network = new FakeNetwork(2, 1);
  private final List<PlanArchive> archives = new ArrayList<>();
  private final List<String> steps = new ArrayList<>();
  private PlanArchive archive;
  private PlanPurge purge;
  private volatile OpenRequest[] open = {};
  private volatile List<OpenRequest> ended = List.of();
  private volatile boolean complete = true;
  private final List<Polygon> erasedLater = new ArrayList<>();
  private PlanPurge.Cluster cluster;
  private IntConsumer atPause = _ -> {};
  private int pauses;

  @BeforeEach
  void start() {
    var catalog = new FakeCatalog();
    var watches = new ArrayList<PlannerWatch>();
    for (String node : List.of("n0", "n1")) {
      var peers = network.peersOf(node);
      var topology = network.topologyOf(node);
      archives.add(new PlanArchive(topology, peers, catalog, directory.resolve(node), 1 << 30));
      watches.add(
          new PlannerWatch(
              topology,
              peers,
              archives.getLast(),
              () -> new RecentRequests(List.of(open), ended, complete)));
    }
    archive = archives.getFirst();
    var layer = new PartitionSnapshot.Layer(Segment.of(sample().certificate().rows()), 5);
    var now = new PartitionSnapshot(0, 5, List.of(layer), _ -> 0, 2);
    var removals =
        new PlanPurge.Removals() {
          @Override
          public PlanPurge.Seals seal(ClusterRemovals found) {
            Polygon square = Polygon.rectangle(50, 50, 51, 51);
            Polygon town = Polygon.rectangle(-1, -1, 1, 1);
            found.add(
                ShardId.root(0),
                new RemovedPlaces(PlaceFilter.EMPTY, Map.of(square, 2L, town, 2L)));
            erasedLater.forEach(it ->
                found.add(ShardId.root(0), new RemovedPlaces(PlaceFilter.EMPTY, Map.of(it, 5L))));
            steps.add("seal");
            return new PlanPurge.Seals(List.of(5L), List.of());
          }

          @Override
          public void forget(PlanPurge.Seals seals) {
            steps.add("forget " + seals.roots());
          }
        };
    cluster =
        new PlanPurge.Cluster(
            archive,
            Space.EUCLIDEAN_2,
            timeout -> {
              var drops =
                  new LocalDropSource(Space.EUCLIDEAN_2, List.of(now), ForkJoinPool.commonPool());
              var limit = Timeouts.after(timeout);
              return new Cut(drops, drops.pin(limit), limit, limit.secondsLeft());
            },
            removals,
            watches.getFirst(),
            () -> 9,
            _ -> atPause.accept(++pauses),
            () -> 0);
    purge = new PlanPurge(cluster);
  }

  @AfterEach
  void awaitCopies() {
    await().until(() -> network.underWay.get() == 0);
  }

  @Test
  void aQuestionThatWasOpenIsAwaitedHoweverLongItTakesAndItsPlanExamined() throws Exception {
    long harmless = publish(QUESTION, ELSEWHERE, 0);
    open = new OpenRequest[] {request("slow", 3600)};
    atPause =
        pause -> {
          if (pause == 100) {
            assertThat(purge.activity()).contains("request slow");
            open = new OpenRequest[0];
          } else if (pause == 110) {
            // Five seconds after it ended, as late as the chain would take it.
            publish(QUESTION.withFrom(HOME), ELSEWHERE, 0);
          }
        };

    assertThat(purge.run().bodies()).hasSize(1);

    assertThat(pauses).isGreaterThan(110);
    assertThat(listed()).containsExactly(harmless);
  }

  @Test
  void aRequestThatHasItsPlanOrIsClosedIsAwaitedNoLonger() throws Exception {
    open = new OpenRequest[] {request("answered", 3600), request("cancelled", 3600)};
    atPause =
        pause -> {
          if (pause == 100) {
            publish("answered", QUESTION.withFrom(HOME), HOME, 0);
            assertThatCode(() -> archive.close("cancelled", "")).doesNotThrowAnyException();
            open = new OpenRequest[0];
            ended = List.of(request("cancelled", 3600));
          }
        };

    assertThat(purge.run().bodies()).hasSize(1);

    // One more, to look for heirs.
    assertThat(pauses).isEqualTo(101);
  }

  @Test
  void aRequestThatBeganAndEndedBetweenTwoWatchesIsAwaitedAsAnHeir() throws Exception {
    var ids = new ArrayList<Long>();
    atPause =
        pause -> {
          if (pause == 1) {
            ids.add(publish(QUESTION.withFrom(IN_TOWN), IN_TOWN, 0));
          } else if (pause == 100) {
            ids.add(publish("abandoned", QUESTION, IN_TOWN, ids.getFirst()));
          } else if (!purge.withdrawn().isEmpty()) {
            ended = List.of(request("abandoned", 3600));
          }
        };

    purge.run();

    assertThat(purge.withdrawn()).hasSize(2).isEqualTo(ids);
  }

  @Test
  void slowCallsCountTowardsTheWaitForRequests() throws Exception {
    var nanos = new AtomicLong();
    PlanPurge.Planners slow =
        _ -> {
          nanos.addAndGet(Duration.ofMillis(500).toNanos());
          return new RecentRequests(List.of(), List.of(), true);
        };
    var wait =
        new RequestWait(
            new PlanPurge.Cluster(
                archive,
                cluster.space(),
                cluster.cuts(),
                cluster.removals(),
                slow,
                cluster.catalog(),
                cluster.sleeper(),
                nanos::get));
    wait.credit(UnpublishedJobs.LINGER_TIME.minusSeconds(4));

    wait.await(PlaceFilter.EMPTY, _ -> {});

    assertThat(pauses).as("of half a second each").isEqualTo(5);
  }

  @Test
  void aPlannerThatHasJustRestartedIsAwaited() throws Exception {
    complete = false;
    atPause =
        pause -> {
          if (pause == 100) {
            publish(QUESTION.withFrom(HOME), ELSEWHERE, 0);
            complete = true;
          }
        };

    assertThat(purge.run().bodies()).hasSize(1);
  }

  @Test
  void aPlanThatPassedOnePurgeIsWithdrawnByTheNextAfterALaterErasure() throws Exception {
    long id = publish(QUESTION.withFrom(ELSEWHERE), ELSEWHERE, 0);
    purge.run();
    assertThat(listed()).containsExactly(id);

    erasedLater.add(Polygon.rectangle(6, 6, 8, 8));
    var next = new PlanPurge(cluster);
    next.run();

    assertThat(next.withdrawn()).containsExactly(id);
    assertThat(listed()).isEmpty();
  }

  @Test
  void laterQuestionsDoNotKeepItGoingThoughEachShowsARemovedPlace() throws Exception {
    open = new OpenRequest[] {request("new", 0)};
    atPause =
        pause -> {
          assertThat(pause).isLessThan(100);
          publish(QUESTION.withFrom(HOME), HOME, 0);
        };

    purge.run();

    assertThat(purge.withdrawn()).startsWith(1L);
  }

  /// Each plan starts from the last, and has begun before that one is examined.
  @Test
  void aBusySeriesDoesNotHandARemovedSiteOn() throws Exception {
    long first = publish(QUESTION, HOME, 0);
    var start = new long[] {first};
    atPause =
        pause -> {
          assertThat(pause).isLessThan(100);
          publish(QUESTION, start[0] > 0 ? HOME : ELSEWHERE, start[0]);
          try {
            start[0] =
                archive
                    .earlier(QUESTION)
                    .filter(it -> it.sites().equals(HOME))
                    .map(Plan::id)
                    .orElse(0L);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        };

    purge.run();

    assertThat(start[0]).isZero();
    assertThat(archive.listAll(Timing.CLIENT_COMMIT))
        .isNotEmpty()
        .allSatisfy(listing -> assertThat(archive.read(listing).sites()).isEqualTo(ELSEWHERE));
  }

  /// Its question came after the purge began, but before the plan that it starts from was examined.
  @Test
  void aLaterPlanThatKeptARemovedSiteGoesToo() throws Exception {
    var ids = new ArrayList<Long>();
    atPause =
        pause -> {
          if (pause == 1) {
            ids.add(publish(QUESTION.withFrom(IN_TOWN), IN_TOWN, 0));
          } else if (ids.size() == 1 && !purge.withdrawn().isEmpty()) {
            ids.add(publish(QUESTION, IN_TOWN, ids.getFirst()));
          }
        };

    purge.run();

    assertThat(purge.withdrawn()).hasSize(2).isEqualTo(ids);
  }

  /// So it is after a purge that withdrew the first plan, and whose node then died.
  @Test
  void aSiteThatWasGivenToADeletedPlanGoesWithEveryPlanThatKeptIt() throws Exception {
    Points computed = Points.of(Space.EUCLIDEAN_2, 0.25, 0.25);
    long given = publish(QUESTION.withFrom(IN_TOWN), IN_TOWN, 0);
    long heir = publish(QUESTION, IN_TOWN, given);
    long secondHeir = publish(QUESTION, IN_TOWN, heir);
    long moved = publish(QUESTION, computed, secondHeir);
    long fresh = publish(QUESTION, computed, 0);
    long afterFresh = publish(QUESTION, computed, fresh);
    archive.delete(given);

    purge.run();

    assertThat(listed()).containsExactly(afterFresh, fresh, moved);
  }

  /// Its key has a hash of the fixed depots.
  @Test
  void level4sNoteOnADeletedPlanIsForgottenThoughNoPlanCameSince() throws Exception {
    String key = "\0site ids of 1 Anywhere[] 7840";
    archive.close(key, "1 2");

    purge.run();

    assertThat(archive.trace(key, null).note()).isNull();
  }

  @Test
  void onlyTheNotesOfRunningRequestsKeepTheirQuestionsAndNoneANamedDrop() throws Exception {
    String note = "{\"question\":{\"json\":\"%s\",\"seconds\":1.0}}";
    archive.trace("orphan", note.formatted("eyJrIjoxfQ=="));
    archive.trace("running", note.formatted("eyJrIjoyfQ=="));
    archive.close("refused", "5 m: the drop at [61.218056, -149.9] is 2702095 m from the nearest");
    open = new OpenRequest[] {request("running", 0)};

    purge.run();

    assertThat(archive.trace("orphan", null).note()).isEqualTo(note.formatted(""));
    assertThat(archive.trace("running", null).note()).isEqualTo(note.formatted("eyJrIjoyfQ=="));
    assertThat(archive.trace("refused", null).note())
        .contains("5 m")
        .doesNotContain("61.2", "2702");
  }

  /// Or it could begin again just after the wait, and its plan would not be examined.
  @Test
  void aRequestWithoutAPlannerLosesItsQuestionBeforeTheWait() throws Exception {
    String note = "{\"question\":{\"json\":\"%s\",\"seconds\":600.0}}";
    archive.trace("orphan", note.formatted("eyJrIjoxfQ=="));
    var seen = new ArrayList<String>();
    atPause = _ -> seen.add(archive.tryTrace("orphan", Timing.CLIENT_COMMIT).orElseThrow().note());

    purge.run();

    assertThat(seen).containsOnly(note.formatted(""));
  }

  @Test
  void nothingIsForgottenWhileAPlanCannotBeReadAndTheNextRunSealsNothingMore() throws Exception {
    publish(QUESTION, HOME, 0);
    network.dead.addAll(List.of("n0", "n1"));
    assertThatThrownBy(purge::run).isInstanceOf(IOException.class);
    assertThat(steps).containsExactly("seal");

    network.dead.clear();
    purge.run();

    assertThat(listed()).isEmpty();
    assertThat(steps).containsExactly("seal", "forget [5]");
  }

  private List<Long> listed() throws IOException {
    return archive.listAll(Timing.CLIENT_COMMIT).stream().map(PlanListing::id).toList();
  }

  private static OpenRequest request(String id, double secondsElapsed) {
    return new OpenRequest(id, "n0", Requester.USER, null, 1, 7200, secondsElapsed, 1);
  }

  private static Plan sample() {
    return SamplePlans.at(null, 3);
  }

  /// @param earlier the id of the plan that it started from, or 0
  private long publish(Question question, Points site, long earlier) {
    return publish(UUID.randomUUID().toString(), question, site, earlier);
  }

  private long publish(String request, Question question, Points site, long earlier) {
    var statistics =
        new Plan.SiteStatistics(
            sample().certificate().rows().at(0), 0, new long[] {5}, new double[] {3});
    Plan plan =
        sample().toBuilder()
            .question(question)
            .sites(site)
            .statistics(statistics)
            .movement(earlier == 0 ? null : new Plan.Movement(earlier, 0, 0, 0))
            .build();
    var publisher = archive.publisherFor(request, Requester.USER);
    Instant now = SamplePlans.issuedBy(publisher, plan).issuedAt();
    return publisher.publish(plan.toBuilder().issuedAt(now).build()).orElseThrow().id();
  }
}
