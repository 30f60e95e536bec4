package depot.formats;

import java.util.Optional;

/// Converts the positions of one reference system to longitude and latitude on WGS 84.
public interface Reprojection {
  /// For a system whose positions are those already. They are kept to the last bit.
  Reprojection NONE = (x, y) -> new double[] {x, y};

  /// The longitude and the latitude, which are NaN if the system has no such position.
  ///
  /// @throws IllegalArgumentException if it cannot be converted well in that region
  double[] toLonLat(double x, double y);

  /// Finds a system's conversion, for the calling thread alone.
  interface Catalog {
    /// For a reader without the projection library.
    Catalog WGS84_ONLY = system -> Optional.of(NONE).filter(_ -> system.equals(SystemNames.WGS84));

    /// @param system as [SystemNames] spells it
    Optional<Reprojection> find(String system);
  }
}
