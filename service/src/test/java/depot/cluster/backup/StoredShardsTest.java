package depot.cluster.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import depot.cluster.archive.ArchiveBackup;
import depot.cluster.catalog.FormatLevels;
import depot.geometry.Drops;
import depot.geometry.Points;
import depot.geometry.Polygon;
import depot.geometry.Space;
import depot.plan.ShardId;
import depot.shard.ShardTree;
import depot.store.BatchPart;
import depot.store.Digest;
import depot.store.EntryRules;
import depot.store.PartitionImage;
import depot.store.PartitionStore;
import depot.store.SnapshotHandle;
import depot.store.StoreSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// How removals reach the backups of one partition that splits. Batch x has one drop, at x.
class StoredShardsTest {
  @TempDir private Path directory;
  private final MemoryStore objects = new MemoryStore();
  private final List<PartitionStore> opened = new ArrayList<>();
  private SortedMap<Integer, PartitionStore> shards = new TreeMap<>();
  private String identity = "first";

  /// Backup 1 has the drops 0 to 3 in one shard. Backup 2 has those up to 19 in five.
  @BeforeEach
  void takeTwoBackups() throws IOException {
    shards.put(0, open(0, newDirectory()));
    save(0, 4);
    take();
    split(0);
    save(4, 8);
    split(1);
    save(8, 20);
    take();
    assertThat(shards.values()).allMatch(shard -> shard.statistics().drops() > 0);
  }

  @AfterEach
  void close() throws IOException {
    for (PartitionStore store : opened) {
      store.close();
    }
  }

  @Test
  void aBackupKeepsEveryShardAndTheTree() throws IOException {
    assertThat(dropsOfBackup(2)).isEqualTo(range(0, 20));
    assertThat(stored(2).tree().shards()).containsExactly(0, 1, 2, 3, 4);
    assertThat(entry(2).summary().drops()).isEqualTo(20);
  }

  @Test
  void aRemovalInAnyShardReachesEveryBackup() throws IOException {
    retract(19);
    storeRemovals();

    assertThat(dropsOfBackup(1)).isEqualTo(range(0, 19));
    assertThat(dropsOfBackup(2)).isEqualTo(range(0, 19));
  }

  @Test
  void batchesThatWereSentAgainToOtherShardsCountOnceAfterARemoval() throws IOException {
    restore(1);
    save(4, 20);
    erase(19);
    storeRemovals();

    assertThat(dropsOfBackup(2)).isEqualTo(range(0, 19));
    assertThat(stored(2).shards()).containsOnlyKeys(0);
  }

  @Test
  void soTheyDoIfThePartitionHasSplitSooner() throws IOException {
    restore(1);
    split(0);
    split(1);
    split(2);
    save(4, 20);
    erase(19);
    storeRemovals();

    assertThat(dropsOfBackup(2)).isEqualTo(range(0, 19));
  }

  @Test
  void oneBatchThatOnlyAStoredLeafHasKeepsAllItsPartition() throws IOException {
    restore(1);
    save(4, 19);
    erase(0);

    assertThatThrownBy(this::storeRemovals).hasMessageContaining("backup 2 has batches");
    assertThat(dropsOfBackup(1)).isEqualTo(range(1, 19));
    assertThat(dropsOfBackup(2)).isEqualTo(range(0, 20));
  }

  @Test
  void anErasureOfNothingIsAppendedToEveryShardButOnlyUnderTheSameSeals() throws IOException {
    save(20, 24);
    take();
    erase(30);
    storeRemovals();

    assertThat(dropsOfBackup(1)).isEqualTo(range(0, 24));
    assertThat(dropsOfBackup(2)).isEqualTo(range(0, 20));
    restore(2);
    save(30, 31);
    erase(30);
    assertThat(dropsOf(shards)).contains(30);
  }

  @Test
  void anErasureThatIsUnfinishedIsStoredWithItsPolygons() throws IOException {
    take();
    eraseIn(0, 30);
    storeRemovals();

    restore(2);
    assertThat(shard(0).removals().unfinishedWalks().erasure()).isPresent();
  }

  private PartitionStore shard(int number) {
    return Objects.requireNonNull(shards.get(number));
  }

  private void split(int parent) throws IOException {
    for (int child : ShardTree.childrenOf(parent)) {
      shards.put(child, open(child, newDirectory()));
    }
    shard(parent).seal(opened.size());
  }

  private PartitionStore shardOf(BatchPart batch) throws IOException {
    Digest id = batch.batch().id();
    int number = ShardTree.ROOT;
    while (shard(number).isSealed() && !shard(number).hasReceipt(id)) {
      number = ShardTree.childOnPath(number, id.high());
    }
    return shard(number);
  }

  private void save(int from, int to) throws IOException {
    for (int x = from; x < to; x++) {
      BatchPart batch = LocalPartitions.part("batch " + x);
      shardOf(batch).save(batch, Points.of(Space.EUCLIDEAN_2, x, 1));
    }
  }

