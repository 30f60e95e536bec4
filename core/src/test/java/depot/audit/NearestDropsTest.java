package depot.audit;

import static org.assertj.core.api.Assertions.assertThat;

import depot.geometry.Points;
import depot.geometry.Shapes;
import depot.geometry.Space;
import depot.index.Segment;
import java.util.List;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class NearestDropsTest {
  @Property(seed = "1", tries = 40)
  void findsInEachOrthantWhatAScanFinds(@ForAll long seed) {
    var random = new SplittableRandom(seed);
    Space space = Shapes.anySpace(random);
    var drops = new Points(space, random.doubles(5_000L * space.axes(), -90, 90).toArray());
    var points = new Points(space, random.doubles(20L * space.axes(), -90, 90).toArray());
    double within = random.nextDouble(0.3) * drops.distance(0, drops, 1);

    AuditResult result = AuditResult.NONE;
    for (Points part : Shapes.split(drops, 3, random)) {
      List<Segment> segments = Shapes.split(part, 2, random).stream().map(Segment::of).toList();
      result = result.merge(NearestDrops.of(points, within, 0, segments));
    }

    var expected = new Points.Builder(space);
    for (int point = 0; point < points.size(); point++) {
      scan(drops, points.select(point), within).values().forEach(drop -> expected.add(drops, drop));
    }
    assertThat(result.drops(space)).isEqualTo(expected.build());
  }

  private static SortedMap<Integer, Integer> scan(Points drops, Points point, double within) {
    var byOrthant = new TreeMap<Integer, Integer>();
    for (int drop = 0; drop < drops.size(); drop++) {
      int orthant = 0;
      for (int axis = 0; axis < drops.space().axes(); axis++) {
        orthant = 2 * orthant + (drops.coordinate(drop, axis) < point.coordinate(0, axis) ? 1 : 0);
      }
      if (drops.distance(drop, point, 0) < within) {
        byOrthant.merge(
            orthant,
            drop,
            (a, b) -> drops.distance(a, point, 0) < drops.distance(b, point, 0) ? a : b);
      }
    }
    return byOrthant;
  }
}
