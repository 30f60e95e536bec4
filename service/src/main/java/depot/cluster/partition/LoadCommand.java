package depot.cluster.partition;

import static depot.cluster.partition.CommandFormat.HEADER_BYTES;
import static depot.cluster.partition.CommandFormat.command;
import static depot.cluster.partition.CommandFormat.header;

import depot.cluster.catalog.ExpectedRevision;
import depot.cluster.catalog.FormatLevels;
import depot.load.Load;
import depot.load.LoadManifest;
import depot.load.LoadPeriod;
import depot.plan.ShardId;
import depot.store.EntryRules;
import depot.store.LoadFormat;
import depot.store.LoadQuery;
import depot.store.RepeatCheck;
import java.nio.ByteBuffer;
import java.util.stream.Stream;

/// Opens, closes or lists the loads of a partition.
@SuppressWarnings("ByteBufferBackingArray") // Every buffer whose array is taken was allocated here.
sealed interface LoadCommand extends PartitionCommand {
  /// The opening or closing of a load, which changes it only at the expected revision: 0 before it
  /// exists, and then its [Load#revision]. Otherwise the answer is a conflict, whose `version` is
  /// the revision. Around an erasure it is for the [ErasureFence], and enters no log.
  record AtRevision(ExpectedRevision expected, PartitionCommand entry) implements LoadCommand {
    /// Release 0.3.0 logged this for a request that named no revision, and carried it out.
    static final ExpectedRevision UNCONDITIONAL = new ExpectedRevision(-1);

    boolean allows(long revision) {
      return expected.revision() == revision || expected.equals(UNCONDITIONAL);
    }

    String loadId() {
      return loadOf(entry);
    }

    static String loadOf(PartitionCommand entry) {
      if (entry.unwrapped() instanceof OpenLoad open) {
        return open.manifest().id();
      } else if (entry.unwrapped() instanceof CloseLoad close) {
        return close.id();
      }
      throw new IllegalArgumentException("only a load has a revision");
    }

    @Override
    public ShardId shard() {
      return entry.shard();
    }

    @Override
    public byte[] encode() {
      byte[] inner = entry.encode();
      int length = inner.length - HEADER_BYTES + 1;
      return header(shard(), 'Q', Long.BYTES + length)
          .putLong(expected.revision())
          .put(inner, HEADER_BYTES - 1, length)
          .array();
    }

    @Override
    public int formatLevel() {
      return Math.max(FormatLevels.RELEASE_0_3, entry.formatLevel());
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

  /// Begins or resumes a load, which is its answer.
  record OpenLoad(ShardId shard, LoadManifest manifest, RepeatCheck check) implements LoadCommand {
    OpenLoad(ShardId shard, LoadManifest manifest) {
      this(shard, manifest, RepeatCheck.NONE);
    }

    static OpenLoad readChecked(ShardId shard, ByteBuffer bytes) {
      int check = Byte.toUnsignedInt(bytes.get());
      if (check == RepeatCheck.NONE.ordinal() || check >= RepeatCheck.values().length) {
        throw new IllegalArgumentException("an opening with the unknown check " + check);
      }
      return new OpenLoad(shard, LoadFormat.readManifest(bytes), RepeatCheck.values()[check]);
    }

    @Override
    public byte[] encode() {
      return check == RepeatCheck.NONE
          ? command(shard, 'O', LoadFormat.encode(manifest))
          : command(shard, 'e', new byte[] {(byte) check.ordinal()}, LoadFormat.encode(manifest));
    }

    @Override
    public int formatLevel() {
      if (check != RepeatCheck.NONE) {
        return FormatLevels.RELEASE_0_5;
      } else if (manifest.late() || manifest.onlyIfFirst()) {
        return FormatLevels.RELEASE_0_4;
      } else if (!manifest.fingerprints().readings().isEmpty()) {
        return FormatLevels.RELEASE_0_3;
      } else if (manifest.period().isPresent()) {
        return FormatLevels.RELEASE_0_2;
      }
      return manifest.rows() == 0 ? FormatLevels.REMOVALS : FormatLevels.FIRST;
    }
  }

  /// Changes nothing, and enters no log. Its answer's `drops` is 1 if the shard has any on these
  /// days.
  record FindDays(ShardId shard, LoadPeriod days) implements LoadCommand {
    @Override
    public byte[] encode() {
      return header(shard, 'd', 2 * Integer.BYTES).putInt(days.first()).putInt(days.last()).array();
    }

    @Override
    public int formatLevel() {
      return FormatLevels.RELEASE_0_5;
    }
  }

  /// Ends a load as it stands, which is its answer.
  record CloseLoad(ShardId shard, String id) implements LoadCommand {
    @Override
    public byte[] encode() {
      return command(shard, 'C', LoadFormat.encode(id));
    }
  }

  /// Changes nothing. Its answer is a page of loads, and the month of the latest expiry. Its
  /// `digest` is the [PartitionStore#leastWeight].
  record ListLoads(ShardId shard, LoadQuery query) implements LoadCommand {
    @Override
    public byte[] encode() {
      return command(
          shard,
          'L',
          Stream.of(query.state(), query.id(), query.sha256(), query.afterId())
              .map(LoadFormat::encode)
              .toArray(byte[][]::new));
    }

    @Override
    public int formatLevel() {
      boolean retracted = query.state().equals(Load.State.RETRACTED.toString());
      return retracted ? FormatLevels.REMOVALS : FormatLevels.FIRST;
    }
  }
}
