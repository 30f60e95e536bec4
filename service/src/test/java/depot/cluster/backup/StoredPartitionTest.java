package depot.cluster.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import depot.geometry.Days;
import depot.geometry.Drops;
import depot.geometry.Polygon;
import depot.geometry.Space;
import depot.index.Segment;
import depot.load.LoadManifest;
import depot.store.BatchKey;
import depot.store.BatchPart;
import depot.store.Digest;
import depot.store.DurableFiles;
import depot.store.EntryRules;
import depot.store.ImageChunk;
import depot.store.PartitionImage;
import depot.store.PartitionStore;
import depot.store.RefusedException;
import depot.store.SnapshotHandle;
import depot.store.StoreSettings;
import java.io.IOException;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StoredPartitionTest {
  private static final StoreSettings TINY =
      new StoreSettings(40, 6, 2, Duration.ofSeconds(20), 1000, Duration.ofMinutes(15), 0);
  private static final int FIRST_DAY = Days.of(LocalDate.of(2026, 1, 1));

  @TempDir private Path directory;
  private final MemoryStore objects = new MemoryStore();
  private final SplittableRandom random = new SplittableRandom(1);
  private long sentBytes;

  /// Two replicas merge at different times, and each image builds on the last of either.
  @Test
  void everyImageRestoresItsVersionWhateverWasMergedOrRemovedBetween() throws Exception {
    int shared = 0;
    int pending = 0;
    for (int history = 0; history < 6; history++) {
      try (PartitionStore a = open(empty());
          PartitionStore b = open(empty());
          PartitionStore reference = open(empty())) {
        var batches = new ArrayList<Drops>();
        Optional<StoredPartition> last = Optional.empty();
        for (int step = 0; step < 80; step++) {
          change(List.of(a, b, reference), batches, step);
          PartitionStore replica = random.nextBoolean() ? a : b;
          if (random.nextInt(3) == 0) {
            replica.compact(() -> Long.MAX_VALUE, () -> {});
          } else if (random.nextInt(3) == 0) {
            StoredPartition image = store(replica, last);
            shared +=
                last.filter(it -> it.runs().contains(image.runs().getFirst())).isPresent() ? 1 : 0;
            pending += image.runs().stream().anyMatch(StoredPartition.Run::pendingRemoval) ? 1 : 0;
            last = Optional.of(image);
            try (PartitionStore restored = restore(image)) {
              long version = reference.version();
              assertThat(restored.current()).isEqualTo(reference.current());
              assertThat(restored.expiredBefore()).isEqualTo(reference.expiredBefore());
              assertThat(restored.receipts(version, Optional.empty()))
                  .isEqualTo(reference.receipts(version, Optional.empty()));
              assertThat(weights(restored))
                  .as("history %s, step %s", history, step)
                  .isEqualTo(weights(reference));
              restored.compact(() -> Long.MAX_VALUE, () -> {});
              assertThat(weights(restored)).as("merged").isEqualTo(weights(reference));
            }
          }
        }
      }
    }
    assertThat(List.of(shared, pending)).allMatch(images -> images > 20);
  }

  @Test
  void onlyFilesWithNewBytesAreSent() throws IOException {
    try (PartitionStore store = open(empty())) {
      for (int batch = 0; batch < 50; batch++) {
        store.save(part(batch), Optional.empty(), drops(50, 0));
      }
      StoredPartition first = store(store, Optional.empty());
      long all = sentBytes;
      store.save(part(50), Optional.empty(), drops(5, 0));
      assertThat(store(store, Optional.of(first)).runs()).hasSize(51).containsAll(first.runs());
      assertThat(sentBytes - all).isLessThan(all / 10);

      objects.delete(first.runs().get(7).file().key() + ".0");
      StoredPartition sound = first.withRunsWhile(file -> file.isIn(objects.list(Claim.DATA)));
      assertThat(store(store, Optional.of(sound)).runs()).doesNotContain(first.runs().get(7));

      assertThat(store.compact(() -> Long.MAX_VALUE, () -> {})).isTrue();
      StoredPartition merged = store(store, Optional.of(first));
      try (PartitionImage image = store.image()) {
        assertThat(image.runs()).hasSameSizeAs(merged.runs()).hasSizeLessThan(51);
        for (int at = 0; at < merged.runs().size(); at++) {
          assertThat(merged.runs().get(at).file().read(objects))
              .isEqualTo(image.runs().get(at).bytes().toArray(ValueLayout.JAVA_BYTE));
        }
      }
    }
  }

  @Test
  void aLargeFileThatIsWholeAsksForTheCheckpointThatFreesItsPieces() throws IOException {
    try (PartitionStore store = open(empty())) {
      store.openLoad(new LoadManifest("restore", 0, 1, "0".repeat(64), true), EntryRules.STRICT);
      long length = 8L * ImageChunk.MAX_BYTES;
      for (long at = 0; at < length; ) {
        assertThat(store.restores().wantsCheckpoint()).isFalse();
        var bytes = ByteBuffer.allocate(ImageChunk.MAX_BYTES);
        at = store.restores().stage("restore", new ImageChunk("0-1.merged", length, at, bytes));
      }
      assertThat(store.restores().wantsCheckpoint()).isTrue();

      store.checkpoint(empty());
      assertThat(store.restores().wantsCheckpoint()).isFalse();
    }
  }

  @Test
  void aPurgeWaitsForAnImageThatIsBeingSent() throws Exception {
    try (PartitionStore store = open(empty())) {
      store.save(part(0), Optional.empty(), drops(50, 0));
      try (var _ = store.image()) {
        store
            .removals()
            .erase(
                new Digest(1, 1), List.of(Polygon.rectangle(0, 0, 9, 9)), false, EntryRules.STRICT);
        assertThat(store.compact(() -> Long.MAX_VALUE, () -> {})).isTrue();
        assertThat(weights(store)).isEmpty();
        assertThat(store.purges().purge(2)).isFalse();
      }
      assertThat(store.purges().purge(2)).isTrue();
    }
  }

  private void change(List<PartitionStore> stores, List<Drops> batches, int step)
      throws IOException {
    int kind = batches.isEmpty() ? 3 : random.nextInt(14);
    int old = Math.max(0, batches.size() - 1 - random.nextInt(8));
    int corner = random.nextInt(3);
    Drops fresh = drops(1 + random.nextInt(50), 3 * step);
    for (PartitionStore store : stores) {
      switch (kind) {
        case 0 ->
            store
                .removals()
                .erase(
                    new Digest(step, 1),
                    List.of(Polygon.rectangle(corner, corner, corner + 1, corner + 1)),
                    false,
                    EntryRules.STRICT);
        case 1 ->
            store
                .removals()
                .retract(part(old), Optional.empty(), batches.get(old), false, EntryRules.STRICT);
        case 2 -> store.removals().expire(Days.monthOf(FIRST_DAY + step), false);
        default -> store.save(part(batches.size()), Optional.empty(), fresh);
      }
    }
    if (kind > 2) {
      batches.add(fresh);
    }
  }

  private StoredPartition store(PartitionStore store, Optional<StoredPartition> earlier)
      throws IOException {
    Claim claim = Claim.take(objects);
    try (PartitionImage image = store.image()) {
      return StoredPartition.of(
          image,
          "cluster",
          "node",
          earlier,
          content -> {
            sentBytes += content.byteSize();
            return StoredFile.write(objects, claim, content, () -> {});
          });
    }
  }

  /// With repeated chunks, and restarts from checkpoints.
  private PartitionStore restore(StoredPartition image) throws IOException {
    PartitionStore store = open(empty());
    store.openLoad(new LoadManifest("restore", 0, 1, "0".repeat(64), true), EntryRules.STRICT);
    for (var file : image.filesByName().entrySet()) {
      byte[] bytes = file.getValue().read(objects);
      for (int at = 0; at < bytes.length; ) {
        PartitionStore unfinished = store;
        assertThatThrownBy(() -> unfinished.restores().assembleImage("restore"))
            .isInstanceOf(RefusedException.class);
        var chunk =
            new ImageChunk(
                file.getKey(),
                bytes.length,
                at,
                ByteBuffer.wrap(bytes, at, Math.min(500, bytes.length - at)));
        at = (int) store.restores().stage("restore", chunk);
        if (random.nextInt(8) == 0) {
          Path checkpoint = empty();
          store.checkpoint(checkpoint);
          for (Path held : DurableFiles.list(checkpoint)) {
            PartitionStore.verify(held);
          }
          store.close();
          store = open(checkpoint);
        }
        assertThat(store.restores().stage("restore", chunk)).isEqualTo(at);
      }
    }
    try (PartitionStore staged = store) {
      return open(staged.restores().assembleImage("restore").orElseThrow());
    }
  }

  /// By place and day.
  private static Map<String, Long> weights(PartitionStore store) throws Exception {
    store.applyRemovals(store.version(), () -> Long.MAX_VALUE);
    var weights = new TreeMap<String, Long>();
    try (SnapshotHandle handle = store.read(store.version()).orElseThrow()) {
      for (Segment segment : handle.snapshot().segments()) {
        Drops drops = segment.toDrops();
        for (int row = 0; row < drops.size(); row++) {
          weights.merge(
              Arrays.toString(drops.places().at(row)) + drops.day(row),
              drops.weight(row),
              Long::sum);
        }
      }
    }
    return weights;
  }

  private Drops drops(int count, int firstDay) {
    var drops = new Drops.Builder(Space.GEO, count);
    for (int row = 0; row < count; row++) {
      drops.add(
          new double[] {random.nextInt(8), random.nextInt(8)},
          0,
          1,
          1 + random.nextInt(5000),
          FIRST_DAY + firstDay + random.nextInt(40));
    }
    return drops.build();
  }

  private static BatchPart part(int batch) {
    Digest id = Digest.of(List.of(Integer.toString(batch).getBytes(UTF_8)));
    return new BatchPart(new BatchKey(id, id), 0, 1);
  }

  private PartitionStore open(Path checkpoint) throws IOException {
    return new PartitionStore(
        0,
        Space.GEO,
        checkpoint,
        directory.resolve("scratch"),
        TINY,
        InstantSource.fixed(Instant.EPOCH));
  }

  private Path empty() throws IOException {
    return Files.createTempDirectory(directory, "checkpoint");
  }
}
