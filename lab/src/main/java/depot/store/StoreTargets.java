package depot.store;

import depot.geometry.Space;
import depot.index.DamagedSegmentException;
import depot.index.Segment;
import depot.index.SegmentTargets;
import depot.lab.fuzz.FuzzSeeds;
import depot.lab.fuzz.FuzzTarget;
import depot.lab.fuzz.ScratchDirectory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/// Fuzzing of a partition's files, with every checksum recomputed.
public final class StoreTargets {
  private static final Space SPACE = Space.GEO;
  private static final int BATCHES = 3;
  private static final int SEGMENT_BYTES_IN_FOOTER = 21;

  private StoreTargets() {}

  public static List<FuzzTarget> all() {
    return List.of(
        new FuzzTarget(
            "run",
            DamagedSegmentException.class,
            StoreTargets::run,
            () -> List.of(Real.FILES.get("0-%s.flushed".formatted(BATCHES)))),
        new FuzzTarget(
            "store-manifest",
            IOException.class,
            StoreTargets::restore,
            () -> List.of(Real.FILES.get(StoreManifest.FILE_NAME))));
  }

  private static void run(byte[] input) throws IOException {
    reseal(input);
    try (var scratch = ScratchDirectory.open()) {
      SortedRun run = SortedRun.open(scratch.write("run", input));
      try {
        run.receipts().find(key(1).id());
        ReceiptTable.merge(List.of(run.receipts()), _ -> {});
        for (long batch = 1; run.hasArrivals() && batch < run.range().batches(); batch++) {
          Segment.of(run.arrivalsUpTo(run.range().from() + batch));
        }
        run.check(_ -> {});
        run.segment().check();
      } finally {
        run.release();
      }
    } catch (UnknownFormatException unknown) {
      // The checksum is recomputed, so that a changed format byte is not detected as damage.
      throw new DamagedSegmentException(unknown.toString());
    }
  }

  private static void reseal(byte[] run) {
    int body = run.length - RunFooter.BYTES;
    if (body < 0) {
      return;
    }
    var bytes = ByteBuffer.wrap(run);
    int segmentBytes = Math.clamp(bytes.getLong(body + SEGMENT_BYTES_IN_FOOTER), 0, body);
    int receiptsEnd = body - Math.max(0, bytes.getInt(body + SEGMENT_BYTES_IN_FOOTER + Long.BYTES));
    SegmentTargets.reseal(run, 0, segmentBytes);
    int row = 0;
    for (int at = segmentBytes;
        at + ReceiptTable.ROW_BYTES <= receiptsEnd;
        at += ReceiptTable.ROW_BYTES) {
      seal(run, at, ReceiptTable.ROW_BYTES, row++);
    }
    var checksum = new CRC32C();
    checksum.update(run, 0, body);
    bytes.putInt(run.length - 2 * RecordChecksum.BYTES, (int) checksum.getValue());
    seal(run, body, RunFooter.BYTES, body);
  }

  private static void seal(byte[] bytes, int from, int length, long position) {
    var record = ByteBuffer.allocate(length).put(bytes, from, length - RecordChecksum.BYTES);
    System.arraycopy(RecordChecksum.append(record, position), 0, bytes, from, length);
  }

  /// A forged manifest among real runs. As for a replica, damage is a failure to restore.
  private static void restore(byte[] manifest) throws IOException {
    if (manifest.length >= RecordChecksum.BYTES) {
      seal(manifest, 0, manifest.length, 0);
    }
    try {
      StoreManifest.decode(manifest);
      use(manifest);
    } catch (DamagedSegmentException | IllegalArgumentException damage) {
      throw new IOException(damage);
    }
  }

  private static void use(byte[] manifest) throws IOException {
    try (var scratch = ScratchDirectory.open()) {
      for (var file : Real.FILES.entrySet()) {
        scratch.write(file.getKey(), file.getValue());
      }
      scratch.write(StoreManifest.FILE_NAME, manifest);
      try (PartitionStore store = open(scratch.root(), scratch)) {
        store.read(1).ifPresent(SnapshotHandle::close);
        store.save(new BatchPart(key(9), 1, 2), FuzzSeeds.drops(SPACE, 2));
        store.read(store.pin().version()).orElseThrow().close();
      }
    }
  }

  private static PartitionStore open(Path checkpoint, ScratchDirectory scratch) throws IOException {
    return new PartitionStore(
        0,
        SPACE,
        checkpoint,
        scratch.root().resolve("work"),
        StoreSettings.DEFAULT,
        InstantSource.system());
  }

  private static BatchKey key(int batch) {
    return new BatchKey(new Digest(batch, 1), new Digest(2, batch));
  }

  /// A checkpoint with pins inside its run, and half of a large batch.
  private static final class Real {
    static final Map<String, byte[]> FILES = files();

    private static Map<String, byte[]> files() {
      try (var scratch = ScratchDirectory.open();
          PartitionStore store = open(scratch.directory("empty"), scratch)) {
        for (int batch = 1; batch <= BATCHES; batch++) {
          store.save(new BatchPart(key(batch), 0, 1), FuzzSeeds.drops(SPACE, batch));
          store.pin();
        }
        store.save(new BatchPart(key(9), 0, 2), FuzzSeeds.drops(SPACE, 3));
        Path checkpoint = scratch.directory("checkpoint");
        store.checkpoint(checkpoint);
        var files = new TreeMap<String, byte[]>();
        try (Stream<Path> paths = Files.list(checkpoint)) {
          for (Path path : paths.toList()) {
            files.put(path.getFileName().toString(), Files.readAllBytes(path));
          }
        }
        return files;
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
