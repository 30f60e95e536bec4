package depot.cli.common;

import depot.geometry.Points;
import depot.geometry.Space;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;

/// Notices columns `x,y` or `x,y,z` that hold longitudes and latitudes, as GIS tools write them.
/// Read as a plane, they give distances in degrees, which overstate those from east to west, and a
/// height in metres outweighs both. Safe for any number of threads.
///
/// Whole numbers are taken to be planar. So are points that begin at the origin, as made-up ones
/// do: on the Earth that is open sea. A few strays there, such as failed geocodes, prove nothing.
/// Nor do a few places that fit no degrees, such as `-999,-999` or a swapped pair.
final class DegreesOnPlaneCheck {
  /// The nearest land is 4.7 degrees from the origin.
  private static final double NEAR_ORIGIN = 4.5;

  /// Geocoders write the same one or two places for every address that they cannot find.
  private static final int MIN_PLACES_NEAR_ORIGIN = 3;

  /// Made-up points that go on beyond the sea do so within this distance of the origin.
  private static final double MAX_RESUMPTION = 12;

  /// Nobody delivers beyond this latitude, so a plane of 100 by 100 has many strays.
  private static final double MAX_USUAL_LATITUDE = 80;

  /// Degrees may have one stray place in so many rows, or a single one in [#MIN_ROWS_WITH_STRAY].
  private static final int ROWS_PER_STRAY = 20;

  private static final int MIN_ROWS_WITH_STRAY = 5;

  /// Projected coordinates are at least so far from their origin.
  private static final double MIN_PROJECTED = 10_000;

  private record Place(double x, double y) {}

  /// The rows that are no usual degrees, if one of the axes is the latitude. A place counts once
  /// for each time that it follows another, so a geocoder's mark of failure counts once.
  private static final class Strays {
    private long places;
    private double lastX = Double.NaN;
    private double lastY = Double.NaN;

    void add(double lon, double lat) {
      if ((lon > 180 || lat > MAX_USUAL_LATITUDE) && (lon != lastX || lat != lastY)) {
        places++;
        lastX = lon;
        lastY = lat;
      }
    }
  }

  private final Set<Place> nearOrigin = new HashSet<>();

  private double maxX;
  private double maxY;
  private boolean hasFractions;
  private boolean hasFractionsBeyond;
  private double nearestBeyond = Double.POSITIVE_INFINITY;
  private Space space = Space.EUCLIDEAN_2;
  private final Strays ifYIsLatitude = new Strays();
  private final Strays ifXIsLatitude = new Strays();
  private long rows;
  private long rowsInDegrees;
  private long rowsWithFractions;
  private long projectedRows;

  void add(Points drops) {
    if (drops.space() != Space.EUCLIDEAN_2 && drops.space() != Space.EUCLIDEAN_3) {
      return;
    }
    var part = new DegreesOnPlaneCheck();
    for (int drop = 0; drop < drops.size(); drop++) {
      part.add(Math.abs(drops.coordinate(drop, 0)), Math.abs(drops.coordinate(drop, 1)));
    }
    merge(part, drops);
  }

  /// Present if the points fit degrees, and are not those of the unit square.
  synchronized Optional<String> suspicion() {
    String axes = String.join(",", space.axisNames());
    return Optional.of(
            "the columns %s look like degrees. If they are longitude and latitude, give --columns %s; if they are %s, give --columns %s"
                .formatted(
                    axes,
                    maxY <= 90 || ifYIsLatitude.places <= ifXIsLatitude.places
                        ? "lon=x,lat=y"
                        : "lat=x,lon=y",
                    space == Space.EUCLIDEAN_2 ? "on a plane" : "in three dimensions",
                    axes.replaceAll("(\\w)", "$1=$1")))
        .filter(_ -> fitsDegrees() && hasFractions && Math.max(maxX, maxY) > 1);
  }

  /// Whether all the points do, or all but a few strays.
  private boolean fitsDegrees() {
    long strays = Math.min(ifYIsLatitude.places, ifXIsLatitude.places);
    return (rowsInDegrees == rows && Math.min(maxX, maxY) <= 90)
        || (rows >= MIN_ROWS_WITH_STRAY
            && strays <= Math.ceilDiv(rows, ROWS_PER_STRAY)
            && rowsWithFractions > rows / 2);
  }

  /// Whether nearly all the points are as far from the origin as projected metres or feet are.
  synchronized boolean looksProjected() {
    return rows > 0 && rows - projectedRows <= rows / ROWS_PER_STRAY;
  }

  synchronized boolean beginsAtOrigin() {
    return !hasFractionsBeyond
        || (nearOrigin.size() >= MIN_PLACES_NEAR_ORIGIN && nearestBeyond <= MAX_RESUMPTION);
  }

  private void add(double x, double y) {
    rows++;
    projectedRows += Math.max(x, y) >= MIN_PROJECTED ? 1 : 0;
    ifYIsLatitude.add(x, y);
    ifXIsLatitude.add(y, x);
    if (Math.max(x, y) > 180 || Math.min(x, y) > 90) {
      return;
    }
    boolean fraction = x != Math.rint(x) || y != Math.rint(y);
    rowsInDegrees++;
    rowsWithFractions += fraction ? 1 : 0;
    maxX = Math.max(maxX, x);
    maxY = Math.max(maxY, y);
    hasFractions |= fraction;
    if (Math.max(x, y) > NEAR_ORIGIN) {
      hasFractionsBeyond |= fraction;
      nearestBeyond = Math.min(nearestBeyond, Math.max(x, y));
    } else if (nearOrigin.size() < MIN_PLACES_NEAR_ORIGIN) {
      nearOrigin.add(new Place(x, y));
    }
  }

  private synchronized void merge(DegreesOnPlaneCheck part, Points drops) {
    maxX = Math.max(maxX, part.maxX);
    maxY = Math.max(maxY, part.maxY);
    hasFractions |= part.hasFractions;
    hasFractionsBeyond |= part.hasFractionsBeyond;
    nearestBeyond = Math.min(nearestBeyond, part.nearestBeyond);
    if (nearOrigin.size() < MIN_PLACES_NEAR_ORIGIN) {
      nearOrigin.addAll(part.nearOrigin);
    }
    space = drops.space();
    rows += part.rows;
    rowsInDegrees += part.rowsInDegrees;
    rowsWithFractions += part.rowsWithFractions;
    projectedRows += part.projectedRows;
    ifYIsLatitude.places += part.ifYIsLatitude.places;
    ifXIsLatitude.places += part.ifXIsLatitude.places;
  }
}
