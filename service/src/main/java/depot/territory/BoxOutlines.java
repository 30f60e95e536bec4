package depot.territory;

import depot.geometry.Points;
import depot.plan.Assignment;
import java.util.ArrayList;
import java.util.List;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.index.hprtree.HPRtree;

/// The boxes of an [Assignment], each a hair larger, since one may be a single drop.
final class BoxOutlines {
  /// In steps of the grid: 0.3 mm on the Earth.
  private static final int MARGIN_STEPS = 3;

  /// A side whose last bits are all ones ends just short of a round number, where the next box may
  /// begin.
  private static final long LAST_BITS = 0xFFF;

  private final List<Envelope> outlines = new ArrayList<>();
  private final HPRtree boxesByOutline = new HPRtree();

  BoxOutlines(Assignment assignment, double step) {
    Points lows = assignment.boxLows();
    Points highs = assignment.boxHighs();
    double margin = MARGIN_STEPS * step;
    for (int box = 0; box < lows.size(); box++) {
      double[] low = Linework.xyOf(lows, box);
      double[] high = Linework.xyOf(highs, box);
      var outline =
          new Envelope(
              moved(low[0], high[0], -margin),
              moved(high[0], low[0], margin),
              moved(low[1], high[1], -margin),
              moved(high[1], low[1], margin));
      outlines.add(outline);
      boxesByOutline.insert(outline, new Envelope(low[0], high[0], low[1], high[1]));
    }
    boxesByOutline.build();
  }

  private static double moved(double side, double opposite, double outwards) {
    boolean abuts =
        (Double.doubleToRawLongBits(side) & LAST_BITS) == LAST_BITS
            && side * outwards > 0
            && Math.abs(side - opposite) > 2 * Math.abs(outwards);
    return abuts ? side - outwards : side + outwards;
  }

  void addTo(Linework linework) {
    outlines.forEach(linework::addRectangle);
  }

  /// A point within an outline moves into its box. Any other stays.
  Coordinate intoBox(Coordinate point) {
    var at = new Envelope(point);
    Envelope nearest = null;
    for (Object found : boxesByOutline.query(at)) {
      var box = (Envelope) found;
      nearest = nearest == null || box.distance(at) < nearest.distance(at) ? box : nearest;
    }
    return nearest == null
        ? point
        : new Coordinate(
            Math.clamp(point.x, nearest.getMinX(), nearest.getMaxX()),
            Math.clamp(point.y, nearest.getMinY(), nearest.getMaxY()));
  }
}
