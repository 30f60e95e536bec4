package depot.coreset;

import static org.assertj.core.api.Assertions.assertThat;

import depot.geometry.Points;
import depot.geometry.Shapes;
import depot.geometry.Space;
import depot.index.Segment;
import depot.spatial.NestedGrid;
import depot.spatial.Rounding;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class NetTest {
  @Property(seed = "1", tries = 300)
  void anySplitOrderAndTreeGivesTheIdenticalNet(@ForAll long seed) {
    var random = new SplittableRandom(seed);
    Points drops = Shapes.awkward(Shapes.anySpace(random), random.nextInt(2_000), random);
    int level =
        random.nextBoolean() ? NestedGrid.FINEST : random.nextInt(45, 80) * drops.space().axes();
    int budget = 1 << random.nextInt(12);
    var nets = new ArrayList<Net>();
    for (Points part : Shapes.split(drops, random.nextInt(1, 40), random)) {
      nets.add(NetExtractor.of(Segment.of(part), level, budget));
    }
    while (nets.size() > 1) {
      Net merged =
          nets.remove(random.nextInt(nets.size()))
              .merge(nets.remove(random.nextInt(nets.size())), budget);
      assertThat(merged.size()).isLessThanOrEqualTo(budget);
      nets.add(merged);
    }
    assertThat(nets.getFirst()).isEqualTo(NetExtractor.of(Segment.of(drops), level, budget));
  }

  @Property(seed = "2", tries = 150)
  void keepsOneRealDropForEachCellOfTheFinestLevelThatFits(@ForAll long seed) {
    var random = new SplittableRandom(seed);
    Points drops = Shapes.awkward(Shapes.anySpace(random), random.nextInt(1, 500), random);
    int budget = random.nextInt(1, 300);
    Net net = NetExtractor.of(Segment.of(drops), NestedGrid.FINEST, budget);
    Points kept = net.points();
    assertThat(net.size())
        .isEqualTo(cells(drops, net.level()))
        .isEqualTo(cells(kept, net.level()))
        .isLessThanOrEqualTo(budget);
    assertThat(net.exhaustive() || cells(drops, net.level() + 1) > budget).isTrue();
    for (int drop = 0; drop < drops.size(); drop++) {
      assertThat(Shapes.gap(drops, drop, kept)).isLessThanOrEqualTo(Rounding.radiusUp(net.error()));
    }
    for (int point = 0; point < kept.size(); point++) {
      assertThat(Shapes.gap(kept, point, drops)).isZero();
    }
  }

  @Property(seed = "3", tries = 200)
  void aDifferenceHoldsJustTheNewCells(@ForAll long seed) {
    var random = new SplittableRandom(seed);
    Points drops = Shapes.awkward(Shapes.anySpace(random), random.nextInt(1, 500), random);
    List<Points> ages = Shapes.split(drops, 2, random);
    Net whole = NetExtractor.of(Segment.of(drops), NestedGrid.FINEST, random.nextInt(1, 600));
    Net old = NetExtractor.of(Segment.of(ages.getFirst()), whole.level(), 600);
    Net added = NetExtractor.of(Segment.of(ages.getLast()), whole.level(), 600).without(old);
    Net merged = old.merge(added, 600);
    assertThat(old.size() + added.size()).isEqualTo(merged.size()).isEqualTo(whole.size());
    assertThat(merged.error()).isEqualTo(whole.error());
  }

  /// Counts cells by their definition, in exact arithmetic.
  private static int cells(Points points, int level) {
    Space space = points.space();
    var cells = new HashSet<List<String>>();
    for (int point = 0; point < points.size(); point++) {
      double[] at = points.at(point);
      cells.add(
          IntStream.range(0, space.axes())
              .mapToObj(axis -> cell(at[axis], (level + space.axes() - 1 - axis) / space.axes()))
              .toList());
    }
    return cells.size();
  }

  private static String cell(double coordinate, int halvings) {
    var side = new BigDecimal(Math.scalb(1.0, 61 - halvings));
    return halvings == 0
        ? ""
        : (coordinate < 0 ? "-" : "+")
            + new BigDecimal(Math.abs(coordinate)).divide(side, 0, RoundingMode.FLOOR);
  }
}
