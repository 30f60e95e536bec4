package depot.cluster.backup;

import depot.cluster.objectstore.ObjectStore;
import depot.cluster.rpc.JsonCodec;
import depot.store.UnknownFormatException;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/// One writer's turn at the store. Its name begins the name of every object that is written under
/// it, and later claims sort after it. The store has:
///
/// ```
/// index/CLAIM.claim     empty
/// index/CLAIM.index     a BackupIndex; only the last counts
/// index/CLAIM.copy      the same bytes, which are read if those are damaged or gone
/// data/CLAIM-UUID.N     block N of a StoredFile
/// ```
///
/// A writer puts its claim before it reads the index. Its own index is *committed* if it finds no
/// later claim after putting that. Every later writer then starts from that index or a descendant,
/// and adds only objects of its own. So the objects up to this claim that the index does not need
/// are never needed again, however late they are deleted. This needs no lease, no clock and no
/// conditional write.
///
/// An empty index, under the number 0, comes before the first file. So files without an index show
/// that one is missing from the store, or from its listing.
record Claim(String name) {
  static final String DATA = "data";
  private static final String INDEX = "index";
  private static final Pattern KEY = Pattern.compile("\\w+/((\\d{12})-\\p{XDigit}{16})[.-].+");
  private static final int MAX_READS = 3;

  /// A turn after all the others so far.
  static Claim take(ObjectStore store) throws IOException {
    Set<String> keys = store.list(INDEX).keySet();
    if (keys.stream().noneMatch(Claim::isIndex) && readIndex(store).equals(BackupIndex.EMPTY)) {
      store.put(numbered(0).key("index"), JsonCodec.encodeChecked(BackupIndex.EMPTY));
    }
    long last = keys.stream().mapToLong(Claim::numberOf).max().orElse(0);
    Claim claim = numbered(last + 1);
    store.put(claim.key("claim"), new byte[0]);
    return claim;
  }

  private static Claim numbered(long number) {
    return new Claim("%012d-%016x".formatted(number, UUID.randomUUID().getLeastSignificantBits()));
  }

  /// The number of the claim under which a file was written.
  static long numberOf(StoredFile file) {
    return numberOf(file.key());
  }

  /// 0 for an object that depot did not write.
  static long numberOf(String key) {
    Matcher parts = KEY.matcher(key);
    return parts.matches() ? Long.parseLong(parts.group(2)) : 0;
  }

  private static boolean isIndex(String key) {
    return key.endsWith(".index") && KEY.matcher(key).matches();
  }

  static BackupIndex readIndex(ObjectStore store) throws IOException {
    for (int read = 0; read < MAX_READS; read++) {
      Optional<String> key =
          store.list(INDEX).reversed().keySet().stream()
              .filter(it -> isIndex(it.replace(".copy", ".index")))
              .findFirst();
      if (key.isEmpty() && store.list(DATA).keySet().stream().noneMatch(KEY.asMatchPredicate())) {
        return BackupIndex.EMPTY;
      }
      Optional<byte[]> bytes = key.isEmpty() ? Optional.empty() : store.get(key.get());
      if (bytes.isPresent()) {
        return decode(store, key.get(), bytes.get());
      }
    }
    throw new IOException(
        "the index of the backup store %s is missing. Put its folder index/ back; or, if no backup there is wanted, give the nodes another --backup-store"
            .formatted(store));
  }

  private static BackupIndex decode(ObjectStore store, String key, byte[] bytes)
      throws IOException {
    try {
      return JsonCodec.decodeStored(bytes, BackupIndex.class);
    } catch (UnknownFormatException damage) {
      String copyKey = key.replace(".index", ".copy");
      Optional<byte[]> copy = isIndex(key) ? store.get(copyKey) : Optional.empty();
      if (copy.isPresent()) {
        return decode(store, copyKey, copy.get());
      }
      throw new IOException(
          "%s in the backup store %s is damaged, or was written by a later version of depot"
              .formatted(key, store),
          damage);
    }
  }

  static void deleteOldVersions(ObjectStore store) throws IOException {
    for (String folder : List.of(DATA, INDEX)) {
      store.deleteOldVersions(folder, KEY.asMatchPredicate());
    }
  }

  String newKey() {
    return "%s/%s-%s".formatted(DATA, name, UUID.randomUUID());
  }

  boolean wrote(String key) {
    return key.startsWith(DATA + "/" + name);
  }

  /// Deletes its files, so that failed backups do not fill the store. Never call it after
  /// [#commit], whose index may count even if that fails.
  void abandon(ObjectStore store) throws IOException {
    InParallel.forEach(
        store.list(DATA).keySet().stream().filter(this::wrote).toList(), store::delete);
  }

  boolean isIn(ObjectStore store) throws IOException {
    return store.get(key("claim")).isPresent();
  }

  void requireLatest(ObjectStore store) throws IOException {
    Set<String> keys = store.list(INDEX).keySet();
    if (keys.stream().anyMatch(key -> isUpToThis(key).equals(Optional.of(false)))) {
      throw new IOException("another node has begun to write to the backup store");
    } else if (!keys.contains(key("claim"))) {
      throw new IOException(
          "the backup store %s lacks what was just written to it; give every node the same store"
              .formatted(store));
    }
  }

  /// Replaces the index, and deletes what that does not need.
  ///
  /// @param files all that its backups hold, their contents included. A backup whose contents are
  ///   not among them may hold any file up to those, so all such stay
  void commit(ObjectStore store, BackupIndex index, List<StoredFile> files) throws IOException {
    SortedMap<String, Long> data = store.list(DATA);
    for (StoredFile file : files) {
      if (wrote(file.key()) && !file.isIn(data)) {
        requireLatest(store);
        throw file.damaged(store);
      }
    }
    List<String> own = List.of(key("copy"), key("index"));
    for (String key : own) {
      store.put(key, JsonCodec.encodeChecked(index));
    }
    requireLatest(store);

    var unneeded = new TreeSet<>(data.keySet());
    for (BackupIndex.Entry backup : index.backups()) {
      if (!files.contains(backup.contents())) {
        Claim writer = writerOf(backup.contents().key()).orElse(this);
        unneeded.removeIf(key -> writer.isUpToThis(key).orElse(false));
      }
    }
    unneeded.addAll(store.list(INDEX).keySet());
    own.forEach(unneeded::remove);
    files.stream().flatMap(StoredFile::keys).forEach(unneeded::remove);
    unneeded.removeIf(key -> !isUpToThis(key).orElse(false));
    InParallel.forEach(List.copyOf(unneeded), store::delete);
  }

  /// Empty for an object that depot did not write.
  private Optional<Boolean> isUpToThis(String key) {
    return writerOf(key).map(writer -> writer.name.compareTo(name) <= 0);
  }

  private static Optional<Claim> writerOf(String key) {
    return Optional.of(KEY.matcher(key)).filter(Matcher::matches).map(it -> new Claim(it.group(1)));
  }

  private String key(String kind) {
    return "%s/%s.%s".formatted(INDEX, name, kind);
  }
}
