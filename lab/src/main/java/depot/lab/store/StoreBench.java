package depot.lab.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import depot.geometry.Points;
import depot.store.BatchKey;
import depot.store.BatchPart;
import depot.store.Digest;
import depot.store.DurableFiles;
import depot.store.PartitionStore;
import depot.store.SnapshotHandle;
import depot.store.StoreSettings;
import depot.workload.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/// Fills one store on one thread, with no log and no network.
@Command(
    name = "store",
    description = "The time and the disk that one partition takes for each drop.",
    mixinStandardHelpOptions = true,
    showDefaultValues = true)
public final class StoreBench implements Callable<Integer> {
  @Parameters(defaultValue = "courier")
  String workloadName;

  @Option(names = "--points", defaultValue = "1000000000", description = "In all partitions.")
  long points;

  @Option(names = "--partitions", defaultValue = "96")
  int partitions;

  @Option(names = "--partition", defaultValue = "40", description = "The one that is stored.")
  int partition;

  @Option(names = "--batch", defaultValue = "65536", description = "Drops in a batch.")
  int batchDrops;

  @Option(names = "--pin-every", defaultValue = "0", description = "Batches between reads.")
  int pinEvery;

  @Option(names = "--ratio", defaultValue = "7", description = "See StoreSettings.busyMergeRatio.")
  int ratio;

  @Option(names = "--seed", defaultValue = "1")
  long seed;

  private Instant now = Instant.EPOCH;
  private long batches;
  private long saveNanos;
  private long mergeNanos;
  private long readNanos;
  private int maxSegments;

  @Override
  public Integer call() throws IOException {
    var workload = Workload.named(workloadName, points, partitions, seed);
    Path empty = Files.createTempDirectory("depot-store");
    try (var store =
        new PartitionStore(partition, workload.space(), empty, empty, settings(), () -> now)) {
      for (int chunk = 0; chunk < workload.chunkCount(partition); chunk++) {
        feed(store, workload.chunk(partition, chunk));
      }
      report("busy", store);
      now = now.plus(StoreSettings.DEFAULT.idleAfter());
      compact(store);
      report("quiet", store);
    } finally {
      DurableFiles.deleteTree(empty);
    }
    return 0;
  }

  private StoreSettings settings() {
    StoreSettings usual = StoreSettings.DEFAULT;
    return new StoreSettings(
        usual.memtableDrops(),
        usual.memtableBatches(),
        ratio,
        usual.idleAfter(),
        usual.maxPins(),
        usual.pinLifetime(),
        usual.allowedRetainedBytes());
  }

  private void feed(PartitionStore store, Points chunk) throws IOException {
    for (int from = 0; from < chunk.size(); from += batchDrops) {
      int end = chunk.offset(Math.min(from + batchDrops, chunk.size()));
      var batch =
          new Points(
              chunk.space(), Arrays.copyOfRange(chunk.coordinates(), chunk.offset(from), end));
      Digest id = Digest.of(List.of(Long.toString(++batches).getBytes(UTF_8)));
      long start = System.nanoTime();
      store.save(new BatchPart(new BatchKey(id, id), 0, 1), batch);
      saveNanos += System.nanoTime() - start;
      compact(store);
      if (pinEvery > 0 && batches % pinEvery == 0) {
        read(store);
      }
    }
  }

  private void compact(PartitionStore store) throws IOException {
    long start = System.nanoTime();
    while (store.compact(() -> Long.MAX_VALUE, () -> {})) {}
    mergeNanos += System.nanoTime() - start;
  }

  private void read(PartitionStore store) {
    long start = System.nanoTime();
    try (SnapshotHandle handle = store.read(store.pin().version()).orElseThrow()) {
      maxSegments = Math.max(maxSegments, handle.snapshot().segments().size());
    }
    readNanos += System.nanoTime() - start;
  }

  private void report(String moment, PartitionStore store) {
    PartitionStore.Statistics held = store.statistics();
    double drops = (double) held.drops();
    System.out.printf(
        "%s: %d drops, %d runs, %.2f bytes a drop, %.1f MB for old versions;"
            + " ns a drop: %.0f to save, %.0f to merge%n",
        moment,
        held.drops(),
        held.runs(),
        held.liveBytes() / drops,
        held.retainedBytes() / 1e6,
        saveNanos / drops,
        mergeNanos / drops);
    if (pinEvery > 0) {
      System.out.printf(
          "  at most %d segments in a read, which takes %.2f ms%n",
          maxSegments, readNanos / 1e6 * pinEvery / batches);
    }
  }
}
