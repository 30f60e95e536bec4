package depot.cluster.partition;

import static depot.cluster.partition.FakeShards.BATCH_ROWS;
import static depot.cluster.partition.FakeShards.BRIEFLY;
import static depot.cluster.partition.FakeShards.TIMEOUT;
import static depot.cluster.partition.FakeShards.done;
import static org.assertj.core.api.Assertions.assertThat;

import depot.cluster.catalog.CatalogClient;
import depot.cluster.partition.PartitionReply.Kind;
import depot.geometry.Drops;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.load.Load;
import depot.load.LoadManifest;
import depot.plan.ShardId;
import depot.shard.ShardState;
import depot.shard.ShardTree;
import depot.store.Digest;
import depot.store.ImageBuilder;
import depot.store.PartitionImage;
import depot.store.PartitionStore;
import depot.store.RestoreId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// A backup of five shards, with 20 plain batches that are spread over them.
class PartitionRestoresTest {
  private static final int BATCHES = 20;
  private static final String ID = RestoreId.of("a", "b");
  private static final ShardTree TREE =
      ShardTree.UNSPLIT.with(0, new ShardTree.Split(7)).with(1, new ShardTree.Split(8));

  @TempDir private Path directory;
  private FakeShards old;
  private Set<Digest> leftOut = Set.of();
  private final Map<Integer, PartitionImage> images = new TreeMap<>();
  private final List<ImageBuilder> builders = new ArrayList<>();

  private interface Trial {
    /// @param reached whether the step came at all
    void check(FakeShards fresh, boolean reached) throws Exception;
  }

  private interface Meanwhile {
    void run(FakeShards fresh) throws Exception;
  }

  @BeforeEach
  void fill() throws Exception {
    old = new FakeShards(directory.resolve("old"));
    save(old, 0, 4);
    old.split(0);
    save(old, 4, 8);
    old.split(1);
    save(old, 8, BATCHES);
  }

  @AfterEach
  void close() throws IOException {
    images.values().forEach(PartitionImage::close);
    for (ImageBuilder builder : builders) {
      builder.close();
    }
    old.close();
  }

  @Test
  void noBatchIsNewAtAnyStepOfARestore() throws Exception {
    takeImages();
    beforeEachStep(
        fresh -> {
          for (int batch = 0; batch < BATCHES; batch++) {
            PartitionReply reply =
                fresh.leaders.save(0, FakeShards.batch("b" + batch, batch), BRIEFLY);
            assertThat(reply.kind() == Kind.REFUSED || reply.replayed()).as("%s", reply).isTrue();
          }
        },
        (fresh, _) -> {
          assertThat(fresh.drops()).isEqualTo(BATCHES * BATCH_ROWS);
          assertEachBatchCountsOnce(fresh);
        });
  }

  @Test
  void anAbandonmentAtAnyStepLeavesThePartitionWholeOrEmpty() throws Exception {
    takeImages();
    var outcomes = new HashSet<Long>();
    beforeEachStep(
        fresh -> done(fresh.host.restores().abandon(0, ID, 0)),
        (fresh, reached) -> {
          if (reached) {
            outcomes.add(fresh.drops());
          }
          assertEachBatchCountsOnce(fresh);
        });

    assertThat(outcomes).containsExactlyInAnyOrder(0L, (long) BATCHES * BATCH_ROWS);
  }

  @Test
  void soDoesARestoreThatGoesOnAtAnyStepOfItsAbandonment() throws Exception {
    takeImages();
    var outcomes = new HashSet<Long>();
    for (int shard : TREE.shards()) {
      boolean reached = true;
      for (int step = 0; reached; step++) {
        try (FakeShards fresh = begin()) {
          var _ = open(fresh);
          AtomicBoolean ran = before(fresh, shard, step, () -> restore(fresh));
          done(fresh.host.restores().abandon(0, ID, 0));
          reached = ran.get();
          fresh.group(shard).before.clear();
          outcomes.add(fresh.drops());
          assertEachBatchCountsOnce(fresh);
        }
      }
    }

    assertThat(outcomes).containsExactlyInAnyOrder(0L, (long) BATCHES * BATCH_ROWS);
  }

