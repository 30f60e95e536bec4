package depot.store;

import depot.geometry.Polygon;
import depot.index.Segment;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/// What a backup keeps of a partition's erasures, so that a restored batch can be retracted: the
/// polygons, and the order of batches and erasures. Not thread-safe; [PartitionStore] guards it.
///
/// Versions begin again at a restore, so that order is given in *times*: a version, plus the time
/// at which the restored backup ended. The records have the form of a [BackupReceipt], and are
/// paged, restored and stored as receipts are. In order of id:
///
/// ```
/// piece = id (least long, index)  content (16 bytes of the Removals, one for each polygon)
/// time  = id (its batch's, plus 1)  content (0, the time at which that batch was saved)
/// end   = id (the greatest)  content (the length of the Removals, the backup's time)
/// ```
///
/// A Removal with no polygon stands for the erasures up to its time that a purge has forgotten.
///
/// If a record that a retraction needs is missing, the retraction is refused.
public final class ErasureHistory {
  /// The id of a receipt that a partition's first erasure leaves, so that backups tell of it.
  public static final Digest MARK = Digest.of(List.of(new byte[] {(byte) 0xFB}));

  /// The id of the last record of a history that is whole.
  public static final Digest END = new Digest(Long.MAX_VALUE, Long.MAX_VALUE);

  /// The count of drops in each record. No batch has so many.
  static final int RECORD_DROPS = Integer.MAX_VALUE;

  /// Twice [RemovalTable#MAX_VERTICES]. A retraction reads them all, inside the log.
  private static final int MAX_POLYGON_BYTES = 32 << 20;

  private static final long MAX_TIME = 1L << 60;
  private static final long PIECE = Long.MIN_VALUE;

  private final PartitionContents contents;

  /// A load's retraction asks for this once for each batch, and it takes reading every polygon.
  private OptionalLong restoredForgotten = OptionalLong.empty();

  ErasureHistory(PartitionContents contents) {
    this.contents = contents;
  }

  boolean wasErasedBeforeBackup() {
    return contents
        .find(MARK)
        .filter(mark -> contents.removals.at(mark.version()).isEmpty())
        .isPresent();
  }

  /// Empty for a restored batch whose backup does not say which erasures came after it.
  OptionalLong timeOf(BatchReceipt saved) {
    if (!saved.restored()) {
      return OptionalLong.of(restoredTime() + saved.version());
    } else if (!wasErasedBeforeBackup()) {
      return OptionalLong.of(0);
    }
    return end().flatMap(_ -> content(saved.id().next())).stream().mapToLong(Digest::low).findAny();
  }

  /// The drops that no erasure of the restored backup has covered since a time.
  ///
  /// @throws RefusedException if its polygons were not restored whole
  Segment leftSince(long time, Segment drops) {
    return restoredErasures().notErasedAfter(time, drops);
  }

  /// Whether an erasure came after a batch, and a purge has forgotten its polygons.
  ///
  /// @throws RefusedException if the batch is a restored one, and they were not restored whole
  boolean precedesForgottenErasure(BatchReceipt saved) {
    return saved.version() < contents.removals.forgottenErasure()
        || (saved.restored()
            && wasErasedBeforeBackup()
            && timeOf(saved).orElse(Long.MAX_VALUE) < restoredForgottenErasure());
  }

  private long restoredForgottenErasure() {
    if (restoredForgotten.isEmpty()) {
      restoredForgotten = OptionalLong.of(restoredErasures().forgottenErasure());
    }
    return restoredForgotten.getAsLong();
  }

  /// The polygons of the restored backup; none if they were not restored whole.
  Set<Polygon> restoredPolygons() {
    try {
      return restoredErasures().lastErased().keySet();
    } catch (RefusedException _) {
      return Set.of();
    }
  }

  /// One page of the records for a backup of a version. The pages stop short of [#END] if later
  /// erasures may have replaced an earlier one of the same polygon.
  List<BackupReceipt> page(long version, Optional<Digest> after) {
    Optional<Map<Polygon, Long>> erased = contents.removals.lastErasedAt(version);
    if (after.equals(Optional.of(END)) || erased.isEmpty()) {
      return List.of();
    }
    if (after.isEmpty() || after.get().high() == PIECE) {
      Optional<byte[]> polygons = encodedPolygons(erased.get());
      if (polygons.isEmpty()) {
        return List.of();
      }
      List<BackupReceipt> pieces = pieces(polygons.get(), after.map(Digest::low).orElse(-1L));
      if (!pieces.isEmpty()) {
        return pieces;
      }
    }
    List<BackupReceipt> times = times(version, after);
    return times.isEmpty()
        ? encodedPolygons(erased.get()).stream()
            .map(polygons -> record(END, new Digest(polygons.length, restoredTime() + version)))
            .toList()
        : times;
  }

