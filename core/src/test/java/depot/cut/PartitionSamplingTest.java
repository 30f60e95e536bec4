package depot.cut;

import static org.assertj.core.api.Assertions.assertThat;

import depot.coreset.Net;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.planner.Plans;
import depot.query.DropSource;
import depot.query.NetQuery;
import depot.search.Deadline;
import depot.spatial.NestedGrid;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.DoubleBinaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PartitionSamplingTest {
  private static final Space PLANE = Space.EUCLIDEAN_2;
  private static final int PARTITIONS = 8;
  private static final int CELLS = 1_024;

  private final List<Integer> asked = new ArrayList<>();

  @Test
  void onePartitionRepresentsAllThatFillTheSameSquare() {
    Optional<Net> net = net((_, even) -> even);

    assertThat(asked).containsExactly(1);
    assertThat(net.orElseThrow().size()).isGreaterThan(CELLS * 97 / 100);
    assertThat(net.orElseThrow().exhaustive()).isFalse();
  }

  @Test
  void aRegionDoesNotRepresentOthers() {
    assertThat(net((partition, even) -> (partition + even) / PARTITIONS)).isEmpty();
  }

  @Test
  void aPartitionWhoseDropsThinOutDoesNotRepresentOthers() {
    assertThat(net((_, even) -> Math.pow(even, 12))).isEmpty();
  }

  /// @param firstAxis from a partition and an even random number
  private Optional<Net> net(DoubleBinaryOperator firstAxis) {
    DropSource drops =
        Plans.drops(IntStream.range(0, PARTITIONS).mapToObj(p -> part(p, firstAxis)).toList());
    Deadline clock = Deadline.after(60, System::nanoTime);
    var cut = new Cut(drops, drops.pin(clock), clock, 60);
    Net guide = cut.ask(new NetQuery(PLANE, NestedGrid.FINEST, CELLS / 16));
    return PartitionSampling.net(
        cut,
        new NetCache.CachedNet(guide, cut.coverage(), 0),
        CELLS,
        few -> {
          asked.add(few.coverage().entries().size());
          return few.ask(new NetQuery(PLANE, guide.level() + 4, CELLS));
        });
  }

  private static Points part(int partition, DoubleBinaryOperator firstAxis) {
    double[] coordinates = new SplittableRandom(partition).doubles(2 * 5 * CELLS).toArray();
    for (int at = 0; at < coordinates.length; at += 2) {
      coordinates[at] = firstAxis.applyAsDouble(partition, coordinates[at]);
    }
    return new Points(PLANE, coordinates);
  }
}
