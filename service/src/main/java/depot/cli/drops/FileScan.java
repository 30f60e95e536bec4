package depot.cli.drops;

import static java.nio.charset.StandardCharsets.US_ASCII;

import depot.client.RowHasher;
import depot.files.DropFile;
import depot.formats.BadInputException;
import depot.geometry.Drops;
import depot.geometry.Weights;
import depot.load.LoadManifest;
import depot.load.LoadPeriod;
import depot.load.LoadTerms;
import depot.store.Digest;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;

/// What the first reading of a file finds: the count, weight, days and hash of its rows in each
/// partition. It takes the file's chunks one at a time, in order.
final class FileScan {
  /// A file's rows in one partition.
  ///
  /// @param days from the first to the last, if any row has a date
  record Share(LoadManifest manifest, long thousandths, Optional<LoadPeriod> days) {}

  /// @param hashId the id that releases before 0.4.0 gave the file's loads by default
  record Result(SortedMap<Integer, Share> byPartition, String hashId) {}

  /// A file that feeds many partitions gets smaller batches, since each has one being filled.
  private static final int MAX_BUFFERED_ROWS = 1 << 21;

  private static final int MIN_BATCH_ROWS = 1 << 10;

  private final DropFile file;
  private final SortedMap<Integer, RowHasher> hashers = new TreeMap<>();
  private final Map<Integer, Long> thousandthsByPartition = new HashMap<>();

  FileScan(DropFile file) {
    this.file = file;
  }

  void add(SortedMap<Integer, Drops> byPartition) {
    byPartition.forEach((partition, rows) -> {
      if (thousandthsByPartition.merge(partition, rows.weight(), Long::sum) > Weights.MAX) {
        throw new BadInputException(
            file.toString(),
            "its drops for partition %s weigh over %,d, the most that a partition holds, so nothing was sent. Give weights in a larger unit, or use more partitions"
                .formatted(partition, Weights.MAX / Weights.UNIT));
      }
      hashers.computeIfAbsent(partition, _ -> new RowHasher()).add(rows);
    });
  }

  /// Call it once, after the last chunk.
  Result finish(LoadTerms terms) {
    var shares = new TreeMap<Integer, Share>();
    var hashesOfPlaces = new TreeMap<Integer, String>();
    hashers.forEach((partition, hasher) -> {
      RowHasher.Hashes hashes = hasher.finishBoth();
      hashesOfPlaces.put(partition, hashes.ofPlaces());
      long wanted =
          Math.max(
              MAX_BUFFERED_ROWS / hashers.size(),
              Math.ceilDiv(hasher.rows(), LoadManifest.MAX_BATCHES));
      int batchRows = Math.clamp(wanted, MIN_BATCH_ROWS, LoadManifest.MAX_BATCH_ROWS);
      shares.put(
          partition,
          new Share(
              terms.manifest(hasher.rows(), batchRows, hashes.whole(), hasher.days()),
              thousandthsByPartition.getOrDefault(partition, 0L),
              hasher.days()));
    });
    return new Result(shares, hashIdOf(hashesOfPlaces));
  }

  private static String hashIdOf(SortedMap<Integer, String> hashesOfPlaces) {
    if (hashesOfPlaces.size() == 1) {
      return hashesOfPlaces.firstEntry().getValue().substring(0, LoadManifest.PLACES_HEX_DIGITS);
    }
    List<byte[]> lines =
        hashesOfPlaces.entrySet().stream()
            .map(it -> (it.getKey() + " " + it.getValue() + "\n").getBytes(US_ASCII))
            .toList();
    return Digest.of(lines).toString();
  }
}
