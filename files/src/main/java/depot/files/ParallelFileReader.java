package depot.files;

import depot.files.DropFiles.Chunk;
import depot.formats.BadInputException;
import depot.formats.ColumnHeader;
import depot.formats.ColumnMapping;
import depot.formats.CsvBlockReader;
import depot.formats.DateSource;
import depot.formats.ParsedRows;
import depot.formats.RowRules;
import depot.geometry.Drops;
import depot.geometry.Space;
import depot.geometry.Weights;
import java.io.IOException;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Iterator;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/// One pass over many files. Each thread takes a file of its own while there are any, and then
/// helps with those still open, so one huge file is parsed by them all. A thread holds one chunk at
/// a time.
final class ParallelFileReader {
  private static final class OpenFile {
    final int partition;
    final DropFile file;
    final ChunkReader reader;

    /// Completes when the chunk that was taken last has been passed to the sink, or has failed.
    private CompletableFuture<?> lastChunkDone;

    OpenFile(int partition, DropFile file, ChunkReader reader, CompletableFuture<?> previous) {
      this.lastChunkDone = previous;
      this.partition = partition;
      this.file = file;
      this.reader = reader;
    }

    synchronized CompletableFuture<?> lastChunkDone() {
      return lastChunkDone;
    }

    /// @param done must be completed once the chunk has been passed to the sink
    synchronized Optional<TakenChunk> next(byte[] buffer, CompletableFuture<?> done)
        throws IOException {
      Optional<TakenChunk> taken =
          reader.next(buffer).map(chunk -> new TakenChunk(chunk, lastChunkDone));
      taken.ifPresent(_ -> lastChunkDone = done);
      return taken;
    }
  }

  private static final CompletableFuture<?> NO_CHUNK = CompletableFuture.completedFuture(true);

  private record TakenChunk(ChunkReader.RawChunk chunk, CompletableFuture<?> previous) {}

  private record Failure(int partition, long chunk, Throwable cause) {}

  private final Iterator<Map.Entry<Integer, DropFile>> unopened;
  private final Consumer<Chunk> sink;
  private final DropFiles files;
  private final ReadOptions options;
  private final Queue<OpenFile> open = new ConcurrentLinkedQueue<>();
  private final Queue<Failure> failures = new ConcurrentLinkedQueue<>();

  /// In thousandths. It is bounded, so that no sum of counts or weights can overflow.
  private final AtomicLong totalWeight = new AtomicLong();

  private final boolean inOrder;
  private final OpenFile first;
  private OpenFile newest;
  private boolean firstTaken;

  ParallelFileReader(DropFiles files, ReadOptions options, Consumer<Chunk> sink) {
    this.files = files;
    this.inOrder = files.inOrder();

    this.sink = new ReferenceSystemCheck().andThen(sink);
    this.options = options;
    unopened = files.byPartition().entrySet().iterator();
    first = open(unopened.next(), NO_CHUNK);
    newest = first;
  }

  Space run(int threads) {
    try (ExecutorService pool = Executors.newFixedThreadPool(threads)) {
      for (int thread = 0; thread < threads; thread++) {
        pool.execute(this::work);
      }
    }
    open.forEach(file -> file.reader.close());
    // Chunks are taken in order and every one taken is parsed, so this is its file's first bad row.
    Optional<Failure> earliest =
        failures.stream()
            .min(Comparator.comparingInt(Failure::partition).thenComparingLong(Failure::chunk));
    if (earliest.isPresent()) {
      if (earliest.get().cause instanceof Error error) {
        throw error;
      }
      throw (RuntimeException) earliest.get().cause;
    }
    return first.reader.header().space();
  }

  private void work() {
    try {
      var buffer = new byte[CsvBlockReader.BLOCK_BYTES];
      for (Optional<OpenFile> file = take(); file.isPresent(); file = take()) {
        drain(file.get(), buffer);
      }
    } catch (RuntimeException | Error e) {
      failures.add(new Failure(Integer.MAX_VALUE, 0, e));
    }
  }

