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
final class DegreesOnPlaneCheck {
  /// The nearest land is 4.7 degrees from the origin.
  private static final double NEAR_ORIGIN = 4.5;

  /// Geocoders write the same one or two places for every address that they cannot find.
  private static final int MIN_PLACES_NEAR_ORIGIN = 3;

  /// Made-up points that go on beyond the sea do so within this distance of the origin.
  private static final double MAX_RESUMPTION = 12;

  private record Place(double x, double y) {}

  private final Set<Place> nearOrigin = new HashSet<>();

  private double maxX;
  private double maxY;
  private boolean hasFractions;
  private boolean hasFractionsBeyond;
  private double nearestBeyond = Double.POSITIVE_INFINITY;
  private Space space = Space.EUCLIDEAN_2;
  private volatile boolean ruledOut;

  void add(Points drops) {
    if (ruledOut || (drops.space() != Space.EUCLIDEAN_2 && drops.space() != Space.EUCLIDEAN_3)) {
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
                    maxY <= 90 ? "lon=x,lat=y" : "lat=x,lon=y",
                    space == Space.EUCLIDEAN_2 ? "on a plane" : "in three dimensions",
                    axes.replaceAll("(\\w)", "$1=$1")))
        .filter(_ -> !ruledOut && hasFractions && Math.max(maxX, maxY) > 1);
  }

  synchronized boolean beginsAtOrigin() {
    return !hasFractionsBeyond
        || (nearOrigin.size() >= MIN_PLACES_NEAR_ORIGIN && nearestBeyond <= MAX_RESUMPTION);
  }

  private void add(double x, double y) {
    boolean fraction = x != Math.rint(x) || y != Math.rint(y);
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
    ruledOut = Math.max(maxX, maxY) > 180 || Math.min(maxX, maxY) > 90;
  }
}
