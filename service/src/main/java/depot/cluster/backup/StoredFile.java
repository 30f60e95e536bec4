package depot.cluster.backup;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import depot.cluster.objectstore.ObjectStore;
import depot.store.Digest;
import depot.store.RunChanges;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Enumeration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/// A file in the store, as numbered blocks that are objects of their own. No key is used twice, so
/// a late write or deletion cannot harm another file.
///
/// @param digests of each block
record StoredFile(String key, long bytes, List<String> digests) {
  static final int BLOCK_BYTES = 4 << 20;

  /// How many files a node reads or writes at once. Each holds a block or two on the heap.
  static final int AT_ONCE = Math.clamp(2L * Runtime.getRuntime().availableProcessors(), 4, 16);

  /// One reply may be damaged though the object is sound.
  private static final int MAX_READS = 3;

  interface Blocks {
    /// Called in order. Empty at the end.
    byte[] at(long offset) throws IOException;
  }

  static StoredFile write(ObjectStore store, Claim claim, Blocks blocks) throws IOException {
    String key = claim.newKey();
    var digests = new ArrayList<String>();
    long bytes = 0;
    for (byte[] block = blocks.at(0); block.length > 0; block = blocks.at(bytes)) {
      store.put(keyOf(key, digests.size()), block);
      digests.add(digestOf(block));
      bytes += block.length;
    }
    return new StoredFile(key, bytes, digests);
  }

  /// @param stillWanted is run before each block, and may throw
  static StoredFile write(
      ObjectStore store, Claim claim, MemorySegment content, Runnable stillWanted)
      throws IOException {
    return write(
        store,
        claim,
        offset -> {
          stillWanted.run();
          return blockOf(content, offset);
        });
  }

  private static byte[] blockOf(MemorySegment content, long offset) {
    return content
        .asSlice(offset, Math.min(BLOCK_BYTES, content.byteSize() - offset))
        .toArray(JAVA_BYTE);
  }

  /// Whether exactly these bytes were written to it. It does not read the store.
  boolean holds(MemorySegment content) {
    return bytes == content.byteSize()
        && IntStream.range(0, digests.size())
            .allMatch(block ->
                digestOf(blockOf(content, (long) block * BLOCK_BYTES)).equals(digests.get(block)));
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
    for (int read = 0; read < MAX_READS; read++) {
      Optional<byte[]> found = store.get(keyOf(key, block));
      if (found.isPresent() && digestOf(found.get()).equals(digests.get(block))) {
        return found.get();
      }
    }
    throw damaged(store);
  }

  /// Reads any part of it, and holds the block that it read last. For one thread.
  RunChanges.Bytes parts(ObjectStore store) {
    return new RunChanges.Bytes() {
      private int held = -1;
      private byte[] block = new byte[0];

      @Override
      public byte[] read(long offset, int length) throws IOException {
        Objects.checkFromIndexSize(offset, length, bytes);
        var part = new ByteArrayOutputStream(length);
        while (part.size() < length) {
          long at = offset + part.size();
          if (at / BLOCK_BYTES != held) {
            held = (int) (at / BLOCK_BYTES);
            block = readBlock(store, held);
          }
          int start = (int) (at % BLOCK_BYTES);
          part.write(block, start, Math.min(length - part.size(), block.length - start));
        }
        return part.toByteArray();
      }
    };
  }

  BackupRefusedException damaged(ObjectStore store) {
    return new BackupRefusedException(
        "%s is missing from the backup store %s, or is damaged. Use another backup, or take one with 'depot backups take'"
            .formatted(key, store));
  }

  byte[] read(ObjectStore store) throws IOException {
    var content = new ByteArrayOutputStream();
    for (int block = 0; block < digests.size(); block++) {
      content.writeBytes(readBlock(store, block));
    }
    return content.toByteArray();
  }

  /// Holds one block at a time.
  @SuppressWarnings("JdkObsolete") // SequenceInputStream takes nothing else.
  InputStream open(ObjectStore store) {
    return new SequenceInputStream(
        new Enumeration<InputStream>() {
          private int block;

          @Override
          public boolean hasMoreElements() {
            return block < digests.size();
          }

          @Override
          public InputStream nextElement() {
            try {
              return new ByteArrayInputStream(readBlock(store, block++));
            } catch (IOException e) {
              throw new UncheckedIOException(e);
            }
          }
        });
  }
}
