package depot.store;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import depot.geometry.Drops;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.index.DamagedSegmentException;
import depot.index.Segment;
import depot.query.HeapBudget;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import java.util.zip.CRC32C;

/// An immutable mapped file with the drops and the receipts of consecutive batches; see
/// [RunFooter]. It stays mapped until its last reference is released, even once the file is
/// deleted.
final class SortedRun {
  private static final int VERIFY_BUFFER_BYTES = 64 << 10;

  private final Path path;
  private final MappedFile file;
  private final RunScratch scratch;
  private final MemorySegment bytes;
  private final RunFooter footer;
  private final Segment segment;
  private final Segment withoutReadAhead;
  private final AtomicInteger references = new AtomicInteger(1);

  private SortedRun(Path path, MappedFile file) {
    this.path = path;
    this.file = file;
    this.bytes = file.sequential;
    this.footer = RunFooter.read(bytes);
    this.scratch = new RunScratch(path.resolveSibling(""), HeapBudget.OF_PROCESS);
    this.segment = Segment.open(bytes.asSlice(0, footer.segmentBytes()), scratch);
    this.withoutReadAhead =
        file.isMappedTwice()
            ? Segment.open(file.random.asSlice(0, footer.segmentBytes()), scratch)
            : segment;
  }

  /// The caller owns the first reference.
  static SortedRun open(Path path) throws IOException {
    var file = new MappedFile(path);
    try {
      return new SortedRun(path, file);
    } catch (RuntimeException | InternalError failure) {
      file.close();
      throw failure;
    }
  }

  VersionRange range() {
    return footer.range();
  }

  String fileName() {
    return path.getFileName().toString();
  }

  long sizeBytes() {
    return bytes.byteSize();
  }

  MemorySegment bytes() {
    return bytes;
  }

  Segment segment() {
    return segment;
  }

  /// The same, for a reader that skips most of it.
  Segment segmentForLookups() {
    return file.outgrowsMemory() ? withoutReadAhead : segment;
  }

  Optional<BatchReceipt> find(Digest id) {
    return receiptsToSearch().find(id);
  }

  /// For reading a few.
  ReceiptTable receiptsToSearch() {
    return receiptsIn(file.outgrowsMemory() ? file.random : bytes);
  }

  ReceiptTable receipts() {
    return receiptsIn(bytes);
  }

  private ReceiptTable receiptsIn(MemorySegment mapping) {
    return new ReceiptTable(mapping.asSlice(footer.segmentBytes(), footer.receiptsBytes()));
  }

  /// Whether it can tell its batches apart, and so serve the versions inside its range.
  boolean hasArrivals() {
    return footer.arrivalsBytes() > 0;
  }

  /// The drops of this run's batches up to a version inside its range.
  Drops arrivalsUpTo(long version) {
    check(_ -> {});
    long start = footer.bodyBytes() - footer.arrivalsBytes();
    var arrivals = ByteBuffer.wrap(bytes.asSlice(start, footer.arrivalsBytes()).toArray(JAVA_BYTE));
    int drops = arrivals.asIntBuffer().get((int) (version - range().from()) - 1);
    var values = arrivals.position((int) range().batches() * Integer.BYTES).asDoubleBuffer();
    Space space = segment.space();
    int placeBytes = space.axes() * Double.BYTES;
    int all =
        arrivals.remaining()
            / (placeBytes
                + (segment.hasWeights() ? Long.BYTES : 0)
                + (segment.hasDates() ? Integer.BYTES : 0));
    if (drops < 0 || drops > all) {
      throw new DamagedSegmentException(
          "%s is too short for the %s drops that it lists in order of arrival"
              .formatted(path, drops));
    }
    var coordinates = new double[drops * space.axes()];
    values.get(coordinates);
    var points = new Points(space, coordinates);
    points
        .firstError()
        .ifPresent(objection -> {
          throw new DamagedSegmentException(path + ": " + objection);
        });
    long[] weights = null;
    if (segment.hasWeights()) {
      weights = new long[drops];
      arrivals.position(arrivals.position() + all * placeBytes).asLongBuffer().get(weights);
    }
    int[] days = null;
    if (segment.hasDates()) {
      days = new int[drops];
      arrivals.position(arrivals.limit() - all * Integer.BYTES).asIntBuffer().get(days);
    }
    try {
      return new Drops(points, null, weights, days);
    } catch (IllegalArgumentException impossible) {
      throw new DamagedSegmentException(path + ": " + impossible.getMessage());
    }
  }

  /// Reads the whole file against its checksums, calling `throttle` with the size of each piece.
  void check(IntConsumer throttle) {
    var checksum = new CRC32C();
    var piece = new byte[VERIFY_BUFFER_BYTES];
    for (long done = 0; done < footer.bodyBytes(); done += VERIFY_BUFFER_BYTES) {
      int length = (int) Math.min(VERIFY_BUFFER_BYTES, footer.bodyBytes() - done);
      MemorySegment.copy(bytes, JAVA_BYTE, done, piece, 0, length);
      checksum.update(piece, 0, length);
      throttle.accept(length);
    }
    if ((int) checksum.getValue() != RunFooter.read(bytes).bodyChecksum()) {
      throw new DamagedSegmentException(path + " fails its checksum");
    }
  }

  /// A deleted file stays readable while it is mapped, but no checkpoint could link it.
  void requireFile() {
    if (!Files.exists(path)) {
      throw new DamagedSegmentException(path + " is missing");
    }
  }

  void linkInto(Path directory) throws IOException {
    Files.createLink(directory.resolve(fileName()), path);
  }

  /// Adds a reference, and returns false if the last one has already been released.
  boolean retain() {
    return references.getAndUpdate(count -> count == 0 ? 0 : count + 1) > 0;
  }

  void release() {
    if (references.decrementAndGet() == 0) {
      scratch.discardAll();
      file.close();
    }
  }

  /// For the owner of the first reference, in place of [#release].
  void delete() throws IOException {
    release();
    Files.deleteIfExists(path);
  }
}
