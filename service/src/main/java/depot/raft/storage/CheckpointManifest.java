package depot.raft.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import depot.store.Digest;
import depot.store.DurableFiles;
import depot.store.UncachedFile;
import depot.store.UnknownFormatException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;
import java.util.function.IntConsumer;

/// What a checkpoint consists of. Stored as 64 hexadecimal digits of SHA-256, then the JSON that
/// they cover.
///
/// @param group the group's id, which includes its cluster's identity
public record CheckpointManifest(
    int format, UUID group, LogPosition position, GroupMembers members, List<Item> items) {
  public static final int FORMAT = 1;
  private static final int DIGEST_DIGITS = 64;

  /// One of the state machine's files. The digest names its content, on any replica.
  public record Item(String name, long bytes, String digest) {
    public Item {
      if (!name.matches("[^/\\\\\\x00]+") || name.matches("\\.\\.?")) {
        throw new IllegalArgumentException("'%s' is not a plain file name".formatted(name));
      }
      if (bytes < 0 || !digest.matches("[0-9a-f]{64}")) {
        throw new IllegalArgumentException("%d bytes with digest '%s'".formatted(bytes, digest));
      }
    }

    /// @param throttle is called with the size of each read
    public static Item describe(Path file, IntConsumer throttle) throws IOException {
      MessageDigest digest = Digest.sha256();
      var buffer = new byte[64 << 10];
      long bytes = 0;
      try (InputStream in = Files.newInputStream(file)) {
        for (int read; (read = in.read(buffer)) >= 0; bytes += read) {
          digest.update(buffer, 0, read);
          throttle.accept(read);
        }
      }
      return new Item(DurableFiles.name(file), bytes, HexFormat.of().formatHex(digest.digest()));
    }

    /// @throws IOException unless the file can be read from the disk itself, and has exactly this
    ///   content
    public void verify(Path file, IntConsumer throttle) throws IOException {
      verifySize(file);
      MessageDigest found = Digest.sha256();
      UncachedFile.read(
          file,
          (piece, length) -> {
            found.update(piece, 0, length);
            throttle.accept(length);
          });
      if (!HexFormat.of().formatHex(found.digest()).equals(digest)) {
        throw new IOException(file + " fails its checksum");
      }
    }

    void verifySize(Path file) throws IOException {
      long found = Files.size(file);
      if (found != bytes) {
        throw new IOException("%s has %d bytes, not %d".formatted(file, found, bytes));
      }
    }

    public boolean describes(Path file) {
      try {
        verify(file, _ -> {});
        return true;
      } catch (IOException absentOrDamaged) {
        return false;
      }
    }
  }

  public CheckpointManifest {
    if (format != FORMAT) {
      throw new IllegalArgumentException("checkpoint format %d, not %d".formatted(format, FORMAT));
    }
    requireNonNull(group, "group");
    requireNonNull(position, "position");
    requireNonNull(members, "members");
    items = List.copyOf(items);
  }

  public CheckpointManifest with(List<Item> others) {
    return new CheckpointManifest(format, group, position, members, others);
  }

  public byte[] encode() {
    byte[] json = ReplicationJson.encode(this);
    return ByteBuffer.allocate(DIGEST_DIGITS + json.length).put(digestOf(json)).put(json).array();
  }

  public static CheckpointManifest decode(byte[] stored) throws IOException {
    byte[] json = Arrays.copyOfRange(stored, Math.min(DIGEST_DIGITS, stored.length), stored.length);
    if (!Arrays.equals(digestOf(json), Arrays.copyOf(stored, DIGEST_DIGITS))) {
      throw new IOException("a manifest of %d bytes fails its checksum".formatted(stored.length));
    }
    try {
      return ReplicationJson.decode(json, CheckpointManifest.class);
    } catch (IOException unknown) {
      throw new UnknownFormatException("the manifest of a checkpoint", unknown);
    }
  }

  /// The SHA-256 of `content`, in hexadecimal digits.
  public static byte[] digestOf(byte[] content) {
    return HexFormat.of().formatHex(Digest.sha256().digest(content)).getBytes(UTF_8);
  }
}
