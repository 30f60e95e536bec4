package depot.store;

import depot.geometry.Points;
import depot.geometry.Space;
import depot.index.DamagedSegmentException;
import depot.index.Segment;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;

/// The batches of one partition, wherever they are: runs, the tail, and parts that wait for the
/// rest. Not safe for threads; [PartitionStore] guards it.
final class Contents {
  final Runs runs = new Runs();
  final Pins pins;

  private final Uploads uploads = new Uploads();
  private final int partition;
  private final Space space;
  private final Path directory;
  private final Tuning tuning;
  private Tail tail;
  private long digest;

  /// Links the files that a manifest names from a checkpoint into an empty directory.
  Contents(Space space, Path directory, Tuning tuning, Manifest manifest, Path checkpoint)
      throws IOException {
    this.partition = manifest.partition();
    this.space = space;
    this.directory = directory;
    this.tuning = tuning;
    this.pins = new Pins(tuning.mostPins(), manifest.pins());
    this.tail = new Tail(space, manifest.version());
    this.digest = manifest.digest();
    try {
      adoptAll(manifest, checkpoint);
    } catch (IOException | RuntimeException | InternalError failure) {
      files().forEach(Run::release);
      throw failure;
    }
  }

  long version() {
    return tail.span().to();
  }

  long drops() {
    return runs.liveDrops() + tail.drops();
  }

  /// Of the current version; see [Receipt#shareOfDigest].
  long digest() {
    return digest;
  }

  Stream<Receipt> tailReceipts() {
    return tail.receipts();
  }

  /// Of a batch or of a mark.
  Optional<Receipt> find(Digest id) {
    return tail.find(id).or(() -> runs.find(id));
  }

  /// The tail's batches as they are now, for any thread.
  Supplier<Points> tailUpTo(long version) {
    return tail.upTo(version);
  }

  List<Run> files() {
    var files = new ArrayList<>(runs.all());
    files.addAll(uploads.all());
    return files;
  }

  Saving save(Part part, List<Digest> marks, Points drops) throws IOException {
    BatchKey batch = part.batch();
    Optional<Receipt> earlier = find(batch.id());
    if (earlier.isPresent()) {
      uploads.forget(batch.id());
      return earlier.get().answer(batch);
    }
    return part.count() == 1 ? append(batch, marks, drops) : upload(part, marks, drops);
  }

  void checkpoint(Path checkpoint) throws IOException {
    flush();
    for (Run run : files()) {
      run.linkInto(checkpoint);
    }
    List<String> names = runs.all().stream().map(Run::fileName).toList();
    var manifest =
        new Manifest(
            partition, version(), drops(), digest, names, uploads.parts(), pins.usedAtMillis());
    Files.write(checkpoint.resolve(Manifest.FILE_NAME), manifest.encode());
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

  private Saving append(BatchKey batch, List<Digest> marks, Points drops) throws IOException {
    // A large batch gets a run of its own, so that no pin makes us keep it twice, as arrivals.
    if (drops.size() >= tuning.tailDrops()) {
      flush();
    }
    var receipt = new Receipt(batch, version() + 1, drops.size());
    tail.add(drops, withNewMarks(receipt, marks));
    digest += receipt.shareOfDigest();
    if (tail.drops() >= tuning.tailDrops() || tail.span().batches() >= tuning.tailBatches()) {
      flush();
    }
    return receipt.answer(batch);
  }

  private Saving upload(Part part, List<Digest> marks, Points drops) throws IOException {
    if (uploads.isCutOtherwise(part)) {
      uploads.forget(part.batch().id());
    }
    if (!uploads.has(part)) {
      try (RunWriter writer = writer(part.fileName())) {
        Segment.write(drops, writer);
        uploads.add(part, writer.finish(Span.NONE));
      }
    }
    List<Segment> parts = uploads.of(part.batch()).stream().map(Run::segment).toList();
    if (parts.size() < part.count()) {
      return new Saving.Incomplete();
    }
    flush();
    var span = new Span(version(), version() + 1);
    int total = Math.toIntExact(parts.stream().mapToLong(Segment::drops).sum());
    var receipt = new Receipt(part.batch(), span.to(), total);
    try (RunWriter writer = writer(span + ".flushed")) {
      Segment.merge(space, parts, writer);
      withNewMarks(receipt, marks).forEach(writer::add);
      extend(writer.finish(span));
    }
    digest += receipt.shareOfDigest();
    uploads.forget(receipt.id());
    return receipt.answer(part.batch());
  }

  /// In order of id.
  private List<Receipt> withNewMarks(Receipt receipt, List<Digest> marks) {
    Stream<Receipt> unseen =
        marks.stream()
            .distinct()
            .filter(mark -> !mark.equals(receipt.id()) && find(mark).isEmpty())
            .map(mark -> Receipt.ofMark(mark, receipt.version()));
    return Stream.concat(Stream.of(receipt), unseen)
        .sorted(Comparator.comparing(Receipt::id))
        .toList();
  }

  private void flush() throws IOException {
    if (tail.span().batches() > 0) {
      try (RunWriter writer = writer(tail.span() + ".flushed")) {
        extend(tail.writeTo(writer, pins.anyInside(tail.span())));
      }
    }
  }

  private void extend(Run run) {
    runs.add(run);
    tail = new Tail(space, run.span().to());
  }

  private RunWriter writer(String fileName) throws IOException {
    return new RunWriter(directory.resolve(fileName), () -> false);
  }

  private void adoptAll(Manifest manifest, Path checkpoint) throws IOException {
    for (String name : manifest.runs()) {
      runs.add(adopt(checkpoint.resolve(name)));
    }
    for (Part part : manifest.parts()) {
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

  private Run adopt(Path file) throws IOException {
    return Run.open(Files.createLink(directory.resolve(file.getFileName()), file));
  }
}
