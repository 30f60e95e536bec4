package depot.cli.common;

import depot.geometry.Points;
import depot.geometry.Space;
import java.util.Optional;

/// Notices columns `x,y` that hold longitudes and latitudes, as GIS tools write them. Read as a
/// plane, they give distances in degrees, which overstate those from east to west. Safe for any
/// number of threads.
final class LatLonAsPlaneWarning {
  private double maxX;
  private double maxY;
  private boolean hasFractions;
  private volatile boolean ruledOut;

  void add(Points drops) {
    if (ruledOut || drops.space() != Space.EUCLIDEAN_2) {
      return;
    }
    double[] coordinates = drops.coordinates();
    double x = 0;
    double y = 0;
    boolean fractions = false;
    for (int i = 0; i < coordinates.length; i += 2) {
      x = Math.max(x, Math.abs(coordinates[i]));
      y = Math.max(y, Math.abs(coordinates[i + 1]));
      fractions |= coordinates[i] != Math.rint(coordinates[i]);
    }
    merge(x, y, fractions);
  }

  /// Whole numbers and the unit square are assumed to be planar coordinates.
  synchronized Optional<String> warning() {
    return Optional.of(
            "the columns x,y look like degrees, but were read as points on a plane. If they are longitude and latitude, give --columns "
                + (maxY <= 90 ? "lon=x,lat=y" : "lat=x,lon=y"))
        .filter(_ -> !ruledOut && hasFractions && Math.max(maxX, maxY) > 1);
  }

  private synchronized void merge(double x, double y, boolean fractions) {
    maxX = Math.max(maxX, x);
    maxY = Math.max(maxY, y);
    hasFractions |= fractions;
    ruledOut = Math.max(maxX, maxY) > 180 || Math.min(maxX, maxY) > 90;
  }
}
