package depot.cluster.partition;

import depot.cluster.catalog.ExpectedRevision;
import depot.cluster.catalog.FormatLevels;
import depot.formats.DropBinary;
import depot.geometry.Days;
import depot.geometry.Polygon;
import depot.load.Load;
import depot.load.LoadManifest;
import depot.plan.ShardId;
import depot.query.PolygonCodec;
import depot.store.BackupReceipt;
import depot.store.BatchKey;
import depot.store.BatchPart;
import depot.store.Digest;
import depot.store.EntryRules;
import depot.store.ErasureScope;
import depot.store.ImageChunk;
import depot.store.LoadBatch;
import depot.store.LoadFormat;
import depot.store.LoadQuery;
import depot.store.Salt;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/// An entry of a shard's log. Each kind may be applied any number of times. Big-endian:
///
/// ```
/// command = format:1 partition:4 (pin | retain | save | open | close | list | restore
///                                 | retract | erase | purge | strict | record | seal | forget
///                                 | finish | skip | expire | stage | install | scope | revised)
/// pin     = 'P'
/// retain  = 'K' version:8
/// save    = 'S' part request:8 (0 | 1 load:text sender:text index:4 rows:4) block
/// open    = 'O' manifest
/// close   = 'C' load:text
/// list    = 'L' state:text id:text sha256:text afterId:text
/// restore = 'R' load:text loads receipt*
/// retract = 'T' dryRun:1 (the fields of a save)
/// erase   = 'E' dryRun:1 id:16 polygons | 'A' dryRun:1 id:16 polygons scope:4
/// scope   = 'B' id:16 content:16
/// revised = 'Q' revision:8 (strict | record)
/// purge   = 'U' length:4 padding
/// strict  = 'X' (open | close | restore | retract | erase | purge)
/// record  = 'Y' (retract | erase | expire | purge)
/// seal    = 'Z'
/// forget  = 'G' version:8
/// finish  = 'F' load:text version:8
/// skip    = 'V' version:8
/// expire  = 'M' dryRun:1 month:4
/// stage   = 'I' load:text file:text fileBytes:8 offset:8 byte*
/// install = 'J' load:text
/// clear   = 'a' load:text savedDrops:8
/// salted  = 's' share:8 secret:16 (save | strict | record)
/// purged  = 'g' version:8
/// ```
///
/// See [DropBinary] for a block, [BackupReceipt] for a receipt, [PolygonCodec] for polygons, and
/// [LoadFormat] for the rest.
@SuppressWarnings("ByteBufferBackingArray") // Every buffer whose array is taken was allocated here.
sealed interface PartitionCommand {
  byte FORMAT = 3;
  int HEADER_BYTES = 6;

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

