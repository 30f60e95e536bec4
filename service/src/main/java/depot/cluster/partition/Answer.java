package depot.cluster.partition;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.Optional;

/// How a command to a partition ended.
///
/// @param drops those of the batch that was saved, or of the whole partition for a pin
/// @param digest of the version, for a pin
/// @param text the id of the node that leads, if the kind is [Kind#DONE], [Kind#CONFLICT] or
///   [Kind#ELSEWHERE], and otherwise the reason; empty if unknown
public record Answer(Kind kind, long version, long drops, long digest, String text) {
  private static final int FIXED_BYTES = 1 + 3 * Long.BYTES;

  /// New kinds go last: the order is the encoding.
  public enum Kind {
    DONE,
    /// The batch at this version has the same id and other content.
    CONFLICT,
    /// The batch still lacks some of its parts.
    INCOMPLETE,
    /// The node that was asked does not lead the partition, and did nothing.
    ELSEWHERE,
    /// The leader has too much to do, and did nothing.
    BUSY,
    /// The leader takes no such command: its disk is nearly full, or the command is malformed.
    REFUSED,
    /// Nothing is known. The command may yet take effect.
    UNKNOWN
  }

  static Answer of(Kind kind, String text) {
    return new Answer(kind, 0, 0, 0, text);
  }

  static Answer decode(byte[] answer) {
    var bytes = ByteBuffer.wrap(answer);
    if (answer.length < FIXED_BYTES || Byte.toUnsignedInt(answer[0]) >= Kind.values().length) {
      throw new IllegalArgumentException("%s bytes that are no answer".formatted(answer.length));
    }
    return new Answer(
        Kind.values()[bytes.get()],
        bytes.getLong(),
        bytes.getLong(),
        bytes.getLong(),
        new String(answer, FIXED_BYTES, answer.length - FIXED_BYTES, UTF_8));
  }

  /// For the kinds whose text names a node.
  public Optional<String> leader() {
    return Optional.of(text).filter(id -> !id.isEmpty());
  }

  Answer from(String leader) {
    return text.isEmpty() ? new Answer(kind, version, drops, digest, leader) : this;
  }

  byte[] encode() {
    byte[] words = text.getBytes(UTF_8);
    var bytes = ByteBuffer.allocate(FIXED_BYTES + words.length);
    return bytes
        .put((byte) kind.ordinal())
        .putLong(version)
        .putLong(drops)
        .putLong(digest)
        .put(words)
        .array();
  }
}
