package depot.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import depot.geometry.Points;
import depot.geometry.Space;
import depot.index.Segment;
import depot.query.LocalDropSource;
import depot.query.PartitionSnapshot;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ForkJoinPool;
import java.util.function.DoubleUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LoadSampleCheckTest {
  /// WL3b.
  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4})
  void everyAxisCounts(int axes) {
    Space space = Space.named("euclidean:" + axes);
    var held = new Points(space, new Random(1).doubles(20L * axes, 100, 9_999).toArray());
    var drops =
        new LocalDropSource(
            space,
            List.of(PartitionSnapshot.of(0, 1, List.of(Segment.of(held)))),
            ForkJoinPool.commonPool());
    var check = new LoadSampleCheck(() -> drops);

    assertThat(check.isHeldToOtherDigits(withLastAxis(held, it -> it + 3), 0)).isFalse();
    assertThat(check.isHeldToOtherDigits(withLastAxis(held, Math::nextUp), 0)).isTrue();
    assertThat(check.isHeldToOtherDigits(held, 0)).isFalse();
  }

  private static Points withLastAxis(Points places, DoubleUnaryOperator change) {
    double[] all = places.coordinates();
    int axes = places.space().axes();
    return new Points(
        places.space(),
        IntStream.range(0, all.length)
            .mapToDouble(i -> i % axes == axes - 1 ? change.applyAsDouble(all[i]) : all[i])
            .toArray());
  }
}