  private void retract(int x) throws IOException {
    BatchPart batch = LocalPartitions.part("batch " + x);
    shardOf(batch)
        .removals()
        .retract(
            batch,
            Optional.empty(),
            Drops.of(Points.of(Space.EUCLIDEAN_2, x, 1)),
            false,
            EntryRules.ORDERED);
  }

  private void erase(int x) throws IOException {
    for (int number : shards.keySet()) {
      eraseIn(number, x);
    }
    shard(0).removals().finishWalks(Optional.of(new Digest(x, 1)), 0);
  }

  private void eraseIn(int number, int x) throws IOException {
    shard(number).purges().recordRemovedPlaces();
    shard(number)
        .removals()
        .erase(
            new Digest(x, 1),
            List.of(Polygon.rectangle(x - 0.1, 0, x + 0.1, 2)),
            false,
            EntryRules.ORDERED);
  }

  private StoredBackups claim() throws IOException {
    return new StoredBackups(
        objects,
        identity,
        () -> FormatLevels.RELEASE_0_4,
        FileCheck.Senders.NONE,
        new ImageAudit(objects));
  }

  private StoredPartition upload(StoredBackups backups) throws IOException {
    var images = new TreeMap<Integer, StoredPartition>();
    for (int number : shards.keySet()) {
      try (PartitionImage image = shard(number).image()) {
        images.put(
            number,
            StoredPartition.of(
                image,
                identity,
                "node",
                Optional.empty(),
                content -> StoredFile.write(objects, backups.claim(), content, () -> {})));
      }
    }
    return StoredPartition.joining(images, ShardTree.ROOT);
  }

  private void take() throws IOException {
    StoredBackups backups = claim();
    var contents =
        new BackupContents(
            FormatLevels.RELEASE_0_4,
            List.of(upload(backups)),
            List.of(),
            new ArchiveBackup.Ids(0, 0, Map.of(), Optional.empty()),
            List.of(),
            Optional.empty());
    backups.add(contents, Instant.EPOCH, "euclidean:2", 8);
    backups.commit(identity, Optional.empty());
  }

  private void storeRemovals() throws IOException {
    StoredBackups backups = claim();
    backups.storeRemovals(Map.of(0, upload(backups)));
    backups.commit(identity, Optional.empty());
    backups.requireRemovalsIn(_ -> true);
  }

  private void restore(long id) throws IOException {
    shards = open(stored(id));
    StoredBackups backups = claim();
    backups.moveLast(entry(id), 0);
    identity += "+";
    backups.commit(identity, Optional.empty());
  }

  private BackupIndex.Entry entry(long id) throws IOException {
    return Claim.readIndex(objects).backups().stream()
        .filter(it -> it.summary().id() == id)
        .findAny()
        .orElseThrow();
  }

  private StoredPartition stored(long id) throws IOException {
    return entry(id).read(objects).partitions().getFirst();
  }

  private List<Integer> dropsOfBackup(long id) throws IOException {
    return dropsOf(open(stored(id)));
  }

  /// With any repeats.
  private static List<Integer> dropsOf(Map<Integer, PartitionStore> stores) {
    var drops = new ArrayList<Integer>();
    for (PartitionStore store : stores.values()) {
      try (SnapshotHandle handle = store.read(store.version()).orElseThrow()) {
        for (var segment : handle.snapshot().segments()) {
          Points places = segment.toDrops().places();
          IntStream.range(0, places.size())
              .forEach(row -> drops.add((int) places.coordinate(row, 0)));
        }
      }
    }
    return drops.stream().sorted().toList();
  }

  private static List<Integer> range(int from, int to) {
    return IntStream.range(from, to).boxed().toList();
  }

  private SortedMap<Integer, PartitionStore> open(StoredPartition partition) throws IOException {
    var stores = new TreeMap<Integer, PartitionStore>();
    for (var shard : partition.shards().entrySet()) {
      Path checkpoint = newDirectory();
      for (var file : shard.getValue().restoredFiles(objects, Space.EUCLIDEAN_2).entrySet()) {
        Files.write(
            checkpoint.resolve(file.getKey()),
            file.getValue().content().read(0, (int) file.getValue().bytes()));
      }
      stores.put(shard.getKey(), open(shard.getKey(), checkpoint));
    }
    return stores;
  }

  private PartitionStore open(int number, Path checkpoint) throws IOException {
    opened.add(
        new PartitionStore(
            new ShardId(0, number),
            Space.EUCLIDEAN_2,
            checkpoint,
            directory.resolve("scratch"),
            StoreSettings.DEFAULT,
            InstantSource.fixed(Instant.EPOCH)));
    return opened.getLast();
  }

  private Path newDirectory() throws IOException {
    return Files.createTempDirectory(directory, "checkpoint");
  }
}
