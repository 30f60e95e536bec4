package depot.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import depot.load.Load;
import depot.load.LoadManifest;
import depot.load.LoadPeriod;
import depot.load.LoadShare;
import depot.load.StoredFingerprints;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;

/// The bytes of loads, in checkpoints, log entries and their answers. Big-endian:
///
/// ```
/// loads    = count:4 (partition:4 manifest ('N' reopenings:8)? ('G' stage:1)? ('S' rows)?
///            state:1 rows)*
/// rows     = savedRows:8 count:1 (sender:text rows:8)*        after 'S', shard 0's own
/// manifest = id:text rows:8 batchRows:4 sha256:32
///            (restore + 2·hasPeriod + 4·hasParts + 8·hasFingerprints + 16·late
///            + 32·onlyIfFirst):1 period? parts? fingerprints:parts?
/// period   = first:4 last:4
/// parts    = count:2 id:16*
/// state    = 'O' (open) | 'C' (complete) | 'R' (retracted) | 'P' (retracted in part)
/// text     = length:2 UTF-8
/// ```
///
/// Readers throw [IllegalArgumentException] or [java.nio.BufferUnderflowException] at other bytes.
public final class LoadFormat {
  private static final int SHA256_BYTES = 32;
  private static final int PART_BYTES = 16;
  private static final int RESTORE = 1;
  private static final int HAS_PERIOD = 2;
  private static final int HAS_PARTS = 4;
  private static final int HAS_FINGERPRINTS = 8;
  private static final int LATE = 16;
  private static final int ONLY_IF_FIRST = 32;

  private LoadFormat() {}

  public static byte[] encode(Collection<Load> loads) {
    var bytes =
        ByteBuffer.allocate(Integer.BYTES + loads.stream().mapToInt(LoadFormat::size).sum());
    bytes.putInt(loads.size());
    for (Load load : loads) {
      bytes.putInt(load.partition()).put(encode(load.manifest()));
      if (load.reopenings() > 0) {
        bytes.put((byte) 'N').putLong(load.reopenings());
      }
      if (load.stage() != Load.Stage.SETTLED) {
        bytes.put((byte) 'G').put((byte) load.stage().ordinal());
      }
      load.ownShare().ifPresent(own -> write(own, bytes.put((byte) 'S')));
      bytes.put(
          switch (load.state()) {
            case OPEN -> (byte) 'O';
            case COMPLETE -> (byte) 'C';
            case RETRACTED -> (byte) 'R';
            case RETRACTED_IN_PART -> (byte) 'P';
          });
      write(load.total(), bytes);
    }
    return bytes.array();
  }

  public static List<Load> readLoads(ByteBuffer bytes) {
    var loads = new ArrayList<Load>();
    for (int left = bytes.getInt(); left > 0; left--) {
      int partition = bytes.getInt();
      LoadManifest manifest = readManifest(bytes);
      long reopenings = skips(bytes, 'N') ? bytes.getLong() : 0;
      Load.Stage stage = skips(bytes, 'G') ? readStage(bytes) : Load.Stage.SETTLED;
      Optional<LoadShare> own = skips(bytes, 'S') ? Optional.of(readRows(bytes)) : Optional.empty();
      Load.State state =
          switch (bytes.get()) {
            case 'O' -> Load.State.OPEN;
            case 'C' -> Load.State.COMPLETE;
            case 'R' -> Load.State.RETRACTED;
            case 'P' -> Load.State.RETRACTED_IN_PART;
            default -> throw new IllegalArgumentException("a load in an unknown state");
          };
      LoadShare all = readRows(bytes);
      loads.add(
          new Load(
              partition, manifest, state, all.rows(), all.rowsBySender(), reopenings, stage, own));
    }
    return loads;
  }

  static String idOfFirst(ByteBuffer loads) {
    return readText(loads.position(loads.position() + 2 * Integer.BYTES));
  }

  /// Reads the next byte only if it is this tag.
  private static boolean skips(ByteBuffer bytes, char tag) {
    boolean found = bytes.get() == tag;
    bytes.position(bytes.position() - (found ? 0 : 1));
    return found;
  }

  private static Load.Stage readStage(ByteBuffer bytes) {
    int stage = Byte.toUnsignedInt(bytes.get());
    if (stage >= Load.Stage.values().length) {
      throw new IllegalArgumentException("a load in the unknown stage " + stage);
    }
    return Load.Stage.values()[stage];
  }

  private static void write(LoadShare share, ByteBuffer bytes) {
    bytes.putLong(share.rows()).put((byte) share.rowsBySender().size());
    share.rowsBySender().forEach((sender, rows) -> bytes.put(encode(sender)).putLong(rows));
  }

