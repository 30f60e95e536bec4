package depot.cluster.backup;

import depot.cluster.objectstore.ObjectStore;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Reads files against their checksums, each at most once under one [Claim].
final class FileCheck {
  private static final Logger log = LoggerFactory.getLogger(FileCheck.class);

  interface Read<T> {
    T from(ObjectStore store) throws IOException;
  }

  private final ObjectStore store;
  private final Claim claim;
  private final Map<StoredFile, Boolean> soundByFile = new ConcurrentHashMap<>();

  FileCheck(ObjectStore store, Claim claim) {
    this.store = store;
    this.claim = claim;
  }

  /// Reads those that have not been read, and returns any that is missing or damaged.
  Optional<StoredFile> findDamaged(Stream<StoredFile> files) throws IOException {
    List<StoredFile> all = files.distinct().toList();
    InParallel.readEach(
        all.stream().filter(file -> !soundByFile.containsKey(file)).toList(),
        file -> soundByFile.put(file, tryRead(_ -> readWhole(file)).isPresent()));
    return all.stream().filter(this::hasFailed).findFirst();
  }

  private StoredFile readWhole(StoredFile file) throws IOException {
    for (int block = 0; block < file.digests().size(); block++) {
      var _ = file.readBlock(store, block);
    }
    return file;
  }

  boolean hasPassed(StoredFile file) {
    return soundByFile.getOrDefault(file, false);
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
