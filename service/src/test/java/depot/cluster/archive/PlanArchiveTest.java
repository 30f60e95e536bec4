package depot.cluster.archive;

import static depot.cluster.archive.SamplePlans.MISSING;
import static depot.cluster.archive.SamplePlans.at;
import static depot.cluster.archive.SamplePlans.issuedBy;
import static depot.cluster.archive.SamplePlans.leavingOutADrop;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import depot.cluster.FakeNetwork;
import depot.cluster.catalog.Member;
import depot.formats.PlanSize;
import depot.plan.Coverage;
import depot.plan.OpenLoad;
import depot.plan.Plan;
import depot.plan.Question;
import depot.planner.PlanPublisher;
import depot.runtime.Timing;
import depot.search.Deadline;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PlanArchiveTest {
  private static final long LIMIT_BYTES = 3L * PlanBody.of(at(null, 1, 1)).bytes().length + 60;

  @TempDir Path directory;
  private final FakeNetwork network = new FakeNetwork(5, 2);
  private final FakeCatalog catalog = new FakeCatalog();
  private final Queue<byte[]> submitted = new ConcurrentLinkedQueue<>();
  private final List<PlanArchive> archives = new ArrayList<>();
  private volatile Duration timePerCommand = Duration.ZERO;

  @BeforeEach
  void start() throws IOException {
    for (Member member : network.members()) {
      var topology = network.topologyOf(member.id());
      var peers = network.peersOf(member.id());

      Path store = directory.resolve(member.id());
      archives.add(
          new PlanArchive(topology, peers, catalog.withLog(this::submit), store, LIMIT_BYTES));
      // As on a cluster, a node has the key of series before it publishes.
      var _ = archives.getLast().earlier(Question.sites(1));
    }
    submitted.clear();
  }

  /// The third copy of a body is made in the background, and would race the directory's removal.
  @AfterEach
  void awaitCopies() {
    network.members().forEach(member -> network.dead.add(member.id()));
    await().until(() -> network.underWay.get() == 0);
  }

  @Test
  void anyNodeReadsBackExactlyWhatWasPublished() throws IOException {
    Plan plan = publish(at("nightly", 3, 4)).orElseThrow();
    PlanListing listing = archives.get(4).latest("nightly").first().orElseThrow();

    assertThat(archives.get(4).read(listing)).usingRecursiveComparison().isEqualTo(plan);
    assertThat(archives.get(4).readWithoutRows(listing, Timing.CLIENT_READ).lowerBound())
        .isEqualTo(2);
    assertThat(archives.get(1).earlier(plan.question()).map(Plan::id)).hasValue(1L);
  }

  @Test
  void noVersionFallsBelowThatOfAnyEarlierPlanEvenAPartialOne() throws IOException {
    assertThat(publish(at(null, 3, 4))).isPresent();
    assertThat(publish(at(null, 5, MISSING))).isPresent();

    assertThat(publish(at(null, 4, 9))).isEmpty();
    assertThat(publish(at(null, MISSING, 3))).isEmpty();
    assertThat(archives.get(2).latest(null).first().map(PlanListing::id)).hasValue(1L);
    assertThat(publish(at(null, 5, 4)).map(Plan::id)).hasValue(3L);
  }

  @Test
  void aPlannerThatStallsAfterItsCutBeganIsRefusedUntilItPinsAgain() throws IOException {
    PlanPublisher publisher = publisher(0, "frozen", Requester.USER);
    Plan stale = reservedBy(publisher, at(null, 1, 1));
    catalog.advance(PlanChain.MAX_CUT_AGE);
    assertThat(publisher.publish(stale)).isEmpty();
    assertThat(archives.get(1).latest(null).first()).isEmpty();

    Plan fresh = reservedBy(publisher, at(null, 2, 1));
    assertThatThrownBy(() -> publisher.publish(stale)).isInstanceOf(IllegalStateException.class);
    assertThat(publisher.publish(fresh)).isPresent();
  }

  @Test
  void aPlannerThatFreezesAfterItsPinGetsNoReservation() {
    PlanPublisher publisher = publisher(0, "frozen", Requester.USER);
    Plan stale = issuedBy(publisher, at(null, 1, 1));
    catalog.advance(Duration.ofSeconds(40));

    assertThat(publisher.reserve(stale.coverage(), minute())).isEmpty();
    assertThat(publisher.publish(stale)).isEmpty();
  }

  @Test
  void noPlanIsPublishedOnceItsClientMayHaveBeenRefused() {
    PlanPublisher publisher =
        archives.getFirst().publisherFor("a", Requester.USER, Deadline.after(1, () -> 0));
    Runnable stall = () -> catalog.advance(Duration.ofMillis(1_001));

    assertThat(publish(publisher, at(null, 1, 1), stall)).isEmpty();
    assertThat(publish(publisher, at(null, 1, 1), () -> {})).isPresent();
  }

  @Test
  void aPlanCostsOneCommitAndItsReservationAnother() {
    // So that no third copy can be late.
    network.dead.addAll(List.of("n2", "n3", "n4"));
    PlanPublisher first = publisher(0, "first", Requester.USER);
    assertThat(first.publish(issuedBy(first, at(null, 1, 1)))).isPresent();
    assertThat(submitted).hasSize(1);

    assertThat(publish(at(null, 2, 1))).isPresent();
    assertThat(submitted).hasSize(3);
  }

  @Test
  void theLeadersMonotonicClockAloneMeasuresTheDelay() {
    for (Duration jump : List.of(Duration.ofDays(400), Duration.ofDays(-400))) {
      Runnable delay =
          () -> {
            catalog.advance(Duration.ofMillis(4_900));
            catalog.jumpTimeOfDay(jump);
          };
      Plan plan = publishAfter(delay).orElseThrow();
      assertThat(Duration.between(plan.issuedAt(), plan.publishedAt()).toMillis()).isEqualTo(4_900);
    }
  }

  @Test
  void aTimeFromAnEarlierLeaderIsRefused() {
    assertThat(publishAfter(() -> catalog.changeTerm(1))).isEmpty();
    assertThat(publishAfter(() -> {})).isPresent();
  }

  /// The leader stalls between stamping the plan's entry and appending it, and meanwhile the log
  /// takes a read, which does not find the plan.
  @Test
  void anEntryThatWasStampedInTimeButAppendedLateIsRefused() {
    Duration stall = Duration.ofSeconds(40);
    assertThat(
            publishAfter(() -> {
              catalog.advance(stall);
              archives.get(1).tryTrace("a read", Duration.ZERO);
              catalog.advance(stall.negated());
            }))
        .isEmpty();
    catalog.advance(stall);
    assertThat(
            publishAfter(() -> {
              catalog.changeTerm(1);
              archives.get(1).tryTrace("a read", Duration.ZERO);
              catalog.changeTerm(-1);
            }))
        .isEmpty();
  }

  @Test
  void aPlanThatLeavesDropsOutIsTheLatestOfAllOnlyIfTheScheduleMadeIt() throws IOException {
    publish(at(null, 1, 1));
    publish(Requester.USER, leavingOutADrop(null));
    publish(Requester.ADMINISTRATOR, leavingOutADrop("nightly"));
    assertThat(latest().id()).isEqualTo(1);
    assertThat(archives.get(1).latest("nightly").latestId()).isEqualTo(3);

    publish(Requester.SCHEDULE, leavingOutADrop("nightly"));
    assertThat(latest().id()).isEqualTo(4);
  }

  @Test
  void aDeletedLatestPlanIsNeverReplacedByAnOlderOneNorIsItsIdUsedAgain() throws IOException {
    publish(at("nightly", 1, 1));
    publish(at("nightly", 2, 2));
    archives.get(1).delete(2);

    for (PlanChainReply latest :
        List.of(archives.get(2).latest(null), archives.get(2).latest("nightly"))) {
      assertThat(latest.latestId()).isEqualTo(2);
      assertThat(latest.first()).isEmpty();
    }
    publish(at(null, 2, 2));
    assertThat(latest().id()).isEqualTo(3);
  }

  @Test
  void theChainTakesNoPlanOfAUserUnderANameThatAScheduleHas() throws IOException {
    archives.get(1).reserveName("n1", "nightly", () -> true);
    archives.get(2).reserveName("n2", null, () -> true);
    assertThat(publish(Requester.USER, at("nightly", 1, 1))).isEmpty();
    assertThat(publish(Requester.USER, at("other", 1, 1))).isPresent();
    assertThat(publish(Requester.ADMINISTRATOR, at("nightly", 1, 1))).isPresent();

    archives.get(1).reserveName("n1", null, () -> true);
    assertThat(publish(Requester.USER, at("nightly", 1, 1))).isPresent();
  }

  @Test
  void aRepeatedReservationDoesNotUndoThatOfALaterStart() throws IOException {
    archives.get(1).reserveName("n1", null, () -> true);
    archives.get(1).reserveName("n1", "nightly", () -> true);

    repeatFirst("reserve-name");

    assertThat(publish(Requester.USER, at("nightly", 1, 1))).isEmpty();
  }

  @Test
  void aRepeatedPublicationDoesNotBringADeletedPlanBack() throws IOException {
    long id = publish(at("mistake", 1, 1)).orElseThrow().id();
    // As an earlier release did, which left the request open.
    byte[] delete = "{\"command\":\"delete-plan\",\"id\":%s}".formatted(id).getBytes(UTF_8);
    catalog.submit(PlanChain.NAME, delete, Duration.ZERO);

    repeatFirst("publish");

    assertThat(archives.get(1).before(Long.MAX_VALUE, null, 1).listings()).isEmpty();
  }

  @Test
  void aSecondPlannerDoesNotReplaceAPlanThatWasDeleted() throws IOException {
    archives.get(2).delete(publish(0, "a", at("mistake", 1, 1)).orElseThrow().id());

    assertThat(publish(1, "a", at("mistake", 2, 2))).isEmpty();
  }

  @Test
  void twoPlannersOnOneRequestPublishOnePlan() {
    Plan first = publish(0, "request", at(null, 1, 1)).orElseThrow();
    Plan second = publish(1, "request", at(null, 2, 2)).orElseThrow();

    assertThat(second).usingRecursiveComparison().isEqualTo(first);
  }

  @Test
  void aClosedRequestGetsNoPlanUntilItIsAskedAgain() throws IOException {
    PlanArchive archive = archives.get(4);
    archive.close("a", "refused");
    assertThat(archive.close("a", "refused otherwise").note()).isEqualTo("refused");
    assertThat(publish(0, "a", at(null, 1, 1))).isEmpty();

    archive.reopen("a", "refused");
    assertThat(publish(0, "a", at(null, 1, 1))).isPresent();
    assertThat(archive.close("a", "too late").first()).isPresent();

    archive.close("b", "refused");
    archive.reopen("b", "refused");
    assertThat(archive.trace("b", "started again").note()).isEqualTo("started again");
    assertThat(publish(0, "b", at(null, 1, 1))).isPresent();
  }

  @Test
  void aDelayedNoteDoesNotReopenAWithdrawnRequest() throws IOException {
    archives.get(4).close("a", "withdrawn");

    assertThat(archives.get(3).trace("a", "started").note()).isEqualTo("withdrawn");
    assertThat(publish(0, "a", at(null, 1, 1))).isEmpty();
  }

  @Test
  void newerNotesDoNotDisplaceAWithdrawal() throws IOException {
    archives.get(4).close("a", "withdrawn");
    for (int request = 0; request <= 1_000; request++) {
      archives.get(4).trace("open " + request, "started");
      archives.get(4).close("closed " + request, "refused");
    }

    assertThat(publish(0, "a", at(null, 1, 1))).isEmpty();
    assertThat(archives.get(3).trace("a", null).note()).isEqualTo("withdrawn");
  }

  @Test
  void aWithdrawnRequestGetsNoPlanEvenOnceItIsForgotten() throws IOException {
    var nanos = new AtomicLong();
    PlanPublisher missedIt =
        archives.getFirst().publisherFor("a", Requester.USER, Deadline.after(600, nanos::get));
    archives.get(4).close("a", "withdrawn");
    String large = "x".repeat(RequestNotes.MAX_CLOSED_CHARS);
    archives.get(4).close("large", large);
    archives.get(4).close("small", "refused");
    assertThat(archives.get(3).trace("a", null).note()).isNull();
    Duration later = Duration.ofMinutes(5);
    catalog.advance(later);
    nanos.addAndGet(later.toNanos());

    assertThat(publish(missedIt, at(null, 1, 1), () -> {})).isEmpty();
    assertThat(publish(0, "asked since", at(null, 1, 1))).isPresent();
    catalog.changeTerm(1);
    assertThat(publish(missedIt, at(null, 1, 1), () -> {})).isEmpty();
  }

  @Test
  void aRepeatedReopeningDoesNotUndoALaterWithdrawal() throws IOException {
    PlanArchive archive = archives.get(4);
    archive.close("a", "refused");
    archive.reopen("a", "refused");
    archive.close("a", "withdrawn");

    archive.reopen("a", "refused");

    assertThat(publish(0, "a", at(null, 1, 1))).isEmpty();
  }

  @Test
  void openLoadsDoNotMakeAPlanTooLarge() {
    PlanPublisher publisher = publisher(0, "a", Requester.USER);

    Optional<Long> id =
        publisher.publish(issuedBy(publisher, SamplePlans.withMostOpenLoads(40))).map(Plan::id);

    assertThat(id).as(publisher.lastFailure()).isPresent();
    assertThat(PlanBody.of(SamplePlans.withMostOpenLoads(40)).bytes().length)
        .isLessThan((int) PlanSize.MAX_BYTES / Question.MAX_VALUES_OF_K);
  }

  /// As an earlier release allowed, or unfinished retractions.
  @Test
  void openLoadsBeyondTheirShareDoNotMakeAPlanTooLarge() throws IOException {
    PlanPublisher publisher = publisher(0, "a", Requester.USER);
    Plan plan = SamplePlans.withOpenLoads(40, Integer.MAX_VALUE);

    Optional<Long> id = publisher.publish(issuedBy(publisher, plan)).map(Plan::id);

    assertThat(id).as(publisher.lastFailure()).isPresent();
    Plan read = archives.getLast().read(latest(), Duration.ofMinutes(1));
    assertThat(unsavedRows(read)).hasSize(40).isEqualTo(unsavedRows(plan));
  }

  private static Map<Integer, Long> unsavedRows(Plan plan) {
    return plan.coverage().openLoads().stream()
        .collect(
            Collectors.toMap(OpenLoad::partition, it -> it.rows() - it.savedRows(), Long::sum));
  }

  @Test
  void aPlanIsListedOnlyOnceItIsOnTwoMachines() throws IOException {
    network.dead.addAll(List.of("n1", "n2", "n3", "n4"));
    assertThat(publish(at(null, 1, 1))).isEmpty();
    assertThat(archives.getFirst().latest(null).first()).isEmpty();

    network.dead.removeAll(List.of("n1", "n4"));
    network.paused.add("n1");
    assertThat(publish(at(null, 1, 1))).isPresent();
    assertThat(copies(latest())).containsExactly("n0", "n4");
  }

  @Test
  void unnamedPlansExpireButNamedOnesAndTheLatestStay() throws IOException {
    publish(at("nightly", 1, 1));
    publish(at("nightly", 1, 1));
    publish(at(null, 1, 1));
    for (int partial = 0; partial < 5; partial++) {
      publish(at(null, 1, MISSING));
    }

    assertThat(archives.get(3).before(Long.MAX_VALUE, null, 100).listings())
        .extracting(listing -> listing.id() + (listing.superseded() ? " superseded" : ""))
        .containsExactly("8", "7 superseded", "6 superseded", "3 superseded", "2", "1 superseded");
  }

  @Test
  void expiredBodiesAreSweptAndTooLateAPlanIsRefused() throws IOException {
    PlanPublisher publisher = publisher(1, "overtaken", Requester.USER);
    for (int plan = 0; plan < 50; plan++) {
      publish(at(null, 1, 1));
      archives.getFirst().maintain();
    }

    try (Stream<Path> files = Files.list(directory.resolve("n0"))) {
      assertThat(files.count()).isBetween(3L, 4L + PlanChain.MAX_LAG);
    }
    assertThat(publisher.publish(issuedBy(publisher, at(null, 1, 1)))).isEmpty();
  }

  @Test
  void aDeletedPlansFilesGoAtOnceAndFromAHolderThatWasDownOnceItIsBack() throws IOException {
    publish(at("kept", 1, 1));
    PlanListing kept = latest();
    publish(at("deleted", 2, 2));
    PlanListing deleted = latest();
    await().until(() -> copies(deleted).size() == 3 && copies(kept).size() == 3);
    String down = deleted.holders().getLast();
    network.dead.add(down);

    archives.getFirst().delete(deleted.id());
    await().until(() -> copies(deleted).equals(List.of(down)));

    network.dead.clear();
    PlanArchive back = archives.get(Integer.parseInt(down.substring(1)));
    back.maintain();
    catalog.advance(PlanChain.MAX_CUT_AGE.plusMillis(1));
    back.maintain();
    assertThat(copies(deleted)).isEmpty();
    assertThat(copies(kept)).hasSize(3);
  }

  @Test
  void theHoldersOfADeletedPlanStayReady() throws IOException {
    publish(at("deleted", 1, 1));
    PlanListing plan = latest();
    await().until(() -> copies(plan).size() == 3);
    for (PlanArchive archive : archives) {
      archive.maintain();
    }

    archives.getFirst().delete(plan.id());

    await().until(() -> copies(plan).isEmpty());
    assertThat(archives).allSatisfy(archive -> assertThat(archive.problem()).isEmpty());
  }

  @Test
  void anUnlistedBodyStaysForAsLongAsItMayBePublished() throws IOException {
    String key = new PlanBodyStore(directory.resolve("n0")).put(PlanBody.of(at(null, 1, 1)));
    UnlistedBodies bodies = archives.getFirst().unlistedBodies();

    assertThat(bodies.sweep(bodies.stored())).containsExactly(key);
    catalog.advance(PlanChain.MAX_CUT_AGE.minusSeconds(1));
    assertThat(bodies.sweep(bodies.stored())).containsExactly(key);
    catalog.advance(Duration.ofSeconds(2));
    assertThat(bodies.sweep(bodies.stored())).isEmpty();
    assertThat(bodies.stored()).isEmpty();
  }

  @Test
  void aDamagedCopyIsNeverServedAndALostOneIsReplaced() throws IOException {
    Plan plan = publish(at(null, 1, 1)).orElseThrow();
    await().until(() -> copies(latest()).size() == 3);
    Path file = directory.resolve("n0").resolve(latest().header().body());
    byte[] bytes = Files.readAllBytes(file);
    bytes[bytes.length - 1] ^= 1;
    Files.write(file, bytes);
    network.dead.addAll(List.of("n1", "n2"));
    assertThatThrownBy(() -> archives.getFirst().read(latest()))
        .isInstanceOf(ArchiveUnavailableException.class);

    network.dead.remove("n2");
    assertThat(archives.getFirst().read(latest())).usingRecursiveComparison().isEqualTo(plan);
    archives.get(2).maintain();
    assertThat(latest().holders()).hasSize(3).contains("n0", "n2").doesNotContain("n1");
    assertThat(copies(latest())).containsAll(latest().holders());
  }

  @Test
  void drainingEveryHolderAtOnceMovesThePlanBeforeAnyMayGo() throws IOException {
    publish(at("nightly", 1, 1));
    await().until(() -> copies(latest()).size() == 3);
    network.draining.addAll(List.of("n0", "n1", "n2"));
    var everyNode = Set.of("n0", "n1", "n2", "n3", "n4");
    assertThat(archives.get(4).countCopies(everyNode).listedByNode()).containsKey("n1");

    for (PlanArchive archive : archives) {
      archive.maintain();
    }
    // Only two other machines are left, so the third copy stays where it is, and keeps its node.
    assertThat(archives.get(4).countCopies(everyNode).listedByNode())
        .hasSize(3)
        .containsKeys("n3", "n4");
    assertThat(latest().holders()).contains("n3", "n4").isSubsetOf(copies(latest()));
  }

  /// They pin in one order and reserve in another. Each audits the cut that it is given, so none is
  /// ever overtaken and has to try again.
  @Test
  void concurrentPlannersAllPublishInOrder() throws Exception {
    var versionById = new TreeMap<Long, Long>();
    var pinned = new ArrayList<Map.Entry<PlanPublisher, Plan>>();
    for (int planner = 0; planner < 12; planner++) {
      PlanPublisher publisher = publisher(planner % 3, "request " + planner, Requester.USER);
      pinned.add(Map.entry(publisher, issuedBy(publisher, at(null, planner + 1, 1))));
    }
    Collections.shuffle(pinned, new Random(1));
    var publications = new ArrayList<Callable<Plan>>();
    for (var attempt : pinned) {
      Plan plan = attempt.getValue();
      Coverage cut = attempt.getKey().reserve(plan.coverage(), minute()).orElseThrow();
      Plan audited = SamplePlans.issuedAt(plan.issuedAt(), at("kept", cut.versionOf(0), 1));
      publications.addFirst(() -> attempt.getKey().publish(audited).orElseThrow());
    }
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Future<Plan>> plans = threads.invokeAll(publications);
      for (var plan : plans) {
        versionById.put(plan.get().id(), plan.get().coverage().entries().getFirst().version());
      }
    }
    assertThat(List.copyOf(versionById.values())).hasSize(12).isSorted();
  }

  @Test
  void theReservationsOfADeadPlannerAreEvicted() {
    for (int request = 0; request < PublicationQueue.MAX_RESERVATIONS; request++) {
      reservedBy(publisher(1, "dead " + request, Requester.USER), at(null, 1, 1));
    }
    timePerCommand = Duration.ofMillis(100);

    Plan plan = publish(at(null, 2, 1)).orElseThrow();
    assertThat(plan.id()).isOne();
  }

  @Test
  void aPlannerThatIsOvertakenTwiceKeepsItsThirdPlace() throws Exception {
    PlanPublisher slow = publisher(1, "slow", Requester.USER);
    timePerCommand = Duration.ofMillis(100);
    for (int version = 1;
        version <= ArchivePublisher.LOST_RESERVATIONS_BEFORE_RENEWING;
        version++) {
      Plan overtaken = reservedBy(slow, at(null, version, 1));
      assertThat(publish(at(null, version + 1, 1))).isPresent();
      assertThat(slow.publish(overtaken)).isEmpty();
    }
    timePerCommand = Duration.ZERO;
    submitted.clear();
    Plan third = reservedBy(slow, at(null, 5, 1));

    assertThat(new String(submitted.element(), UTF_8)).contains("\"renewing\":true");
    await().until(() -> submitted.size() > 2);
    assertThat(slow.publish(third)).isPresent();
  }

  @Test
  void aPlanThatIsSecondsLateRenewsItsFirstReservation() {
    for (int secondsLeft : new int[] {9, 7}) {
      PlanPublisher publisher =
          archives
              .getFirst()
              .publisherFor("a", Requester.USER, Deadline.after(secondsLeft, () -> 0));
      submitted.clear();
      var _ = reservedBy(publisher, at(null, 1, 1));
      publisher.release();

      assertThat(submitted)
          .anyMatch(json -> new String(json, UTF_8).contains("\"renewing\":" + (secondsLeft == 7)));
    }
  }

  private Optional<byte[]> submit(String table, byte[] command, Duration timeout) {
    submitted.add(command);
    catalog.advance(timePerCommand);
    return catalog.submit(table, command, timeout);
  }

  private void repeatFirst(String type) {
    byte[] command =
        submitted.stream()
            .filter(json -> new String(json, UTF_8).contains('"' + type + '"'))
            .findFirst()
            .orElseThrow();
    catalog.submit(PlanChain.NAME, command, Duration.ZERO);
  }

  private Optional<Plan> publish(Plan plan) {
    return publish(0, UUID.randomUUID().toString(), plan);
  }

  private Optional<Plan> publish(int node, String request, Plan plan) {
    ArchivePublisher publisher = archives.get(node).publisherFor(request, Requester.USER);
    Optional<Plan> published = publish(publisher, plan, () -> {});
    if (network.paused.isEmpty()) {
      publisher.awaitLateCopies();
    }
    return published;
  }

  private Optional<Plan> publish(Requester requester, Plan plan) {
    return publish(publisher(0, UUID.randomUUID().toString(), requester), plan, () -> {});
  }

  private Optional<Plan> publishAfter(Runnable delay) {
    return publish(
        publisher(0, UUID.randomUUID().toString(), Requester.USER), at(null, 1, 1), delay);
  }

  private static Optional<Plan> publish(
      PlanPublisher publisher, Plan plan, Runnable afterCutBegan) {
    Plan issued = reservedBy(publisher, plan);
    afterCutBegan.run();
    try {
      return publisher.publish(issued);
    } finally {
      publisher.release();
    }
  }

  /// The plan is offered even if it gets no reservation, since safety must not rest on that.
  private static Plan reservedBy(PlanPublisher publisher, Plan plan) {
    Plan issued = issuedBy(publisher, plan);
    var _ = publisher.reserve(issued.coverage(), minute());
    return issued;
  }

  private PlanPublisher publisher(int node, String request, Requester requester) {
    return archives.get(node).publisherFor(request, requester);
  }

  private static Deadline minute() {
    return Deadline.after(60, System::nanoTime);
  }

  private PlanListing latest() throws IOException {
    return archives.getFirst().latest(null).first().orElseThrow();
  }

  private List<String> copies(PlanListing listing) {
    return network.members().stream()
        .map(Member::id)
        .filter(node -> Files.exists(directory.resolve(node).resolve(listing.header().body())))
        .toList();
  }
}
