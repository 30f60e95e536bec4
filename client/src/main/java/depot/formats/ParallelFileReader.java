package depot.formats;

import depot.formats.DropFiles.Chunk;
import depot.geometry.Points;
import depot.geometry.Space;
import java.io.IOException;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;

/// One pass over many files. Each thread takes a file of its own while there are any, and then
/// helps with those still open, so one huge file is parsed by them all. A thread holds one piece at
/// a time.
final class ParallelFileReader {
  private static final class OpenFile {
    final int partition;
    final DropFile file;
    final ChunkReader feed;

    /// Completes when the piece that was taken last has been handed over, or has failed.
    private CompletableFuture<?> lastPiece = CompletableFuture.completedFuture(true);

    OpenFile(int partition, DropFile file, ChunkReader feed) {
      this.partition = partition;
      this.file = file;
      this.feed = feed;
    }

    /// @param done must be completed once the piece has been handed over
    synchronized Optional<TakenPiece> next(byte[] buffer, CompletableFuture<?> done)
        throws IOException {
      Optional<TakenPiece> taken = feed.next(buffer).map(piece -> new TakenPiece(piece, lastPiece));
      taken.ifPresent(_ -> lastPiece = done);
      return taken;
    }
  }

  private record TakenPiece(ChunkReader.RawChunk piece, CompletableFuture<?> previous) {}

  private record Failure(int partition, long piece, Throwable cause) {}

  private final Iterator<Map.Entry<Integer, DropFile>> unopened;
  private final Consumer<Chunk> sink;
  private final ChunkReader.Options manner;
  private final Consumer<List<RejectedRow>> rejects;
  private final Queue<OpenFile> open = new ConcurrentLinkedQueue<>();
  private final Queue<Failure> failures = new ConcurrentLinkedQueue<>();
  private final boolean inOrder;
  private final OpenFile first;
  private boolean firstTaken;

  /// @param inOrder whether the sink gets each file's chunks one at a time, in order
  ParallelFileReader(
      SortedMap<Integer, DropFile> files,
      ChunkReader.Options manner,
      boolean inOrder,
      Consumer<Chunk> sink,
      Consumer<List<RejectedRow>> rejects) {
    this.inOrder = inOrder;
    this.sink = sink;
    this.manner = manner;
    this.rejects = rejects;
    unopened = files.entrySet().iterator();
    first = open(unopened.next());
  }

  Space run(int threads) {
    try (ExecutorService pool = Executors.newFixedThreadPool(threads)) {
      for (int thread = 0; thread < threads; thread++) {
        pool.execute(this::work);
      }
    }
    open.forEach(file -> file.feed.close());
    // Pieces are taken in order and every one taken is parsed, so this is its file's first bad row.
    Optional<Failure> earliest =
        failures.stream()
            .min(Comparator.comparingInt(Failure::partition).thenComparingLong(Failure::piece));
    if (earliest.isPresent()) {
      if (earliest.get().cause instanceof Error error) {
        throw error;
      }
      throw (RuntimeException) earliest.get().cause;
    }
    return first.feed.header().space();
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
    if (!unopened.hasNext()) {
      return Optional.ofNullable(open.peek());
    }
    OpenFile file = open(unopened.next());
    ColumnHeader expected = first.feed.header();
    file.feed.header().requireSpace(expected.space(), expected.source());
    return Optional.of(file);
  }

  private OpenFile open(Map.Entry<Integer, DropFile> entry) {
    try {
      var file =
          new OpenFile(
              entry.getKey(), entry.getValue(), ChunkReader.open(entry.getValue(), manner));
      open.add(file);
      return file;
    } catch (IOException e) {
      throw BadInputException.unreadable(entry.getValue().toString(), e);
    }
  }

  private void drain(OpenFile file, byte[] buffer) {
    while (failures.isEmpty()) {
      var done = new CompletableFuture<Boolean>();
      try {
        Optional<TakenPiece> taken = file.next(buffer, done);
        if (taken.isEmpty()) {
          open.remove(file);
          return;
        }
        parse(file, taken.get().piece(), taken.get().previous());
      } catch (IOException e) {
        throw BadInputException.unreadable(file.feed.header().source(), e);
      } catch (RuntimeException | Error e) {
        // Recorded before the next piece's turn, which must not reach the sink after a gap.
        failures.add(new Failure(Integer.MAX_VALUE, 0, e));
      } finally {
        done.complete(true);
      }
    }
  }

  private void parse(OpenFile file, ChunkReader.RawChunk piece, CompletableFuture<?> previous) {
    ParsedRows table;
    try {
      table = piece.parse().get();
    } catch (BadInputException e) {
      failures.add(new Failure(file.partition, piece.number(), e));
      return;
    }
    rejects.accept(table.rejects());
    Points drops = table.drops();
    SortedMap<Integer, Points> byPartition = table.byPartition(drops, file.partition);
    if (inOrder) {
      previous.join();
    }
    if (!drops.isEmpty() && failures.isEmpty()) {
      sink.accept(new Chunk(file.file, piece.number(), drops, byPartition, piece.bytes()));
    }
  }
}
