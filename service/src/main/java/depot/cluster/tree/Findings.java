package depot.cluster.tree;

import depot.cluster.partition.Marks;
import depot.cluster.partition.ShardStates;
import java.nio.ByteBuffer;

/// The result of a [TreeOperation.Compare].
///
/// ```
/// findings = mark* | -1:4 length:4 mark* states
/// ```
///
/// @param states given only by leaders
public record Findings(Marks lacking, ShardStates states) {
  /// No shard has this code.
  private static final int WITH_STATES = -1;

  static Findings decode(ByteBuffer source) {
    ByteBuffer bytes = source.slice();
    int length = bytes.remaining();
    if (length >= 2 * Integer.BYTES && bytes.getInt(0) == WITH_STATES) {
      length = bytes.position(Integer.BYTES).getInt();
    }
    if (length < 0 || length > bytes.remaining()) {
      throw new IllegalArgumentException(
          "%s bytes of marks in %s".formatted(length, bytes.limit()));
    }
    var marks = new byte[length];
    bytes.get(marks);
    return new Findings(Marks.decode(marks), ShardStates.decode(bytes));
  }

  byte[] encode() {
    byte[] marks = lacking.encode();
    byte[] more = states.encode();
    if (more.length == 0) {
      return marks;
    }
    var all = new byte[2 * Integer.BYTES + marks.length + more.length];
    ByteBuffer.wrap(all).putInt(WITH_STATES).putInt(marks.length).put(marks).put(more);
    return all;
  }
}
