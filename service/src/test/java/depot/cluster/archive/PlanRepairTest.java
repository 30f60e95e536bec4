package depot.cluster.archive;

import static depot.cluster.archive.SamplePlans.at;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import depot.cluster.FakeNetwork;
import depot.cluster.catalog.Catalog;
import depot.cluster.catalog.Member;
import depot.cluster.membership.PlanCopies;
import depot.planner.PlanPublisher;
import depot.store.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/// Plans return to three sound copies by themselves, and only real copies are counted.
class PlanRepairTest {
  private static final int PLANS = 12;

  @TempDir Path directory;
  private FakeNetwork network = new FakeNetwork(5, 2);
  private FakeCatalog catalog = new FakeCatalog();
  private final Map<String, PlanArchive> archives = new TreeMap<>();

  enum Damage {
    FLIPPED,
    TRUNCATED,
    DELETED,
    UNREADABLE;

    void applyTo(Path file) throws IOException {
      byte[] bytes = Files.readAllBytes(file);
      FileTime modified = Files.getLastModifiedTime(file);
      switch (this) {
        case FLIPPED -> {
          bytes[bytes.length - 1] ^= 1;
          Files.setLastModifiedTime(Files.write(file, bytes), modified);
        }
        case TRUNCATED -> Files.write(file, Arrays.copyOf(bytes, bytes.length / 2));
        case DELETED -> Files.delete(file);
        case UNREADABLE -> {
          // Opening a link to itself fails even for root.
          Files.delete(file);
          Files.createSymbolicLink(file, file);
        }
      }
    }
  }

  @BeforeEach
  void publishPlans() throws IOException {
    for (Member member : network.members()) {
      start(member.id());
    }
    publish(0, PLANS);
    await().untilAsserted(this::assertThreeSoundCopies);
    await().until(() -> network.underWay.get() == 0);
    tendAll();
  }

  @AfterEach
  void awaitCalls() {
    await().until(() -> network.underWay.get() == 0);
  }

  @ParameterizedTest
  @EnumSource
  void damageOnARunningNodeIsRepairedThoughNobodyReads(Damage damage) throws IOException {
    damageAll("n0", damage);

    tendAll();

    assertThreeSoundCopies();
  }

  @Test
  void aChangedFileIsReadBeforeTheNextRound() throws IOException {
    archive("n0").maintainIfDue();
    Files.setLastModifiedTime(file("n0", listings().getFirst()), FileTime.fromMillis(0));
    assertThat(archive("n0").problem()).isPresent();

    archive("n0").maintainIfDue();

    assertThat(archive("n0").problem()).isEmpty();
  }

  @ParameterizedTest
  @EnumSource
  void damageOnAStoppedNodeIsRepairedBeforeItIsReady(Damage damage) throws IOException {
    damageAll("n1", damage);
    start("n1");
    assertThat(archive("n1").problem()).isPresent();
    assertThat(count().missingCopies()).isEqualTo(PLANS);

    archive("n1").maintain();

    assertThreeSoundCopies();
    assertThat(archive("n1").problem()).isEmpty();
    assertThat(count().missingCopies()).isZero();
  }

  @Test
  void aNodeThatLacksAPlanListedSinceItsLastRoundIsNotReady() throws IOException {
    PlanPublisher publisher = archive("n0").publisherFor("later", Requester.USER);
    assertThat(publisher.publish(SamplePlans.issuedBy(publisher, at("later", 1, 1)))).isPresent();
    await().untilAsserted(this::assertThreeSoundCopies);
    await().until(() -> network.underWay.get() == 0);
    PlanListing later = listings().getFirst();
    String holder = later.holders().getFirst();
    Files.delete(file(holder, later));

    assertThat(archive(holder).problem()).as("it lacks the plan").isPresent();

    archive(holder).maintain();
    assertThat(archive(holder).problem()).isEmpty();
  }

  /// Its first round found nothing, so it would not have asked the catalog again.
  @Test
  void aNodeThatFailsToStoreItsFirstPlanIsNotReady() throws IOException {
    Files.createFile(directory.resolve("n3"));

    publish("n3", "later");

    await().until(() -> archive("n3").problem().isPresent());
    Files.delete(directory.resolve("n3"));
    tendAll();
    assertThat(archive("n3").problem()).isEmpty();
    assertThreeSoundCopies();
  }

  @Test
  void nodesStayReadyWhilePlansArePublished() throws Exception {
    try (var thread = Executors.newSingleThreadExecutor()) {
      Future<?> publishing =
          thread.submit(() -> IntStream.range(0, 20).forEach(i -> publish("n0", "later-" + i)));
      while (!publishing.isDone()) {
        assertThat(archives.values()).allMatch(archive -> archive.problem().isEmpty());
      }
      publishing.get();
    }
  }

