package depot.cluster.partition;

import static depot.cluster.partition.FakeShards.BRIEFLY;
import static depot.cluster.partition.FakeShards.TIMEOUT;
import static depot.cluster.partition.FakeShards.batchesThrough;
import static depot.cluster.partition.FakeShards.done;
import static depot.cluster.partition.FakeShards.manifest;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import depot.cluster.partition.PartitionReply.Kind;
import depot.cluster.rpc.Timeouts;
import depot.load.Load;
import depot.load.Load.State;
import depot.load.LoadManifest;
import depot.load.LoadShares;
import depot.plan.Coverage;
import depot.plan.OpenLoad;
import depot.plan.ShardId;
import depot.store.LoadQuery;
import depot.store.LoadStep;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.YearMonth;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// Load `a` has 40 batches of four rows. The first ten are in shard 0, which is sealed.
class LoadWalksTest {
  private static final LoadManifest A = manifest("a", 40);

  private FakeShards shards;

  @BeforeEach
  void start(@TempDir Path root) throws Exception {
    shards = new FakeShards(root);
    done(shards.open(A));
    shards.saveAll("a", 0, 10);
    shards.split(0);
  }

  @AfterEach
  void stop() throws IOException {
    shards.close();
  }

  @Test
  void anEmptyLoadOfExpiredRowsIsOpenFromEachOpeningUntilABatchIsRefused() throws Exception {
    done(shards.leaders.expire(0, YearMonth.of(2020, 2), false, TIMEOUT));
    for (int opening = 0; opening < 2; opening++) {
      done(shards.open(manifest("old", 1)));
      assertThat(shards.load("old").isOpen()).isTrue();
      assertThat(shards.openIn(shards.pin(shards.shards()))).noneMatch(it -> it.id().equals("old"));

      assertThat(shards.save("old", 0).kind()).isEqualTo(Kind.REJECTED);

      assertThat(shards.load("old")).returns(false, Load::isOpen).returns(0L, Load::savedRows);
    }
  }

  @Test
  void aLoadGoesOnInTheChildrenAndCountsOnce() throws Exception {
    shards.saveAll("a", 0, 20);
    shards.split(1, 2);
    assertThat(shards.load("a")).returns(State.OPEN, Load::state).returns(80L, Load::savedRows);

    assertThat(shards.saveAll("a", 0, 40)).containsExactly(0, 1, 2, 3, 4, 5, 6);

    assertThat(shards.drops()).isEqualTo(160);
    assertThat(shards.load("a"))
        .returns(State.COMPLETE, Load::state)
        .returns(Map.of("sender", 160L), Load::rowsBySender);
  }

  /// Its node has done only the step in shard 0, so that still has the count from before the split.
  @ParameterizedTest
  @CsvSource({"retract,,a", "close,,a", "retract,open,", "close,open,", "retract,open,a"})
  void aListingHasNoOldCountIfALoadEndsDuringIt(
      String change, @Nullable String state, @Nullable String id) throws Exception {
    shards.saveAll("a", 10, 30);
    var root = ShardId.root(0);
    PartitionCommand step =
        change.equals("close")
            ? new PartitionCommand.Strict(new LoadCommand.CloseLoad(root, "a"))
            : new WalkCommand.ApplyToLoads(root, LoadStep.RETRACT, shards.store(0).openLoads());
    shards.beforeNextIn(
        1, () -> done(shards.leaders.submitDespiteBusy(step, Timeouts.after(TIMEOUT))));
    var query = new LoadQuery(Objects.toString(state, ""), Objects.toString(id, ""), "", "");

    List<Load> listed = done(shards.leaders.listLoads(0, query, TIMEOUT)).loads();

    boolean isLeftOut = state != null && change.equals("close");
    assertThat(listed).map(Load::savedRows).isEqualTo(isLeftOut ? List.of() : List.of(120L));
  }

  @Test
  void aLateBatchIsRefusedByALeafThatHadNoShare() throws Exception {
    shards.beforeNextIn(1, () -> done(shards.close("a", TIMEOUT)));

    PartitionReply late = shards.save("a", batchesThrough(1, "a", 40).getLast());

    assertThat(late.kind()).isEqualTo(Kind.REJECTED);
    assertThat(late.text()).contains("was closed with 40 of its 160 rows");
    assertThat(shards.drops()).isEqualTo(40);
  }

  @Test
  void andByOneThatWasBornAfterTheFence() throws Exception {
    shards.beforeNextIn(
        1,
        () -> {
          done(shards.close("a", TIMEOUT));
          shards.split(1);
          return null;
        });

    assertThat(shards.save("a", batchesThrough(1, "a", 40).getLast()).text())
        .contains("was closed");
    assertThat(shards.drops()).isEqualTo(40);
  }

