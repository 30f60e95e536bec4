package depot.cluster.partition;

import static depot.cluster.partition.CommandFormat.HEADER_BYTES;
import static depot.cluster.partition.CommandFormat.command;
import static depot.cluster.partition.CommandFormat.flag;
import static depot.cluster.partition.CommandFormat.header;

import depot.cluster.catalog.FormatLevels;
import depot.geometry.Days;
import depot.geometry.Polygon;
import depot.plan.ShardId;
import depot.query.PolygonCodec;
import depot.store.BatchKey;
import depot.store.Digest;
import depot.store.ErasureScope;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.Stream;

/// Takes drops back, or is a step of the purge that deletes them.
@SuppressWarnings("ByteBufferBackingArray") // Every buffer whose array is taken was allocated here.
sealed interface RemovalCommand extends PartitionCommand {
  /// Takes a batch back. No run knows which batch a drop came from, so it carries the batch again.
  ///
  /// @param dryRun only counts what this part would take
  record Retract(boolean dryRun, Save batch) implements RemovalCommand {
    @Override
    public ShardId shard() {
      return batch.shard();
    }

    @Override
    public byte[] encode() {
      byte[] save = batch.encode();
      int length = save.length - HEADER_BYTES;
      return header(shard(), 'T', 1 + length)
          .put(flag(dryRun))
          .put(save, HEADER_BYTES, length)
          .array();
    }

    @Override
    public int formatLevel() {
      return Math.max(FormatLevels.REMOVALS, batch.formatLevel());
    }
  }

  /// Removes the drops that are in some polygons at its place in the log.
  ///
  /// @param dryRun only counts them
  record Erase(ShardId shard, boolean dryRun, Digest id, List<Polygon> polygons, ErasureScope scope)
      implements RemovalCommand {
    Erase(ShardId shard, boolean dryRun, Digest id, List<Polygon> polygons) {
      this(shard, dryRun, id, polygons, ErasureScope.UNKNOWN);
    }

    public Erase {
      // An area with no polygon has no limit.
      if (polygons.isEmpty()) {
        throw new IllegalArgumentException("an erasure needs a polygon");
      }
    }

    @Override
    public byte[] encode() {
      int size = 1 + Digest.BYTES + PolygonCodec.size(polygons);
      ByteBuffer bytes =
          hasScope() ? header(shard, 'A', size + Integer.BYTES) : header(shard, 'E', size);
      id.write(bytes.put(flag(dryRun)));
      PolygonCodec.put(bytes, polygons);
      return (hasScope() ? bytes.putInt(scope.encode()) : bytes).array();
    }

    @Override
    public int formatLevel() {
      return hasScope() ? FormatLevels.RELEASE_0_3 : FormatLevels.REMOVALS;
    }

    private boolean hasScope() {
      return !scope.equals(ErasureScope.UNKNOWN);
    }
  }

  /// Changes nothing. Its answer's `drops` is an erasure's encoded [ErasureScope], or 0 if the
  /// partition has not made that erasure. It is a conflict if the id had other polygons.
  record ReadErasureScope(ShardId shard, BatchKey erasure) implements RemovalCommand {
    @Override
    public byte[] encode() {
      ByteBuffer bytes = header(shard, 'B', BatchKey.BYTES);
      erasure.write(bytes);
      return bytes.array();
    }

    @Override
    public int formatLevel() {
      return FormatLevels.RELEASE_0_3;
    }
  }

  /// Removes the dated drops before a month. It names the month, so no replica reads a clock.
  ///
  /// @param dryRun only counts them
  record Expire(ShardId shard, boolean dryRun, int before) implements RemovalCommand {
    public Expire {
      if (before <= Days.NONE || before > Days.monthOf(Days.LAST)) {
        throw new IllegalArgumentException("an expiry before month " + before);
      }
    }

    @Override
    public byte[] encode() {
      return header(shard, 'M', 1 + Integer.BYTES).put(flag(dryRun)).putInt(before).array();
    }

    @Override
    public int formatLevel() {
      return FormatLevels.RELEASE_0_2;
    }
  }

  /// See [StoreRemovals#exemptFrom].
  record Exempt(ShardId shard, List<Long> erasures) implements RemovalCommand {
    public Exempt {
      erasures = List.copyOf(erasures);
    }

    static Exempt read(ShardId shard, ByteBuffer bytes) {
      return new Exempt(
          shard, Stream.generate(bytes::getLong).limit(bytes.remaining() / Long.BYTES).toList());
    }

    @Override
    public byte[] encode() {
      var bytes = ByteBuffer.allocate(erasures.size() * Long.BYTES);
      erasures.forEach(bytes::putLong);
      return command(shard, 'H', bytes.array());
    }

    @Override
    public int formatLevel() {
      return FormatLevels.RELEASE_0_3;
    }
  }

  /// Begins a purge; see [StorePurges#beginPurge]. A log is trimmed by whole files, so padding
  /// fills the one that has the removed drops.
  record Purge(ShardId shard, int paddingBytes) implements RemovalCommand {
    @Override
    public byte[] encode() {
      return header(shard, 'U', Integer.BYTES + paddingBytes).putInt(paddingBytes).array();
    }

    @Override
    public int formatLevel() {
      return FormatLevels.REMOVALS;
    }

    static Purge read(ShardId shard, ByteBuffer bytes) {
      int padding = bytes.getInt();
      if (padding != bytes.remaining()) {
        throw new IllegalArgumentException(
            "%s bytes of padding, not %s".formatted(bytes.remaining(), padding));
      }
      bytes.position(bytes.limit());
      return new Purge(shard, padding);
    }
  }

  /// See [StorePurges#sealRemovedPlaces], whose result is the version in its answer.
  record SealPlaces(ShardId shard) implements RemovalCommand {
    @Override
    public byte[] encode() {
      return command(shard, 'Z');
    }

    @Override
    public int formatLevel() {
      return FormatLevels.RELEASE_0_2;
    }
  }

  /// See [StorePurges#forgetRemovedPlaces].
  record ForgetPlaces(ShardId shard, long seal) implements RemovalCommand {
    @Override
    public byte[] encode() {
      return header(shard, 'G', Long.BYTES).putLong(seal).array();
    }

    @Override
    public int formatLevel() {
      return FormatLevels.RELEASE_0_2;
    }
  }

  /// See [StorePurges#endPurge].
  record EndPurge(ShardId shard, long seal) implements RemovalCommand {
    @Override
    public byte[] encode() {
      return header(shard, 'g', Long.BYTES).putLong(seal).array();
    }

    @Override
    public int formatLevel() {
      return FormatLevels.RELEASE_0_4;
    }
  }
}
