package depot.store;

import depot.geometry.Points;
import depot.geometry.Space;
import depot.index.DamagedSegmentException;
import depot.index.Segment;
import depot.load.Load;
import depot.load.LoadManifest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/// The batches of one partition, wherever they are: runs, the tail, and parts that wait for the
/// rest. Not safe for threads; [PartitionStore] guards it.
final class PartitionContents {
  /// No UTF-8 text begins so, and neither does the id of a [LoadBatch].
  private static final byte[] RESTORE_ID_PREFIX = {(byte) 0xFE};

  final RunSet runs = new RunSet();
  final PinnedVersions pins;
  final LoadTable loads;

  private final PendingBatchParts uploads = new PendingBatchParts();
  private final int partition;
  private final Space space;
  private final Path directory;
  private final StoreSettings tuning;
  private Memtable tail;
  private long digest;

  /// Links the files that a manifest names from a checkpoint into an empty directory.
  PartitionContents(
      Space space, Path directory, StoreSettings tuning, StoreManifest manifest, Path checkpoint)
      throws IOException {
    this.partition = manifest.partition();
    this.space = space;
    this.directory = directory;
    this.tuning = tuning;
    this.pins = new PinnedVersions(tuning.mostPins(), manifest.pins());
    this.loads = new LoadTable(partition, manifest.loads());
    this.tail = new Memtable(space, manifest.version());
    this.digest = manifest.digest();
    try {
      adoptAll(manifest, checkpoint);
    } catch (IOException | RuntimeException | InternalError failure) {
      files().forEach(SortedRun::release);
      throw failure;
    }
  }

  long version() {
    return tail.span().to();
  }

  long drops() {
    return runs.liveDrops() + tail.drops();
  }

  /// Of the current version; see [BatchReceipt#shareOfDigest].
  long digest() {
    return digest;
  }

  Stream<BatchReceipt> tailReceipts() {
    return tail.receipts();
  }

  Optional<BatchReceipt> find(Digest id) {
    return tail.find(id).or(() -> runs.find(id));
  }

  /// The tail's batches as they are now, for any thread.
  Supplier<Points> tailUpTo(long version) {
    return tail.upTo(version);
  }

  List<SortedRun> files() {
    var files = new ArrayList<>(runs.all());
    files.addAll(uploads.all());
    return files;
  }

  SaveResult save(BatchPart part, Optional<LoadBatch> inLoad, Points drops) throws IOException {
    BatchKey batch = part.batch();
    Optional<BatchReceipt> earlier = find(batch.id());
    if (earlier.isPresent()) {
      uploads.forget(batch.id());
      return earlier.get().answer(batch);
    }
    loads.admit(inLoad);
    SaveResult saving = part.count() == 1 ? append(batch, drops) : upload(part, drops);
    if (saving instanceof SaveResult.Saved) {
      inLoad.ifPresent(loads::count);
    }
    return saving;
  }

  /// The first page of the receipts of the batches up to a version, in order of id.
  List<BackupReceipt> receipts(long version, Optional<Digest> after) {
    Digest from = after.orElse(new Digest(Long.MIN_VALUE, Long.MIN_VALUE));
    var page = new TreeMap<Digest, BackupReceipt>();
    var tables = new ArrayList<Stream<BatchReceipt>>();
    runs.live().forEach(run -> tables.add(run.receipts().from(from)));
    tables.add(tail.receipts().filter(receipt -> receipt.id().compareTo(from) >= 0));
    for (Stream<BatchReceipt> table : tables) {
      table
          .takeWhile(it ->
              page.size() < BackupReceipt.MAX_PER_PAGE || it.id().compareTo(page.lastKey()) < 0)
          .filter(it -> it.version() <= version && it.drops() > 0)
          .filter(it -> !after.equals(Optional.of(it.id())))
          .forEachOrdered(it -> {
            page.put(it.id(), new BackupReceipt(it.batch(), it.drops()));
            if (page.size() > BackupReceipt.MAX_PER_PAGE) {
              page.pollLastEntry();
            }
          });
    }
    return List.copyOf(page.values());
  }

  /// Takes in the receipts whose ids are new, as one version that has no drops.
  void restoreReceipts(List<BackupReceipt> page) throws IOException {
    long version = version() + 1;
    var receipts = new TreeMap<Digest, BatchReceipt>();
    page.stream()
        .filter(old -> find(old.batch().id()).isEmpty())
        .map(old -> new BatchReceipt(old.batch(), version, old.drops(), true))
        .forEach(receipt -> receipts.put(receipt.id(), receipt));
    if (receipts.isEmpty()) {
      return;
    }
    Digest hash = Digest.of(List.of(RESTORE_ID_PREFIX, BackupReceipt.encode(page)));
    var own = new BatchReceipt(new BatchKey(hash, hash), version, 0);
    receipts.put(own.id(), own);
    tail.add(Points.of(space), List.copyOf(receipts.values()));
    digest += own.shareOfDigest();
    flush();
  }