  /// The third copy is still on its way when the plan is listed.
  @Test
  void aPlanIsNotListedOnAReadyNodeThatHasNotHeardOfIt() throws IOException {
    network.paused.add("n2");
    try {
      PlanPublisher publisher = archive("n0").publisherFor("later", Requester.USER);
      assertThat(publisher.publish(SamplePlans.issuedBy(publisher, at("later", 1, 1)))).isPresent();
      assertThat(archive("n2").problem()).isEmpty();
      assertThat(listings().getFirst().holders()).containsExactly("n0", "n1");
    } finally {
      network.paused.clear();
    }

    await().until(() -> listings().getFirst().holders().contains("n2"));
    assertThat(archive("n0").countCopies(archives.keySet()).missingCopies()).isZero();
  }

  /// Between the count's first and second look, a plan's last copy is listed, and so is another
  /// plan, whose last copy never is.
  @Test
  void aCountAwaitsTheLastCopyOfANewPlanAndLeavesOutLaterPlans() throws IOException {
    var heldMoves = new CopyOnWriteArrayList<Runnable>();
    start(
        "n3",
        catalog.withLog((table, command, timeout) -> {
          if (!new String(command, UTF_8).contains("move-body")) {
            return catalog.submit(table, command, timeout);
          }
          heldMoves.add(() -> assertThat(catalog.submit(table, command, timeout)).isPresent());
          return Optional.empty();
        }));
    publishWithALateCopy("first");
    var looks = new AtomicInteger();
    start(
        "n4",
        catalog.withLog((table, command, timeout) -> {
          if (looks.incrementAndGet() == 2) {
            heldMoves.getFirst().run();
            publishWithALateCopy("second");
          }
          return catalog.submit(table, command, timeout);
        }));

    PlanCopies copies = count();

    assertThat(copies.lacking()).isEmpty();
    assertThat(copies.count()).isEqualTo(PLANS + 1);
    assertThat(count().lacking()).containsExactly(PLANS + 2L);
  }

  private void publishWithALateCopy(String name) {
    network.paused.add("n1");
    ArchivePublisher publisher = archive("n3").publisherFor(name, Requester.USER);
    try {
      assertThat(publisher.publish(SamplePlans.issuedBy(publisher, at(name, 1, 1)))).isPresent();
    } finally {
      network.paused.clear();
    }
    publisher.awaitLateCopies();
  }

  private void publish(String planner, String name) {
    ArchivePublisher publisher = archive(planner).publisherFor(name, Requester.USER);
    assertThat(publisher.publish(SamplePlans.issuedBy(publisher, at(name, 1, 1)))).isPresent();
    publisher.awaitLateCopies();
    await().pollInterval(Duration.ofMillis(5)).until(() -> network.underWay.get() == 0);
  }

  @Test
  void aDiskThatIsEmptiedInUseIsNotCountedAndIsFilledAgain() throws IOException {
    DurableFiles.deleteTree(directory.resolve("n2"));
    assertThat(archive("n2").problem()).get().asString().contains(PLANS + " plans");
    assertThat(count().missingCopies()).isEqualTo(PLANS);

    tendAll();

    assertThreeSoundCopies();
  }

  @Test
  void aHolderThatRefusesWritesIsReplaced() throws IOException {
    DurableFiles.deleteTree(directory.resolve("n1"));
    Files.createFile(directory.resolve("n1"));

    archive("n0").maintain();

    assertThreeSoundCopies();
    assertThat(listings()).noneMatch(plan -> plan.holders().contains("n1"));
  }

  @Test
  void aDamagedCopyStaysUntilASoundOneReplacesIt() throws IOException {
    damageAll("n0", Damage.FLIPPED);
    network.dead.addAll(List.of("n1", "n2"));
    PlanListing plan = listings().getFirst();

    assertThatThrownBy(() -> archive("n0").read(plan))
        .isInstanceOf(ArchiveUnavailableException.class);
    archive("n0").maintain();

    assertThat(DurableFiles.list(directory.resolve("n0"))).hasSize(PLANS);
    assertThat(archive("n0").problem()).isPresent();
  }

  @Test
  void aHolderIsNotRemovedWhileAnotherListedHolderLacksTheBody() throws IOException {
    network.draining.add("n2");
    tendAll();
    assertThat(count().missingCopies()).isZero();
    assertThat(count().listedByNode()).doesNotContainKey("n2");

    damageAll("n1", Damage.DELETED);

    assertThat(count().missingCopies()).isEqualTo(PLANS);
  }

  @Test
  void withSingleCopiesADrainedNodeGivesUpItsPlansThoughNoSpareIsLeft() throws IOException {
    network.keepSingleCopies();
    network.draining.addAll(List.of("n0", "n2", "n3", "n4"));

    tendAll();

    assertThat(listings()).allMatch(plan -> plan.holders().equals(List.of("n1")));
    assertThat(count().missingCopies()).isZero();
    assertThat(count().lost()).isEmpty();
  }

