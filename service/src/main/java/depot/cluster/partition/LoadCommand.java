package depot.cluster.partition;

import static depot.cluster.partition.CommandFormat.HEADER_BYTES;
import static depot.cluster.partition.CommandFormat.command;
import static depot.cluster.partition.CommandFormat.header;

import depot.cluster.catalog.ExpectedRevision;
import depot.cluster.catalog.FormatLevels;
import depot.load.Load;
import depot.load.LoadManifest;
import depot.plan.ShardId;
import depot.store.EntryRules;
import depot.store.LoadFormat;
import depot.store.LoadQuery;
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
  record OpenLoad(ShardId shard, LoadManifest manifest) implements LoadCommand {
    @Override
    public byte[] encode() {
      return command(shard, 'O', LoadFormat.encode(manifest));
    }

    @Override
    public int formatLevel() {
      if (manifest.late() || manifest.onlyIfFirst()) {
        return FormatLevels.RELEASE_0_4;
      } else if (!manifest.fingerprints().readings().isEmpty()) {
        return FormatLevels.RELEASE_0_3;
      } else if (manifest.period().isPresent()) {
        return FormatLevels.RELEASE_0_2;
      }
      return manifest.rows() == 0 ? FormatLevels.REMOVALS : FormatLevels.FIRST;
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