  @Test
  void anUnfinishedErasureIsFinishedAndALoadThatShard0LacksIsFound() throws Exception {
    old.stop(4);
    assertThat(old.eraseRow("e", 0, false, BRIEFLY).kind()).isNotEqualTo(Kind.DONE);
    images.put(0, old.store(0).image());
    old.start(4);
    done(old.open(FakeShards.manifest("load", 12)));
    old.saveAll("load", 0, 10);
    takeImages();

    try (FakeShards fresh = begin()) {
      done(restore(fresh));

      assertThat(fresh.store(0).removals().unfinishedWalks().erasure()).isEmpty();
      assertThat(fresh.load("load"))
          .matches(Load::isOpen)
          .returns(10L * BATCH_ROWS, Load::savedRows);
      long restored = fresh.drops();
      assertThat(restored).isLessThan(old.drops());
      fresh.saveAll("load", 0, 12);
      save(fresh, 0, 2 * BATCHES);
      done(fresh.eraseRow("e", 0, false, TIMEOUT));
      assertThat(fresh.drops()).isEqualTo(restored + (2L + BATCHES) * BATCH_ROWS);
    }
  }

  /// The erasure began after shard 0 was stored, and had reached only shards 1 and 2.
  @Test
  void halfAnErasureIsCompletedByItsRepeatAlsoAfterACopyToFiles() throws Exception {
    for (int shard : List.of(0, 3, 4)) {
      images.put(shard, old.store(shard).image());
    }
    done(old.eraseRow("e", 0, false, TIMEOUT));
    takeImages();

    try (FakeShards first = begin();
        FakeShards second = begin()) {
      done(restore(first));
      assertThat(first.drops()).isGreaterThan(old.drops());
      rebuildImagesAsFromFiles(first, Set.of(1, 2));
      done(restore(second));

      for (FakeShards fresh : List.of(first, second)) {
        done(fresh.eraseRow("e", 0, false, TIMEOUT));
        assertThat(fresh.drops()).isEqualTo(old.drops());
      }
      second.split(2, 3, 4);
      save(second, BATCHES, 2 * BATCHES);
      done(second.eraseRow("e", 0, false, TIMEOUT));
      assertThat(second.drops()).isEqualTo(old.drops() + BATCHES * BATCH_ROWS);
    }
  }

  @Test
  void anErasureThatARescueCannotFinishIsNamedAndItsRepeatCompletesIt() throws Exception {
    old.stop(1);
    old.stop(2);
    assertThat(old.eraseRow("e", 0, false, BRIEFLY).kind()).isNotEqualTo(Kind.DONE);
    old.stop(0);
    DropExporter exporter = old.host.exporter();
    DropExporter.ErasureState state = exporter.erasureState(0, 0).orElseThrow();
    assertThat(state.version()).isEqualTo(old.store(0).version());
    leftOut = Set.of(state.unfinished().orElseThrow());

    try (FakeShards fresh = begin()) {
      rebuildImagesAsFromFiles(old, Set.of(0));
      done(restore(fresh));
      done(fresh.eraseRow("e", 0, false, TIMEOUT));
      assertThat(fresh.drops()).isEqualTo(BATCHES * (BATCH_ROWS - 1L));
    }
    IntStream.of(0, 1, 2).forEach(old::start);
    done(old.eraseRow("e", 0, false, TIMEOUT));
    assertThat(exporter.erasureState(0, 0).orElseThrow().unfinished()).isEmpty();
  }

  @Test
  void aWholeErasureInFilesIsNotPassedToShardsThatOpenedAfterIt() throws Exception {
    try (var source = new FakeShards(directory.resolve("source"));
        FakeShards fresh = begin()) {
      source.split(0);
      save(source, 0, BATCHES);
      done(source.eraseRow("e", 0, false, TIMEOUT));
      source.split(1);
      save(source, BATCHES, 2 * BATCHES);
      rebuildImagesAsFromFiles(source, Set.of(0, 1, 2));
      done(restore(fresh));

      done(fresh.eraseRow("e", 0, false, TIMEOUT));

      assertThat(fresh.drops()).isEqualTo(source.drops());
    }
  }

  @Test
  void imagesOfTwoHistoriesAreNotInstalled() throws Exception {
    try (var other = new FakeShards(directory.resolve("other"))) {
      other.split(0);
      save(other, 0, BATCHES);
      images.put(2, other.store(2).image());
    }
    takeImages();

    try (FakeShards fresh = begin()) {
      assertThat(restore(fresh).text()).contains("another tree of shards");
      assertThat(fresh.drops()).isZero();
    }
  }

  private void takeImages() throws IOException {
    for (int shard : old.shards()) {
      if (!images.containsKey(shard)) {
        images.put(shard, old.store(shard).image());
      }
    }
  }

