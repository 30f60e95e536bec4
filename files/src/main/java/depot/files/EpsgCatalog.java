package depot.files;

import static java.nio.charset.StandardCharsets.US_ASCII;

import depot.formats.Reprojection;
import depot.formats.SystemNames;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.locationtech.proj4j.CRSFactory;
import org.locationtech.proj4j.CoordinateTransform;
import org.locationtech.proj4j.CoordinateTransformFactory;
import org.locationtech.proj4j.Proj4jException;
import org.locationtech.proj4j.ProjCoordinate;
import org.locationtech.proj4j.io.Proj4FileReader;

/// The one list of the reference systems that depot converts: those of EPSG's that Proj4J converts
/// as PROJ does, which `tools/epsg-list.py` finds. It puts some others hundreds of kilometres off.
/// See journal/decisions/reference-systems.md.
final class EpsgCatalog implements Reprojection.Catalog {
  static final EpsgCatalog INSTANCE = new EpsgCatalog();

  /// Positions are rounded to about a centimetre. Processors differ in the last bits of a sine, and
  /// a load's hash should not.
  private static final double STEPS_PER_DEGREE = 1e7;

  private final Map<Integer, List<String>> parametersByCode = new ConcurrentHashMap<>();

  private EpsgCatalog() {}

  @Override
  public Optional<Reprojection> find(String system) {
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
      CoordinateTransform transform =
          new CoordinateTransformFactory()
              .createTransform(
                  systems.createFromParameters(system, parameters.toArray(String[]::new)),
                  systems.createFromParameters(SystemNames.WGS84, "+proj=longlat +datum=WGS84"));
      return Optional.of((x, y) -> apply(transform, x, y));
    } catch (Proj4jException _) {
      return Optional.empty();
    }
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
      return new double[] {Double.NaN, Double.NaN};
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
    return system.matches("EPSG:\\d{4,5}")
        ? Integer.parseInt(system.substring("EPSG:".length()))
        : 0;
  }

  private static List<String> lookUp(int code) {

    try {
      String[] found = new Proj4FileReader().readParametersFromFile("epsg", Integer.toString(code));
      return found == null ? List.of() : Arrays.asList(found);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /// Read on first use. Each line is the first and the last code of a run.
  private static final class Verified {
    static final BitSet CODES = new BitSet();

    static {
      try (InputStream in = EpsgCatalog.class.getResourceAsStream("epsg-codes.txt")) {
        new String(Objects.requireNonNull(in).readAllBytes(), US_ASCII)
            .lines()
            .filter(line -> !line.startsWith("#"))
            .map(line -> line.split(" ", 2))
            .forEach(run -> CODES.set(Integer.parseInt(run[0]), Integer.parseInt(run[1]) + 1));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
