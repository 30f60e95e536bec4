package depot.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import depot.geometry.Drops;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.load.Load;
import depot.load.LoadManifest;
import depot.plan.ShardId;
import depot.shard.ShardState;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/// Images that an [ImageBuilder] makes, on their way into a partition.
class RestoredImagesTest {
  private static final Space SPACE = Space.EUCLIDEAN_2;
  private static final int BATCHES = 12;
  private static final int ROWS = 20_000;
  private static final String HASH = "ab".repeat(32);
  private static final LoadManifest RESTORE =
      new LoadManifest(RestoreId.of(HASH, HASH), (long) BATCHES * ROWS, ROWS, HASH, true);
  private static final Points ROW = Points.of(SPACE, 1, 2);
  private static final List<BackupReceipt> RECEIPTS =
      List.of(new BackupReceipt(StoreFixture.key("a", ROW), 1));

  private StoreFixture rig;

  @BeforeEach
  void open() throws IOException {
    rig = new StoreFixture(SPACE, StoreFixture.TINY);
    rig.store.openLoad(RESTORE);
  }

  @AfterEach
  void close() throws IOException {
    rig.close();
  }

  @Test
  void anInterruptedTransferGoesOnWithAnImageThatIsBuiltAgain() throws Exception {
    SortedMap<String, byte[]> first = build(StoreFixture.PARTITION, SPACE, 1);
    String large = first.firstKey();
    byte[] bytes = first.firstEntry().getValue();
    int staged = bytes.length / 3;
    rig.store
        .restores()
        .stage(
            RESTORE.id(),
            new ImageChunk(large, bytes.length, 0, ByteBuffer.wrap(bytes, 0, staged)));
    rig.restore(rig.checkpoint());

    send(build(StoreFixture.PARTITION, SPACE, 1));
    install();

    assertThat(first.size()).as("its runs are merged").isLessThan(BATCHES);
    assertThat(rig.store.openLoads()).isEmpty();
    assertThat(rig.offer("a", ROW)).isEqualTo(new SaveResult.Saved(BATCHES + 1, 1));
    assertThat(rig.store.statistics().drops()).isEqualTo(RESTORE.rows());
  }

  @Test
  void itsDigestTellsNothingOfItsRows() throws Exception {
    assertThat(manifestOf(build(StoreFixture.PARTITION, SPACE, 1)).digest())
        .isEqualTo(manifestOf(build(StoreFixture.PARTITION, SPACE, 2)).digest());
  }

  @Test
  void noUnsoundImageIsInstalledAndASoundOneCanFollow() throws Exception {
    SortedMap<String, byte[]> sound = build(StoreFixture.PARTITION, SPACE, 1);
    String run = sound.firstKey();
    StoreManifest manifest = manifestOf(sound);
    var other = new LoadManifest(RestoreId.of(HASH, ""), 1, 1, HASH, true);
    var unfinished = new Load(StoreFixture.PARTITION, other, Load.State.OPEN, 0, new TreeMap<>());
    List<String> twice = Stream.concat(manifest.runs().stream(), Stream.of(run)).toList();
    List<String> fewer = manifest.runs().subList(1, manifest.runs().size());

    for (Map<String, byte[]> unsound :
        List.of(
            changed(sound, run, RestoredImagesTest::withFlippedBit),
            changed(sound, run, bytes -> withRightChecksum(withFlippedBit(bytes))),
            changed(sound, run, bytes -> Arrays.copyOf(bytes, 7)),
            changed(sound, PartitionImage.MANIFEST, RestoredImagesTest::withFlippedBit),
            withManifest(sound, manifest.withOnly(twice, List.of())),
            withManifest(sound, manifest.withOnly(fewer, List.of())),
            withManifest(sound, manifest.withOnly(manifest.runs(), List.of(unfinished))),
            sound.headMap(PartitionImage.MANIFEST),
            build(StoreFixture.PARTITION + 1, SPACE, 1),
            build(StoreFixture.PARTITION, Space.GEO, 1))) {
      send(unsound);
      assertThatThrownBy(() -> rig.store.restores().checkImage(RESTORE.id()))
          .isInstanceOf(RefusedException.class);
      rig.store.restores().clearRestore(RESTORE.id(), 0);
    }

    send(sound);
    install();
    assertThat(rig.store.statistics().drops()).isEqualTo(RESTORE.rows());
    rig.store.restores().clearRestore(RESTORE.id(), Long.MAX_VALUE);
    assertThat(rig.store.statistics().drops()).as("after a late request").isEqualTo(RESTORE.rows());
  }

  @Test
  void norOneWithFewerDropsThanItsRestoreDeclared() throws Exception {
    SortedMap<String, byte[]> image = build(StoreFixture.PARTITION, SPACE, 1);
    rig.close();
    rig = new StoreFixture(SPACE, StoreFixture.TINY);
    rig.store.openLoad(new LoadManifest(RESTORE.id(), RESTORE.rows() + 1, ROWS, HASH, true));
    send(image);

    assertThatThrownBy(this::install).hasMessageContaining("240000 drops, not 240001");
  }

  @Test
  void aTransferEndsThoughAShorterFileHasItsName() throws Exception {
    send(Map.of("0-1.merged", new byte[5]));
    send(Map.of("0-1.merged", new byte[9]));

    assertThatThrownBy(this::install).isInstanceOf(RefusedException.class);
  }

