package depot.cluster.backup;

import depot.cluster.archive.ArchiveBackup;
import depot.cluster.catalog.FormatLevels;
import depot.geometry.Space;
import depot.store.BatchKey;
import depot.store.BatchPart;
import depot.store.Digest;
import depot.store.PartitionImage;
import depot.store.PartitionStore;
import depot.store.SnapshotHandle;
import depot.store.StoreSettings;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/// A cluster's partitions in this process, with the steps of its backup jobs.
final class LocalPartitions implements AutoCloseable {
  private static final StoreSettings TINY =
      new StoreSettings(40, 3, 2, Duration.ofSeconds(20), 1000, Duration.ofMinutes(15), 0);

  final MemoryStore objects = new MemoryStore();
  final List<PartitionStore> partitions = new ArrayList<>();
  int formatLevel = FormatLevels.RELEASE_0_3;
  FileCheck.Senders senders = FileCheck.Senders.NONE;
  UnaryOperator<StoredPartition> onUpload = image -> image;
  private final Map<StoredPartition, List<Double>> dropsByImage = new HashMap<>();
  private final Path directory;
  private String identity = "first";

  LocalPartitions(Path directory, int count) throws IOException {
    this.directory = directory;
    for (int partition = 0; partition < count; partition++) {
      add();
    }
  }

  void add() throws IOException {
    partitions.add(open(partitions.size(), newDirectory()));
  }

  static BatchPart part(String id) {
    Digest digest = Digest.of(List.of(id.getBytes(StandardCharsets.UTF_8)));
    return new BatchPart(new BatchKey(digest, digest), 0, 1);
  }

  BackupSummary take(int kept) throws IOException {
    return take(kept, false, false);
  }

  void takeInFull() throws IOException {
    take(Integer.MAX_VALUE, true, false);
  }

  /// @throws BackupRefusedException if a backup may be the only copy of a batch
  void purge() throws IOException {
    take(1, false, true);
  }

  private BackupSummary take(int kept, boolean full, boolean keepsOnlyCopies) throws IOException {
    StoredBackups backups = claim();
    Optional<BackupContents> earlier = full ? Optional.empty() : backups.shareable();
    var contents =
        new BackupContents(
            formatLevel,
            List.copyOf(
                upload(backups, partition -> earlier.flatMap(it -> it.partition(partition)))
                    .values()),
            List.of(),
            new ArchiveBackup.Ids(0, 0, Map.of(), Optional.empty()),
            List.of(),
            Optional.empty());
    if (keepsOnlyCopies) {
      backups.requireNoOnlyCopyBeside(contents);
    }
    BackupSummary taken = backups.add(contents, Instant.EPOCH, "euclidean:2", kept);
    backups.commit(identity, Optional.empty());
    return taken;
  }

  /// @throws BackupRefusedException unless every backup has them
  void storeRemovals() throws IOException {
    StoredBackups backups = claim();
    Map<Integer, StoredPartition> earlier =
        backups.shareable(IntStream.range(0, partitions.size()).boxed().toList());
    backups.storeRemovals(
        upload(backups, partition -> Optional.ofNullable(earlier.get(partition))));
    backups.lackRemovalFrom(partitions.size());
    backups.commit(identity, Optional.empty());
    backups.requireRemovalsIn(_ -> true);
  }

  /// Becomes a new cluster, which restores a backup and takes the store over.
  void restore(long id) throws IOException {
    BackupIndex.Entry entry = entry(id);
    close();
    for (StoredPartition image : entry.read(objects).partitions()) {
      partitions.add(open(partitions.size(), image));
    }
    StoredBackups backups = claim();
    backups.moveLast(entry, 1000 * id);
    identity += "+";
    backups.commit(identity, Optional.empty());
  }

  List<BackupSummary> listed() throws IOException {
    return Claim.readIndex(objects).backups().stream().map(BackupIndex.Entry::summary).toList();
  }

  BackupIndex.Entry entry(long id) throws IOException {
    return Claim.readIndex(objects).backups().stream()
        .filter(it -> it.summary().id() == id)
        .findAny()
        .orElseThrow();
  }

  /// The first coordinate of each drop that a restore would bring.
  SortedSet<Double> dropsOfBackup(long id) throws IOException {
    var drops = new TreeSet<Double>();
    List<StoredPartition> images = entry(id).read(objects).partitions();
    for (int partition = 0; partition < images.size(); partition++) {
      StoredPartition image = images.get(partition);
      for (StoredFile file : image.files().toList()) {
        var _ = file.read(objects);
      }
      if (!dropsByImage.containsKey(image)) {
        try (PartitionStore restored = open(partition, image)) {
          dropsByImage.put(image, dropsOf(restored));
        }
      }
      drops.addAll(Objects.requireNonNull(dropsByImage.get(image)));
    }
    return drops;
  }

  SortedSet<Double> drops() {
    var drops = new TreeSet<Double>();
    partitions.forEach(partition -> drops.addAll(dropsOf(partition)));
    return drops;
  }

  private static List<Double> dropsOf(PartitionStore store) {
    try (SnapshotHandle handle = store.read(store.version()).orElseThrow()) {
      return handle.snapshot().segments().stream()
          .map(segment -> segment.toDrops().places())
          .flatMap(places ->
              IntStream.range(0, places.size()).mapToObj(row -> places.coordinate(row, 0)))
          .toList();
    }
  }

  StoredBackups claim() throws IOException {
    return new StoredBackups(
        objects, identity, () -> formatLevel, senders, new ImageAudit(objects));
  }

  SortedMap<Integer, StoredPartition> upload(
      StoredBackups backups, IntFunction<Optional<StoredPartition>> earlier) throws IOException {
    var images = new TreeMap<Integer, StoredPartition>();
    for (int partition = 0; partition < partitions.size(); partition++) {
      try (PartitionImage image = partitions.get(partition).image()) {
        images.put(
            partition,
            StoredPartition.of(
                image,
                identity,
                "node",
                earlier.apply(partition),
                content -> StoredFile.write(objects, backups.claim(), content, () -> {})));
      }
    }
    images.replaceAll((_, image) -> onUpload.apply(image));
    return images;
  }

  private PartitionStore open(int partition, StoredPartition image) throws IOException {
    Path checkpoint = newDirectory();
    for (var file : image.restoredFiles(objects, Space.EUCLIDEAN_2).entrySet()) {
      Files.write(
          checkpoint.resolve(file.getKey()),
          file.getValue().content().read(0, (int) file.getValue().bytes()));
    }
    return open(partition, checkpoint);
  }

  PartitionStore open(int partition, Path checkpoint) throws IOException {
    return new PartitionStore(
        partition,
        Space.EUCLIDEAN_2,
        checkpoint,
        directory.resolve("scratch"),
        TINY,
        InstantSource.fixed(Instant.EPOCH));
  }

  Path newDirectory() throws IOException {
    return Files.createTempDirectory(directory, "checkpoint");
  }

  @Override
  public void close() throws IOException {
    while (!partitions.isEmpty()) {
      partitions.removeLast().close();
    }
  }
}
