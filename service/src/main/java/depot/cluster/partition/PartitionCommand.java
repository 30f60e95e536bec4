package depot.cluster.partition;

import static depot.cluster.partition.CommandFormat.HEADER_BYTES;
import static depot.cluster.partition.CommandFormat.command;
import static depot.cluster.partition.CommandFormat.header;
import static depot.cluster.partition.CommandFormat.wrapped;

import depot.cluster.catalog.FormatLevels;
import depot.formats.DropBinary;
import depot.load.Load;
import depot.plan.ShardId;
import depot.shard.Lookup;
import depot.store.BatchPart;
import depot.store.EntryRules;
import depot.store.LoadBatch;
import depot.store.LoadFormat;
import depot.store.Salt;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;

/// An entry of a shard's log. Each kind may be applied any number of times. [CommandFormat] has
/// their bytes.
@SuppressWarnings("ByteBufferBackingArray") // Every buffer whose array is taken was allocated here.
sealed interface PartitionCommand
    permits ConditionalCommand,
        LoadCommand,
        RemovalCommand,
        RestoreCommand,
        WalkCommand,
        PartitionCommand.Pin,
        PartitionCommand.Retain,
        PartitionCommand.Save,
        PartitionCommand.Routed,
        PartitionCommand.Seal,
        PartitionCommand.Skip,
        PartitionCommand.Disown,
        PartitionCommand.AdoptLineage,
        PartitionCommand.Strict,
        PartitionCommand.Recorded,
        PartitionCommand.Ordered,
        PartitionCommand.Salted {
  ShardId shard();

  byte[] encode();

  /// The [format level][FormatLevels] that introduced it. It is not appended below that level.
  default int formatLevel() {
    return FormatLevels.FIRST;
  }

  /// The entry itself, or the one that a [Strict], a [Recorded] or an [Ordered] holds.
  default PartitionCommand unwrapped() {
    return this;
  }

  default EntryRules rules() {
    return EntryRules.ORIGINAL;
  }

  /// Changes no drop. Its answer is the version at its place in the log, and the loads of which
  /// that version holds only a part.
  record Pin(ShardId shard) implements PartitionCommand {
    @Override
    public byte[] encode() {
      return command(shard, 'P');
    }
  }

  /// Keeps a version readable on every replica that still can read it, also across a restart. It
  /// follows a pin that did not go through the log.
  record Retain(ShardId shard, long version) implements PartitionCommand {
    @Override
    public byte[] encode() {
      return header(shard, 'K', Long.BYTES).putLong(version).array();
    }
  }

  /// Saves a batch, or a part of one.
  ///
  /// @param request drawn at random for each request of a client. It tells a node's own retry from
  ///   a replay by the client
  record Save(
      ShardId shard, BatchPart part, long request, Optional<LoadBatch> inLoad, ByteBuffer block)
      implements PartitionCommand {
    @Override
    public byte[] encode() {
      byte[] position = inLoad.map(Save::encodeLoadBatch).orElseGet(() -> new byte[1]);
      ByteBuffer bytes =
          header(shard, 'S', BatchPart.BYTES + Long.BYTES + position.length + block.remaining());
      part.write(bytes);
      return bytes.putLong(request).put(position).put(block.duplicate()).array();
    }

    @Override
    public int formatLevel() {
      return DropBinary.hasColumns(block) ? FormatLevels.RELEASE_0_2 : FormatLevels.FIRST;
    }

    static Save read(ShardId shard, ByteBuffer bytes) {
      return new Save(shard, BatchPart.read(bytes), bytes.getLong(), readLoadBatch(bytes), bytes);
    }

    private static byte[] encodeLoadBatch(LoadBatch batch) {
      byte[] id = LoadFormat.encode(batch.loadId());
      byte[] sender = LoadFormat.encode(batch.sender());
      var bytes = ByteBuffer.allocate(1 + id.length + sender.length + 2 * Integer.BYTES);
      bytes.put((byte) 1).put(id).put(sender);
      return bytes.putInt(batch.index()).putInt(batch.rows()).array();
    }

    private static Optional<LoadBatch> readLoadBatch(ByteBuffer bytes) {
      byte present = bytes.get();
      if (present == 0) {
        return Optional.empty();
      } else if (present != 1) {
        throw new IllegalArgumentException("a batch with the unknown flag " + present);
      }
      String id = LoadFormat.readText(bytes);
      String sender = LoadFormat.readText(bytes);
      return Optional.of(new LoadBatch(id, bytes.getInt(), bytes.getInt(), sender));
    }
  }

  /// A batch or its retraction that has passed the shard's ancestors, with what they said.
  ///
  /// @param grant its load, if it has one; see [LoadGrants]
  record Routed(Lookup lookup, List<Load> grant, PartitionCommand entry)
      implements PartitionCommand {
    /// An entry for the root needs no lookup, and is as it was before format level 7.
    static PartitionCommand of(Lookup lookup, List<Load> grant, PartitionCommand entry) {
      return entry.shard().isRoot() ? entry : new Routed(lookup, grant, entry);
    }

    @Override
    public ShardId shard() {
      return entry.shard();
    }

    @Override
    public byte[] encode() {
      byte[] inner = entry.encode();
      int length = inner.length - HEADER_BYTES + 1;
      byte[] load = LoadFormat.encode(grant);
      return header(shard(), 'r', 2 * Long.BYTES + Integer.BYTES + load.length + length)
          .putLong(lookup.idHash())
          .putLong(lookup.lineage())
          .putInt(lookup.expiredBefore())
          .put(load)
          .put(inner, HEADER_BYTES - 1, length)
          .array();
    }

    static Lookup readLookup(ShardId shard, ByteBuffer bytes) {
      return new Lookup(bytes.getLong(), shard.number(), bytes.getLong(), 0, bytes.getInt());
    }

    @Override
    public int formatLevel() {
      return FormatLevels.RELEASE_0_4;
    }

    @Override
    public PartitionCommand unwrapped() {
      return entry.unwrapped();
    }

    @Override
    public EntryRules rules() {
      return entry.rules();
    }
  }

  /// See [PartitionStore#seal]. Its answer has the seal, which may be an earlier one.
  record Seal(ShardId shard, long split) implements PartitionCommand {
    @Override
    public byte[] encode() {
      return header(shard, 'z', Long.BYTES).putLong(split).array();
    }

    @Override
    public int formatLevel() {
      return FormatLevels.RELEASE_0_4;
    }
  }

  /// Another entry, applied by the [strict rules][EntryRules#STRICT].
  record Strict(PartitionCommand entry) implements PartitionCommand {
    @Override
    public ShardId shard() {
      return entry.shard();
    }

    @Override
    public byte[] encode() {
      return wrapped('X', entry);
    }

    @Override
    public int formatLevel() {
      return Math.max(FormatLevels.STRICT_ENTRIES, entry.formatLevel());
    }

    @Override
    public PartitionCommand unwrapped() {
      return entry;
    }

    @Override
    public EntryRules rules() {
      return EntryRules.STRICT;
    }
  }

  /// The same as [Strict], after [StorePurges#recordRemovedPlaces].
  record Recorded(PartitionCommand entry) implements PartitionCommand {
    @Override
    public ShardId shard() {
      return entry.shard();
    }

    @Override
    public byte[] encode() {
      return wrapped('Y', entry);
    }

    @Override
    public int formatLevel() {
      return entry instanceof RemovalCommand.Expire
          ? FormatLevels.RELEASE_0_3
          : Math.max(FormatLevels.RELEASE_0_2, entry.formatLevel());
    }

    @Override
    public PartitionCommand unwrapped() {
      return entry;
    }

    @Override
    public EntryRules rules() {
      return EntryRules.STRICT;
    }
  }

  /// The same as [Recorded], for a removal under [EntryRules#ORDERED].
  record Ordered(PartitionCommand entry) implements PartitionCommand {
    @Override
    public ShardId shard() {
      return entry.shard();
    }

    @Override
    public byte[] encode() {
      return wrapped('N', entry);
    }

    @Override
    public int formatLevel() {
      return FormatLevels.RELEASE_0_3;
    }

    @Override
    public PartitionCommand unwrapped() {
      return entry;
    }

    @Override
    public EntryRules rules() {
      return EntryRules.ORDERED;
    }
  }

  /// Another entry, with a [Salt] for its receipt.
  record Salted(Salt salt, PartitionCommand entry) implements PartitionCommand {
    /// Takes the entry as it is encoded, since a batch may be large.
    static byte[] encode(Salt salt, ShardId shard, byte[] entry) {
      int length = entry.length - HEADER_BYTES + 1;
      ByteBuffer bytes = header(shard, 's', Salt.BYTES + length);
      salt.write(bytes);
      return bytes.put(entry, HEADER_BYTES - 1, length).array();
    }

    @Override
    public ShardId shard() {
      return entry.shard();
    }

    @Override
    public byte[] encode() {
      return encode(salt, shard(), entry.encode());
    }

    @Override
    public int formatLevel() {
      return FormatLevels.RELEASE_0_4;
    }

    @Override
    public PartitionCommand unwrapped() {
      return entry.unwrapped();
    }

    @Override
    public EntryRules rules() {
      return entry.rules();
    }
  }

  /// Makes empty versions, up to the one given and at most [#MAX_VERSIONS] of them. Its answer is
  /// the version that is reached.
  record Skip(ShardId shard, long version) implements PartitionCommand {
    static final int MAX_VERSIONS = 4_096;

    @Override
    public byte[] encode() {
      return header(shard, 'V', Long.BYTES).putLong(version).array();
    }

    @Override
    public int formatLevel() {
      return FormatLevels.RELEASE_0_2;
    }
  }

  /// Says that a plan means other drops by this version, since the ones that it covered were lost.
  /// The first such command for a version makes an empty one.
  record Disown(ShardId shard, long version) implements PartitionCommand {
    @Override
    public byte[] encode() {
      return header(shard, 'D', Long.BYTES).putLong(version).array();
    }

    @Override
    public int formatLevel() {
      return FormatLevels.RELEASE_0_3;
    }
  }

  /// Gives a shard the lineage of its ancestors' new seals, once their loss is accepted, and makes
  /// an empty version. It does nothing unless the shard is at the version whose ids were compared.
  record AdoptLineage(ShardId shard, long version, long lineage) implements PartitionCommand {
    @Override
    public byte[] encode() {
      return header(shard, 'y', 2 * Long.BYTES).putLong(version).putLong(lineage).array();
    }

    @Override
    public int formatLevel() {
      return FormatLevels.RELEASE_0_4;
    }
  }

  /// Reads a command without copying its drops.
  ///
  /// @throws IllegalArgumentException if the bytes are not one
  static PartitionCommand decode(byte[] command) {
    return CommandFormat.decode(command);
  }
}
