package depot.cluster.partition;

import static depot.cluster.partition.CommandFormat.HEADER_BYTES;
import static depot.cluster.partition.CommandFormat.header;

import depot.cluster.catalog.ExpectedRevision;
import depot.cluster.catalog.FormatLevels;
import depot.plan.ShardId;
import depot.store.EntryRules;
import depot.store.UnfinishedWalks;

/// A removal with the condition under which it was asked for. The log checks that where it applies
/// the entry, so nothing can come between the two. See
/// journal/decisions/conditions-in-the-entry.md.
@SuppressWarnings("ByteBufferBackingArray") // Every buffer whose array is taken was allocated here.
sealed interface ConditionalCommand extends PartitionCommand {
  PartitionCommand entry();

  /// An erasure or an expiry that takes nothing if it would take more than some drops. In shard 0
  /// that limit is for the whole partition; see [RemovalWalks].
  record AtMost(long drops, PartitionCommand entry) implements ConditionalCommand {
    public AtMost {
      if (drops < 0
          || !(entry.unwrapped() instanceof RemovalCommand.Erase
              || entry.unwrapped() instanceof RemovalCommand.Expire)) {
        throw new IllegalArgumentException(
            "a limit of %s drops is negative, or for no erasure or expiry".formatted(drops));
      }
    }

    static PartitionCommand of(long limit, PartitionCommand entry) {
      return limit == UnfinishedWalks.NO_LIMIT ? entry : new AtMost(limit, entry);
    }

    @Override
    public byte[] encode() {
      return wrapped('m', drops, entry);
    }
  }

  /// A step of a load's retraction in shard 0, which resumes a closed one only at the load's
  /// [revision][depot.load.Load#revision], and then raises that. Otherwise the answer is
  /// [stale][PartitionReply#stale].
  record ResumeAt(ExpectedRevision expected, PartitionCommand entry) implements ConditionalCommand {
    @Override
    public byte[] encode() {
      return wrapped('q', expected.revision(), entry);
    }
  }

  @Override
  default ShardId shard() {
    return entry().shard();
  }

  @Override
  default int formatLevel() {
    return FormatLevels.RELEASE_0_5;
  }

  @Override
  default PartitionCommand unwrapped() {
    return entry().unwrapped();
  }

  @Override
  default EntryRules rules() {
    return entry().rules();
  }

  private static byte[] wrapped(char kind, long condition, PartitionCommand entry) {
    byte[] inner = entry.encode();
    int length = inner.length - HEADER_BYTES + 1;
    return header(entry.shard(), kind, Long.BYTES + length)
        .putLong(condition)
        .put(inner, HEADER_BYTES - 1, length)
        .array();
  }
}