  /// As `depot restore` does, with as many drops in each shard, and its receipts.
  ///
  /// @param erased the shards that get no drop of row 0
  private void rebuildImagesAsFromFiles(FakeShards source, Set<Integer> erased) throws Exception {
    images.values().forEach(PartitionImage::close);
    images.clear();
    var lineages = new HashMap<>(Map.of(0, ShardState.NO_ANCESTORS));
    for (int shard : TREE.shards()) {
      PartitionStore store = source.store(shard);
      int drops = (int) store.statistics().drops();
      var rows = new double[2 * drops];
      Arrays.setAll(rows, at -> erased.contains(shard) ? 1 : at / 2 % BATCH_ROWS);
      var load = new LoadManifest(ID, drops, Math.max(1, drops), "ab".repeat(32), true);
      var builder =
          new ImageBuilder(
              new ShardId(0, shard), Space.EUCLIDEAN_2, load, new Digest(1, shard), directory);
      builders.add(builder);
      if (drops > 0) {
        builder.addDrops(Drops.of(Points.of(Space.EUCLIDEAN_2, rows)));
      }
      builder.addReceipts(
          store.receipts(store.version(), Optional.empty()).orElseThrow().stream()
              .filter(it -> !leftOut.contains(it.batch().id()))
              .toList());
      long lineage = Objects.requireNonNull(lineages.get(shard));
      if (TREE.isSplit(shard)) {
        builder.noteChildren();
      }
      PartitionImage image =
          builder.finish(lineage, Optional.ofNullable(TREE.splitByParent().get(shard)));
      images.put(shard, image);
      image
          .shardState()
          .seal()
          .ifPresent(seal ->
              ShardTree.childrenOf(shard).forEach(it -> lineages.put(it, seal.extend(lineage))));
    }
  }

  /// Runs a restore once for each entry of each shard's log, with something else just before it.
  private void beforeEachStep(Meanwhile meanwhile, Trial trial) throws Exception {
    for (int shard : TREE.shards()) {
      boolean reached = true;
      for (int step = 0; reached; step++) {
        try (FakeShards fresh = begin()) {
          AtomicBoolean ran =
              before(
                  fresh,
                  shard,
                  step,
                  () -> {
                    meanwhile.run(fresh);
                    return fresh;
                  });
          var _ = restore(fresh);
          reached = ran.get();
          fresh.group(shard).before.clear();
          trial.check(fresh, reached);
        }
      }
    }
  }

  private static AtomicBoolean before(
      FakeShards fresh, int shard, int step, Callable<?> meanwhile) {
    var ran = new AtomicBoolean();
    IntStream.range(0, step).forEach(_ -> fresh.beforeNextIn(shard, () -> fresh));
    fresh.beforeNextIn(
        shard,
        () -> {
          ran.set(true);
          return meanwhile.call();
        });
    return ran;
  }

  /// The children's groups are there, and the map does not list them yet.
  private FakeShards begin() throws Exception {
    var fresh = new FakeShards(Files.createTempDirectory(directory, "fresh"));
    TREE.shards().tailSet(1).forEach(fresh::open);
    done(fresh.leaders.openLoad(0, new LoadManifest(ID, 0, 1, "ab".repeat(32), true), TIMEOUT));
    return fresh;
  }

  private static PartitionReply open(FakeShards fresh) throws InterruptedException {
    return fresh
        .host
        .restores()
        .openShards(
            0,
            ID,
            TREE,
            (partition, tree, _) -> {
              fresh.network.trees.put(partition, tree);
              return new CatalogClient.Outcome.Accepted();
            });
  }

  /// It goes on whatever the answers, as late requests do.
  private PartitionReply restore(FakeShards fresh) throws Exception {
    PartitionRestores restores = fresh.host.restores();
    var _ = open(fresh);
    for (var image : images.entrySet()) {
      image
          .getValue()
          .sendTo(
              chunk -> restores.stage(new ShardId(0, image.getKey()), ID, chunk, TIMEOUT).drops());
    }
    return restores.install(0, ID);
  }

  private static void assertEachBatchCountsOnce(FakeShards fresh) throws InterruptedException {
    assertThat(fresh.shards()).noneMatch(shard -> fresh.store(shard).isRestoring());
    done(fresh.leaders.seal(new ShardId(0, 0), 7, TIMEOUT));
    save(fresh, 0, BATCHES + 1);
    assertThat(fresh.drops()).isEqualTo((BATCHES + 1) * BATCH_ROWS);
  }

  private static void save(FakeShards shards, int from, int to) throws InterruptedException {
    for (int batch = from; batch < to; batch++) {
      done(shards.leaders.save(0, FakeShards.batch("b" + batch, batch), TIMEOUT));
    }
  }
}