  private synchronized Optional<OpenFile> take() {
    if (!firstTaken) {
      firstTaken = true;
      return Optional.of(first);
    }
    if (!failures.isEmpty()) {
      return Optional.empty();
    }
    Optional<OpenFile> unfinished = Optional.ofNullable(open.peek());
    if (!unopened.hasNext() || (files.joined() && unfinished.isPresent())) {
      return unfinished;
    }
    OpenFile file = open(unopened.next(), files.joined() ? newest.lastChunkDone() : NO_CHUNK);
    newest = file;
    ColumnHeader expected = first.reader.header();
    file.reader.header().requireSpace(expected.space(), expected.source());
    return Optional.of(file);
  }

  /// @param previous what its first chunk must wait for
  private OpenFile open(Map.Entry<Integer, DropFile> entry, CompletableFuture<?> previous) {
    try {
      var file =
          new OpenFile(entry.getKey(), entry.getValue(), readerOf(entry.getValue()), previous);
      open.add(file);
      return file;
    } catch (IOException e) {
      throw BadInputException.unreadable(entry.getValue().toString(), e);
    }
  }

  /// A table that lacks its column of dates may be below a directory such as `day=2026-03-04`.
  private ChunkReader readerOf(DropFile file) throws IOException {
    DateSource dates = files.columns().dates();
    try {
      return readerOf(file, dates);
    } catch (BadInputException unread) {
      String written = dates.column().flatMap(file::valueInPath).orElseThrow(() -> unread);
      int day = dates.format().parse(written);
      if (day < 0) {
        throw new BadInputException(
            file.toString(), "in its directory's name, " + dates.format().error(written));
      }
      return readerOf(file, new DateSource(Optional.empty(), dates.format(), day, dates.period()));
    }
  }

  private ChunkReader readerOf(DropFile file, DateSource dates) throws IOException {
    RowRules rules = options.rulesFor(file);
    ColumnMapping columns = files.columns().withDates(dates.under(rules));
    return ChunkReader.open(
        file,
        new ChunkReader.Options(
            partitionInPath(file).isEmpty() ? columns : columns.withoutPartition(),
            rules,
            options.warnings(),
            files.keepText()));
  }

  private Optional<Integer> partitionInPath(DropFile file) {
    return files.columns().partition().flatMap(file::partitionInPath);
  }

  private void drain(OpenFile file, byte[] buffer) {
    while (failures.isEmpty()) {
      var done = new CompletableFuture<Boolean>();
      try {
        Optional<TakenChunk> taken = file.next(buffer, done);
        if (taken.isEmpty()) {
          open.remove(file);
          return;
        }
        parse(file, taken.get().chunk(), taken.get().previous(), done);
      } catch (IOException e) {
        throw BadInputException.unreadable(file.reader.header().source(), e);
      } catch (RuntimeException | Error e) {
        // Recorded before the next chunk's turn, which must not reach the sink after a gap.
        failures.add(new Failure(Integer.MAX_VALUE, 0, e));
      } finally {
        done.complete(true);
      }
    }
  }

  private void parse(
      OpenFile file,
      ChunkReader.RawChunk chunk,
      CompletableFuture<?> previous,
      CompletableFuture<Boolean> done) {
    ParsedRows rows;
    try {
      rows = chunk.parse().get();
    } catch (BadInputException e) {
      failures.add(new Failure(file.partition, chunk.number(), e));
      return;
    }
    options.parsed().accept(file.file, rows);
    int partition =
        partitionInPath(file.file).orElse(file.file.partitionInName().orElse(file.partition));
    Drops drops = rows.drops();
    SortedMap<Integer, Drops> byPartition = rows.byPartition(drops, partition);
    // A chunk with no drops must not let the next one pass those before it either.
    if (inOrder) {
      previous.join();
    }
    if (drops.size() > 0 && failures.isEmpty()) {
      var _ =
          totalWeight.accumulateAndGet(
              Math.max(drops.weight(), drops.count() * Weights.UNIT), Weights::add);
      var partitions = new int[rows.texts().size()];
      Arrays.setAll(partitions, row -> rows.partitionOf(row, partition));
      sink.accept(
          new Chunk(
              file.file,
              chunk.number(),
              drops,
              byPartition,
              chunk.bytes(),
              rows.texts(),
              partitions,
              rows.plane(),
              () -> done.complete(true)));
    }
  }
}
