package depot.cli.drops;

import depot.files.DropFile;
import depot.files.DropFiles;
import depot.formats.BadInputException;
import depot.geometry.Drops;
import java.util.Arrays;
import java.util.Map;
import java.util.SortedMap;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/// Checks each chunk of a second reading, before any of it is sent under the first reading's hash.
/// It detects accidents only, at a fraction of the cost of a second SHA-256.
final class ChunkChecksums {
  private static final long ODD_MULTIPLIER = 0x9E3779B97F4A7C15L;

  private record Position(DropFile file, long chunk) {}

  private final Map<Position, Long> checksums = new ConcurrentHashMap<>();

  void add(DropFiles.Chunk chunk, SortedMap<Integer, Drops> byPartition) {
    checksums.put(new Position(chunk.file(), chunk.number()), checksum(byPartition));
  }

  void requireUnchanged(DropFiles.Chunk chunk, SortedMap<Integer, Drops> byPartition) {
    Long first = checksums.get(new Position(chunk.file(), chunk.number()));
    if (first == null || first != checksum(byPartition)) {
      throw changed(chunk.file());
    }
  }

  static BadInputException changed(DropFile file) {
    return new BadInputException(
        file.toString(),
        "it changed while it was being read, so its load is still open; only the file as it was can finish that load. See 'depot loads'");
  }

  private static long checksum(SortedMap<Integer, Drops> byPartition) {
    long sum = 0;
    for (Map.Entry<Integer, Drops> share : byPartition.entrySet()) {
      Drops rows = share.getValue();
      sum = mix(sum, share.getKey() + 1L);
      for (double coordinate : rows.places().coordinates()) {
        sum = mix(sum, Double.doubleToRawLongBits(coordinate));
      }
      sum = mixAll(mixAll(sum, rows.counts()), rows.thousandths());
      for (int row = 0; rows.isDated() && row < rows.size(); row++) {
        sum = mix(sum, rows.day(row));
      }
    }
    return sum;
  }

  private static long mixAll(long sum, long @Nullable [] column) {
    return column == null ? mix(sum, 0) : Arrays.stream(column).reduce(sum, ChunkChecksums::mix);
  }

  private static long mix(long sum, long value) {
    return Long.rotateLeft((sum + value) * ODD_MULTIPLIER, 29);
  }
}
