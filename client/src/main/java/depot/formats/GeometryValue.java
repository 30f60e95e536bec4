package depot.formats;

/// What one field of a geometry column holds.
public sealed interface GeometryValue {
  /// @param z NaN if it has none
  /// @param system the reference system that the value itself declares, or empty
  record Point(double x, double y, double z, String system) implements GeometryValue {
    /// @param index 0, 1 or 2 for x, y or z
    public double ordinate(int index) {
      return index == 0 ? x : index == 1 ? y : z;
    }

    boolean fitsDegrees() {
      return Math.abs(x) <= 180 && Math.abs(y) <= 90;
    }
  }

  /// @param kind such as "a line" or "empty"
  record NonPoint(String kind) implements GeometryValue {
    public static final NonPoint MULTIPOINT = new NonPoint("a multipoint");
    static final NonPoint MALFORMED = new NonPoint("malformed");

    public String complaint() {
      return "the geometry is %s, not a point".formatted(kind);
    }

    @Override
    public String toString() {
      return kind;
    }
  }
}
