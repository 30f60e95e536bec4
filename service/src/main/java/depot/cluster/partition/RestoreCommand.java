package depot.cluster.partition;

import static depot.cluster.partition.CommandFormat.command;
import static depot.cluster.partition.CommandFormat.header;

import depot.cluster.catalog.FormatLevels;
import depot.load.Load;
import depot.plan.ShardId;
import depot.store.BackupReceipt;
import depot.store.ImageChunk;
import depot.store.LoadFormat;
import java.nio.ByteBuffer;
import java.util.List;

/// A step of a restore.
@SuppressWarnings("ByteBufferBackingArray") // Every buffer whose array is taken was allocated here.
sealed interface RestoreCommand extends PartitionCommand {
  /// Brings a chunk of a backup's files. Its answer's `drops` is how many bytes of that file are
  /// here.
  record StageImage(ShardId shard, String restoreId, ImageChunk chunk) implements RestoreCommand {
    @Override
    public byte[] encode() {
      byte[] id = LoadFormat.encode(restoreId);
      byte[] file = LoadFormat.encode(chunk.file());
      return header(
              shard, 'I', id.length + file.length + 2 * Long.BYTES + chunk.bytes().remaining())
          .put(id)
          .put(file)
          .putLong(chunk.fileBytes())
          .putLong(chunk.offset())
          .put(chunk.bytes().duplicate())
          .array();
    }

    @Override
    public int formatLevel() {
      return FormatLevels.RELEASE_0_2;
    }

    static StageImage read(ShardId shard, ByteBuffer bytes) {
      String id = LoadFormat.readText(bytes);
      var chunk =
          new ImageChunk(
              LoadFormat.readText(bytes), bytes.getLong(), bytes.getLong(), bytes.slice());
      bytes.position(bytes.limit());
      return new StageImage(shard, id, chunk);
    }
  }

  /// Has the leader read the staged files, and is never logged. Its answer has their state, or the
  /// shard's own if it awaits none.
  record CheckImage(ShardId shard, String restoreId) implements RestoreCommand {
    @Override
    public byte[] encode() {
      return command(shard, 'j', LoadFormat.encode(restoreId));
    }

    @Override
    public int formatLevel() {
      return FormatLevels.RELEASE_0_4;
    }
  }

  /// See [StoreRestores#endRestore].
  record EndRestore(ShardId shard, String restoreId, boolean sealed) implements RestoreCommand {
    @Override
    public byte[] encode() {
      return command(
          shard, 'w', LoadFormat.encode(restoreId), new byte[] {CommandFormat.flag(sealed)});
    }

    @Override
    public int formatLevel() {
      return FormatLevels.RELEASE_0_4;
    }
  }

  /// Makes the staged files the shard's state, at the backup's version. That ends its restore,
  /// unless it is a sealed root: see [PartitionRestores].
  record InstallImage(ShardId shard, String restoreId) implements RestoreCommand {
    @Override
    public byte[] encode() {
      return command(shard, 'J', LoadFormat.encode(restoreId));
    }

    @Override
    public int formatLevel() {
      return FormatLevels.RELEASE_0_2;
    }
  }

  /// See [StoreRestores#clearRestore].
  record ClearRestore(ShardId shard, String restoreId, long savedDrops) implements RestoreCommand {
    @Override
    public byte[] encode() {
      return command(
          shard,
          'a',
          LoadFormat.encode(restoreId),
          ByteBuffer.allocate(Long.BYTES).putLong(savedDrops).array());
    }

    @Override
    public int formatLevel() {
      return FormatLevels.RELEASE_0_4;
    }
  }

  /// Adds the loads and receipts of the backup whose drops the load `restoreId` has saved. Only
  /// logs from before format level 7 have it, or a [FinishRestore] or a [DiscardRestore].
  record Restore(ShardId shard, String restoreId, List<Load> loads, List<BackupReceipt> receipts)
      implements RestoreCommand {
    @Override
    public byte[] encode() {
      return command(
          shard,
          'R',
          LoadFormat.encode(restoreId),
          LoadFormat.encode(loads),
          BackupReceipt.encode(receipts));
    }

    @Override
    public int formatLevel() {
      if (loads.stream().anyMatch(load -> load.manifest().late())) {
        return FormatLevels.RELEASE_0_4;
      } else if (loads.stream()
          .anyMatch(it -> !it.manifest().fingerprints().readings().isEmpty())) {
        return FormatLevels.RELEASE_0_3;
      } else if (loads.stream().anyMatch(load -> load.manifest().period().isPresent())) {
        return FormatLevels.RELEASE_0_2;
      }
      return loads.stream().anyMatch(load -> load.isRetracted() || load.manifest().rows() == 0)
          ? FormatLevels.REMOVALS
          : FormatLevels.FIRST;
    }
  }

  /// Ends a restore, which is its answer, unless the partition has changed since the version that
  /// its leader found complete.
  record FinishRestore(ShardId shard, String restoreId, long version) implements RestoreCommand {
    @Override
    public byte[] encode() {
      return command(
          shard,
          'F',
          LoadFormat.encode(restoreId),
          ByteBuffer.allocate(Long.BYTES).putLong(version).array());
    }

    @Override
    public int formatLevel() {
      return FormatLevels.STRICT_ENTRIES;
    }
  }

  /// See [StoreRestores#discardRestore].
  record DiscardRestore(ShardId shard, String restoreId) implements RestoreCommand {
    @Override
    public byte[] encode() {
      return command(shard, 'W', LoadFormat.encode(restoreId));
    }

    @Override
    public int formatLevel() {
      return FormatLevels.RELEASE_0_3;
    }
  }
}
