package depot.store;

import depot.shard.Erasures;
import depot.shard.ShardState;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.OptionalLong;

/// The bytes of a [ShardState], in a manifest and in a reply. Big-endian:
///
/// ```
/// state = (0 | 1 split:8 digest:8) (0 | 1 lineage:8) fence:4 expiredBefore:4
/// ```
public final class ShardStateFormat {
  private static final int MAX_BYTES = 2 + 3 * Long.BYTES + 2 * Integer.BYTES;

  private ShardStateFormat() {}

  public static byte[] encode(ShardState state) {
    var bytes = ByteBuffer.allocate(MAX_BYTES);
    bytes.put((byte) (state.isSealed() ? 1 : 0));
    state.seal().ifPresent(seal -> bytes.putLong(seal.split()).putLong(seal.digest()));
    bytes.put((byte) (state.lineage().isPresent() ? 1 : 0));
    state.lineage().ifPresent(bytes::putLong);
    bytes.putInt(state.fence()).putInt(state.expiredBefore()).flip();
    var encoded = new byte[bytes.remaining()];
    bytes.get(encoded);
    return encoded;
  }

  public static ShardState read(ByteBuffer bytes) {
    return new ShardState(
        bytes.get() == 0
            ? Optional.empty()
            : Optional.of(new ShardState.Seal(bytes.getLong(), bytes.getLong())),
        bytes.get() == 0 ? OptionalLong.empty() : OptionalLong.of(bytes.getLong()),
        Erasures.NONE,
        bytes.getInt(),
        bytes.getInt());
  }
}
