package depot.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import depot.geometry.Points;
import depot.geometry.Space;
import depot.index.Segment;
import depot.load.Decimals;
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
    LoadSampleCheck check = holding(held);

    assertThat(check.isHeldToOtherDigits(withLastAxis(held, it -> it + 3), 0)).isFalse();
    assertThat(check.isHeldToOtherDigits(withLastAxis(held, Math::nextUp), 0)).isTrue();
    assertThat(check.isHeldToOtherDigits(held, 0)).isFalse();
  }

  /// WH1.
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anyRoundingOfPlacesThatStandApartIsARepeat(boolean oldAreRounded) {
    var exact = new Points(Space.GEO, new Random(2).doubles(64, 35, 60).toArray());
    for (DoubleUnaryOperator rounding :
        List.<DoubleUnaryOperator>of(
            it -> (float) it,
            it -> Math.nextUp((double) (float) it),
            it -> Decimals.round((float) it, 10),
            it -> Math.floor(it * 1e6) / 1e6)) {
      Points rounded = withLastAxis(exact, rounding);

      assertThat(
              holding(oldAreRounded ? rounded : exact)
                  .isHeldToOtherDigits(oldAreRounded ? exact : rounded, 0))
          .isTrue();
    }
  }

  private static LoadSampleCheck holding(Points places) {
    var drops =
        new LocalDropSource(
            places.space(),
            List.of(PartitionSnapshot.of(0, 1, List.of(Segment.of(places)))),
            ForkJoinPool.commonPool());
    return new LoadSampleCheck(() -> drops);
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
