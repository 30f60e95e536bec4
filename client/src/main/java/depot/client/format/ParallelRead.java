package depot.client.format;

import depot.client.format.DropFiles.Chunk;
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
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;

/// One pass over many files. Each thread takes a file of its own while there are any, and then
/// helps with those still open, so one huge file is parsed by them all. A thread holds one piece at
/// a time.
final class ParallelRead {
  private record OpenFile(int partition, DropFile file, Feed feed) {}

  private record Failure(int partition, long piece, Throwable cause) {}

  private final Iterator<Map.Entry<Integer, DropFile>> unopened;
  private final Consumer<Chunk> sink;
  private final Feed.Manner manner;
  private final Consumer<List<Reject>> rejects;
  private final Queue<OpenFile> open = new ConcurrentLinkedQueue<>();
  private final Queue<Failure> failures = new ConcurrentLinkedQueue<>();
  private final OpenFile first;
  private boolean firstTaken;

  ParallelRead(
      SortedMap<Integer, DropFile> files,
      Feed.Manner manner,
      Consumer<Chunk> sink,
      Consumer<List<Reject>> rejects) {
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
      var buffer = new byte[BlockReader.BLOCK_BYTES];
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
    Header expected = first.feed.header();
    file.feed.header().requireSpace(expected.space(), expected.source());
    return Optional.of(file);
  }

  private OpenFile open(Map.Entry<Integer, DropFile> entry) {
    try {
      var file =
          new OpenFile(entry.getKey(), entry.getValue(), Feed.open(entry.getValue(), manner));
      open.add(file);
      return file;
    } catch (IOException e) {
      throw BadInputException.unreadable(entry.getValue().toString(), e);
    }
  }

  private void drain(OpenFile file, byte[] buffer) {
    try {
      while (failures.isEmpty()) {
        Optional<Feed.Piece> piece = file.feed.next(buffer);
        if (piece.isEmpty()) {
          open.remove(file);
          return;
        }
        parse(file, piece.get());
      }
    } catch (IOException e) {
      throw BadInputException.unreadable(file.feed.header().source(), e);
    }
  }

  private void parse(OpenFile file, Feed.Piece piece) {
    Table table;
    try {
      table = piece.parse().get();
    } catch (BadInputException e) {
      failures.add(new Failure(file.partition, piece.number(), e));
      return;
    }
    rejects.accept(table.rejects());
    Points drops = table.drops();
    if (!drops.isEmpty()) {
      sink.accept(
          new Chunk(
              file.file,
              piece.number(),
              drops,
              table.byPartition(drops, file.partition),
              piece.bytes()));
    }
  }
}
