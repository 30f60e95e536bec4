package depot.cli.drops;

import static java.nio.charset.StandardCharsets.US_ASCII;

import depot.client.RowHasher;
import depot.files.DropFile;
import depot.formats.BadInputException;
import depot.geometry.Points;
import depot.load.LoadManifest;
import depot.store.Digest;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;

/// What the first reading of a file finds: the count and hash of its rows in each partition. It
/// takes the file's chunks one at a time, in order.
final class FileScan {
  /// A file that feeds many partitions gets smaller batches, since each has one being filled.
  private static final int MAX_BUFFERED_ROWS = 1 << 21;

  private static final int MIN_BATCH_ROWS = 1 << 10;
  private static final int ID_HEX_DIGITS = 32;
  private static final long ODD_MULTIPLIER = 0x9E3779B97F4A7C15L;

  private final DropFile file;
  private final SortedMap<Integer, RowHasher> hashers = new TreeMap<>();
  private final Map<Long, Long> checksumByChunk = new HashMap<>();

  FileScan(DropFile file) {
    this.file = file;
  }

  void add(long chunk, SortedMap<Integer, Points> byPartition) {
    checksumByChunk.put(chunk, checksum(byPartition));
    byPartition.forEach(
        (partition, rows) -> hashers.computeIfAbsent(partition, _ -> new RowHasher()).add(rows));
  }

  /// The file's load in each partition. Call it once, after the last chunk.
  ///
  /// @param givenId by default a hash of the whole file's rows, so that two files are not mistaken
  ///   for one load because they have the same few rows in some partition
  SortedMap<Integer, LoadManifest> finish(Optional<String> givenId) {
    var hashes = new TreeMap<Integer, String>();
    hashers.forEach((partition, hasher) -> hashes.put(partition, hasher.finish()));
    String id = givenId.orElseGet(() -> defaultId(hashes));
    var manifests = new TreeMap<Integer, LoadManifest>();
    hashes.forEach((partition, hash) -> {
      long rows = Objects.requireNonNull(hashers.get(partition)).rows();
      long wanted =
          Math.max(MAX_BUFFERED_ROWS / hashes.size(), Math.ceilDiv(rows, LoadManifest.MAX_BATCHES));
      int batchRows = Math.clamp(wanted, MIN_BATCH_ROWS, LoadManifest.MAX_BATCH_ROWS);
      manifests.put(partition, new LoadManifest(id, rows, batchRows, hash, false));
    });
    hashers.clear();
    return manifests;
  }

  /// Checks a chunk of a later reading, before any of it is sent under the first reading's hash.
  void requireUnchanged(long chunk, SortedMap<Integer, Points> byPartition) {
    if (!Long.valueOf(checksum(byPartition)).equals(checksumByChunk.get(chunk))) {
      throw changed(file);
    }
  }

  static BadInputException changed(DropFile file) {
    return new BadInputException(
        file.toString(),
        "it changed while it was being read, so its load is still open; run the command again once the file is finished");
  }

  private static String defaultId(SortedMap<Integer, String> hashes) {
    if (hashes.size() == 1) {
      return hashes.firstEntry().getValue().substring(0, ID_HEX_DIGITS);
    }
    List<byte[]> lines =
        hashes.entrySet().stream()
            .map(it -> (it.getKey() + " " + it.getValue() + "\n").getBytes(US_ASCII))
            .toList();
    return Digest.of(lines).toString();
  }

  /// Detects accidents only, at a fraction of the cost of a second SHA-256.
  private static long checksum(SortedMap<Integer, Points> byPartition) {
    long sum = 0;
    for (Map.Entry<Integer, Points> share : byPartition.entrySet()) {
      sum = Long.rotateLeft((sum + share.getKey() + 1) * ODD_MULTIPLIER, 29);
      for (double coordinate : share.getValue().coordinates()) {
        sum = Long.rotateLeft((sum + Double.doubleToRawLongBits(coordinate)) * ODD_MULTIPLIER, 29);
      }
    }
    return sum;
  }
}
