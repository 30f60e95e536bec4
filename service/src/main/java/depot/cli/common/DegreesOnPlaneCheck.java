package depot.cli.common;

import depot.geometry.Points;
import depot.geometry.Space;
import java.util.Optional;

/// Notices columns `x,y` or `x,y,z` that hold longitudes and latitudes, as GIS tools write them.
/// Read as a plane, they give distances in degrees, which overstate those from east to west, and a
/// height in metres outweighs both. Safe for any number of threads.
///
/// Whole numbers are taken to be planar. So are points that reach the origin, as made-up ones do:
/// on the Earth that is open sea.
final class DegreesOnPlaneCheck {
  /// The nearest land is over four degrees from the origin.
  private static final double NEAR_ORIGIN = 4;

  /// Geocoders write `0,0` or `1,1` for an address that they cannot find, but seldom this often.
  private static final int PLACEHOLDER_ONE_IN = 10;

  private double maxX;
  private double maxY;
  private boolean hasFractions;
  private boolean hasFractionNearOrigin;
  private long wholeNearOrigin;
  private long count;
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

  synchronized boolean reachesOrigin() {
    return hasFractionNearOrigin || wholeNearOrigin * PLACEHOLDER_ONE_IN >= count;
  }

  private void add(double x, double y) {
    boolean fraction = x != Math.rint(x) || y != Math.rint(y);
    maxX = Math.max(maxX, x);
    maxY = Math.max(maxY, y);
    hasFractions |= fraction;
    if (x <= NEAR_ORIGIN && y <= NEAR_ORIGIN) {
      hasFractionNearOrigin |= fraction;
      wholeNearOrigin += fraction ? 0 : 1;
    }
  }

  private synchronized void merge(DegreesOnPlaneCheck part, Points drops) {
    maxX = Math.max(maxX, part.maxX);
    maxY = Math.max(maxY, part.maxY);
    hasFractions |= part.hasFractions;
    hasFractionNearOrigin |= part.hasFractionNearOrigin;
    wholeNearOrigin += part.wholeNearOrigin;
    count += drops.size();
    space = drops.space();
    ruledOut = Math.max(maxX, maxY) > 180 || Math.min(maxX, maxY) > 90;
  }
}