  /// As release 0.3.0 could leave it.
  @Test
  void aHalfRestoredPartitionIsEmptiedOnlyOnceItsDropsAreSavedAndKeepsItsHistory()
      throws Exception {
    for (int index = 0; index < BATCHES; index++) {
      var place = new LoadBatch(RESTORE.id(), index, ROWS, "");
      var key = new BatchKey(place.batchId(), new Digest(index + 1, 0));
      rig.store.save(new BatchPart(key, 0, 1), Optional.of(place), drops(SPACE, index));
    }
    var file = new LoadManifest("file", 1, 1, HASH, false);
    rig.store
        .restores()
        .restore(
            RESTORE.id(),
            RECEIPTS,
            List.of(new Load(StoreFixture.PARTITION, file, Load.State.OPEN, 0, new TreeMap<>())));
    VersionDigest before = rig.store.latest();

    assertThatThrownBy(() -> rig.store.restores().clearRestore(RESTORE.id(), RESTORE.rows() - 1))
        .hasMessageContaining("only 239999 were saved");
    assertThat(rig.store.latest()).isEqualTo(before);
    rig.store.restores().clearRestore(RESTORE.id(), RESTORE.rows());
    rig.store.restores().clearRestore(RESTORE.id(), RESTORE.rows());
    rig.store.closeLoad(RESTORE.id(), EntryRules.ORIGINAL);
    rig.restore(rig.checkpoint());

    assertThat(rig.store.digestAt(before.version())).contains(before.digest());
    assertThat(rig.store.loads(new LoadQuery("", "file", "", ""))).isEmpty();
    rig.offer("a", ROW);
    rig.compactFully();
    assertThat(rig.read(rig.store.version())).contains(Map.of(List.of(1.0, 2.0), 1L));
  }

  private SortedMap<String, byte[]> build(int partition, Space space, int rowsSeed)
      throws Exception {
    var files = new TreeMap<String, ByteArrayOutputStream>();
    try (var builder =
        new ImageBuilder(ShardId.root(partition), space, RESTORE, new Digest(1, 1), rig.root)) {
      for (int index = 0; index < BATCHES; index++) {
        builder.addDrops(drops(space, rowsSeed * BATCHES + index));
      }
      builder.addReceipts(
          List.of(
              RECEIPTS.getFirst(), new BackupReceipt(StoreFixture.key("b" + rowsSeed, ROW), 1)));
      try (PartitionImage image = builder.finish(ShardState.NO_ANCESTORS, Optional.empty())) {
        image.sendTo(chunk -> {
          var file = files.computeIfAbsent(chunk.file(), _ -> new ByteArrayOutputStream());
          var piece = new byte[chunk.bytes().remaining()];
          chunk.bytes().get(piece);
          file.writeBytes(piece);
          return file.size();
        });
      }
    }
    var whole = new TreeMap<String, byte[]>();
    files.forEach((name, file) -> whole.put(name, file.toByteArray()));
    return whole;
  }

  private static Drops drops(Space space, int seed) {
    return Drops.of(new Points(space, new SplittableRandom(seed).doubles(2 * ROWS).toArray()));
  }

  private void send(Map<String, byte[]> files) throws Exception {
    for (Map.Entry<String, byte[]> file : files.entrySet()) {
      ImageChunk.send(
          file.getKey(),
          file.getValue().length,
          (at, length) -> Arrays.copyOfRange(file.getValue(), (int) at, (int) at + length),
          chunk -> rig.store.restores().stage(RESTORE.id(), chunk));
    }
  }

  private void install() throws IOException {
    rig.store.restores().checkImage(RESTORE.id());
    Path image = rig.store.restores().assembleImage(RESTORE.id()).orElseThrow();
    rig.restore(Files.move(image, rig.root.resolve("installed")));
  }

  private static StoreManifest manifestOf(Map<String, byte[]> files) {
    return StoreManifest.decode(Objects.requireNonNull(files.get(PartitionImage.MANIFEST)));
  }

  private static Map<String, byte[]> withManifest(
      Map<String, byte[]> files, StoreManifest manifest) {
    return changed(files, PartitionImage.MANIFEST, _ -> manifest.encode());
  }

  private static Map<String, byte[]> changed(
      Map<String, byte[]> files, String name, UnaryOperator<byte[]> change) {
    var copy = new TreeMap<>(files);
    copy.computeIfPresent(name, (_, bytes) -> change.apply(bytes.clone()));
    return copy;
  }

  private static byte[] withFlippedBit(byte[] bytes) {
    bytes[bytes.length / 2] ^= 1;
    return bytes;
  }

  /// As if the run had been wrong before it was written.
  private static byte[] withRightChecksum(byte[] run) {
    int body = run.length - RunFooter.BYTES;
    RunFooter old = RunFooter.decode(Arrays.copyOfRange(run, body, run.length), body);
    var checksum = new CRC32C();
    checksum.update(run, 0, body);
    var footer =
        new RunFooter(
            old.range(), old.segmentBytes(), old.receiptsBytes(), 0, (int) checksum.getValue());
    System.arraycopy(footer.encode(), 0, run, body, RunFooter.BYTES);
    return run;
  }
}
