package depot.cluster.backup;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import depot.cluster.objectstore.ObjectStore;
import depot.store.Digest;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/// A file in the store, as numbered blocks that are objects of their own. No key is used twice, so
/// a late write or deletion cannot harm another file.
///
/// @param digests of each block
record StoredFile(String key, long bytes, List<String> digests) {
  static final int BLOCK_BYTES = 4 << 20;

  /// @param stillWanted is run before each block, and may throw
  static StoredFile write(
      ObjectStore store, Claim claim, MemorySegment content, Runnable stillWanted)
      throws IOException {
    String key = claim.newKey();
    var digests = new ArrayList<String>();
    for (long offset = 0; offset < content.byteSize(); offset += BLOCK_BYTES) {
      stillWanted.run();
      byte[] block =
          content
              .asSlice(offset, Math.min(BLOCK_BYTES, content.byteSize() - offset))
              .toArray(JAVA_BYTE);
      store.put(keyOf(key, digests.size()), block);
      digests.add(digestOf(block));
    }
    return new StoredFile(key, content.byteSize(), digests);
  }

  static StoredFile write(ObjectStore store, Claim claim, byte[] content) throws IOException {
    return write(store, claim, MemorySegment.ofArray(content), () -> {});
  }

  private static String keyOf(String file, int block) {
    return file + "." + block;
  }

  static String digestOf(byte[] block) {
    return Digest.of(List.of(block)).toString();
  }

  Stream<String> keys() {
    return IntStream.range(0, digests.size()).mapToObj(block -> keyOf(key, block));
  }

  /// Whether a listing has every block, at its full size.
  boolean isIn(Map<String, Long> sizes) {
    return keys().mapToLong(block -> sizes.getOrDefault(block, 0L)).sum() == bytes;
  }

  /// @throws BackupRefusedException if it is missing or damaged
  byte[] readBlock(ObjectStore store, int block) throws IOException {
    return store
        .get(keyOf(key, block))
        .filter(found -> digestOf(found).equals(digests.get(block)))
        .orElseThrow(() -> damaged(store));
  }

  BackupRefusedException damaged(ObjectStore store) {
    return new BackupRefusedException(
        "%s is missing from the backup store %s, or is damaged. Use another backup, or take one with 'depot backups take --full'"
            .formatted(key, store));
  }

  byte[] read(ObjectStore store) throws IOException {
    var content = new ByteArrayOutputStream();
    copyTo(store, content);
    return content.toByteArray();
  }

  void copyTo(ObjectStore store, OutputStream out) throws IOException {
    for (int block = 0; block < digests.size(); block++) {
      out.write(readBlock(store, block));
    }
  }
}