  @RepeatedTest(20)
  void noBatchFollowsAClosingWhileSendersRaceWithSplits() throws Exception {
    done(shards.open(manifest("raced", 400)));
    var next = new AtomicInteger();
    long closedWith;
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      var tasks = new ArrayList<Future<?>>();
      for (int sender = 0; sender < 8; sender++) {
        tasks.add(
            threads.submit(() -> {
              while (shards.save("raced", next.getAndIncrement() % 399).kind() == Kind.DONE
                  && next.get() < 800) {}
              return null;
            }));
      }
      await().pollInterval(Duration.ofMillis(1)).atMost(TIMEOUT).until(() -> next.get() > 30);
      tasks.add(
          threads.submit(() -> {
            shards.split(1, 2, 3, 4, 5, 6);
            return null;
          }));
      closedWith = done(shards.close("raced", TIMEOUT)).loads().getFirst().savedRows();
      for (Future<?> task : tasks) {
        task.get();
      }
    }

    assertThat(shards.drops()).isEqualTo(40 + closedWith);
  }

  @Test
  void aPlanAfterALoadAsksNoShardForItsCount() throws Exception {
    shards.saveAll("a", 10, 40);
    done(shards.open(manifest("one", 1)));
    shards.saveAll("one", 0, 1);
    List.of(shards.load("a"), shards.load("one"))
        .forEach(load -> assertThat(load.stage()).isEqualTo(Load.Stage.LISTED));

    assertThat(
            LoadShares.sum(
                shards.pin(shards.shards()).openLoads().stream()
                    .map(it -> it.heldBy(ShardId.root(0)))
                    .toList()))
        .isEmpty();
  }

  @Test
  void noBatchIsTakenBackUntilEveryShardIsFenced() throws Exception {
    shards.saveAll("a", 10, 30);
    // Its first step only checks.
    shards.beforeNextIn(2, () -> null);
    shards.beforeNextIn(
        2,
        () -> {
          shards.stop(2);
          return null;
        });
    assertThat(shards.retract("a", 0, false, BRIEFLY).kind()).isEqualTo(Kind.UNKNOWN);
    assertThat(shards.retract("a", batchesThrough(1, "a", 30).getLast(), false, BRIEFLY).kind())
        .isEqualTo(Kind.UNKNOWN);
    assertThat(shards.drops()).isEqualTo(120);

    shards.start(2);
    shards.restartAll();
    keepUntil(TIMEOUT, () -> shards.store(2).openLoads().getFirst().isRetracted());

    assertThat(shards.save("a", batchesThrough(2, "a", 40).getLast()).text())
        .contains("was retracted");
  }

  @Test
  void pinsListALoadUntilAWhileAfterItsEnd() throws Exception {
    shards.saveAll("a", 10, 40);
    keepUntil(TIMEOUT, () -> shards.store(0).openLoads().isEmpty());
    assertThat(shards.pin(shards.shards()).openLoads()).hasSize(3);

    keepUntil(Duration.ZERO, () -> shards.store(0).unsettledLoads().isEmpty());

    assertThat(shards.pin(shards.shards()).openLoads()).isEmpty();
  }

  @Test
  void aCutHasPartOfALoadThatEndedBetweenItsPins() throws Exception {
    Coverage early = shards.pin(List.of(1));
    shards.saveAll("a", 10, 40);
    assertThat(shards.load("a").state()).isEqualTo(State.COMPLETE);

    Coverage cut = early.disjointUnion(shards.pin(List.of(0, 2)));

    assertThat(shards.openIn(cut)).containsExactly(new OpenLoad(0, "a", 160, cut.drops()));
  }

  @Test
  void aCutCountsTheSharesThatItsPinsDoNotList() throws Exception {
    shards.saveAll("a", 10, 40);
    keepUntil(Duration.ZERO, () -> shards.store(0).unsettledLoads().isEmpty());
    Coverage early = shards.pin(List.of(0, 1));
    for (int index = 0; index < 40; index++) {
      done(shards.retract("a", index, false, TIMEOUT));
    }

    Coverage cut = early.disjointUnion(shards.pin(List.of(2)));

    assertThat(shards.openIn(cut)).containsExactly(new OpenLoad(0, "a", 160, early.drops()));
  }

  @Test
  void aRecountReopensALoadThatALeafHasLostRowsOf() throws Exception {
    shards.saveAll("a", 10, 20);
    Path earlier = shards.checkpoint(1);
    shards.saveAll("a", 20, 40);
    keepUntil(Duration.ZERO, () -> shards.store(0).unsettledLoads().isEmpty());
    shards.group(1).putBack(earlier);

    done(shards.leaders.walks().recover(0, TIMEOUT));

    assertThat(shards.load("a"))
        .returns(State.OPEN, Load::state)
        .returns(shards.drops(), Load::savedRows);
    assertThat(shards.openIn(shards.pin(shards.shards())))
        .containsExactly(new OpenLoad(0, "a", 160, shards.drops()));
    shards.saveAll("a", 0, 40);
    assertThat(shards.load("a").state()).isEqualTo(State.COMPLETE);
    assertThat(shards.drops()).isEqualTo(160);
  }

  @Test
  void aRecountGivesShard0TheLoadsAndRetractionsThatItLacks() throws Exception {
    done(shards.open(manifest("closed", 9)));
    shards.saveAll("closed", 0, 5);
    done(shards.close("closed", TIMEOUT));
    shards.saveAll("a", 10, 40);
    Path earlier = shards.checkpoint(0);
    done(shards.open(manifest("b", 8)));
    shards.saveAll("b", 0, 8);
    done(shards.retract("a", 39, false, TIMEOUT));
    shards.group(0).putBack(earlier);

    done(shards.leaders.walks().recover(0, TIMEOUT));

    assertThat(shards.load("a")).returns(true, Load::isRetracted).returns(156L, Load::savedRows);
    assertThat(shards.load("b"))
        .returns(manifest("b", 8), Load::manifest)
        .returns(State.COMPLETE, Load::state);
    assertThat(shards.load("closed"))
        .returns(State.COMPLETE, Load::state)
        .returns(20L, Load::savedRows);
  }

  @Test
  void aPurgeForgetsTheHashOfASmallLoadInEveryShard() throws Exception {
    done(shards.open(manifest("b", 8)));
    shards.saveAll("b", 0, 8);
    shards.saveAll("a", 10, 30);
    // Only one shard has a removal.
    Batch other = FakeShards.batch("plain-0", 0);
    done(shards.leaders.save(0, other, TIMEOUT));
    done(shards.leaders.retract(0, other, Optional.empty(), false, TIMEOUT));
    var purged = new TreeMap<ShardId, Long>();
    shards.shards().forEach(it -> purged.put(new ShardId(0, it), shards.store(it).version()));

    done(shards.leaders.walks().forgetHashes(0, purged, TIMEOUT));

    for (int shard : shards.shards()) {
      assertThat(shards.store(shard).loads(new LoadQuery("", "", "", "")))
          .extracting(load -> load.id() + " " + load.manifest().lacksHashes())
          .as("the open load needs its hash")
          .containsExactly("a false", "b true");
    }
  }

  @Test
  void aLoadThatHasLostItsHashAndAllItsRowsTakesTheHashOfItsNextOpening() throws Exception {
    Path first = shards.checkpoint(1);
    Path second = shards.checkpoint(2);
    done(shards.open(manifest("b", 8)));
    shards.saveAll("b", 0, 8);
    shards.load("b");
    eraseAndForgetHashes();
    assertThat(shards.open(manifest("b", 8)).kind()).isEqualTo(Kind.FORGOTTEN);
    shards.group(1).putBack(first);
    shards.group(2).putBack(second);
    done(shards.leaders.walks().recover(0, TIMEOUT));
    long before = shards.drops();

    assertThat(shards.open(manifest("b", 9)).text()).contains("other rows");
    done(shards.open(manifest("b", 8)));

    var other = new LoadManifest("b", 32, FakeShards.BATCH_ROWS, "cd".repeat(32), false);
    assertThat(shards.open(other).text()).contains("other rows");
    shards.saveAll("b", 0, 8);
    assertThat(shards.load("b")).returns(manifest("b", 8), Load::manifest);
    assertThat(shards.drops()).isEqualTo(before + 32);
  }

  @Test
  void oneThatStillHasRowsIsNotCalledSavedAndResumesOnlyWithoutAHash() throws Exception {
    done(shards.open(manifest("b", 8)));
    shards.saveAll("b", 0, 3);
    done(shards.close("b", TIMEOUT));
    eraseAndForgetHashes();
    long before = shards.drops();

    PartitionReply refusal = shards.open(manifest("b", 8));

    assertThat(refusal.kind()).isEqualTo(Kind.REJECTED);
    assertThat(refusal.text()).contains("has saved 12 of its 32 rows", "--same-rows");
    done(shards.open(manifest("b", 8).withoutHashes("b")));
    shards.saveAll("b", 0, 8);
    assertThat(shards.load("b").manifest().lacksHashes()).isTrue();
    assertThat(shards.drops()).isEqualTo(before + 20);
  }

  private void eraseAndForgetHashes() throws Exception {
    done(shards.eraseRow("e", 0, false, TIMEOUT));
    var purged = new TreeMap<ShardId, Long>();
    shards.shards().forEach(it -> purged.put(new ShardId(0, it), shards.store(it).version()));
    done(shards.leaders.walks().forgetHashes(0, purged, TIMEOUT));
  }

  private void keepUntil(Duration listing, BooleanSupplier condition) {
    WalkKeeper keeper = shards.keeper(listing);
    await()
        .atMost(TIMEOUT)
        .pollInterval(Duration.ofMillis(5))
        .until(() -> {
          keeper.run();
          return condition.getAsBoolean();
        });
  }
}
