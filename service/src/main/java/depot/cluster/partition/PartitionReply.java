package depot.cluster.partition;

import static java.nio.charset.StandardCharsets.UTF_8;

import depot.cluster.catalog.ExpectedRevision;
import depot.load.Load;
import depot.plan.ShardId;
import depot.shard.ShardState;
import depot.shard.ShardTree;
import depot.store.Digest;
import depot.store.LoadFormat;
import depot.store.SaveResult;
import depot.store.ShardStateFormat;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;

/// The outcome of a command to a partition.
///
/// @param drops those of the batch that was saved, or of the whole partition for a pin; those that
///   a removal took; the leader's applied index, for a purge; or the month of the latest expiry,
///   for a list of loads
/// @param digest of the version, for a pin; or see [#removedBefore] and [#savedId]
/// @param text the id of the node that leads, if the kind is [Kind#DONE], [Kind#CONFLICT] or
///   [Kind#NOT_LEADER], and otherwise the reason; empty if unknown
/// @param replayed whether an earlier request saved the batch
/// @param loads those that the command asked for
/// @param state the shard's, once the command was applied. A root that is not sealed gives
///   [ShardState#OPENED]
/// @param shard the number of the shard that answered. The node that asked fills it in
public record PartitionReply(
    Kind kind,
    long version,
    long drops,
    long digest,
    String text,
    boolean replayed,
    List<Load> loads,
    ShardState state,
    int shard) {
  private static final int REPLAYED = 1;

  /// Never set below format level 7.
  private static final int WITH_STATE = 2;

  /// It is sent between nodes, and so keeps the words that it had when only erasures used it.
  private static final String STALE = "another erasure came first";

  private static final int FIXED_BYTES = 2 + 3 * Long.BYTES;

  /// New kinds go last: the order is the encoding.
  public enum Kind {
    DONE,
    /// The batch at this version has the same id and other content.
    CONFLICT,
    /// The batch still lacks some of its parts.
    INCOMPLETE,
    /// The node that was asked does not lead the partition, and did nothing.
    NOT_LEADER,
    /// The leader has too much to do, and did nothing.
    BUSY,
    /// The leader takes no such command: its disk is nearly full, the partition is being restored,
    /// or the command is malformed.
    REFUSED,
    /// The outcome is unknown. The command may yet take effect.
    UNKNOWN,
    /// The partition's loads do not allow the command, and sending it again will not help.
    REJECTED,
    /// The batch at this version, or a load, has the same id, and a purge has forgotten its rows.
    FORGOTTEN,
    /// The shard is sealed, and has no such batch: it is for a child. Any replica may say so.
    PASSED
  }

  public PartitionReply(
      Kind kind,
      long version,
      long drops,
      long digest,
      String text,
      boolean replayed,
      List<Load> loads) {
    this(kind, version, drops, digest, text, replayed, loads, ShardState.OPENED, ShardTree.ROOT);
  }

  public PartitionReply(Kind kind, long version, long drops, long digest, String text) {
    this(kind, version, drops, digest, text, false, List.of());
  }

  static PartitionReply of(List<Load> loads) {
    return new PartitionReply(Kind.DONE, 0, 0, 0, "", false, loads);
  }

  static PartitionReply of(Kind kind, String text) {
    return new PartitionReply(kind, 0, 0, 0, text);
  }

  static PartitionReply of(SaveResult.Overlap saved, Digest offered) {
    long difference = saved.id().low() ^ offered.low();
    return new PartitionReply(Kind.CONFLICT, saved.version(), saved.drops(), difference, "");
  }

  /// The answer to a removal that names another revision than this, the current one.
  static PartitionReply stale(long revision) {
    return new PartitionReply(Kind.CONFLICT, revision, 0, 0, STALE);
  }

  /// @throws ExpectedRevision.StaleException if it is [#stale]
  PartitionReply unlessStale() {
    if (kind == Kind.CONFLICT && text.equals(STALE)) {
      throw new ExpectedRevision.StaleException(version);
    }
    return this;
  }

  static PartitionReply decode(byte[] answer) {
    var bytes = ByteBuffer.wrap(answer);
    if (answer.length < FIXED_BYTES || Byte.toUnsignedInt(answer[0]) >= Kind.values().length) {
      throw new IllegalArgumentException(
          "%s bytes that are not a partition's reply".formatted(answer.length));
    }
    try {
      Kind kind = Kind.values()[bytes.get()];
      long version = bytes.getLong();
      long drops = bytes.getLong();
      long digest = bytes.getLong();
      int flags = bytes.get();
      ShardState state =
          (flags & WITH_STATE) == 0 ? ShardState.OPENED : ShardStateFormat.read(bytes);
      List<Load> loads = LoadFormat.readLoads(bytes);
      String text = new String(answer, bytes.position(), bytes.remaining(), UTF_8);
      return new PartitionReply(
          kind,
          version,
          drops,
          digest,
          text,
          (flags & REPLAYED) != 0,
          loads,
          state,
          ShardTree.ROOT);
    } catch (BufferUnderflowException e) {
      throw new IllegalArgumentException("an answer of only %s bytes".formatted(answer.length), e);
    }
  }

  /// For the dry run of an erasure or an expiry, the drops that it took when it was first made.
  public long removedBefore() {
    return digest;
  }

  /// For a batch that was refused, the id of the receipt in its way. It is the batch's own, unless
  /// one of the two has an [OffsetSpan].
  public Digest savedId(Digest offered) {
    return new Digest(offered.high(), offered.low() ^ digest);
  }

  PartitionReply withRemovedBefore(long removed) {
    return new PartitionReply(kind, version, drops, removed, text, replayed, loads, state, shard);
  }

  PartitionReply withState(ShardState now) {
    return new PartitionReply(kind, version, drops, digest, text, replayed, loads, now, shard);
  }

  PartitionReply from(ShardId origin) {
    return new PartitionReply(
        kind, version, drops, digest, text, replayed, loads, state, origin.number());
  }

  /// For the kinds whose text names a node.
  public Optional<String> leader() {
    return Optional.of(text).filter(id -> !id.isEmpty());
  }

  PartitionReply withLeader(String leader) {
    return text.isEmpty()
        ? new PartitionReply(kind, version, drops, digest, leader, replayed, loads, state, shard)
        : this;
  }

  byte[] encode() {
    byte[] encodedLoads = LoadFormat.encode(loads);
    byte[] utf8 = text.getBytes(UTF_8);
    boolean withState = !state.equals(ShardState.OPENED);
    byte[] encodedState = withState ? ShardStateFormat.encode(state) : new byte[0];
    var bytes =
        ByteBuffer.allocate(FIXED_BYTES + encodedState.length + encodedLoads.length + utf8.length);
    return bytes
        .put((byte) kind.ordinal())
        .putLong(version)
        .putLong(drops)
        .putLong(digest)
        .put((byte) ((replayed ? REPLAYED : 0) | (withState ? WITH_STATE : 0)))
        .put(encodedState)
        .put(encodedLoads)
        .put(utf8)
        .array();
  }
}
