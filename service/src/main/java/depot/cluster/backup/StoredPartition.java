package depot.cluster.backup;

import com.fasterxml.jackson.annotation.JsonInclude;
import depot.cluster.objectstore.ObjectStore;
import depot.cluster.partition.Marks;
import depot.geometry.Space;
import depot.store.BackupReceipt;
import depot.store.ImageManifest;
import depot.store.PartitionImage;
import depot.store.RunChanges;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/// A [PartitionImage] in the store.
///
/// @param cluster the identity of the one that wrote it
/// @param node whose replica it is. Replicas merge differently, so that one shares most with it
/// @param lastRemoval see [PartitionImage#lastRemoval]. Release 0.2.0 counted only those that took
///   drops
/// @param removalsDigest stands for the history up to the latest removal that it has, of its own or
///   among its [EmptyRemovals]. From format level 7
record StoredPartition(
    String cluster,
    String node,
    long version,
    long drops,
    long lastRemoval,
    StoredFile manifest,
    List<Run> runs,
    @JsonInclude(JsonInclude.Include.NON_ABSENT) Optional<EmptyRemovals> emptyRemovals,
    @JsonInclude(JsonInclude.Include.NON_ABSENT) Optional<Long> removalsDigest) {

  /// @param to its last version
  /// @param digest of that version
  /// @param changes its [RunChanges#hashOf], so that no later backup reads it. From format level 7
  record Run(
      String name,
      long to,
      long digest,
      boolean pendingRemoval,
      StoredFile file,
      @JsonInclude(JsonInclude.Include.NON_ABSENT) Optional<Long> changes) {
    Run with(Optional<Long> hash) {
      return new Run(name, to, digest, pendingRemoval, file, hash);
    }
  }

  record RestoredFile(long bytes, RunChanges.Bytes content) {}

  interface Uploader {
    StoredFile write(MemorySegment content) throws IOException;
  }

  /// Stores an image, but for the runs that it can share with an earlier one.
  static StoredPartition of(
      PartitionImage image,
      String cluster,
      String node,
      Optional<StoredPartition> earlier,
      ObjectStore store,
      Uploader uploader)
      throws IOException {
    var runs = new ArrayList<Run>();
    if (earlier.isPresent() && earlier.get().cluster.equals(cluster)) {
      runs.addAll(earlier.get().sharedWith(image, store));
    }
    long shared = runs.isEmpty() ? 0 : runs.getLast().to();
    image.checkRunsAfter(shared);
    for (PartitionImage.Run run : image.runs()) {
      if (run.to() > shared) {
        runs.add(
            new Run(
                run.name(),
                run.to(),
                image.digestAt(run.to()),
                run.pendingRemoval(),
                uploader.write(run.bytes()),
                Optional.of(changesIn(run))));
      }
    }
    byte[] manifest = image.manifest(runs.stream().map(Run::name).toList());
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
                + image.digestAt(image.lastRemoval())));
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
        runs.stream().map(run -> run.with(Optional.empty())).toList(),
        emptyRemovals,
        Optional.empty());
  }

  /// The most of its first runs that end where one of the image's does, in the same history.
  private List<Run> sharedWith(PartitionImage image, ObjectStore store) throws IOException {
    var shared = new ArrayList<>(runs.stream().takeWhile(run -> !run.pendingRemoval()).toList());
    while (!shared.isEmpty()
        && !image.hasRunEndingAt(shared.getLast().to(), shared.getLast().digest())) {
      shared.removeLast();
    }
    for (int at = 0; at < shared.size(); at++) {
      Run run = shared.get(at);
      if (run.changes().isEmpty()) {
        shared.set(
            at,
            run.with(Optional.of(RunChanges.hashOf(run.file().parts(store), run.file().bytes()))));
      }
    }
    return shared.isEmpty() || haveSameChanges(shared, image) ? shared : List.of();
  }

  /// Lost changes that are sent again reach the same digest under other ids, or in another order.
  private static boolean haveSameChanges(List<Run> stored, PartitionImage image)
      throws IOException {
    long difference = stored.stream().mapToLong(run -> run.changes().orElseThrow()).sum();
    for (PartitionImage.Run run : image.runs()) {
      if (run.to() <= stored.getLast().to()) {
        difference -= changesIn(run);
      }
    }
    return difference == 0;
  }

  private static long changesIn(PartitionImage.Run run) throws IOException {
    return RunChanges.hashOf(
        (at, length) -> run.bytes().asSlice(at, length).toArray(ValueLayout.JAVA_BYTE),
        run.bytes().byteSize());
  }

  Marks.Mark markOf(int partition) {
    return new Marks.Mark(partition, version, digest());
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
        later.removalsDigest);
  }

  List<BackupReceipt> laterReceipts() {
    return emptyRemovals.map(EmptyRemovals::decode).orElse(List.of());
  }

  /// With only its first runs that are sound, for [#of] to share.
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
        Optional.empty());
  }

  Stream<StoredFile> files() {
    return Stream.concat(
        filesByName().values().stream(), emptyRemovals.map(EmptyRemovals::manifest).stream());
  }

  /// The files that a restore installs, by name.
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