  private List<BackupReceipt> times(long version, Optional<Digest> after) {
    var times = new ArrayList<BackupReceipt>();
    for (Optional<Digest> from = after; times.isEmpty(); ) {
      List<BatchReceipt> batches = contents.page(version, from, false);
      if (batches.isEmpty()) {
        break;
      }
      for (BatchReceipt batch : batches) {
        timeOf(batch).ifPresent(time -> times.add(record(batch.id().next(), new Digest(0, time))));
      }
      from = Optional.of(batches.getLast().id());
    }
    return times;
  }

  private static List<BackupReceipt> pieces(byte[] polygons, long afterIndex) {
    int count = Math.ceilDiv(polygons.length, Digest.BYTES);
    int first = Math.clamp(afterIndex, -1, count) + 1;
    return IntStream.range(first, Math.min(count, first + BackupReceipt.MAX_PER_PAGE))
        .mapToObj(index -> {
          int at = index * Digest.BYTES;
          byte[] piece = Arrays.copyOfRange(polygons, at, at + Digest.BYTES);
          return record(new Digest(PIECE, index), Digest.read(ByteBuffer.wrap(piece)));
        })
        .toList();
  }

  /// The same bytes on every replica. Empty if there are too many, or the restored ones are
  /// damaged.
  private Optional<byte[]> encodedPolygons(Map<Polygon, Long> sinceRestore) {
    var lastErased = new HashMap<Polygon, Long>();
    RemovalTable earlier;
    try {
      earlier = restoredErasures();
    } catch (RefusedException _) {
      return Optional.empty();
    }
    lastErased.putAll(earlier.lastErased());
    long restored = restoredTime();
    long own = contents.removals.forgottenErasure();
    long forgotten = own > 0 ? restored + own : earlier.forgottenErasure();
    lastErased.values().removeIf(time -> time <= forgotten);
    sinceRestore.forEach((polygon, version) -> lastErased.put(polygon, restored + version));
    List<byte[]> each =
        Stream.concat(
                lastErased.entrySet().stream()
                    .map(it -> encode(it.getValue(), List.of(it.getKey()))),
                forgotten > 0 ? Stream.of(encode(forgotten, List.of())) : Stream.empty())
            .sorted(Arrays::compare)
            .toList();
    long length = each.stream().mapToLong(bytes -> bytes.length).sum();
    if (length > MAX_POLYGON_BYTES) {
      return Optional.empty();
    }
    var all = new byte[(int) length];
    each.forEach(ByteBuffer.wrap(all)::put);
    return Optional.of(all);
  }

  private static byte[] encode(long time, List<Polygon> polygons) {
    var removal = new Removal(time, 0, 1, polygons);
    var bytes = new byte[removal.bytes()];
    removal.write(ByteBuffer.wrap(bytes));
    return bytes;
  }

  /// With times for versions. Only its sender vouches for a record, so nothing else is thrown.
  private RemovalTable restoredErasures() {
    int length = end().map(end -> (int) end.high()).orElse(0);
    var bytes = ByteBuffer.allocate(Math.ceilDiv(length, Digest.BYTES) * Digest.BYTES);
    while (bytes.hasRemaining()) {
      Digest before = new Digest(PIECE, bytes.position() / Digest.BYTES - 1);
      List<BatchReceipt> page = contents.page(contents.version(), Optional.of(before), true);
      for (int i = 0; i < Math.max(1, page.size()) && bytes.hasRemaining(); i++) {
        before = before.next();
        if (page.isEmpty() || !page.get(i).id().equals(before)) {
          throw damaged();
        }
        page.get(i).batch().content().write(bytes);
      }
    }
    // A purge during the backup has shortened them between the pieces and the end.
    if (end().isPresent()
        && content(new Digest(PIECE, bytes.capacity() / Digest.BYTES)).isPresent()) {
      throw damaged();
    }
    var erasures = new RemovalTable(List.of());
    try {
      for (bytes.position(0).limit(length); bytes.hasRemaining(); ) {
        Removal removal = Removal.read(bytes);
        if (removal.erased().isEmpty()) {
          erasures.noteForgottenErasure(removal.version());
        } else {
          erasures.add(removal);
        }
      }
    } catch (BufferUnderflowException | IllegalArgumentException _) {
      throw damaged();
    }
    return erasures;
  }

  private static RefusedException damaged() {
    return new RefusedException(
        "the polygons that were erased before the backup were not restored whole, so a retraction might take another load's drops. Use 'depot erase' instead");
  }

  private long restoredTime() {
    return end().map(Digest::low).orElse(0L);
  }

  private Optional<Digest> end() {
    return content(END)
        .filter(end -> end.high() >= 0 && end.high() <= MAX_POLYGON_BYTES)
        .filter(end -> end.low() >= 0 && end.low() <= MAX_TIME);
  }

  private Optional<Digest> content(Digest id) {
    return contents
        .find(id)
        .filter(it -> it.drops() == RECORD_DROPS)
        .map(it -> it.batch().content());
  }

  private static BackupReceipt record(Digest id, Digest content) {
    return new BackupReceipt(new BatchKey(id, content), RECORD_DROPS);
  }
}
