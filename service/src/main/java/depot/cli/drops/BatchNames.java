package depot.cli.drops;

import static java.nio.charset.StandardCharsets.UTF_8;

import depot.client.format.BadInputException;
import depot.client.format.DropBlock;
import depot.client.format.DropFile;
import depot.client.format.DropFiles;
import depot.geometry.Points;
import depot.store.Digest;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/// Names the batches of some files so that sending one again, or an edited copy of it, never counts
/// a drop twice: by the file's name, its first few drops, and the batch's place in it.
///
/// The first drops tell tomorrow's `17.csv` from today's. Nothing else of the content goes in, so a
/// file that was edited further on meets a conflict. Safe for any number of threads.
final class BatchNames {
  private static final int NAMING_DROPS = 16;

  private record Opening(long chunk, Digest digest) {}

  private final Map<DropFile, Opening> openings = new ConcurrentHashMap<>();

  /// Every chunk must be noted before any is named.
  void note(DropFiles.Chunk chunk) {
    byte[] name = (chunk.file().lastingName() + "\n").getBytes(UTF_8);
    Points first =
        chunk
            .drops()
            .select(IntStream.range(0, Math.min(NAMING_DROPS, chunk.drops().size())).toArray());
    openings.merge(
        chunk.file(),
        new Opening(chunk.number(), Digest.of(List.of(name, DropBlock.encode(first)))),
        (one, other) -> one.chunk() < other.chunk() ? one : other);
  }

  /// @param batch its number among the chunk's batches for one partition
  String of(DropFiles.Chunk chunk, int batch) {
    Opening opening = openings.get(chunk.file());
    if (opening == null) {
      throw new BadInputException(chunk.file().toString(), "it changed while it was being read");
    }
    return "file-%s-%s-%s".formatted(opening.digest(), chunk.number(), batch);
  }
}
