package depot.cluster.archive;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.awaitility.Awaitility.await;

import depot.cluster.FakeNetwork;
import depot.cluster.catalog.FormatLevels;
import depot.cluster.catalog.LeaderTime;
import depot.cluster.catalog.Member;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.index.Segment;
import depot.legacy.Level4Subject;
import depot.plan.Plan;
import depot.plan.Question;
import depot.plan.Scope;
import depot.plan.SiteColumns;
import depot.plan.SiteLabel;
import depot.planner.PlanOutcome;
import depot.planner.Planner;
import depot.planner.SiteIdRequest;
import depot.query.LocalDropSource;
import depot.query.PartitionSnapshot;
import depot.raft.storage.AppliedVersion;
import depot.raft.storage.LogPosition;
import depot.search.Deadline;
import depot.store.VersionDigest;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// Real planners and archives. Each partition has two drops of its own, so a plan for two sites in
/// one partition is exact, and far from any other's.
@Timeout(120)
class SiteIdsTest {
  private static final int PARTITIONS = 34;
  private static final Duration MINUTE = Duration.ofMinutes(1);

  @TempDir Path directory;
  private final FakeNetwork network = new FakeNetwork(5, 2);
  private final List<PlanArchive> archives = new ArrayList<>();
  private final Queue<String> commands = new ConcurrentLinkedQueue<>();
  private final List<PartitionSnapshot> partitions = new ArrayList<>();
  private volatile FakeCatalog catalog;
  private volatile Consumer<String> afterCommand = _ -> {};

  @BeforeEach
  void start() {
    IntStream.range(0, PARTITIONS).forEach(p -> partitions.add(partition(p, 1, 0)));
    found(Duration.ZERO);
  }

  /// A new cluster with the same drops.
  private void found(Duration later) {
    catalog = new FakeCatalog();
    catalog.jumpTimeOfDay(later);
    archives.clear();
    for (Member member : network.members()) {
      archives.add(
          new PlanArchive(
              network.topologyOf(member.id()),
              network.peersOf(member.id()),
              catalog.withLog(this::submit),
              directory.resolve(member.id()),
              1 << 30));
    }
  }

  @AfterEach
  void awaitCopies() {
    network.members().forEach(member -> network.dead.add(member.id()));
    await().until(() -> network.underWay.get() == 0);
  }

