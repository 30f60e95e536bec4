package depot.files;

import static java.nio.charset.StandardCharsets.US_ASCII;

import depot.formats.PositionResolver;
import depot.formats.Reprojection;
import depot.formats.SystemNames;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.locationtech.proj4j.CRSFactory;
import org.locationtech.proj4j.CoordinateReferenceSystem;
import org.locationtech.proj4j.CoordinateTransform;
import org.locationtech.proj4j.CoordinateTransformFactory;
import org.locationtech.proj4j.Proj4jException;
import org.locationtech.proj4j.ProjCoordinate;
import org.locationtech.proj4j.io.Proj4FileReader;
import org.locationtech.proj4j.proj.Projection;

/// The one list of the reference systems that depot converts: those of EPSG's that Proj4J converts
/// as PROJ does, which `tools/epsg-list.py` finds. It puts some others hundreds of kilometres off.
/// See journal/decisions/reference-systems.md.
final class EpsgCatalog implements Reprojection.Catalog {
  static final EpsgCatalog INSTANCE = new EpsgCatalog();

  /// How near a position must come to itself when it is converted back: 20 m, in feet.
  private static final double ROUND_TRIP_UNITS = 66;

  /// A web map may be panned round the Earth, but hardly more often than this.
  private static final int MAX_TURNS = 5;

  /// Positions are rounded to about a centimetre. Processors differ in the last bits of a sine, and
  /// a load's hash should not.
  private static final double STEPS_PER_DEGREE = 1e7;

  private final Map<Integer, List<String>> parametersByCode = new ConcurrentHashMap<>();

  private EpsgCatalog() {}

  @Override
  public Optional<Reprojection> find(String system) {
    Optional<Reprojection> found = anywhere(system);
    if (found.isEmpty() || system.equals(SystemNames.WGS84)) {
      return found;
    }
    GoodCells cells = Verified.IN_PART.get(codeOf(system));
    return cells == null
        ? found
        : Optional.of((x, y) -> {
          double[] lonLat = found.get().toLonLat(x, y);
          if (!Double.isNaN(lonLat[0]) && cells.rulesOut(lonLat[0], lonLat[1])) {
            throw new IllegalArgumentException(
                "near %.1f,%.1f, %s"
                    .formatted(lonLat[1], lonLat[0], PositionResolver.cannotConvert(system)));
          }
          return lonLat;
        });
  }

  private Optional<Reprojection> anywhere(String system) {
    if (system.equals(SystemNames.WGS84)) {
      return Optional.of(Reprojection.NONE);
    }
    List<String> parameters = parameters(system);
    if (parameters.isEmpty() || !isVerified(codeOf(system))) {
      return Optional.empty();
    } else if (isGeographic(system) && parameters.stream().noneMatch(EpsgCatalog::isShift)) {
      return Optional.of(Reprojection.NONE);
    }
    try {
      var systems = new CRSFactory();
      CoordinateReferenceSystem source =
          systems.createFromParameters(system, parameters.toArray(String[]::new));
      CoordinateTransform transform =
          new CoordinateTransformFactory()
              .createTransform(
                  source,
                  systems.createFromParameters(SystemNames.WGS84, "+proj=longlat +datum=WGS84"));
      Reprojection plain = (x, y) -> apply(transform, x, y);
      if (isGeographic(system)) {
        return Optional.of(
            (x, y) -> Math.abs(x) <= 180 && Math.abs(y) <= 90 ? plain.toLonLat(x, y) : nowhere());
      }
      return Optional.of(
          parameters.contains("+proj=merc")
              ? wrapping(plain, source.getProjection())
              : onlyReversible(plain, source.getProjection()));
    } catch (Proj4jException _) {
      return Optional.empty();
    }
  }

  /// Mercator's map repeats beyond the 180th meridian, where Proj4J would stop at its edge.
  private static Reprojection wrapping(Reprojection plain, Projection mercator) {
    double lon = mercator.getProjectionLongitudeDegrees();
    double middle = mercator.project(new ProjCoordinate(lon, 0), new ProjCoordinate()).x;
    double width =
        360 * (middle - mercator.project(new ProjCoordinate(lon - 1, 0), new ProjCoordinate()).x);
    return (x, y) -> {
      // The edge itself may have been rounded outwards.
      double turns = Math.abs(x - middle) <= width / 2 + 1 ? 0 : Math.rint((x - middle) / width);
      return Math.abs(turns) <= MAX_TURNS ? plain.toLonLat(x - turns * width, y) : nowhere();
    };
  }

