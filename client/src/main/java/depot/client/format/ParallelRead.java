package depot.client.format;

import depot.client.format.DropFiles.Chunk;
import depot.geometry.Points;
import depot.geometry.Space;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.Iterator;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.SortedMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;

/// One pass over many files. Each thread takes a file of its own while there are any, and then
/// helps with those still open, so one huge file is parsed by them all. A thread holds one block at
/// a time.
final class ParallelRead {
  private record OpenFile(int partition, BlockReader blocks) {}

  private record Failure(int partition, long line, Throwable cause) {}

  private final Iterator<Map.Entry<Integer, Path>> unopened;
  private final Consumer<Chunk> sink;
  private final Consumer<String> warnings;
  private final Queue<OpenFile> open = new ConcurrentLinkedQueue<>();
  private final Queue<Failure> failures = new ConcurrentLinkedQueue<>();
  private final OpenFile first;
  private boolean firstTaken;

  ParallelRead(SortedMap<Integer, Path> files, Consumer<Chunk> sink, Consumer<String> warnings) {
    this.sink = sink;
    this.warnings = warnings;
    unopened = files.entrySet().iterator();
    first = open(unopened.next());
  }

  Space run(int threads) {
    try (ExecutorService pool = Executors.newFixedThreadPool(threads)) {
      for (int thread = 0; thread < threads; thread++) {
        pool.execute(this::work);
      }
    }
    open.forEach(file -> file.blocks.close());
    // Blocks are taken in order and every one taken is parsed, so this is its file's first bad row.
    Optional<Failure> earliest =
        failures.stream()
            .min(Comparator.comparingInt(Failure::partition).thenComparingLong(Failure::line));
    if (earliest.isPresent()) {
      if (earliest.get().cause instanceof Error error) {
        throw error;
      }
      throw (RuntimeException) earliest.get().cause;
    }
    return first.blocks.header().space();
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
    Header expected = first.blocks.header();
    file.blocks.header().requireSpace(expected.space(), expected.source());
    return Optional.of(file);
  }

  private OpenFile open(Map.Entry<Integer, Path> entry) {
    try {
      var file = new OpenFile(entry.getKey(), BlockReader.open(entry.getValue()));
      open.add(file);
      return file;
    } catch (IOException e) {
      throw BadInputException.unreadable(entry.getValue().toString(), e);
    }
  }

  private void drain(OpenFile file, byte[] buffer) {
    try {
      while (failures.isEmpty()) {
        Optional<Block> block = file.blocks.next(buffer);
        if (block.isEmpty()) {
          open.remove(file);
          return;
        }
        parse(file, block.get());
      }
    } catch (IOException e) {
      throw BadInputException.unreadable(file.blocks.header().source(), e);
    }
  }

  private void parse(OpenFile file, Block block) {
    Points drops;
    try {
      drops = Rows.parse(file.blocks.header(), block);
      Truncation.check(file.blocks.header(), block, warnings);
    } catch (BadInputException e) {
      failures.add(new Failure(file.partition, block.firstLine(), e));
      return;
    }
    if (!drops.isEmpty()) {
      sink.accept(new Chunk(file.partition, block.firstLine(), drops, block.length()));
    }
  }
}
