package depot.cli.drops;

import static java.nio.charset.StandardCharsets.US_ASCII;

import depot.geometry.Space;
import depot.store.Digest;
import depot.store.DurableFiles;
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
import java.util.stream.IntStream;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.json.JsonMapper;

/// `backup.json`, which describes the files beside it: `17.csv` has partition 17's drops, one to a
/// row; `17.receipts` its batch ids; and `17.loads` its loads, as a line of JSON each. It is
/// written last, so a directory that has it is complete.
record BackupManifest(String space, List<Part> partitions) {
  static final String NAME = "backup.json";

  /// @param version in the cluster that it came from
  /// @param sha256 of the file of drops
  record Part(
      int partition,
      long version,
      long drops,
      String sha256,
      String receiptsSha256,
      String loadsSha256) {
    Part {
      Objects.requireNonNull(sha256, "sha256");
      Objects.requireNonNull(receiptsSha256, "receiptsSha256");
      Objects.requireNonNull(loadsSha256, "loadsSha256");
    }

    /// A partition whose drops were all removed still has batch ids to restore.
    boolean hasHistory() {
      return version > 0;
    }
  }

  BackupManifest {
    var _ = Space.named(space);
    partitions = partitions.stream().sorted(Comparator.comparingInt(Part::partition)).toList();
    List<Integer> numbers = partitions.stream().map(Part::partition).toList();
    if (!numbers.equals(IntStream.range(0, numbers.size()).boxed().toList())) {
      throw new IllegalArgumentException("a backup has every partition once, not " + numbers);
    }
  }

  static Path fileOf(Path directory, int partition) {
    return directory.resolve(partition + ".csv");
  }

  static Path receiptsOf(Path directory, int partition) {
    return directory.resolve(partition + ".receipts");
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
      DurableFiles.sync(receiptsOf(directory, part.partition()));
      DurableFiles.sync(loadsOf(directory, part.partition()));
    }
    String json = JsonMapper.shared().valueToTree(this).toPrettyString();
    DurableFiles.replace(directory.resolve(NAME), json.getBytes(US_ASCII));
    DurableFiles.sync(directory);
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
