package depot.cluster.partition;

import static depot.cluster.partition.CommandFormat.command;

import depot.cluster.catalog.FormatLevels;
import depot.geometry.Days;
import depot.load.Load;
import depot.plan.ShardId;
import depot.store.Digest;
import depot.store.LoadFormat;
import depot.store.LoadStep;
import depot.store.UnfinishedWalks;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.List;
import java.util.Optional;

/// A step of a walk down the shards of a partition that has split. None makes a version.
@SuppressWarnings("ByteBufferBackingArray") // Every buffer whose array is taken was allocated here.
sealed interface WalkCommand extends PartitionCommand {
  @Override
  default int formatLevel() {
    return FormatLevels.RELEASE_0_4;
  }

  /// @param purged for [LoadStep#LIST_GUESSABLE], the version up to which the purge forgets
  record ApplyToLoads(ShardId shard, LoadStep step, List<Load> loads, long purged)
      implements WalkCommand {
    ApplyToLoads(ShardId shard, LoadStep step, List<Load> loads) {
      this(shard, step, loads, 0);
    }

    @Override
    public int formatLevel() {
      return step == LoadStep.ADOPT_HASHES ? FormatLevels.RELEASE_0_5 : FormatLevels.RELEASE_0_4;
    }

    @Override
    public byte[] encode() {
      return command(
          shard,
          'l',
          ByteBuffer.allocate(1 + Long.BYTES).put((byte) step.ordinal()).putLong(purged).array(),
          LoadFormat.encode(loads));
    }

    static ApplyToLoads read(ShardId shard, ByteBuffer bytes) {
      int step = Byte.toUnsignedInt(bytes.get());
      if (step >= LoadStep.values().length) {
        throw new IllegalArgumentException("the unknown step %s for loads".formatted(step));
      }
      long purged = bytes.getLong();
      return new ApplyToLoads(shard, LoadStep.values()[step], LoadFormat.readLoads(bytes), purged);
    }
  }

  /// Tells shard 0 of removals that have reached every leaf. Its answer has those that are left.
  record FinishWalks(ShardId shard, Optional<Digest> erasure, int expiredBefore)
      implements WalkCommand {
    /// Finishes none, and so only reads.
    FinishWalks(ShardId shard) {
      this(shard, Optional.empty(), Days.NONE);
    }

    @Override
    public byte[] encode() {
      var bytes = ByteBuffer.allocate(Integer.BYTES + (erasure.isPresent() ? Digest.BYTES : 0));
      bytes.putInt(expiredBefore);
      erasure.ifPresent(id -> id.write(bytes));
      return command(shard, 'f', bytes.array());
    }

    static FinishWalks read(ShardId shard, ByteBuffer bytes) {
      int expiredBefore = bytes.getInt();
      return new FinishWalks(
          shard,
          bytes.hasRemaining() ? Optional.of(Digest.read(bytes)) : Optional.empty(),
          expiredBefore);
    }

    static PartitionReply answer(UnfinishedWalks left) {
      return PartitionReply.of(
          PartitionReply.Kind.DONE, Base64.getEncoder().encodeToString(left.encode()));
    }

    static UnfinishedWalks leftIn(PartitionReply answer) {
      return UnfinishedWalks.read(ByteBuffer.wrap(Base64.getDecoder().decode(answer.text())));
    }
  }
}
