package depot.cluster.partition;

import depot.cluster.catalog.ExpectedRevision;
import depot.cluster.partition.LoadCommand.AtRevision;
import depot.cluster.partition.LoadCommand.CloseLoad;
import depot.cluster.partition.LoadCommand.ListLoads;
import depot.cluster.partition.LoadCommand.OpenLoad;
import depot.cluster.partition.PartitionCommand.Disown;
import depot.cluster.partition.PartitionCommand.Ordered;
import depot.cluster.partition.PartitionCommand.Pin;
import depot.cluster.partition.PartitionCommand.Recorded;
import depot.cluster.partition.PartitionCommand.Retain;
import depot.cluster.partition.PartitionCommand.Routed;
import depot.cluster.partition.PartitionCommand.Salted;
import depot.cluster.partition.PartitionCommand.Save;
import depot.cluster.partition.PartitionCommand.Seal;
import depot.cluster.partition.PartitionCommand.Skip;
import depot.cluster.partition.PartitionCommand.Strict;
import depot.cluster.partition.RemovalCommand.EndPurge;
import depot.cluster.partition.RemovalCommand.Erase;
import depot.cluster.partition.RemovalCommand.Exempt;
import depot.cluster.partition.RemovalCommand.Expire;
import depot.cluster.partition.RemovalCommand.ForgetPlaces;
import depot.cluster.partition.RemovalCommand.Purge;
import depot.cluster.partition.RemovalCommand.ReadErasureScope;
import depot.cluster.partition.RemovalCommand.Retract;
import depot.cluster.partition.RemovalCommand.SealPlaces;
import depot.cluster.partition.RestoreCommand.ClearRestore;
import depot.cluster.partition.RestoreCommand.DiscardRestore;
import depot.cluster.partition.RestoreCommand.FinishRestore;
import depot.cluster.partition.RestoreCommand.InstallImage;
import depot.cluster.partition.RestoreCommand.Restore;
import depot.cluster.partition.RestoreCommand.StageImage;
import depot.plan.ShardId;
import depot.query.PolygonCodec;
import depot.store.BackupReceipt;
import depot.store.BatchKey;
import depot.store.Digest;
import depot.store.ErasureScope;
import depot.store.LoadFormat;
import depot.store.LoadQuery;
import depot.store.Salt;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.stream.Stream;

/// The bytes of a [PartitionCommand]. Big-endian:
///
/// ```
/// command = format:1 shard:4     (pin | retain | save | open | close | list | restore
///                                 | retract | erase | purge | strict | record | seal | forget
///                                 | finish | skip | expire | stage | install | scope | revised
///                                 | routed | sealed | shares | walked)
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
/// install = 'J' load:text | 'j' load:text | 'w' load:text sealed:1
/// clear   = 'a' load:text savedDrops:8
/// salted  = 's' share:8 secret:16 (save | strict | record | routed)
/// purged  = 'g' version:8
/// routed  = 'r' idHash:8 lineage:8 expiredBefore:4 loads (save | record)
/// sealed  = 'z' split:8
/// shares  = 'l' step:1 version:8 loads
/// walked  = 'f' month:4 erasure:16?
/// limited = 'm' drops:8 'N' (erase | expire)                  also after 'Q' and 's'
/// resumed = 'q' revision:8 ('N' retract | shares)             also after 's'
/// ```
///
/// See [ShardId#code] for a shard, [DropBinary] for a block, [BackupReceipt] for a receipt,
/// [PolygonCodec] for polygons, and [LoadFormat] for the rest.
@SuppressWarnings("ByteBufferBackingArray") // Every buffer whose array is taken was allocated here.
final class CommandFormat {
  static final byte FORMAT = 3;
  static final int HEADER_BYTES = 6;

  private CommandFormat() {}

  static PartitionCommand decode(byte[] command) {
    var bytes = ByteBuffer.wrap(command);
    try {
      byte format = bytes.get();
      ShardId shard = ShardId.ofCode(bytes.getInt());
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
      case 'y' -> new PartitionCommand.AdoptLineage(shard, bytes.getLong(), bytes.getLong());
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
          new AtRevision(new ExpectedRevision(bytes.getLong()), readWrapped(shard, "XYNm", bytes));
      case 'm' -> new ConditionalCommand.AtMost(bytes.getLong(), readWrapped(shard, "N", bytes));
      case 'q' ->
          new ConditionalCommand.ResumeAt(
              new ExpectedRevision(bytes.getLong()), readWrapped(shard, "Nl", bytes));
      case 'M' -> new Expire(shard, readFlag(bytes), bytes.getInt());
      case 'U' -> Purge.read(shard, bytes);
      case 'X' -> new Strict(readWrapped(shard, "OCRTEU", bytes));
      case 'Y' -> new Recorded(readWrapped(shard, "TEAMU", bytes));
      case 'N' -> new Ordered(readWrapped(shard, "TEAM", bytes));
      case 's' -> new Salted(Salt.read(bytes), readWrapped(shard, "STEARXYNrmq", bytes));
      case 'r' ->
          new Routed(
              Routed.readLookup(shard, bytes),
              LoadFormat.readLoads(bytes),
              readWrapped(shard, "SN", bytes));
      case 'l' -> WalkCommand.ApplyToLoads.read(shard, bytes);
      case 'f' -> WalkCommand.FinishWalks.read(shard, bytes);
      case 'z' -> new Seal(shard, bytes.getLong());
      case 'g' -> new EndPurge(shard, bytes.getLong());
      case 'H' -> Exempt.read(shard, bytes);
      case 'W' -> new DiscardRestore(shard, LoadFormat.readText(bytes));
      case 'a' -> new ClearRestore(shard, LoadFormat.readText(bytes), bytes.getLong());
      case 'Z' -> new SealPlaces(shard);
      case 'I' -> StageImage.read(shard, bytes);
      case 'J' -> new InstallImage(shard, LoadFormat.readText(bytes));
      case 'j' -> new RestoreCommand.CheckImage(shard, LoadFormat.readText(bytes));
      case 'w' -> new RestoreCommand.EndRestore(shard, LoadFormat.readText(bytes), readFlag(bytes));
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

  static byte[] wrapped(char kind, PartitionCommand entry) {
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

  static byte flag(boolean set) {
    return (byte) (set ? 1 : 0);
  }

  private static boolean readFlag(ByteBuffer bytes) {
    byte flag = bytes.get();
    if (flag != 0 && flag != 1) {
      throw new IllegalArgumentException("a command with the unknown flag " + flag);
    }
    return flag == 1;
  }

  static byte[] command(ShardId shard, char kind, byte[]... fields) {
    ByteBuffer bytes = header(shard, kind, Stream.of(fields).mapToInt(field -> field.length).sum());
    Stream.of(fields).forEach(bytes::put);
    return bytes.array();
  }

  static ByteBuffer header(ShardId shard, char kind, int moreBytes) {
    return ByteBuffer.allocate(HEADER_BYTES + moreBytes)
        .put(FORMAT)
        .putInt(shard.code())
        .put((byte) kind);
  }
}
