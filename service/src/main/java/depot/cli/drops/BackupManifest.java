package depot.cli.drops;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.fasterxml.jackson.annotation.JsonInclude;
import depot.cli.common.BackupRows;
import depot.cluster.catalog.FormatLevels;
import depot.geometry.Days;
import depot.geometry.Space;
import depot.load.LoadManifest;
import depot.plan.ShardId;
import depot.shard.ShardTree;
import depot.store.BackupReceipt;
import depot.store.Digest;
import depot.store.DurableFiles;
import depot.store.RestoreId;
import java.io.BufferedInputStream;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.json.JsonMapper;

/// `backup.json`, which describes the files beside it: `17.csv` has partition 17's drops, one to a
/// row; `17.receipts` its batch ids; and `17.loads` its loads, as a line of JSON each. If drops
/// were erased there, `17.erasures` has its `ErasureHistory`. If the partition has split, `17.csv`
/// has one shard's drops after another's, and `17.3.receipts` and `17.3.erasures` are those of
/// shard 3. The manifest is written last, so a directory that has it is complete.
///
/// @param sha256 of the space and the parts; null in a backup from before format level 3
/// @param roadsSha256 see [RoadMapBackup#sha256]
/// @param warnings what the backup may lack. The checksum covers neither this nor `roadsSha256`, so
///   release 0.2.0 still reads the manifest
/// @param formatLevel the least that a cluster needs to understand the receipts; null below level
///   8. The checksum covers it, so a release that would pass over it refuses the backup
record BackupManifest(
    String space,
    List<Part> partitions,
    @Nullable String sha256,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String roadsSha256,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> warnings,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer formatLevel) {
  static final String NAME = "backup.json";

  private static final String EMPTY_SHA256 = HexFormat.of().formatHex(Digest.sha256().digest());

  /// @param version in the cluster that it came from
  /// @param sha256 of the file of drops
  /// @param receiptsSha256 null, as `loadsSha256` is, in a backup from before format level 1, which
  ///   has only drops
  /// @param erasuresSha256 null unless the backup has a history of the partition's erasures
  /// @param shards all but shard 0, in order. `version` and `drops` include theirs
  record Part(
      int partition,
      long version,
      long drops,
      String sha256,
      @Nullable String receiptsSha256,
      @Nullable String loadsSha256,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String erasuresSha256,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Shard> shards) {
    Part(
        int partition,
        long version,
        long drops,
        String sha256,
        @Nullable String receiptsSha256,
        @Nullable String loadsSha256) {
      this(partition, version, drops, sha256, receiptsSha256, loadsSha256, null, List.of());
    }

    Part {
      Objects.requireNonNull(sha256, "sha256");
      if ((receiptsSha256 == null) != (loadsSha256 == null)) {
        throw new IllegalArgumentException("it has only one of receiptsSha256 and loadsSha256");
      }
      shards = List.copyOf(Objects.requireNonNullElse(shards, List.of()));
      var splits = new TreeMap<Integer, ShardTree.Split>();
      shards.forEach(it -> splits.put(ShardTree.parentOf(it.shard()), new ShardTree.Split(0)));
      if (!new ShardTree(splits, false)
              .shards().stream().skip(1).toList().equals(shards.stream().map(Shard::shard).toList())
          || shards.stream().mapToLong(Shard::drops).sum() > Math.max(0, drops)) {
        throw new IllegalArgumentException(
            "the shards of partition %s do not add up to it".formatted(partition));
      }
    }

    boolean isSplit() {
      return !shards.isEmpty();
    }

    /// In order, with shard 0 as the others are.
    List<Shard> allShards() {
      var root =
          new Shard(
              ShardTree.ROOT,
              version - shards.stream().mapToLong(Shard::version).sum(),
              drops - shards.stream().mapToLong(Shard::drops).sum(),
              receiptsSha256,
              erasuresSha256);
      return Stream.concat(Stream.of(root), shards.stream()).toList();
    }

    boolean hasIds() {
      return receiptsSha256 != null;
    }

    /// A partition with no drop may still have batch ids or loads to restore.
    boolean hasHistory() {
      return drops > 0
          || isSplit()
          || !Objects.requireNonNullElse(receiptsSha256, EMPTY_SHA256).equals(EMPTY_SHA256)
          || !Objects.requireNonNullElse(loadsSha256, EMPTY_SHA256).equals(EMPTY_SHA256);
    }

    /// The id covers the receipts too: two backups may hold the same drops under other batch ids.
    LoadManifest load() {
      return loadWith(isSplit() ? 0 : drops);
    }

    /// The same for so many drops. That of a partition that has split declares no count.
    LoadManifest loadWith(long rows) {
      String receipts =
          allShards().stream()
              .map(it -> Objects.requireNonNullElse(it.receiptsSha256(), EMPTY_SHA256))
              .collect(Collectors.joining());
      return new LoadManifest(
          RestoreId.of(sha256, receipts), rows, LoadManifest.MAX_BATCH_ROWS, sha256, true);
    }
  }

  /// One shard of a [Part], with the same fields.
  record Shard(
      int shard,
      long version,
      long drops,
      @Nullable String receiptsSha256,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String erasuresSha256) {}

  BackupManifest(String space, List<Part> partitions) {
    this(space, partitions, checksum(space, partitions, null));
  }

  BackupManifest(String space, List<Part> partitions, @Nullable String sha256) {
    this(space, partitions, sha256, null, List.of(), null);
  }

  BackupManifest(
      String space, List<Part> partitions, @Nullable String roadsSha256, List<String> warnings) {
    this(space, partitions, checksum(space, partitions, null), roadsSha256, warnings, null);
  }

  /// For the backup of a cluster that is at this level once every file has been copied.
  BackupManifest ofFormatLevel(int level) {
    return level < FormatLevels.RELEASE_0_5
        ? this
        : new BackupManifest(
            space, partitions, checksum(space, partitions, level), roadsSha256, warnings, level);
  }

  BackupManifest {
    warnings = List.copyOf(Objects.requireNonNullElse(warnings, List.of()));
    var _ = Space.named(space);
    partitions = partitions.stream().sorted(Comparator.comparingInt(Part::partition)).toList();
    List<Integer> numbers = partitions.stream().map(Part::partition).toList();
    if (!numbers.equals(IntStream.range(0, numbers.size()).boxed().toList())) {
      throw new IllegalArgumentException("a backup has every partition once, not " + numbers);
    }
    if (sha256 != null && !sha256.equals(checksum(space, partitions, formatLevel))) {
      throw new IllegalArgumentException("it fails its checksum");
    }
  }

  /// Of a line with the space and any level, and a line for each partition and further shard with
  /// its fields, separated by spaces.
  private static String checksum(String space, List<Part> partitions, @Nullable Integer level) {
    var text = new StringBuilder(space).append(level == null ? "" : " " + level).append('\n');
    for (Part part :
        partitions.stream().sorted(Comparator.comparingInt(Part::partition)).toList()) {
      text.append(
          "%s %s %s %s %s %s%s\n"
              .formatted(
                  part.partition(),
                  part.version(),
                  part.drops(),
                  part.sha256(),
                  part.receiptsSha256(),
                  part.loadsSha256(),
                  part.erasuresSha256() == null ? "" : " " + part.erasuresSha256()));
      for (Shard shard : part.shards()) {
        text.append(
            "shard %s %s %s %s %s\n"
                .formatted(
                    shard.shard(),
                    shard.version(),
                    shard.drops(),
                    shard.receiptsSha256(),
                    shard.erasuresSha256()));
      }
    }
    return HexFormat.of().formatHex(Digest.sha256().digest(text.toString().getBytes(US_ASCII)));
  }

  /// Checks a partition's files against their hashes, and the manifest against the files.
  ///
  /// @return the layout of its file of drops
  /// @throws IllegalArgumentException if they disagree
  BackupRows requireIntact(Path directory, Part part) throws IOException {
    Path drops = fileOf(directory, part.partition());
    requireHash(drops, part.sha256());
    requireHash(loadsOf(directory, part.partition()), part.loadsSha256());
    for (Shard shard : part.allShards()) {
      var id = new ShardId(part.partition(), shard.shard());
      requireHash(receiptsOf(directory, id), shard.receiptsSha256());
      requireHash(erasuresOf(directory, id), shard.erasuresSha256());
    }
    try (BufferedReader lines = Files.newBufferedReader(drops)) {
      String header = lines.readLine();
      long rows = lines.lines().count();
      return BackupRows.withHeader(Space.named(space), header)
          .filter(_ -> rows == part.drops())
          .orElseThrow(() ->
              new IllegalArgumentException(
                  "%s is damaged: it gives %s drops in %s, but %s has %s rows of '%s'; nothing was sent"
                      .formatted(
                          directory.resolve(NAME), part.drops(), space, drops, rows, header)));
    }
  }

  private static void requireHash(Path file, @Nullable String sha256) throws IOException {
    if (sha256 == null ? Files.exists(file) : !sha256(file).equals(sha256)) {
      throw new IllegalArgumentException(file + " has changed since the backup; nothing was sent");
    }
  }

  static Path fileOf(Path directory, int partition) {
    return directory.resolve(partition + ".csv");
  }

  static Path receiptsOf(Path directory, ShardId shard) {
    return directory.resolve(nameOf(shard) + ".receipts");
  }

  static Path erasuresOf(Path directory, ShardId shard) {
    return directory.resolve(nameOf(shard) + ".erasures");
  }

  private static String nameOf(ShardId shard) {
    return shard.partition() + (shard.isRoot() ? "" : "." + shard.number());
  }

  static Path loadsOf(Path directory, int partition) {
    return directory.resolve(partition + ".loads");
  }

  static BackupManifest read(Path directory) throws IOException {
    Path file = directory.resolve(NAME);
    try {
      return Optional.ofNullable(
              JsonMapper.shared().readValue(Files.readAllBytes(file), BackupManifest.class))
          .orElseThrow(() -> new IllegalArgumentException(file + " is damaged: it is null"));
    } catch (JacksonException e) {
      throw new IllegalArgumentException(file + " is damaged: " + e.getOriginalMessage(), e);
    }
  }

  /// Returns once it and the partitions' files are synced.
  void write(Path directory) throws IOException {
    for (Part part : partitions) {
      DurableFiles.sync(fileOf(directory, part.partition()));
      DurableFiles.sync(loadsOf(directory, part.partition()));
      for (Shard shard : part.allShards()) {
        var id = new ShardId(part.partition(), shard.shard());
        DurableFiles.sync(receiptsOf(directory, id));
        if (shard.erasuresSha256() != null) {
          DurableFiles.sync(erasuresOf(directory, id));
        }
      }
    }
    String json = JsonMapper.shared().valueToTree(this).toPrettyString();
    DurableFiles.replace(directory.resolve(NAME), json.getBytes(US_ASCII));
    DurableFiles.sync(directory);
  }

  /// The month before which drops have expired in every partition, or [Days#NONE].
  int expiredBefore(Path directory) throws IOException {
    int inAll = Integer.MAX_VALUE;
    for (Part part : partitions) {
      inAll =
          Math.min(
              inAll,
              part.hasIds()
                  ? latestExpiryIn(receiptsOf(directory, ShardId.root(part.partition())))
                  : Days.NONE);
    }
    return partitions.isEmpty() ? Days.NONE : inAll;
  }

  private static int latestExpiryIn(Path receipts) throws IOException {
    int month = Days.NONE;
    try (InputStream in = new BufferedInputStream(Files.newInputStream(receipts))) {
      var receipt = new byte[BackupReceipt.BYTES];
      while (in.readNBytes(receipt, 0, receipt.length) == receipt.length) {
        month = Math.max(month, BackupReceipt.expiredBefore(receipt));
      }
    }
    return month;
  }

  long drops() {
    return partitions.stream().mapToLong(Part::drops).sum();
  }

  static String sha256(Path file) throws IOException {
    try (InputStream bytes = Files.newInputStream(file)) {
      MessageDigest digest = Digest.sha256();
      new DigestInputStream(bytes, digest).transferTo(OutputStream.nullOutputStream());
      return HexFormat.of().formatHex(digest.digest());
    }
  }
}