  @Test
  void plansThatAreMadeAtOnceOnSeveralPlannersShareNoId() throws Exception {
    List<Callable<Plan>> questions =
        IntStream.range(0, 12).<Callable<Plan>>mapToObj(p -> () -> plan(p % 5, only(p))).toList();
    var ids = new ArrayList<Long>();
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Future<Plan> plan : threads.invokeAll(questions)) {
        ids.addAll(ids(plan.get()));
      }
    }

    assertThat(ids).hasSize(24).doesNotHaveDuplicates();
  }

  @Test
  void theChainsReplicasCanBeComparedByAPlanThatIsLongGone() throws IOException {
    VersionDigest own = versionOfADeletedPlan();
    found(Duration.ofDays(1));
    VersionDigest other = versionOfADeletedPlan();

    assertThat(own.version()).isOne().isEqualTo(other.version());
    assertThat(own.digest()).isNotEqualTo(other.digest());
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 3})
  void aCheckpointThatLacksTheDeletedPlansDiffersFromNoReplica(long deleted) throws IOException {
    for (int partition = 0; partition < 3; partition++) {
      plan(0, only(partition));
    }
    archives.getFirst().delete(deleted);
    String whole = catalog.checkpoint();
    String lacking = whole.replaceFirst(",\"publications\":\\{[^}]*}", "");
    assertThat(lacking).isNotEqualTo(whole);

    assertThat(versionIn(whole, deleted).isExcludedBy(versionIn(lacking, deleted))).isFalse();
    assertThat(versionIn(lacking, deleted).isExcludedBy(versionIn(whole, deleted))).isFalse();
    assertThat(versionIn(lacking, 2)).isEqualTo(versionIn(whole, 2));
  }

  /// As of the checkpoint that follows this one.
  private static AppliedVersion versionIn(String checkpoint, long limit) {
    var chain = new PlanChain();
    chain.restore(checkpoint.getBytes(UTF_8));
    chain.restore(chain.save());
    return new AppliedVersion(LogPosition.GENESIS, chain.versions().orElseThrow().upTo(limit));
  }

  private VersionDigest versionOfADeletedPlan() throws IOException {
    plan(0, only(0));
    plan(0, only(1));
    archives.getFirst().delete(1);
    var restored = new PlanChain();
    restored.restore(catalog.checkpoint().getBytes(StandardCharsets.UTF_8));
    return restored.versions().orElseThrow().upTo(1);
  }

  @Test
  void everyKindOfQuestionTakesNewIds() throws IOException {
    Points places = Points.of(Space.EUCLIDEAN_2, 0, 0, 0, 1);
    var ids = new ArrayList<Long>();
    for (Question question :
        List.of(
            only(0),
            only(0).withFresh(true),
            only(0).withFrom(places),
            only(0).withCandidates(places),
            Question.score(places),
            Question.fewestSites(1e6).withSeconds(0))) {
      ids.addAll(ids(plan(question)));
    }

    assertThat(ids).hasSize(11).doesNotHaveDuplicates();
  }

  @Test
  void aPlanThatCouldNotBeReadWhenItWasDeletedLendsItsIdsToNone() throws IOException {
    Plan first = plan(only(0));
    List<String> holders = archives.getFirst().before(9, null, 1).first().orElseThrow().holders();
    int other =
        IntStream.range(0, archives.size())
            .filter(node -> !holders.contains(network.members().get(node).id()))
            .findFirst()
            .orElseThrow();
    network.dead.addAll(holders);
    archives.get(other).delete(first.id());
    network.dead.clear();
    partitions.set(0, partition(0, 2, 500));

    assertThat(ids(plan(other, only(0)))).doesNotContainAnyElementsOf(ids(first));
  }

  @Test
  void aDeletedPlansSeriesLeavesNoNameInTheCatalog() throws IOException {
    Plan plan = plan(only(0));
    String name = archives.getFirst().before(9, null, 1).first().orElseThrow().header().subject();
    assertThat(name).matches("series [0-9a-f]{32}");
    archives.getFirst().delete(plan.id());

    assertThat(catalog.checkpoint()).doesNotContain(name, Level4Subject.of(plan.question()));
  }

  @ParameterizedTest
  @ValueSource(longs = {40, 5_000_000_001L})
  void theIdsThatAUserGaveGoToNoOtherSite(long id) throws IOException {
    assertThat(ids(plan(scoreWithId(Long.toString(id))))).containsExactly(id);

    assertThat(ids(plan(only(1)))).allMatch(it -> it > id);
  }

  /// Whoever asks next gets a `sites.csv` that is written as if every text were their own.
  @Test
  void aCodeThatIsAFormulaIsNotHandedOnToAnotherQuestion() throws IOException {
    var codes = new SiteColumns(Map.of("code", List.of("=1+1", "DEP-7")));
    Question given =
        only(0)
            .withFrom(Points.of(Space.EUCLIDEAN_2, 0, 0, 0, 1))
            .withColumns(new SiteColumns.Given(SiteColumns.NONE, SiteColumns.NONE, codes));

    assertThat(plan(given).labels()).map(SiteLabel::code).containsOnly("=1+1", "DEP-7");
    assertThat(plan(only(0)).labels()).map(SiteLabel::code).containsOnly("", "DEP-7");
  }

  @Test
  void butAHugeOneDoesNotUseTheCounterUp() throws IOException {
    assertThat(ids(plan(scoreWithId("999999999999999")))).containsExactly(999_999_999_999_999L);

    assertThat(ids(plan(only(1)))).allMatch(it -> it < 100);
  }

  /// Just after a restore the counter stands at its ceiling, and the user's id is above that.
  @Test
  void norIsOneAboveTheCeilingGivenToAnotherSiteOfItsPlan() throws IOException {
    new PlanChainClient(catalog).skipIdsOfLostClusters(0);
    long last = ids(plan(only(0))).getLast();
    for (long ahead = 1; ahead < 12; ahead++) {
      long id = last + ahead;
      Question fixed = scoreWithId(Long.toString(id));
      Plan plan =
          plan(only(1).withFresh(true).withFixed(fixed.fixed()).withColumns(fixed.columns()));
      assertThat(ids(plan).subList(1, 3)).allMatch(it -> it > id);
      last = ids(plan).getLast();
    }
  }

  @Test
  void theIdsAreTakenWhileTheCutIsAudited() throws IOException {
    plan(only(0));
    commands.clear();
    ArchivePublisher publisher = archives.getFirst().publisherFor("a", Requester.USER);
    var request = new SiteIdRequest(2, new long[0]);
    var _ = publisher.beginCut(InstantSource.system(), minute());
    publisher.expectSiteIds(request);
    await().until(() -> commands.size() == 1);

    assertThat(publisher.takeSiteIds(request, minute())).isPresent();
    assertThat(commands).hasSize(1);
    commands.clear();
    plan(only(1).withFresh(true));
    assertThat(commands).filteredOn(it -> it.contains("take-site-ids")).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void questionsWithOneOldHashKeepTheirOwnSeries(boolean begunAtLevel4) throws IOException {
    Question question = only(1, 2).withName("nightly");
    Question other = only(0, 33).withName("nightly");
    assertThat(Level4Subject.of(question)).isEqualTo(Level4Subject.of(other));

    Plan first = begunAtLevel4 ? planOfLevel4(question) : plan(question);
    Plan second = begunAtLevel4 ? planOfLevel4(other) : plan(other);

    for (int night = 0; night < 2; night++) {
      first = planAfter(first, question.withMaxMoved(0));
      second = planAfter(second, other.withMaxMoved(0));
    }
  }

  private Plan planAfter(Plan earlier, Question question) throws IOException {
    Plan next = plan(question);
    assertThat(next.movement()).extracting(Plan.Movement::fromPlan).isEqualTo(earlier.id());
    assertThat(ids(next)).containsExactlyInAnyOrderElementsOf(ids(earlier));
    return next;
  }

  @Test
  void afterAnUpgradeNoIdOfAnOlderPlanIsGivenAgain() throws IOException {

    Plan old = planOfLevel4(only(0));
    archives.getFirst().delete(old.id());
    archives.getFirst().close("\0site ids of 2 Anywhere[] 7840", "1 2");
    assertThat(commands).noneMatch(it -> it.contains("series"));

    assertThat(ids(plan(only(0)))).allMatch(id -> id >= 1 << 30);
    assertThat(catalog.checkpoint()).doesNotContain("site ids of");
  }

  @Test
  void norAreThoseThatAnOlderSeriesCountedOnFromAUsersId() throws IOException {
    Question given = scoreWithId("5000000001");
    Question question = only(1).withFixed(given.fixed()).withColumns(given.columns());

    Plan old = planOfLevel4(question);
    archives.getFirst().delete(old.id());

    assertThat(ids(plan(question)).subList(1, 3))
        .as("with room for a million sites that the series may have had since")
        .allMatch(id -> id > old.nextSiteId() + 1_000_000);
  }

  @Test
  void aPlanWithIdsOfLevel4IsRefusedOnceTheCounterHasBegun() throws IOException {
    plan(only(0));

    assertThat(publishAsLevel4(planInMemory(only(0)))).isEmpty();
  }

  @Test
  void eachRestoreGoesOnAboveThePlansOfTheClusterBeforeAndFarFromItsSites() throws IOException {
    Plan last = plan(only(0));
    for (int restores = 1; restores <= 3; restores++) {
      found(Duration.ofSeconds(restores));
      new PlanChainClient(catalog).skipIdsOfLostClusters(0);
      Plan before = last;
      last = plan(only(0));

      assertThat(last.id()).isGreaterThan(before.id());
      assertThat(ids(last))
          .allMatch(
              id -> id >= 1e14 && id < 1e15 && Math.abs(id - before.nextSiteId()) > 1_000_000);
    }
  }

  /// A clock that was never set reads the same at each of them.
  @Test
  void restoresUnderClocksThatAreBehindRepeatNoId() throws IOException {
    var planIds = new ArrayList<Long>();
    var siteIds = new ArrayList<Long>();
    for (int days : List.of(1, 0, -20_000, -20_000, 200_000, 200_000)) {
      found(Duration.ofDays(days));
      new PlanChainClient(catalog).skipIdsOfLostClusters(0);
      Plan plan = plan(only(0));
      planIds.add(plan.id());
      siteIds.addAll(ids(plan));
    }

    assertThat(planIds).doesNotHaveDuplicates().allMatch(id -> id < 1L << 53);
    assertThat(siteIds).doesNotHaveDuplicates().allMatch(id -> id < 1e15);
  }

  @Test
  void aRepeatedRestoreMovesNoIdAlsoAfterACheckpoint() throws IOException {
    new PlanChainClient(catalog).skipIdsOfLostClusters(0);
    var chain = new PlanChain();
    chain.restore(catalog.checkpoint().getBytes(UTF_8));
    byte[] before = chain.save();

    chain.apply(
        new PlanChainCommand.ResumeIds(new IdCeilings(1L << 52, 7), "key"), LeaderTime.NONE);

    assertThat(chain.save()).isEqualTo(before);
  }

  @Test
  void aPlanNamesItsClusterFromLevel7() throws IOException {
    network.setFormatLevel(FormatLevels.RELEASE_0_3);
    assertThat(plan(only(0)).cluster()).isNull();

    network.setFormatLevel(FormatLevels.RELEASE_0_4);
    assertThat(plan(only(0)).cluster()).isEqualTo(network.identity());
    PlanListing listed = archives.getLast().before(9, null, 1).first().orElseThrow();
    assertThat(archives.getLast().read(listed).cluster()).isEqualTo(network.identity());
  }

  @Test
  void aSecondRestoreFromAStoreRepeatsNoIdWhateverTheClockSays() throws IOException {
    var ids = new ArchiveBackup.Ids(0, 0, Map.of(), Optional.empty());
    long restored = 0;
    long planId = 0;
    var siteIds = new ArrayList<Long>();
    for (int days : List.of(1_000, 0, -1_000, -1_000)) {
      found(Duration.ofDays(days));
      archives.getFirst().backup().restore(ids, restored);
      restored = archives.getFirst().backup().newestId();

      Plan next = plan(only(0));
      assertThat(next.id()).isGreaterThan(planId);
      assertThat(ids(next)).noneMatch(siteIds::contains);
      planId = next.id();
      siteIds.addAll(ids(next));
    }
  }

  @Test
  void idsThatWereTakenJustBeforeARestoreAreNotUsed() throws IOException {
    var restored = new AtomicBoolean();
    afterCommand =
        command -> {
          if (command.contains("take-site-ids") && !restored.getAndSet(true)) {
            assertThatCode(() -> new PlanChainClient(catalog).skipIdsOfLostClusters(0))
                .doesNotThrowAnyException();
          }
        };

    assertThat(ids(plan(only(0).withFresh(true)))).allMatch(id -> id > 1e12);
  }

  private Optional<byte[]> submit(String table, byte[] command, Duration timeout) {
    Optional<byte[]> reply = catalog.submit(table, command, timeout);
    commands.add(new String(command, UTF_8));
    afterCommand.accept(new String(command, UTF_8));
    return reply;
  }

  private static Question only(Integer... partitions) {
    return Question.of(2, 0).withScope(new Scope(Arrays.asList(partitions), List.of(), List.of()));
  }

  private static Question scoreWithId(String id) {
    var ids = new SiteColumns(Map.of("id", List.of(id)));
    return Question.score(Points.of(Space.EUCLIDEAN_2, -9_000, 0))
        .withColumns(new SiteColumns.Given(ids, SiteColumns.NONE, SiteColumns.NONE));
  }

  private Plan plan(Question question) throws IOException {
    return plan(0, question);
  }

  private Plan plan(int node, Question question) throws IOException {
    PlanArchive archive = archives.get(node);
    Plan earlier =
        question.startsWarm() ? archive.earlierPlans().find(question, MINUTE).orElse(null) : null;
    var drops = new LocalDropSource(Space.EUCLIDEAN_2, partitions, ForkJoinPool.commonPool());
    ArchivePublisher publisher = archive.publisherFor(UUID.randomUUID().toString(), Requester.USER);
    // At a tenth of the speed, a slow machine refuses nothing.
    Deadline deadline = Deadline.after(0, () -> System.nanoTime() / 10);
    PlanOutcome outcome =
        new Planner(drops, publisher, InstantSource.system(), 0)
            .answer(question.withThreads(1), deadline, earlier, _ -> {});
    assertThat(outcome).isInstanceOf(PlanOutcome.Issued.class);
    publisher.awaitLateCopies();
    return ((PlanOutcome.Issued) outcome).plan();
  }

  private Plan planOfLevel4(Question question) throws IOException {
    return publishAsLevel4(planInMemory(question)).orElseThrow();
  }

  /// Its sites have the ids that level 4 gave to the first plan of a series.
  private Plan planInMemory(Question question) {
    var drops = new LocalDropSource(Space.EUCLIDEAN_2, partitions, ForkJoinPool.commonPool());
    PlanOutcome outcome =
        new Planner(drops, Optional::of, InstantSource.system(), 0)
            .answer(question.withThreads(1), Deadline.after(0, () -> 0), null, _ -> {});
    return ((PlanOutcome.Issued) outcome).plan();
  }

  private Optional<Plan> publishAsLevel4(Plan plan) throws IOException {
    PlanBody body = PlanBody.of(plan);
    List<String> holders = network.members().stream().limit(2).map(Member::id).toList();
    for (String holder : holders) {
      new PlanBodyStore(directory.resolve(holder)).put(body);
    }
    var chain = new PlanChainClient(catalog.withLog(this::submit));
    PlanChainReply now = chain.submit(new PlanChainCommand.ReadClock(), MINUTE);
    String request = UUID.randomUUID().toString();
    var publish =
        new PlanChainCommand.Publish(
            PlanHeader.of(request, Level4Subject.of(plan.question()), plan, body),
            Requester.USER,
            new PublicationTicket(request, holders.getFirst(), now.time(), MINUTE.toNanos()),
            ArchivePublisher.versionsOf(plan.coverage()),
            holders,
            now.newestId(),
            1 << 30,
            0);
    return chain
        .submit(publish, MINUTE)
        .first()
        .map(it -> plan.published(it.id(), it.publishedAt()));
  }

  private static Deadline minute() {
    return Deadline.after(60, System::nanoTime);
  }

  private static List<Long> ids(Plan plan) {
    return plan.labels().stream().map(SiteLabel::id).toList();
  }

  private static PartitionSnapshot partition(int partition, long version, double y) {
    Points drops = Points.of(Space.EUCLIDEAN_2, 100 * partition, y, 100 * partition, y + 1);
    return PartitionSnapshot.of(partition, version, List.of(Segment.of(drops)));
  }
}
