package depot.cluster.backup;

import com.fasterxml.jackson.annotation.JsonInclude;
import depot.cluster.objectstore.ObjectStore;
import depot.cluster.partition.Marks;
import depot.geometry.Space;
import depot.plan.ShardId;
import depot.shard.ShardState;
import depot.shard.ShardTree;
import depot.store.BackupReceipt;
import depot.store.ImageManifest;
import depot.store.PartitionImage;
import depot.store.RunChanges;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/// A shard's [PartitionImage] in the store, with those of its descendants. That of shard 0 thus
/// stands for a whole partition, which is only ever replaced whole: in another history the same
/// batch may be in another shard.
///
/// @param cluster the identity of the one that wrote it
/// @param node whose replica it is. Replicas merge differently, so that one shares most with it
/// @param lastRemoval see [PartitionImage#lastRemoval]. Release 0.2.0 counted only those that took
///   drops
/// @param removalsDigest stands for the history up to the latest removal that it has, of its own or
///   among its [EmptyRemovals]. From format level 7
/// @param lineage see [ShardState]
/// @param split present if the shard is sealed
record StoredPartition(
    String cluster,
    String node,
    long version,
    long drops,
    long lastRemoval,
    StoredFile manifest,
    List<Run> runs,
    @JsonInclude(JsonInclude.Include.NON_ABSENT) Optional<EmptyRemovals> emptyRemovals,
    @JsonInclude(JsonInclude.Include.NON_ABSENT) Optional<Long> removalsDigest,
    @JsonInclude(JsonInclude.Include.NON_ABSENT) Optional<Long> lineage,
    @JsonInclude(JsonInclude.Include.NON_ABSENT) Optional<Split> split) {
  /// A shard's [seal][ShardState.Seal].
  ///
  /// @param children both, or none in a message about this shard alone
  record Split(long id, long digest, List<StoredPartition> children) {
    ShardState.Seal seal() {
      return new ShardState.Seal(id, digest);
    }
  }

  /// @param to its last version
  /// @param digest of that version
  /// @param changes a hash of its receipts. Only release 0.4.0 wrote it
  record Run(
      String name,
      long to,
      long digest,
      boolean pendingRemoval,
      StoredFile file,
      @JsonInclude(JsonInclude.Include.NON_ABSENT) Optional<Long> changes) {
    Run withoutChanges() {
      return new Run(name, to, digest, pendingRemoval, file, Optional.empty());
    }
  }

  record RestoredFile(long bytes, RunChanges.Bytes content) {}

  interface Uploader {
    StoredFile write(MemorySegment content) throws IOException;
  }

  /// Stores an image, but for the runs whose very bytes an earlier one has.
  ///
  /// @throws IllegalStateException if it does not add up
  static StoredPartition of(
      PartitionImage image,
      String cluster,
      String node,
      Optional<StoredPartition> earlier,
      Uploader uploader)
      throws IOException {
    var runs = new ArrayList<Run>();
    var counts = new ArrayList<RunChanges.Count>();
    for (PartitionImage.Run run : image.runs()) {
      StoredFile file = earlier.flatMap(it -> it.fileOf(run)).orElse(null);
      if (file == null) {
        image.check(run);
        file = uploader.write(run.bytes());
      }
      long digest = image.digestAt(run.to());
      runs.add(new Run(run.name(), run.to(), digest, run.pendingRemoval(), file, Optional.empty()));
      counts.add(run.count());
    }
    byte[] manifest = image.manifest();
    if (!new ImageManifest(manifest).addsUp(counts)) {
      throw new IllegalStateException(
          "the runs %s do not add up to %s drops".formatted(counts, image.drops()));
    }
    return new StoredPartition(
        cluster,
        node,
        image.version(),
        image.drops(),
        image.lastRemoval(),
        uploader.write(MemorySegment.ofArray(manifest)),
        runs,
        Optional.empty(),
        Optional.of(
            Long.rotateLeft(image.lastRemoval(), Integer.SIZE)
                + image.digestAt(image.lastRemoval())),
        image.shardState().lineage().stream().boxed().findAny(),
        image.shardState().seal().map(seal -> new Split(seal.split(), seal.digest(), List.of())));
  }

  /// Without what a node below format level 7 cannot read.
  StoredPartition belowLevel7() {
    return new StoredPartition(
        cluster,
        node,
        version,
        drops,
        lastRemoval,
        manifest,
        runs.stream().map(Run::withoutChanges).toList(),
        emptyRemovals,
        Optional.empty(),
        lineage,
        split);
  }

  private Optional<StoredFile> fileOf(PartitionImage.Run run) {
    return runs.stream()
        .filter(it -> it.to() == run.to() && it.file().holds(run.bytes()))
        .map(Run::file)
        .findFirst();
  }

  /// Whether its sender took a stored run for its own without comparing their bytes. See
  /// [ImageAudit].
  boolean wasSharedByVersions() {
    return runs.stream().anyMatch(run -> run.changes().isPresent());
  }

  Marks.Mark markOf(ShardId shard) {
    return new Marks.Mark(shard, version, digest());
  }

  long digest() {
    return runs.isEmpty() ? 0 : runs.getLast().digest();
  }

  /// With the removals of a later image, none of which took a drop.
  StoredPartition withRemovalsOf(StoredPartition later, List<BackupReceipt> receipts) {
    return new StoredPartition(
        cluster,
        node,
        version,
        drops,
        lastRemoval,
        manifest,
        runs,
        Optional.of(EmptyRemovals.upTo(later, receipts)),
        later.removalsDigest,
        lineage,
        split);
  }

  List<BackupReceipt> laterReceipts() {
    return emptyRemovals.map(EmptyRemovals::decode).orElse(List.of());
  }

  /// With only each shard's first runs that are sound, for [#of] to share.
  StoredPartition withRunsWhile(Predicate<StoredFile> isSound) {
    return new StoredPartition(
            cluster,
            node,
            version,
            drops,
            lastRemoval,
            manifest,
            runs.stream().takeWhile(run -> isSound.test(run.file())).toList(),
            Optional.empty(),
            Optional.empty(),
            lineage,
            split)
        .withChildren(children().stream().map(it -> it.withRunsWhile(isSound)).toList());
  }

  List<StoredPartition> children() {
    return split.map(Split::children).orElse(List.of());
  }

  /// It has no effect unless the shard is sealed.
  StoredPartition withChildren(List<StoredPartition> children) {
    return new StoredPartition(
        cluster,
        node,
        version,
        drops,
        lastRemoval,
        manifest,
        runs,
        emptyRemovals,
        removalsDigest,
        lineage,
        split.map(it -> new Split(it.id(), it.digest(), children)));
  }

  /// Of shard 0: every shard by its number, each without its children.
  SortedMap<Integer, StoredPartition> shards() {
    var shards = new TreeMap<Integer, StoredPartition>();
    addTo(shards, ShardTree.ROOT);
    return shards;
  }

  private void addTo(Map<Integer, StoredPartition> shards, int number) {
    shards.put(number, withChildren(List.of()));
    for (int child = 0; child < children().size(); child++) {
      children().get(child).addTo(shards, ShardTree.firstChildOf(number) + child);
    }
  }

  /// The inverse of [#shards].
  static StoredPartition joining(Map<Integer, StoredPartition> shards, int from) {
    return Objects.requireNonNull(shards.get(from))
        .withChildren(
            ShardTree.childrenOf(from).stream()
                .filter(shards::containsKey)
                .map(child -> joining(shards, child))
                .toList());
  }

  /// Of shard 0.
  ShardTree tree() {
    var splits = new TreeMap<Integer, ShardTree.Split>();
    shards()
        .forEach((number, shard) ->
            shard.split.ifPresent(it -> splits.put(number, new ShardTree.Split(it.id()))));
    return new ShardTree(splits, false);
  }

  /// With its descendants'.
  long allDrops() {
    return drops + children().stream().mapToLong(StoredPartition::allDrops).sum();
  }

  /// With its descendants'.
  Stream<StoredFile> files() {
    return Stream.of(
            filesByName().values().stream(),
            emptyRemovals.map(EmptyRemovals::manifest).stream(),
            children().stream().flatMap(StoredPartition::files))
        .flatMap(files -> files);
  }

  /// The files that a restore installs in this shard, by name.
  SortedMap<String, RestoredFile> restoredFiles(ObjectStore store, Space space) throws IOException {
    var files = new TreeMap<String, RestoredFile>();
    filesByName()
        .forEach(
            (name, file) -> files.put(name, new RestoredFile(file.bytes(), file.parts(store))));
    if (emptyRemovals.isPresent()) {
      var later = new ImageManifest(emptyRemovals.get().manifest().read(store));
      new ImageManifest(manifest.read(store))
          .followedBy(laterReceipts(), later, space)
          .forEach((name, bytes) ->
              files.put(
                  name,
                  new RestoredFile(
                      bytes.length,
                      (at, length) -> Arrays.copyOfRange(bytes, (int) at, (int) at + length))));
    }
    return files;
  }

  SortedMap<String, StoredFile> filesByName() {
    var files = new TreeMap<>(Map.of(PartitionImage.MANIFEST, manifest));
    runs.forEach(run -> files.put(run.name(), run.file()));
    return files;
  }
}