  /// Takes in a load whose receipts have been restored.
  void restoreLoad(Load load) {
    LoadManifest manifest = load.manifest();
    long savedRows =
        IntStream.range(0, manifest.batches())
            .filter(index -> find(LoadBatch.batchId(manifest.id(), index)).isPresent())
            .mapToLong(manifest::rowsOfBatch)
            .sum();
    loads.restore(load, savedRows);
  }

  void checkpoint(Path checkpoint) throws IOException {
    flush();
    for (SortedRun run : files()) {
      run.linkInto(checkpoint);
    }
    List<String> names = runs.all().stream().map(SortedRun::fileName).toList();
    var manifest =
        new StoreManifest(
            partition,
            version(),
            drops(),
            digest,
            names,
            uploads.parts(),
            pins.usedAtMillis(),
            List.copyOf(loads.all()));
    Files.write(checkpoint.resolve(StoreManifest.FILE_NAME), manifest.encode());
  }

  /// Deletes the runs that no version needs.
  void sweep() throws IOException {
    runs.keepOnly(pins.usedAtMillis().keySet());
  }

  /// Lets stale pins go for as long as old versions take too much disk.
  void dropCostlyPins(long nowMillis) throws IOException {
    while (runs.retainedBytes() > Math.max(tuning.freeRetainedBytes(), runs.liveBytes() / 8)
        && pins.dropOneUnusedSince(nowMillis - tuning.pinLife().toMillis())) {
      sweep();
    }
  }

  private SaveResult append(BatchKey batch, Points drops) throws IOException {
    // A large batch gets a run of its own, so that no pin makes us keep it twice, as arrivals.
    if (drops.size() >= tuning.tailDrops()) {
      flush();
    }
    var receipt = new BatchReceipt(batch, version() + 1, drops.size());
    tail.add(drops, List.of(receipt));
    digest += receipt.shareOfDigest();
    if (tail.drops() >= tuning.tailDrops() || tail.span().batches() >= tuning.tailBatches()) {
      flush();
    }
    return receipt.answer(batch);
  }

  private SaveResult upload(BatchPart part, Points drops) throws IOException {
    if (uploads.isCutOtherwise(part)) {
      uploads.forget(part.batch().id());
    }
    if (!uploads.has(part)) {
      try (RunWriter writer = writer(part.fileName())) {
        Segment.write(drops, writer);
        uploads.add(part, writer.finish(VersionRange.NONE));
      }
    }
    List<Segment> parts = uploads.of(part.batch()).stream().map(SortedRun::segment).toList();
    if (parts.size() < part.count()) {
      return new SaveResult.Incomplete();
    }
    flush();
    var span = new VersionRange(version(), version() + 1);
    int total = Math.toIntExact(parts.stream().mapToLong(Segment::drops).sum());
    var receipt = new BatchReceipt(part.batch(), span.to(), total);
    try (RunWriter writer = writer(span + ".flushed")) {
      Segment.merge(space, parts, writer);
      writer.add(receipt);
      extend(writer.finish(span));
    }
    digest += receipt.shareOfDigest();
    uploads.forget(receipt.id());
    return receipt.answer(part.batch());
  }

  private void flush() throws IOException {
    if (tail.span().batches() > 0) {
      try (RunWriter writer = writer(tail.span() + ".flushed")) {
        extend(tail.writeTo(writer, pins.anyInside(tail.span())));
      }
    }
  }

  private void extend(SortedRun run) {
    runs.add(run);
    tail = new Memtable(space, run.span().to());
  }

  private RunWriter writer(String fileName) throws IOException {
    return new RunWriter(directory.resolve(fileName), () -> false);
  }

  private void adoptAll(StoreManifest manifest, Path checkpoint) throws IOException {
    for (String name : manifest.runs()) {
      runs.add(adopt(checkpoint.resolve(name)));
    }
    for (BatchPart part : manifest.parts()) {
      uploads.add(part, adopt(checkpoint.resolve(part.fileName())));
    }
    if (runs.lastVersion() != manifest.version()
        || drops() != manifest.drops()
        || files().stream().anyMatch(run -> run.segment().space() != space)) {
      throw new DamagedSegmentException(
          "%s holds %s drops up to version %s, but should hold %s of %s up to version %s"
              .formatted(
                  checkpoint,
                  drops(),
                  runs.lastVersion(),
                  manifest.drops(),
                  space,
                  manifest.version()));
    }
  }

  private SortedRun adopt(Path file) throws IOException {
    return SortedRun.open(Files.createLink(directory.resolve(file.getFileName()), file));
  }
}
