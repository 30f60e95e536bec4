package depot.store;

import depot.geometry.Polygon;
import depot.query.PolygonCodec;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/// Where a partition's removals were aimed, so that a purge can recognise those places in plans.
///
/// ```
/// places = filter polygons version:8*        see PlaceFilter and PolygonCodec
/// ```
///
/// @param retracted the rows of retractions
/// @param erased each polygon, with the version of its latest erasure
public record RemovedPlaces(PlaceFilter retracted, Map<Polygon, Long> erased) {
  public static final RemovedPlaces NONE = new RemovedPlaces(PlaceFilter.EMPTY, Map.of());

  public RemovedPlaces {
    erased = Collections.unmodifiableMap(new LinkedHashMap<>(erased));
  }

  RemovedPlaces union(RemovedPlaces other) {
    var all = new LinkedHashMap<>(erased);
    other.erased.forEach((polygon, version) -> all.merge(polygon, version, Math::max));
    return new RemovedPlaces(retracted.union(other.retracted), all);
  }

  boolean isEmpty() {
    return retracted.isEmpty() && erased.isEmpty();
  }

  public byte[] encode() {
    List<Polygon> polygons = List.copyOf(erased.keySet());
    var encoded =
        new byte[retracted.bytes() + PolygonCodec.size(polygons) + Long.BYTES * polygons.size()];
    var bytes = ByteBuffer.wrap(encoded);
    retracted.write(bytes);
    PolygonCodec.put(bytes, polygons);
    erased.values().forEach(bytes::putLong);
    return encoded;
  }

  public static RemovedPlaces read(ByteBuffer bytes) {
    PlaceFilter retracted = PlaceFilter.read(bytes);
    var erased = new LinkedHashMap<Polygon, Long>();
    PolygonCodec.read(bytes).forEach(it -> erased.put(Removal.intern(it), bytes.getLong()));
    return new RemovedPlaces(retracted, erased);
  }
}