  private static LoadShare readRows(ByteBuffer bytes) {
    long rows = bytes.getLong();
    var senders = new LinkedHashMap<String, Long>();
    for (int more = Byte.toUnsignedInt(bytes.get()); more > 0; more--) {
      senders.put(readText(bytes), bytes.getLong());
    }
    return new LoadShare(rows, senders);
  }

  public static byte[] encode(LoadManifest manifest) {
    var bytes = ByteBuffer.allocate(size(manifest));
    bytes
        .put(encode(manifest.id()))
        .putLong(manifest.rows())
        .putInt(manifest.batchRows())
        .put(HexFormat.of().parseHex(manifest.sha256()))
        .put(
            (byte)
                ((manifest.restore() ? RESTORE : 0)
                    | (manifest.period().isPresent() ? HAS_PERIOD : 0)
                    | (manifest.fingerprints().parts().isEmpty() ? 0 : HAS_PARTS)
                    | (manifest.fingerprints().readings().isEmpty() ? 0 : HAS_FINGERPRINTS)
                    | (manifest.late() ? LATE : 0)
                    | (manifest.onlyIfFirst() ? ONLY_IF_FIRST : 0)));
    manifest.period().ifPresent(period -> bytes.putInt(period.first()).putInt(period.last()));
    for (List<String> ids :
        List.of(manifest.fingerprints().parts(), manifest.fingerprints().readings())) {
      if (!ids.isEmpty()) {
        bytes.putShort((short) ids.size());
        ids.forEach(id -> bytes.put(HexFormat.of().parseHex(id)));
      }
    }
    return bytes.array();
  }

  public static LoadManifest readManifest(ByteBuffer bytes) {
    String id = readText(bytes);
    long rows = bytes.getLong();
    int batchRows = bytes.getInt();
    var sha256 = new byte[SHA256_BYTES];
    bytes.get(sha256);
    byte flags = bytes.get();
    return new LoadManifest(
        id,
        rows,
        batchRows,
        HexFormat.of().formatHex(sha256),
        (flags & RESTORE) != 0,
        (flags & HAS_PERIOD) == 0
            ? Optional.empty()
            : Optional.of(new LoadPeriod(bytes.getInt(), bytes.getInt())),
        (flags & LATE) != 0,
        (flags & ONLY_IF_FIRST) != 0,
        new StoredFingerprints(
            (flags & HAS_PARTS) == 0 ? List.of() : readParts(bytes),
            (flags & HAS_FINGERPRINTS) == 0 ? List.of() : readParts(bytes)));
  }

  private static List<String> readParts(ByteBuffer bytes) {
    var parts = new ArrayList<String>();
    var id = new byte[PART_BYTES];
    for (int left = Short.toUnsignedInt(bytes.getShort()); left > 0; left--) {
      bytes.get(id);
      parts.add(HexFormat.of().formatHex(id));
    }
    return parts;
  }

  public static byte[] encode(String text) {
    byte[] utf8 = text.getBytes(UTF_8);
    return ByteBuffer.allocate(Short.BYTES + utf8.length)
        .putShort((short) utf8.length)
        .put(utf8)
        .array();
  }

  public static String readText(ByteBuffer bytes) {
    var utf8 = new byte[Short.toUnsignedInt(bytes.getShort())];
    bytes.get(utf8);
    return new String(utf8, UTF_8);
  }

  private static int size(Load load) {
    return Integer.BYTES
        + size(load.manifest())
        + (load.reopenings() > 0 ? 1 + Long.BYTES : 0)
        + (load.stage() == Load.Stage.SETTLED ? 0 : 2)
        + load.ownShare().map(own -> 1 + size(own)).orElse(0)
        + 1
        + size(load.total());
  }

  private static int size(LoadShare share) {
    return Long.BYTES
        + 1
        + share.rowsBySender().keySet().stream()
            .mapToInt(sender -> encode(sender).length + Long.BYTES)
            .sum();
  }

  private static int size(LoadManifest manifest) {
    return encode(manifest.id()).length
        + Long.BYTES
        + Integer.BYTES
        + SHA256_BYTES
        + 1
        + (manifest.period().isPresent() ? 2 * Integer.BYTES : 0)
        + size(manifest.fingerprints().parts())
        + size(manifest.fingerprints().readings());
  }

  private static int size(List<String> ids) {
    return ids.isEmpty() ? 0 : Short.BYTES + PART_BYTES * ids.size();
  }
}
