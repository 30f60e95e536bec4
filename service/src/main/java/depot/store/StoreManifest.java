package depot.store;

import depot.index.DamagedSegmentException;
import depot.load.Load;
import depot.plan.ShardId;
import depot.shard.ShardState;
import java.io.IOException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.LongStream;

/// What a checkpoint holds. Big-endian:
///
/// ```
/// manifest = "DMAN" format:1 shard:4 version:8 drops:8 digest:8 runs parts pins loads
///            removals? unpurged? forgetting? state? crc:4     from formats 4, 5, 6 and 7
/// shard    = see ShardId#code
/// runs     = count:4 (length:1 file name)*
/// parts    = count:4 (id:16 content:16 index:1 count:1)*      in order of arrival
/// pins     = count:4 (version:8 usedAtMillis:8)*
/// loads    = see LoadFormat
/// removals = count:4 (version:8 since:8 drops:8 early:8? polygons)*    see Removal
/// unpurged = see UnpurgedPlaces                               from format 6, (0 | 1 unpurged)
/// forgetting = forgottenErasure:8 masks                       see ReceiptMasks
/// state    = see ShardStateFormat, and then UnfinishedWalks and lastRemoval:8, or -1
/// ```
///
/// @param state its seal and its lineage
/// @param lastRemoval see [PartitionContents#lastRemoval]. Empty if the rest gives it, or below
///   format level 7
record StoreManifest(
    ShardId shard,
    long version,
    long drops,
    long digest,
    List<String> runs,
    List<BatchPart> parts,
    SortedMap<Long, Long> pins,
    List<Load> loads,
    List<Removal> removals,
    Optional<UnpurgedPlaces> unpurged,
    long forgottenErasure,
    List<ReceiptMasks.Mask> masks,
    ShardState state,
    UnfinishedWalks walks,
    OptionalLong lastRemoval) {
  static final String FILE_NAME = "manifest";

  private static final int MAGIC = 'D' << 24 | 'M' << 16 | 'A' << 8 | 'N';
  private static final byte FORMAT = 3;

  /// Written only once the partition has applied an entry of format level 2.
  private static final byte FORMAT_WITH_REMOVALS = 4;

  /// Written only once the partition has applied an entry of format level 5 that needs it.
  private static final byte FORMAT_WITH_UNPURGED = 5;

  /// Written only once the partition has applied an entry of format level 7 that needs it.
  private static final byte FORMAT_WITH_MASKS = 6;

  /// Written only for a shard that is sealed, or has a lineage or a `lastRemoval`.
  private static final byte FORMAT_WITH_STATE = 7;

  /// Written only while an unfinished removal has a limit, which is from format level 8.
  private static final byte FORMAT_WITH_LIMITS = 8;

  private static final int FIXED_BYTES = 45 + RecordChecksum.BYTES;

  StoreManifest {
    for (String run : runs) {
      if (!run.matches("\\d+-\\d+\\.[a-z]+")) {
        throw new IllegalArgumentException("'%s' is not the name of a run".formatted(run));
      }
    }
  }

  /// An empty checkpoint stands for a partition with no batches.
  static StoreManifest read(ShardId shard, Path checkpoint) throws IOException {
    try (var files = Files.list(checkpoint)) {
      if (files.findAny().isEmpty()) {
        return new StoreManifest(
            shard,
            0,
            0,
            0,
            List.of(),
            List.of(),
            new TreeMap<>(),
            List.of(),
            List.of(),
            Optional.empty(),
            0,
            List.of(),
            ShardState.OPENED,
            UnfinishedWalks.NONE,
            OptionalLong.empty());
      }
    }
    StoreManifest manifest = decode(Files.readAllBytes(checkpoint.resolve(FILE_NAME)));
    if (!manifest.shard.equals(shard)) {
      throw new DamagedSegmentException(
          "%s is of partition %s, not %s".formatted(checkpoint, manifest.shard, shard));
    }
    return manifest;
  }

  static StoreManifest decode(byte[] encoded) {
    ByteBuffer bytes = RecordChecksum.verify(encoded, 0, "the manifest");
    if (bytes.remaining() <= Integer.BYTES || bytes.getInt() != MAGIC) {
      throw new DamagedSegmentException("the manifest does not begin with DMAN");
    }
    byte format = bytes.get();
    if (format < FORMAT || format > FORMAT_WITH_LIMITS) {
      throw new UnknownFormatException(
          "a manifest of format %s, not %s to %s".formatted(format, FORMAT, FORMAT_WITH_LIMITS));
    }
    try {
      return decodeBody(bytes, format);
    } catch (BufferUnderflowException | IllegalArgumentException e) {
      throw new DamagedSegmentException("the manifest is malformed: " + e);
    }
  }

  private static StoreManifest decodeBody(ByteBuffer bytes, byte format) {
    ShardId shard = ShardId.ofCode(bytes.getInt());
    long version = bytes.getLong();
    long drops = bytes.getLong();
    long digest = bytes.getLong();
    var runs = new ArrayList<String>();
    for (int left = bytes.getInt(); left > 0; left--) {
      var name = new byte[Byte.toUnsignedInt(bytes.get())];
      bytes.get(name);
      runs.add(new String(name, StandardCharsets.US_ASCII));
    }
    var parts = new ArrayList<BatchPart>();
    for (int left = bytes.getInt(); left > 0; left--) {
      parts.add(BatchPart.read(bytes));
    }
    var pins = new TreeMap<Long, Long>();
    for (int left = bytes.getInt(); left > 0; left--) {
      pins.put(bytes.getLong(), bytes.getLong());
    }
    List<Load> loads = LoadFormat.readLoads(bytes);
    var removals = new ArrayList<Removal>();
    for (int left = format == FORMAT ? 0 : bytes.getInt(); left > 0; left--) {
      removals.add(Removal.read(bytes));
    }
    boolean withMasks = format >= FORMAT_WITH_MASKS;
    Optional<UnpurgedPlaces> unpurged =
        format == FORMAT_WITH_UNPURGED || (withMasks && bytes.get() != 0)
            ? Optional.of(UnpurgedPlaces.read(bytes))
            : Optional.empty();
    return new StoreManifest(
        shard,
        version,
        drops,
        digest,
        runs,
        parts,
        pins,
        loads,
        removals,
        unpurged,
        withMasks ? bytes.getLong() : 0,
        withMasks ? ReceiptMasks.read(bytes) : List.of(),
        format >= FORMAT_WITH_STATE ? ShardStateFormat.read(bytes) : ShardState.OPENED,
        format >= FORMAT_WITH_STATE ? UnfinishedWalks.read(bytes) : UnfinishedWalks.NONE,
        format >= FORMAT_WITH_STATE
            ? LongStream.of(bytes.getLong()).filter(it -> it >= 0).findAny()
            : OptionalLong.empty());
  }

  /// The same version with other runs and loads, and with no pin and no part of a batch.
  StoreManifest withOnly(List<String> otherRuns, List<Load> otherLoads) {
    return new StoreManifest(
        shard,
        version,
        drops,
        digest,
        otherRuns,
        List.of(),
        new TreeMap<>(),
        otherLoads,
        removals,
        unpurged,
        forgottenErasure,
        masks,
        state,
        walks,
        lastRemoval);
  }

  StoreManifest withRuns(List<String> others) {
    return new StoreManifest(
        shard,
        version,
        drops,
        digest,
        others,
        parts,
        pins,
        loads,
        removals,
        unpurged,
        forgottenErasure,
        masks,
        state,
        walks,
        lastRemoval);
  }

  byte[] encode() {
    byte[] encodedLoads = LoadFormat.encode(loads);
    byte[] encodedPlaces = unpurged.map(UnpurgedPlaces::encode).orElse(new byte[0]);
    boolean withState = !state.equals(ShardState.OPENED) || lastRemoval.isPresent();
    byte[] encodedState = withState ? ShardStateFormat.encode(state) : new byte[0];
    byte[] encodedWalks = withState ? walks.encode() : new byte[0];
    boolean withMasks = withState || forgottenErasure > 0 || !masks.isEmpty();
    boolean withRemovals =
        withMasks
            || unpurged.isPresent()
            || !removals.isEmpty()
            || loads.stream().anyMatch(Load::isRetracted);
    int removalsBytes =
        withRemovals ? Integer.BYTES + removals.stream().mapToInt(Removal::bytes).sum() : 0;
    int runsBytes = runs.stream().mapToInt(name -> 1 + name.length()).sum();
    var bytes =
        ByteBuffer.allocate(
            FIXED_BYTES
                + runsBytes
                + parts.size() * BatchPart.BYTES
                + pins.size() * 2 * Long.BYTES
                + encodedLoads.length
                + removalsBytes
                + encodedPlaces.length
                + encodedState.length
                + encodedWalks.length
                + (withState ? Long.BYTES : 0)
                + (withMasks ? 1 + Long.BYTES + ReceiptMasks.bytesOf(masks) : 0));
    byte older = withRemovals ? FORMAT_WITH_REMOVALS : FORMAT;
    byte unmasked = unpurged.isPresent() ? FORMAT_WITH_UNPURGED : older;
    byte stateless = withMasks ? FORMAT_WITH_MASKS : unmasked;
    byte stateful = walks.hasLimit() ? FORMAT_WITH_LIMITS : FORMAT_WITH_STATE;
    bytes.putInt(MAGIC).put(withState ? stateful : stateless);
    bytes.putInt(shard.code()).putLong(version).putLong(drops);
    bytes.putLong(digest).putInt(runs.size());
    runs.forEach(
        name -> bytes.put((byte) name.length()).put(name.getBytes(StandardCharsets.US_ASCII)));
    bytes.putInt(parts.size());
    parts.forEach(part -> part.write(bytes));
    bytes.putInt(pins.size());
    pins.forEach((pinned, usedAtMillis) -> bytes.putLong(pinned).putLong(usedAtMillis));
    bytes.put(encodedLoads);
    if (withRemovals) {
      bytes.putInt(removals.size());
      removals.forEach(removal -> removal.write(bytes));
    }
    if (withMasks) {
      bytes.put((byte) (unpurged.isPresent() ? 1 : 0)).put(encodedPlaces).putLong(forgottenErasure);
      ReceiptMasks.write(masks, bytes);
    } else {
      bytes.put(encodedPlaces);
    }
    if (withState) {
      bytes.put(encodedState).put(encodedWalks).putLong(lastRemoval.orElse(-1));
    }
    return RecordChecksum.append(bytes, 0);
  }
}
