package depot.cli.drops;

import static java.nio.charset.StandardCharsets.US_ASCII;

import depot.client.RowHasher;
import depot.files.DropFile;
import depot.files.DropFiles;
import depot.formats.BadInputException;
import depot.geometry.Days;
import depot.geometry.Drops;
import depot.geometry.Points;
import depot.geometry.Weights;
import depot.load.LoadManifest;
import depot.load.LoadPeriod;
import depot.store.Digest;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/// What the first reading of a file finds: the count and hash of its rows in each partition. It
/// takes the file's chunks one at a time, in order.
final class FileScan {
  /// A file that feeds many partitions gets smaller batches, since each has one being filled.
  private static final int MAX_BUFFERED_ROWS = 1 << 21;

  private static final int MIN_BATCH_ROWS = 1 << 10;

  private static final long ODD_MULTIPLIER = 0x9E3779B97F4A7C15L;

  private final DropFile file;
  private final SortedMap<Integer, RowHasher> hashers = new TreeMap<>();
  private final Map<Long, Long> checksumByChunk = new HashMap<>();
  private final Map<Integer, Long> thousandthsByPartition = new HashMap<>();

  private final Map<Integer, Integer> firstDayByPartition = new HashMap<>();
  private final Map<Integer, List<LongestPlaces>> samples = new HashMap<>();
  private final Fingerprints fingerprinter = new Fingerprints();
  private Map<Integer, List<String>> fingerprints = Map.of();
  private String defaultId = "";

  FileScan(DropFile file) {
    this.file = file;
  }

  void add(long number, DropFiles.Chunk chunk, SortedMap<Integer, Drops> byPartition) {
    checksumByChunk.put(number, checksum(byPartition));
    fingerprinter.add(chunk, byPartition);
    byPartition.forEach((partition, rows) -> {
      if (thousandthsByPartition.merge(partition, rows.weight(), Long::sum) > Weights.MAX) {
        throw new BadInputException(
            file.toString(),
            "its drops for partition %s weigh over %,d, the most that a partition holds, so nothing was sent. Give weights in a larger unit, or use more partitions"
                .formatted(partition, Weights.MAX / Weights.UNIT));
      }
      hashers.computeIfAbsent(partition, _ -> new RowHasher()).add(rows);
      samples
          .computeIfAbsent(
              partition,
              _ -> List.of(new LongestPlaces(LongestPlaces.MAX_DECIMALS), new LongestPlaces(0)))
          .forEach(half -> half.add(rows.places()));
      if (rows.isDated()) {
        IntStream.range(0, rows.size())
            .map(rows::day)
            .filter(day -> day != Days.NONE)
            .min()
            .ifPresent(day -> firstDayByPartition.merge(partition, day, Math::min));
      }
    });
  }

  /// A few of its places in a partition: the longest, which parsers and roundings change most, and
  /// then any, since those may all have been erased.
  Points sample(int partition) {
    List<LongestPlaces> halves = Objects.requireNonNull(samples.get(partition));
    return halves.getFirst().places().concat(halves.getLast().places());
  }

  /// The earliest date of its rows in a partition.
  Optional<LocalDate> firstDate(int partition) {
    return Optional.ofNullable(firstDayByPartition.get(partition)).map(LocalDate::ofEpochDay);
  }

  long thousandths(int partition) {
    return thousandthsByPartition.getOrDefault(partition, 0L);
  }

  int heaviestPartition() {
    return Collections.max(thousandthsByPartition.entrySet(), Map.Entry.comparingByValue())
        .getKey();
  }

  /// The file's load in each partition. Call it once, after the last chunk.
  ///
  /// @param givenId by default a hash of the whole file's rows, so that two files are not mistaken
  ///   for one load because they have the same few rows in some partition. It leaves weights and
  ///   dates out, so that a file which is sent again with them, or without, cannot count twice
  /// @param parts by partition, if the rows are those of several files
  SortedMap<Integer, LoadManifest> finish(
      Optional<String> givenId, Optional<LoadPeriod> period, Map<Integer, Set<String>> parts) {
    var hashes = new TreeMap<Integer, RowHasher.Hashes>();
    hashers.forEach((partition, hasher) -> hashes.put(partition, hasher.finishBoth()));
    defaultId = idOf(hashes);
    fingerprints = fingerprinter.finish();
    String id = givenId.orElse(defaultId);
    var manifests = new TreeMap<Integer, LoadManifest>();
    hashes.forEach((partition, hash) -> {
      long rows = Objects.requireNonNull(hashers.get(partition)).rows();
      long wanted =
          Math.max(MAX_BUFFERED_ROWS / hashes.size(), Math.ceilDiv(rows, LoadManifest.MAX_BATCHES));
      int batchRows = Math.clamp(wanted, MIN_BATCH_ROWS, LoadManifest.MAX_BATCH_ROWS);
      manifests.put(
          partition,
          new LoadManifest(
              id,
              rows,
              batchRows,
              hash.whole(),
              false,
              period,
              List.copyOf(parts.getOrDefault(partition, Set.of()))));
    });
    hashers.clear();
    return manifests;
  }

  /// The id of its loads if none is given. It is known after [#finish].
  String defaultId() {
    return defaultId;
  }

  /// They are known after [#finish].
  List<String> fingerprints(int partition) {
    return fingerprints.getOrDefault(partition, List.of());
  }

  /// Checks a chunk of a later reading, before any of it is sent under the first reading's hash.
  void requireUnchanged(long chunk, SortedMap<Integer, Drops> byPartition) {
    if (!Long.valueOf(checksum(byPartition)).equals(checksumByChunk.get(chunk))) {
      throw changed(file);
    }
  }

  static BadInputException changed(DropFile file) {
    return new BadInputException(
        file.toString(),
        "it changed while it was being read, so its load is still open; run the command again once the file is finished");
  }

  private static String idOf(SortedMap<Integer, RowHasher.Hashes> hashes) {
    if (hashes.size() == 1) {
      return hashes.firstEntry().getValue().ofPlaces().substring(0, LoadManifest.PLACES_HEX_DIGITS);
    }
    List<byte[]> lines =
        hashes.entrySet().stream()
            .map(it -> (it.getKey() + " " + it.getValue().ofPlaces() + "\n").getBytes(US_ASCII))
            .toList();
    return Digest.of(lines).toString();
  }

  /// Detects accidents only, at a fraction of the cost of a second SHA-256.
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
    return column == null ? mix(sum, 0) : Arrays.stream(column).reduce(sum, FileScan::mix);
  }

  private static long mix(long sum, long value) {
    return Long.rotateLeft((sum + value) * ODD_MULTIPLIER, 29);
  }
}