  @Test
  void withSingleCopiesADrainedNodeKeepsItsPlansWhileTheOtherHolderIsSilent() throws IOException {
    network.keepSingleCopies();
    network.draining.addAll(List.of("n0", "n2", "n3", "n4"));
    network.dead.add("n1");

    archive("n0").maintain();

    assertThat(listings()).allMatch(plan -> plan.holders().contains("n0"));
  }

  @Test
  void withThreeCopiesADrainedNodeKeepsItsPlansWhileNoSpareIsLeft() throws IOException {
    network.draining.addAll(List.of("n0", "n3", "n4"));

    tendAll();

    assertThreeSoundCopies();
  }

  @Test
  void aPlanWithNoCopyLeftIsReportedAndKeepsNoNodeFromBeingReady() throws IOException {
    PlanListing plan = listings().getFirst();
    for (String node : plan.holders()) {
      Files.delete(file(node, plan));
    }

    tendAll();

    assertThat(count().lost()).containsExactly(plan.id());
    assertThat(archives.values()).allMatch(archive -> archive.problem().isEmpty());
  }

  @Test
  void aLostPlanWhoseFileIsPutBackIsCopiedAgain() throws IOException {
    var files = new HashMap<Path, byte[]>();
    for (PlanListing plan : listings()) {
      files.put(file("n0", plan), Files.readAllBytes(file("n0", plan)));
    }
    for (String node : List.of("n0", "n1", "n2")) {
      damageAll(node, Damage.DELETED);
      start(node);
    }
    tendAll();
    tendAll();
    assertThat(count().lost()).hasSize(PLANS);

    for (var file : files.entrySet()) {
      Files.write(file.getKey(), file.getValue());
    }
    tendAll();

    assertThreeSoundCopies();
  }

  @Test
  void plansThatWereSavedInOneZoneAreReportedAndThenSpread() throws IOException {
    network = new FakeNetwork(9, 2, 3);
    catalog = new FakeCatalog();
    directory = directory.resolve("zoned");
    network.draining.addAll(List.of("n1", "n2", "n4", "n5", "n7", "n8"));
    publishPlans();
    network.draining.clear();
    assertThat(count().inOneZone()).hasSize(PLANS);

    tendAll();

    assertThreeSoundCopies();
    assertThat(count().inOneZone()).isEmpty();
    for (PlanListing plan : listings()) {
      assertThat(plan.holders()).map(network.topologyOf("n0")::zoneOf).doesNotHaveDuplicates();
    }
  }

  @Test
  void manyPlansAreMovedSideBySide() throws IOException {
    publish(PLANS, 64);
    awaitCalls();
    tendAll();
    var moves = new AtomicInteger();
    Catalog holdsTheFirstMove =
        catalog.withLog((table, command, timeout) -> {
          if (new String(command, UTF_8).contains("move-body") && moves.incrementAndGet() == 1) {
            await().until(() -> moves.get() > 1);
          }
          return catalog.submit(table, command, timeout);
        });
    start("n0", holdsTheFirstMove);
    network.draining.add("n2");

    tendAll();

    assertThat(moves).hasPositiveValue();
    assertThat(count().missingCopies()).isZero();
    assertThat(count().listedByNode()).doesNotContainKey("n2");
  }

  private void publish(int from, int to) throws IOException {
    for (int plan = from; plan < to; plan++) {
      ArchivePublisher publisher = archive("n0").publisherFor("request-" + plan, Requester.USER);
      assertThat(publisher.publish(SamplePlans.issuedBy(publisher, at("plan-" + plan, 1, 1))))
          .isPresent();
      publisher.awaitLateCopies();
    }
  }

  private PlanCopies count() throws IOException {
    return archive("n4").countCopies(archives.keySet());
  }

  private void start(String node) throws IOException {
    start(node, catalog);
  }

  private void start(String node, Catalog catalog) throws IOException {
    var topology = network.topologyOf(node);
    var peers = network.peersOf(node);

    archives.put(node, new PlanArchive(topology, peers, catalog, directory.resolve(node), 1 << 20));
  }

  private PlanArchive archive(String node) {
    return Objects.requireNonNull(archives.get(node));
  }

  private void tendAll() throws IOException {
    for (PlanArchive archive : archives.values()) {
      archive.maintain();
    }
  }

  private void damageAll(String node, Damage damage) throws IOException {
    for (PlanListing plan : listings()) {
      damage.applyTo(file(node, plan));
    }
  }

  private List<PlanListing> listings() throws IOException {
    return archive("n4").before(Long.MAX_VALUE, null, PLANS).listings();
  }

  private Path file(String node, PlanListing plan) {
    return directory.resolve(node).resolve(plan.header().body());
  }

  private void assertThreeSoundCopies() throws IOException {
    for (PlanListing plan : listings()) {
      assertThat(plan.holders()).hasSize(3);
      for (String node : plan.holders()) {
        assertThat(file(node, plan)).isRegularFile();
        assertThat(new PlanBody(Files.readAllBytes(file(node, plan))).key())
            .isEqualTo(plan.header().body());
      }
    }
  }
}
