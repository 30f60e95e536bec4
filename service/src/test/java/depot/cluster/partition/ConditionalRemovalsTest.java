package depot.cluster.partition;

import static depot.cluster.partition.FakeShards.BRIEFLY;
import static depot.cluster.partition.FakeShards.TIMEOUT;
import static depot.cluster.partition.FakeShards.done;
import static depot.cluster.partition.FakeShards.manifest;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import depot.cluster.catalog.ExpectedRevision;
import depot.cluster.catalog.ExpectedRevision.StaleException;
import depot.cluster.catalog.FormatLevels;
import depot.cluster.partition.PartitionReply.Kind;
import depot.geometry.Polygon;
import depot.load.Load;
import depot.server.api.ExpiryRoutes;
import depot.server.api.PartitionRoutes;
import depot.server.api.RouteFixture;
import depot.store.UnfinishedWalks;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.time.YearMonth;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// The log refuses a removal by its count and by its revision. Each batch has four drops, of which
/// an erasure of row 0, or an expiry before February, takes one.
class ConditionalRemovalsTest {
  private static final YearMonth FEBRUARY = YearMonth.of(2020, 2);
  private static final int BATCHES = 300;

  private FakeShards shards;

  @BeforeEach
  void start(@TempDir Path root) throws Exception {
    shards = new FakeShards(root);
    done(shards.open(manifest("a", BATCHES)));
    shards.saveAll("a", 0, 10);
  }

  @AfterEach
  void stop() throws IOException {
    shards.close();
  }

  /// RM1.
  @Test
  void oneShardChangesNothingAboveTheLimit() throws Exception {
    long version = shards.store(0).version();

    assertThat(shards.eraseRow("e", 1, false, 9, TIMEOUT).kind()).isEqualTo(Kind.REJECTED);
    assertThat(expire(9, TIMEOUT).kind()).isEqualTo(Kind.REJECTED);

    assertThat(shards.store(0).version()).isEqualTo(version);
    assertThat(done(shards.eraseRow("e", 1, false, 10, TIMEOUT)).drops()).isEqualTo(10);
    assertThat(done(expire(10, TIMEOUT)).drops()).isEqualTo(10);
  }

  /// RM1. The first command of shard 0 is the count's pin, and the second is the expiry.
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRouteTakesNoDropsThatArriveAfterItsCount(boolean split) throws Exception {
    split(split);
    shards.beforeNextIn(0, () -> null);
    shards.beforeNextIn(0, () -> shards.saveAll("a", 20, 60));
    var batches =
        new PartitionRoutes(
            shards.network.topologyOf("n0"),
            shards.leaders,
            shards.host.exporter(),
            _ -> "",
            List.of(),
            Optional::empty);
    try (var node =
        new RouteFixture(
            new ExpiryRoutes(shards.leaders, batches, InstantSource.system())::addTo)) {
      String path = "/v1/partitions/0/expiries/2020-02?expect=";

      assertThat(node.putCsv(path + 20, "").join().body()).contains("409", "arrived");
      assertThat(shards.drops()).isGreaterThanOrEqualTo(4 * 60 - 20);
      assertThat(node.putCsv(path + 20, "").join().body()).contains("would take 60 drops");

      assertThat(node.putCsv(path + 60, "").join().statusCode()).isEqualTo(200);
      assertThat(shards.drops()).isEqualTo(3 * 60);
    }
  }

  /// RM1. Shard 1 also splits in mid-walk.
  @ParameterizedTest
  @ValueSource(ints = {20, 21, 30, 45, 59, 60})
  void theShardsTogetherStayWithinTheLimit(int limit) throws Exception {
    split(true);
    shards.beforeNextIn(
        1,
        () -> {
          shards.split(1);
          return shards.saveAll("a", 20, 60);
        });

    PartitionReply first = shards.eraseRow("e", 0, false, limit, TIMEOUT);

    long taken = 4 * 60 - shards.drops();
    assertThat(taken).isLessThanOrEqualTo(limit);
    assertThat(first.kind()).isEqualTo(limit < 60 ? Kind.REJECTED : Kind.DONE);
    assertThat(shards.leaders.walks().isErasing(0, TIMEOUT)).isFalse();
    assertThat(done(shards.eraseRow("f", 0, false, TIMEOUT)).drops()).isEqualTo(60 - taken);

    shards.saveAll("a", 60, 70);
    shards.restartAll();
    assertThat(shards.eraseRow("e", 0, false, TIMEOUT))
        .as("a late copy")
        .returns(first.kind(), PartitionReply::kind)
        .returns(first.text(), PartitionReply::text);
    assertThat(shards.drops()).isEqualTo(4 * 70 - 60);
  }

  /// RM1.
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whoeverEndsAnErasureKeepsItsLimit(boolean byRepeat) throws Exception {
    split(true);
    shards.stop(1);
    assertThat(shards.eraseRow("e", 0, false, 20, BRIEFLY).kind()).isEqualTo(Kind.UNKNOWN);
    shards.start(1);
    shards.saveAll("a", 20, 100);
    shards.restartAll();

    if (byRepeat) {
      assertThat(shards.eraseRow("e", 0, false, TIMEOUT).kind()).isEqualTo(Kind.REJECTED);
    } else {
      done(shards.leaders.walks().finish(0, TIMEOUT));
    }

    assertThat(shards.drops()).isEqualTo(4 * 100 - 10);
    assertThat(shards.leaders.walks().isErasing(0, TIMEOUT)).isFalse();
  }

