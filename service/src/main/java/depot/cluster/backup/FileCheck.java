package depot.cluster.backup;

import depot.cluster.objectstore.ObjectStore;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Reads files against their checksums, each at most once under one [Claim]. A partition's files
/// are read by the node that sent them, so no one node carries the whole store.
final class FileCheck {
  private static final Logger log = LoggerFactory.getLogger(FileCheck.class);

  interface Read<T> {
    T from(ObjectStore store) throws IOException;
  }

  interface Senders {
    Senders NONE = (_, _, _) -> List.of();

    /// Has another node read some files, and returns those that passed. None if it cannot.
    List<StoredFile> findSound(String node, Claim claim, List<StoredFile> files);
  }

  private final ObjectStore store;
  private final Claim claim;
  private final Senders senders;
  private final Map<StoredFile, String> senderByFile = new ConcurrentHashMap<>();
  private final Map<StoredFile, Boolean> soundByFile = new ConcurrentHashMap<>();

  FileCheck(ObjectStore store, Claim claim, Senders senders) {
    this.store = store;
    this.claim = claim;
    this.senders = senders;
  }

  void noteSenders(Collection<StoredPartition> images) {
    images.stream()
        .flatMap(partition -> partition.shards().values().stream())
        .forEach(shard -> shard.files().forEach(file -> senderByFile.put(file, shard.node())));
  }

  /// Reads those that have not been read, and returns any that is missing or damaged. Only this
  /// node's own reading fails a file.
  Optional<StoredFile> findDamaged(Stream<StoredFile> files) throws IOException {
    List<StoredFile> all = files.distinct().toList();
    Map<String, List<StoredFile>> bySender =
        unread(all)
            .filter(senderByFile::containsKey)
            .collect(Collectors.groupingBy(senderByFile::get, TreeMap::new, Collectors.toList()));
    InParallel.forEach(
        List.copyOf(bySender.entrySet()),
        sent ->
            senders
                .findSound(sent.getKey(), claim, sent.getValue())
                .forEach(file -> soundByFile.put(file, true)));
    InParallel.readEach(
        unread(all).toList(),
        file -> soundByFile.put(file, tryRead(_ -> readWhole(file)).isPresent()));
    return all.stream().filter(this::hasFailed).findFirst();
  }

  private Stream<StoredFile> unread(List<StoredFile> files) {
    return files.stream().filter(file -> !soundByFile.containsKey(file));
  }

  private StoredFile readWhole(StoredFile file) throws IOException {
    for (int block = 0; block < file.digests().size(); block++) {
      var _ = file.readBlock(store, block);
    }
    return file;
  }

  boolean hasFailed(StoredFile file) {
    return !soundByFile.getOrDefault(file, true);
  }

  /// Empty if a file cannot be read though the store works, as with a bad sector.
  <T> Optional<T> tryRead(Read<T> read) throws IOException {
    try {
      return Optional.of(read.from(store));
    } catch (BackupRefusedException | IOException failure) {
      // This fails if the whole store does, or if a later writer may have deleted the file.
      claim.requireLatest(store);
      log.warn("A file of a backup cannot be read: {}", failure.getMessage());
      return Optional.empty();
    }
  }
}
