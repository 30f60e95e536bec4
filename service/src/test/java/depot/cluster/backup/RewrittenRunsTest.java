package depot.cluster.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import depot.cluster.catalog.FormatLevels;
import depot.cluster.rpc.JsonCodec;
import depot.geometry.Drops;
import depot.geometry.Points;
import depot.geometry.Polygon;
import depot.geometry.Space;
import depot.store.Digest;
import depot.store.DurableFiles;
import depot.store.EntryRules;
import depot.store.PartitionStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedSet;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// Backups of a sealed shard that takes removed drops out of its runs one run at a time, since its
/// disk is nearly full. Backup 1 is from before the removal.
class RewrittenRunsTest {
  private static final int BATCHES = 3;
  private static final int DROPS_PER_BATCH = 2_000;

  private final List<Points> batches = new ArrayList<>();
  private LocalPartitions cluster;

  @BeforeEach
  void sealAndBackUp(@TempDir Path directory) throws IOException {
    cluster = new LocalPartitions(directory, 1);
    cluster.formatLevel = FormatLevels.RELEASE_0_4;
    var random = new SplittableRandom(1);
    for (int batch = 0; batch < BATCHES; batch++) {
      batches.add(Points.of(Space.EUCLIDEAN_2, random.doubles(2L * DROPS_PER_BATCH).toArray()));
      shard().save(LocalPartitions.part("batch " + batch), batches.getLast());
    }
    shard().seal(1);
    cluster.take(8);
  }

  @AfterEach
  void close() throws IOException {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void everyBackupRestoresWhatIsLeftOnceTheSenderHasRewrittenARun(boolean retracts)
      throws IOException {
    remove(retracts);
    rewriteOldestRun();

    cluster.take(8);

    assertEveryBackupRestoresTheCluster();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soItDoesIfTheNextSenderHasNot(boolean retracts) throws IOException {
    remove(retracts);
    Path otherReplica = cluster.newDirectory();
    shard().checkpoint(otherReplica);
    rewriteOldestRun();
    cluster.takeInFull();
    cluster.partitions.set(0, cluster.open(0, otherReplica)).close();

    cluster.take(8);

    assertEveryBackupRestoresTheCluster();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSpoiltStoreSaysSoAndHealsAtItsNextBackup(boolean storedRunIsRewritten) throws IOException {
    spoil(storedRunIsRewritten);
    assertThatThrownBy(() -> cluster.dropsOfBackup(1)).hasMessageContaining("but should hold");

    assertThat(new ImageAudit(cluster.objects).summariesOf(Claim.readIndex(cluster.objects)))
        .map(BackupSummary::defects)
        .containsExactly(Optional.of(new BackupDefects(true, List.of(0))));
    cluster.take(8);

    assertThat(cluster.listed()).hasSize(2);
    assertEveryBackupRestoresTheCluster();
  }

  @Test
  void aSoundImageOfRelease04IsNotCalledSpoilt() throws IOException {
    remove(false);
    rewriteOldestRun();
    cluster.takeInFull();
    StoredPartition image = stored(2);

    assertThat(new ImageAudit(cluster.objects).spoiltAmong(List.of(sharing(image, image))))
        .isEmpty();
  }

  @Test
  void anImageThatDoesNotAddUpReplacesNoBackup() throws IOException {
    StoredPartition before = stored(1);
    SortedSet<Double> drops = cluster.drops();
    remove(false);
    rewriteOldestRun();
    cluster.onUpload = image -> sharing(image, before);

    assertThatThrownBy(() -> cluster.take(1)).hasMessageContaining("do not add up");
    assertThatThrownBy(cluster::storeRemovals).hasMessageContaining("do not add up");

    assertThat(cluster.dropsOfBackup(1)).isEqualTo(drops);
  }

  /// Leaves backup 1 as release 0.4.0 did.
  private void spoil(boolean storedRunIsRewritten) throws IOException {
    StoredPartition before = stored(1);
    remove(false);
    StoredBackups backups = cluster.claim();
    StoredPartition pending =
        cluster.upload(backups, _ -> Optional.empty()).firstEntry().getValue();
    rewriteOldestRun();
    StoredPartition rewritten =
        cluster.upload(backups, _ -> Optional.empty()).firstEntry().getValue();
    StoredPartition spoilt =
        storedRunIsRewritten ? sharing(pending, rewritten) : sharing(rewritten, before);
    BackupIndex.Entry entry = cluster.entry(1);
    BackupContents contents =
        entry.read(cluster.objects).with(Map.of(0, spoilt), cluster.formatLevel);
    StoredFile file =
        StoredFile.write(cluster.objects, backups.claim(), JsonCodec.encodeChecked(contents));
    backups
        .claim()
        .commit(
            cluster.objects,
            new BackupIndex(
                backups.index().owner(), List.of(new BackupIndex.Entry(entry.summary(), file))),
            Stream.concat(Stream.of(file), contents.files()).toList());
  }

  /// An image with the first file of another, and with the mark of release 0.4.0.
  private static StoredPartition sharing(StoredPartition image, StoredPartition other) {
    List<StoredPartition.Run> runs =
        IntStream.range(0, image.runs().size())
            .mapToObj(at -> {
              StoredPartition.Run run = image.runs().get(at);
              StoredFile file = at == 0 ? other.runs().getFirst().file() : run.file();
              return new StoredPartition.Run(
                  run.name(), run.to(), run.digest(), run.pendingRemoval(), file, Optional.of(0L));
            })
            .toList();
    return new StoredPartition(
        image.cluster(),
        image.node(),
        image.version(),
        image.drops(),
        image.lastRemoval(),
        image.manifest(),
        runs,
        image.emptyRemovals(),
        image.removalsDigest(),
        image.lineage(),
        image.split());
  }

  private void assertEveryBackupRestoresTheCluster() throws IOException {
    SortedSet<Double> left = cluster.drops();
    assertThat(left).isNotEmpty().hasSizeLessThan(BATCHES * DROPS_PER_BATCH);
    for (BackupSummary backup : cluster.listed()) {
      assertThat(backup.defects()).isEmpty();
      assertThat(cluster.dropsOfBackup(backup.id())).isEqualTo(left);
    }
  }

  private void remove(boolean retracts) throws IOException {
    if (retracts) {
      shard()
          .removals()
          .retract(
              LocalPartitions.part("batch 0"),
              Optional.empty(),
              Drops.of(batches.getFirst()),
              false,
              EntryRules.ORDERED);
    } else {
      var id = new Digest(1, 1);
      shard()
          .removals()
          .erase(id, List.of(Polygon.rectangle(0, 0, 0.1, 1)), false, EntryRules.ORDERED);
      shard().removals().finishWalks(Optional.of(id), 0);
    }
  }

  private void rewriteOldestRun() throws IOException {
    long room = shard().bytesToRewrite() * 2;
    assertThat(shard().purges().purge(shard().purges().beginPurge(EntryRules.STRICT))).isFalse();
    assertThat(shard().compact(() -> room, () -> {})).isTrue();
    Path checkpoint = cluster.newDirectory();
    shard().checkpoint(checkpoint);
    assertThat(DurableFiles.list(checkpoint))
        .map(DurableFiles::name)
        .anyMatch(name -> name.startsWith("0-1.without"));
  }

  private StoredPartition stored(long backup) throws IOException {
    return cluster.entry(backup).read(cluster.objects).partitions().getFirst();
  }

  private PartitionStore shard() {
    return cluster.partitions.getFirst();
  }
}
