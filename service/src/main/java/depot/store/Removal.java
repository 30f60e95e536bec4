package depot.store;

import depot.geometry.Polygon;
import depot.query.PolygonCodec;
import java.lang.ref.WeakReference;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;

/// A version that took drops away: the *retraction* of a batch, the *erasure* of an area, or an
/// [Expiry].
///
/// It has a [SortedRun] of its own, which is *pending* until a [RunMerge] joins it with every run
/// that it takes drops from. A retraction's run holds the drops to subtract; any other's is empty.
///
/// @param since it takes no drop of the versions up to this one
/// @param drops how many it took
/// @param erased the polygons of an erasure; otherwise none. Once it is applied, those that a later
///   erasure repeats may be left out
/// @param takenEarly those of its drops that a [RunRewrite] has taken while it was pending
record Removal(long version, long since, long drops, List<Polygon> erased, long takenEarly) {
  /// An erasure goes to every partition, and may be repeated every night. Equal polygons are
  /// therefore one object in a process.
  private static final Map<Polygon, WeakReference<Polygon>> INTERNED = new WeakHashMap<>();

  Removal {
    if (since < 0 || version <= since + 1 || drops < 1 || takenEarly < 0 || takenEarly > drops) {
      throw new IllegalArgumentException(
          "version %s cannot remove %s drops saved after version %s"
              .formatted(version, drops, since));
    }
    erased = erased.stream().map(Removal::intern).toList();
  }

  Removal(long version, long since, long drops, List<Polygon> erased) {
    this(version, since, drops, erased, 0);
  }

  /// Those that the runs still have, while it is pending.
  long dropsLeft() {
    return drops - takenEarly;
  }

  static Polygon intern(Polygon polygon) {
    synchronized (INTERNED) {
      WeakReference<Polygon> reference = INTERNED.get(polygon);
      Polygon known = reference == null ? null : reference.get();
      if (known != null) {
        return known;
      }
      INTERNED.put(polygon, new WeakReference<>(polygon));
      return polygon;
    }
  }

  static Removal read(ByteBuffer bytes) {
    long version = bytes.getLong();
    long since = bytes.getLong();
    long drops = bytes.getLong();
    long takenEarly = drops < 0 ? bytes.getLong() : 0;
    return new Removal(version, since, Math.abs(drops), PolygonCodec.read(bytes), takenEarly);
  }

  int bytes() {
    return (takenEarly > 0 ? 4 : 3) * Long.BYTES + PolygonCodec.size(erased);
  }

  /// Negated drops say that `takenEarly` follows.
  void write(ByteBuffer bytes) {
    bytes.putLong(version).putLong(since);
    PolygonCodec.put(
        takenEarly > 0 ? bytes.putLong(-drops).putLong(takenEarly) : bytes.putLong(drops), erased);
  }
}