  /// RM1. The keeper counts loads only once it has no removal to go on with.
  @Test
  void anExpiryThatHasMetItsLimitWaitsForAHigherOne() throws Exception {
    split(true);
    shards.saveAll("a", 20, 100);
    assertThat(expire(20, TIMEOUT).kind()).isEqualTo(Kind.REJECTED);
    shards.restartAll();

    done(shards.leaders.walks().recover(0, TIMEOUT));
    WalkKeeper keeper = shards.keeper(Duration.ZERO);
    done(shards.close("a", TIMEOUT));
    await()
        .atMost(TIMEOUT)
        .pollInterval(Duration.ofMillis(10))
        .until(() -> {
          keeper.run();
          return shards.store(0).unsettledLoads().isEmpty();
        });
    assertThat(expire(99, TIMEOUT).kind()).isEqualTo(Kind.REJECTED);
    assertThat(shards.drops()).isGreaterThan(3 * 100);

    assertThat(done(expire(100, TIMEOUT)).drops()).isEqualTo(100);
    assertThat(shards.store(0).removals().unfinishedWalks()).isEqualTo(UnfinishedWalks.NONE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void inMidUpgradeNoEntryHasACondition(boolean split) throws Exception {
    shards.network.setFormatLevel(FormatLevels.RELEASE_0_4);
    split(split);

    done(shards.eraseRow("e", 1, false, 20, TIMEOUT));
    done(expire(20, TIMEOUT));
    done(shards.retract("a", 0, false, TIMEOUT));

    for (int shard : shards.shards()) {
      assertThat(shards.group(shard).applied)
          .extracting(it -> it instanceof PartitionCommand.Salted salted ? salted.entry() : it)
          .allMatch(it -> it.formatLevel() <= FormatLevels.RELEASE_0_4);
    }
  }

  /// RM6.
  @Test
  void anErasureAtAHigherRevisionIsRefused() {
    List<Polygon> all = List.of(Polygon.rectangle(-1, -1, 1000, 9));

    assertThatThrownBy(
            () -> shards.leaders.erase(0, "e", all, false, new ExpectedRevision(22), TIMEOUT))
        .isInstanceOf(StaleException.class);
    assertThat(shards.drops()).isEqualTo(40);
  }

  /// RM2.
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLateRetractionResumesNoneThatWasClosed(boolean split) throws Exception {
    split(split);
    done(retract(0, ExpectedRevision.NONE));
    done(shards.close("a", TIMEOUT));
    var first = new ExpectedRevision(shards.load("a").revision());
    for (int index = 1; index < 20; index++) {
      int batch = index;
      assertThatThrownBy(() -> retract(batch, ExpectedRevision.NONE))
          .isInstanceOf(StaleException.class);
    }
    assertThat(done(retract(0, ExpectedRevision.NONE)).drops()).as("a repeat").isEqualTo(4);

    done(retract(1, first));
    done(retract(19, ExpectedRevision.NONE));
    done(shards.close("a", TIMEOUT));
    shards.restartAll();

    assertThatThrownBy(() -> retract(18, first)).isInstanceOf(StaleException.class);
    assertThat(shards.load("a"))
        .returns(Load.State.RETRACTED_IN_PART, Load::state)
        .returns(4L * 17, Load::savedRows);
  }

  /// RM5.
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLateClosingEndsNoRetractionThatWasResumed(boolean split) throws Exception {
    split(split);
    done(shards.retract("a", 0, false, TIMEOUT));
    var closing = new ExpectedRevision(shards.load("a").revision());
    done(shards.leaders.closeLoad(0, "a", closing, TIMEOUT));
    done(shards.retract("a", 1, false, TIMEOUT));

    assertThatThrownBy(() -> shards.leaders.closeLoad(0, "a", closing, TIMEOUT))
        .isInstanceOf(StaleException.class);
    assertThat(shards.load("a").isUnfinished()).isTrue();
  }

  /// LD11.
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBatchIsRefusedAfterARetractionThatFoundNothing(boolean split) throws Exception {
    split(split);
    assertThat(done(retractPlain("counted", true)).version()).isZero();
    assertThat(done(retractPlain("late", false)).version()).isZero();
    shards.split(0, 1, 2);
    shards.restartAll();

    assertThat(savePlain("late"))
        .returns(Kind.CONFLICT, PartitionReply::kind)
        .returns(0L, PartitionReply::drops);
    for (boolean dryRun : List.of(false, true)) {
      assertThat(done(retractPlain("late", dryRun)).version()).isZero();
    }
    assertThat(shards.drops()).isEqualTo(80);
    done(savePlain("counted"));
  }

  /// LD11. The second command is the tombstone.
  @Test
  void aBatchThatOvertakesItsTombstoneIsTakenBack() throws Exception {
    shards.beforeNextIn(0, () -> null);
    shards.beforeNextIn(0, () -> done(savePlain("late")));

    assertThat(done(retractPlain("late", false)).drops()).isEqualTo(4);
    assertThat(shards.drops()).isEqualTo(40);
  }

  private PartitionReply savePlain(String id) throws InterruptedException {
    return shards.leaders.save(0, FakeShards.batch(id, 0), TIMEOUT);
  }

  private PartitionReply retractPlain(String id, boolean dryRun) throws InterruptedException {
    return shards.leaders.retract(0, FakeShards.batch(id, 0), Optional.empty(), dryRun, TIMEOUT);
  }

  /// Saves ten more batches.
  private void split(boolean split) throws InterruptedException {
    if (split) {
      shards.split(0);
    }
    shards.saveAll("a", 10, 20);
  }

  private PartitionReply expire(long limit, Duration timeout) throws InterruptedException {
    return shards.leaders.expire(0, FEBRUARY, false, limit, timeout);
  }

  private PartitionReply retract(int index, ExpectedRevision expected) throws InterruptedException {
    return shards.leaders.retract(
        0,
        FakeShards.batch("a", index),
        Optional.of(FakeShards.position("a", index)),
        false,
        expected,
        TIMEOUT);
  }
}