  /// Proj4J gives some place even for a position that is off its map.
  private static Reprojection onlyReversible(Reprojection plain, Projection projection) {
    return (x, y) -> {
      try {
        ProjCoordinate place =
            projection.inverseProjectRadians(new ProjCoordinate(x, y), new ProjCoordinate());
        ProjCoordinate back = projection.projectRadians(place, new ProjCoordinate());
        return Math.hypot(back.x - x, back.y - y) <= ROUND_TRIP_UNITS
            ? plain.toLonLat(x, y)
            : nowhere();
      } catch (Proj4jException | IllegalStateException _) {
        return nowhere();
      }
    };
  }

  private static double[] nowhere() {
    return new double[] {Double.NaN, Double.NaN};
  }

  /// Whether its positions are angles.
  boolean isGeographic(String system) {
    return system.equals(SystemNames.WGS84) || parameters(system).contains("+proj=longlat");
  }

  private static boolean isVerified(int code) {
    return Verified.CODES.get(code);
  }

  /// A datum without one is within two metres or so of WGS 84, or PROJ knows no shift for it
  /// either.
  private static boolean isShift(String parameter) {
    return parameter.matches("\\+(datum=(?!WGS84|NAD83).*|towgs84=.*[1-9].*|pm=.*|nadgrids=.*)");
  }

  private static double[] apply(CoordinateTransform transform, double x, double y) {
    try {
      ProjCoordinate lonLat = transform.transform(new ProjCoordinate(x, y), new ProjCoordinate());
      return new double[] {rounded(lonLat.x), rounded(lonLat.y)};
    } catch (Proj4jException | IllegalStateException _) {
      return nowhere();
    }
  }

  private static double rounded(double degrees) {
    return Math.rint(degrees * STEPS_PER_DEGREE) / STEPS_PER_DEGREE;
  }

  /// Empty if Proj4J does not know it.
  private List<String> parameters(String system) {
    int code = codeOf(system);
    return code == 0 ? List.of() : parametersByCode.computeIfAbsent(code, EpsgCatalog::lookUp);
  }

  /// 0 if it has none.
  private static int codeOf(String system) {
    // Web Mercator had these names before EPSG gave it a code.
    if (system.matches("EPSG:900913|(EPSG|ESRI):102100")) {
      return 3857;
    }
    int code =
        system.matches("EPSG:\\d{4,5}") ? Integer.parseInt(system.substring("EPSG:".length())) : 0;
    return isVerified(code) ? code : Verified.HORIZONTAL_PARTS.getOrDefault(code, code);
  }

  private static List<String> lookUp(int code) {

    try {
      String[] found = new Proj4FileReader().readParametersFromFile("epsg", Integer.toString(code));
      return found == null ? List.of() : Arrays.asList(found);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /// Where in its area a system is converted well. PROJ shifts an old datum differently in each
  /// region, and Proj4J has one shift for all.
  ///
  /// @param bits one for each cell of a grid, by rows from the south-west
  private record GoodCells(double west, double south, double east, double north, BigInteger bits) {
    private static final int SIDE = 32;

    /// A place beyond the area counts as in the nearest cell.
    boolean rulesOut(double lon, double lat) {
      double across = 0.5 + Math.IEEEremainder(lon - (west + east) / 2, 360) / (east - west);
      double up = (lat - south) / (north - south);
      return !bits.testBit(cell(up) * SIDE + cell(across));
    }

    private static int cell(double share) {
      return Math.clamp((long) (share * SIDE), 0, SIDE - 1);
    }
  }

  /// Read on first use. Each line is the first and the last code of a run, or a code and its
  /// [GoodCells].
  private static final class Verified {
    static final BitSet CODES = new BitSet();
    static final Map<Integer, GoodCells> IN_PART = new HashMap<>();

    /// Of the systems that add a height to another.
    static final Map<Integer, Integer> HORIZONTAL_PARTS = new HashMap<>();

    private static void add(String[] fields) {
      int code = Integer.parseInt(fields[0]);
      CODES.set(code, (fields.length == 2 ? Integer.parseInt(fields[1]) : code) + 1);
      if (fields.length > 2) {
        double[] area = Arrays.stream(fields, 1, 5).mapToDouble(Double::parseDouble).toArray();
        IN_PART.put(
            code, new GoodCells(area[0], area[1], area[2], area[3], new BigInteger(fields[5], 16)));
      }
    }

    static {
      read("epsg-codes.txt", Verified::add);
      read(
          "epsg-compounds.txt",
          codes -> HORIZONTAL_PARTS.put(Integer.parseInt(codes[0]), Integer.parseInt(codes[1])));
    }

    private static void read(String resource, Consumer<String[]> lines) {
      try (InputStream in = EpsgCatalog.class.getResourceAsStream(resource)) {
        new String(Objects.requireNonNull(in).readAllBytes(), US_ASCII)
            .lines()
            .filter(line -> !line.startsWith("#"))
            .map(line -> line.split(" ", -1))
            .forEach(lines);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