    private static Save read(ShardId shard, ByteBuffer bytes) {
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

  /// Takes a batch back. No run knows which batch a drop came from, so it carries the batch again.
  ///
  /// @param dryRun only counts what this part would take
  record Retract(boolean dryRun, Save batch) implements PartitionCommand {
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
      implements PartitionCommand {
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
  record ReadErasureScope(ShardId shard, BatchKey erasure) implements PartitionCommand {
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

  /// The opening or closing of a load, which changes it only at the expected revision: 0 before it
  /// exists, and then its [Load#revision]. Otherwise the answer is a conflict, whose `version` is
  /// the revision. Around an erasure it is for the [ErasureFence], and enters no log.
  record AtRevision(ExpectedRevision expected, PartitionCommand entry) implements PartitionCommand {
    /// Release 0.3.0 logged this for a request that named no revision, and carried it out.
    static final ExpectedRevision UNCONDITIONAL = new ExpectedRevision(-1);

    boolean allows(long revision) {
      return expected.revision() == revision || expected.equals(UNCONDITIONAL);
    }

    String loadId() {
      return loadOf(entry);
    }

    private static String loadOf(PartitionCommand entry) {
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

  /// Removes the dated drops before a month. It names the month, so no replica reads a clock.
  ///
  /// @param dryRun only counts them
  record Expire(ShardId shard, boolean dryRun, int before) implements PartitionCommand {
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

  /// Begins a purge; see [PartitionStore#beginPurge]. A log is trimmed by whole files, so padding
  /// fills the one that has the removed drops.
  record Purge(ShardId shard, int paddingBytes) implements PartitionCommand {
    @Override
    public byte[] encode() {
      return header(shard, 'U', Integer.BYTES + paddingBytes).putInt(paddingBytes).array();
    }

    @Override
    public int formatLevel() {
      return FormatLevels.REMOVALS;
    }

    private static Purge read(ShardId shard, ByteBuffer bytes) {
      int padding = bytes.getInt();
      if (padding != bytes.remaining()) {
        throw new IllegalArgumentException(
            "%s bytes of padding, not %s".formatted(bytes.remaining(), padding));
      }
      bytes.position(bytes.limit());
      return new Purge(shard, padding);
    }
  }

  /// Begins or resumes a load, which is its answer.
  record OpenLoad(ShardId shard, LoadManifest manifest) implements PartitionCommand {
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
  record CloseLoad(ShardId shard, String id) implements PartitionCommand {
    @Override
    public byte[] encode() {
      return command(shard, 'C', LoadFormat.encode(id));
    }
  }

  /// Changes nothing. Its answer is a page of loads, and the month of the latest expiry. Its
  /// `digest` is the [PartitionStore#leastWeight].
  record ListLoads(ShardId shard, LoadQuery query) implements PartitionCommand {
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

  /// Adds the loads and receipts of the backup whose drops the load `restoreId` has saved. Only
  /// logs from before format level 7 have it, or a [FinishRestore] or a [DiscardRestore].
  record Restore(ShardId shard, String restoreId, List<Load> loads, List<BackupReceipt> receipts)
      implements PartitionCommand {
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

  /// The same as [Strict], after [PartitionStore#recordRemovedPlaces].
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
      return entry instanceof Expire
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

  /// See [PartitionStore#exemptFrom].
  record Exempt(ShardId shard, List<Long> erasures) implements PartitionCommand {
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

  /// See [PartitionStore#discardRestore].
  record DiscardRestore(ShardId shard, String restoreId) implements PartitionCommand {
    @Override
    public byte[] encode() {
      return command(shard, 'W', LoadFormat.encode(restoreId));
    }

    @Override
    public int formatLevel() {
      return FormatLevels.RELEASE_0_3;
    }
  }

  /// See [PartitionStore#clearRestore].
  record ClearRestore(ShardId shard, String restoreId, long savedDrops)
      implements PartitionCommand {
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

  /// See [PartitionStore#sealRemovedPlaces], whose result is the version in its answer.
  record SealPlaces(ShardId shard) implements PartitionCommand {
    @Override
    public byte[] encode() {
      return command(shard, 'Z');
    }

    @Override
    public int formatLevel() {
      return FormatLevels.RELEASE_0_2;
    }
  }

  /// See [PartitionStore#forgetRemovedPlaces].
  record ForgetPlaces(ShardId shard, long seal) implements PartitionCommand {
    @Override
    public byte[] encode() {
      return header(shard, 'G', Long.BYTES).putLong(seal).array();
    }

    @Override
    public int formatLevel() {
      return FormatLevels.RELEASE_0_2;
    }
  }

  /// See [PartitionStore#endPurge].
  record EndPurge(ShardId shard, long seal) implements PartitionCommand {
    @Override
    public byte[] encode() {
      return header(shard, 'g', Long.BYTES).putLong(seal).array();
    }

    @Override
    public int formatLevel() {
      return FormatLevels.RELEASE_0_4;
    }
  }

  /// Ends a restore, which is its answer, unless the partition has changed since the version that
  /// its leader found complete.
  record FinishRestore(ShardId shard, String restoreId, long version) implements PartitionCommand {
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

  /// Brings a chunk of a backup's files. Its answer's `drops` is how many bytes of that file are
  /// here.
  record StageImage(ShardId shard, String restoreId, ImageChunk chunk) implements PartitionCommand {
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

    private static StageImage read(ShardId shard, ByteBuffer bytes) {
      String id = LoadFormat.readText(bytes);
      var chunk =
          new ImageChunk(
              LoadFormat.readText(bytes), bytes.getLong(), bytes.getLong(), bytes.slice());
      bytes.position(bytes.limit());
      return new StageImage(shard, id, chunk);
    }
  }

  /// Makes the staged files the partition's state, at the backup's version, and ends the restore.
  record InstallImage(ShardId shard, String restoreId) implements PartitionCommand {
    @Override
    public byte[] encode() {
      return command(shard, 'J', LoadFormat.encode(restoreId));
    }

    @Override
    public int formatLevel() {
      return FormatLevels.RELEASE_0_2;
    }
  }

  /// Reads a command without copying its drops.
  ///
  /// @throws IllegalArgumentException if the bytes are not one
  static PartitionCommand decode(byte[] command) {
    var bytes = ByteBuffer.wrap(command);
    try {
      byte format = bytes.get();
      ShardId shard = ShardId.only(bytes.getInt());
      byte kind = bytes.get();
      if (format != FORMAT) {
        throw new IllegalArgumentException(
            "a command of format %s and kind %s".formatted(format, kind));
      }
      PartitionCommand decoded = decodeBody(shard, kind, bytes);
      if (!(decoded.unwrapped() instanceof Save || decoded.unwrapped() instanceof Retract)
          && bytes.hasRemaining()) {
        throw new IllegalArgumentException(
            "%s unknown bytes after a command of kind %s".formatted(bytes.remaining(), kind));
      }
      return decoded;
    } catch (BufferUnderflowException e) {
      throw new IllegalArgumentException("a command of only %s bytes".formatted(command.length), e);
    }
  }

  private static PartitionCommand decodeBody(ShardId shard, byte kind, ByteBuffer bytes) {
    return switch (kind) {
      case 'P' -> new Pin(shard);
      case 'K' -> new Retain(shard, bytes.getLong());
      case 'V' -> new Skip(shard, bytes.getLong());
      case 'D' -> new Disown(shard, bytes.getLong());
      case 'S' -> Save.read(shard, bytes);
      case 'T' -> new Retract(readFlag(bytes), Save.read(shard, bytes));
      case 'E' -> new Erase(shard, readFlag(bytes), Digest.read(bytes), PolygonCodec.read(bytes));
      case 'A' ->
          new Erase(
              shard,
              readFlag(bytes),
              Digest.read(bytes),
              PolygonCodec.read(bytes),
              ErasureScope.decode(bytes.getInt()));
      case 'B' -> new ReadErasureScope(shard, BatchKey.read(bytes));
      case 'Q' ->
          new AtRevision(new ExpectedRevision(bytes.getLong()), readWrapped(shard, "XYN", bytes));
      case 'M' -> new Expire(shard, readFlag(bytes), bytes.getInt());
      case 'U' -> Purge.read(shard, bytes);
      case 'X' -> new Strict(readWrapped(shard, "OCRTEU", bytes));
      case 'Y' -> new Recorded(readWrapped(shard, "TEAMU", bytes));
      case 'N' -> new Ordered(readWrapped(shard, "TEAM", bytes));
      case 's' -> new Salted(Salt.read(bytes), readWrapped(shard, "STEARXYN", bytes));
      case 'g' -> new EndPurge(shard, bytes.getLong());
      case 'H' -> Exempt.read(shard, bytes);
      case 'W' -> new DiscardRestore(shard, LoadFormat.readText(bytes));
      case 'a' -> new ClearRestore(shard, LoadFormat.readText(bytes), bytes.getLong());
      case 'Z' -> new SealPlaces(shard);
      case 'I' -> StageImage.read(shard, bytes);
      case 'J' -> new InstallImage(shard, LoadFormat.readText(bytes));
      case 'G' -> new ForgetPlaces(shard, bytes.getLong());
      case 'F' -> new FinishRestore(shard, LoadFormat.readText(bytes), bytes.getLong());
      case 'O' -> new OpenLoad(shard, LoadFormat.readManifest(bytes));
      case 'C' -> new CloseLoad(shard, LoadFormat.readText(bytes));
      case 'L' ->
          new ListLoads(
              shard,
              new LoadQuery(
                  LoadFormat.readText(bytes),
                  LoadFormat.readText(bytes),
                  LoadFormat.readText(bytes),
                  LoadFormat.readText(bytes)));
      case 'R' ->
          new Restore(
              shard,
              LoadFormat.readText(bytes),
              LoadFormat.readLoads(bytes),
              BackupReceipt.decode(bytes));
      default ->
          throw new IllegalArgumentException(
              "a command of format %s and kind %s".formatted(FORMAT, kind));
    };
  }

  private static byte[] wrapped(char kind, PartitionCommand entry) {
    byte[] inner = entry.encode();
    return command(entry.shard(), kind, Arrays.copyOfRange(inner, HEADER_BYTES - 1, inner.length));
  }

  private static PartitionCommand readWrapped(ShardId shard, String kinds, ByteBuffer bytes) {
    byte kind = bytes.get();
    if (kinds.indexOf(kind) < 0) {
      throw new IllegalArgumentException("a strict command of kind " + kind);
    }
    return decodeBody(shard, kind, bytes);
  }

  private static byte flag(boolean set) {
    return (byte) (set ? 1 : 0);
  }

  private static boolean readFlag(ByteBuffer bytes) {
    byte flag = bytes.get();
    if (flag != 0 && flag != 1) {
      throw new IllegalArgumentException("a command with the unknown flag " + flag);
    }
    return flag == 1;
  }

  private static byte[] command(ShardId shard, char kind, byte[]... fields) {
    ByteBuffer bytes = header(shard, kind, Stream.of(fields).mapToInt(field -> field.length).sum());
    Stream.of(fields).forEach(bytes::put);
    return bytes.array();
  }

  private static ByteBuffer header(ShardId shard, char kind, int moreBytes) {
    return ByteBuffer.allocate(HEADER_BYTES + moreBytes)
        .put(FORMAT)
        .putInt(shard.asPartition())
        .put((byte) kind);
  }
}
