package depot.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import depot.geometry.Points;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WorkloadTest {
  @Test
  void anyChunkCanBeMadeAgainAloneAndTheSeedMatters() {
    for (String name : Workload.NAMES.stream().filter(name -> !name.equals("drift")).toList()) {
      Workload workload = Workload.named(name, 56_000_000_000L, 4_000, 7);
      int last = workload.chunkCount(3_999) - 1;
      Points chunk = workload.chunk(3_999, last);

      assertThat(workload.drops()).isEqualTo(56_000_000_000L);
      assertThat((long) last * Workload.CHUNK_DROPS + chunk.size())
          .isEqualTo(workload.drops(3_999));
      assertThat(Workload.named(name, 56_000_000_000L, 4_000, 7).chunk(3_999, last))
          .isEqualTo(chunk);
      assertThat(Workload.named(name, 56_000_000_000L, 4_000, 8).chunk(3_999, last))
          .isNotEqualTo(chunk);
      assertThat(workload.chunk(3_999, 0)).isNotEqualTo(workload.chunk(3_999, 1));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 7, 600, 601, 1_000})
  void courierDropsAreExactInNumberAndHaveSevenDecimals(int partitions) {
    Points drops = all(Workload.named("courier", 20_001, partitions, 1));

    assertThat(drops.size()).isEqualTo(20_001);
    for (int i = 0; i < drops.coordinates().length; i++) {
      double value = drops.coordinates()[i];
      assertThat(drops.space().allows(i % 2, value) && Math.rint(value * 1e7) / 1e7 == value)
          .isTrue();
    }
  }

  @Test
  void theLargestRegionHoldsTwentyTimesTheMeanUntilItIsSplit() {
    // It has 21 times the mean population, and population places 95% of the drops.
    assertThat(largestOverMean(600)).isBetween(19.5, 20.5);
    assertThat(largestOverMean(1_000)).isLessThan(2);
  }

  @Test
  void addressesRepeatAboutSeventyTimes() {
    Points drops = all(Workload.named("courier-repeat", 140_000, 4, 1));
    var addresses = new HashSet<Points>();
    IntStream.range(0, drops.size()).forEach(drop -> addresses.add(drops.select(drop)));

    assertThat(addresses.size()).isBetween(1_990, 2_010);
  }

  @ParameterizedTest
  @ValueSource(strings = {"planted-2d", "planted-3d", "planted-4d"})
  void plantedBallsAreApartAndExactlyTwoWide(String name) {
    int k = 30;
    Points drops = Workload.named(name, 900, 1, 3, k).partition(0);

    for (int ball = 0; ball < k; ball++) {
      assertThat(drops.distance(ball, drops, 2 * k + ball)).isEqualTo(2);
    }
    for (int drop = 0; drop < drops.size(); drop++) {
      int from = drop;
      double[] toCentres =
          IntStream.range(k, 2 * k).mapToDouble(c -> drops.distance(from, drops, c)).toArray();
      Arrays.sort(toCentres);
      assertThat(toCentres[0]).isLessThanOrEqualTo(1);
      assertThat(toCentres[1]).isGreaterThanOrEqualTo(4);
    }
  }

  @Test
  void driftPutsALinkAtEachLevelOfTheTree() {
    Workload drift = Workload.named("drift", 1, 600, 0);

    assertThat(drift.drops()).isEqualTo(22);
    assertThat(drift.partition(512).coordinates()).containsExactly(11_000, 0);
    assertThat(drift.chunkCount(3)).isZero();
    assertThat(Workload.named("drift", 1, 600, 0, 2_000).drops()).isEqualTo(2_011);
  }

  @Test
  void trafficIsSkewedSmallAndOnSchedule() {
    var traffic = new TrafficGenerator(Workload.named("uniform-2d", 1, 96, 1), 100_000, 5);
    List<TrafficGenerator.Batch> batches =
        LongStream.range(0, 20_000).mapToObj(traffic::batch).toList();
    double drops = batches.stream().mapToInt(batch -> batch.drops().size()).sum();
    double busiest = batches.stream().filter(batch -> batch.partition() == 0).count();

    assertThat(batches).allMatch(batch -> !batch.drops().isEmpty() && batch.drops().size() <= 50);
    assertThat(batches.stream().map(TrafficGenerator.Batch::dueNanos).toList()).isSorted();
    assertThat(drops / batches.getLast().dueNanos() * 1e9).isBetween(98e3, 102e3);
    assertThat(busiest / batches.stream().filter(batch -> batch.partition() == 9).count())
        .isBetween(10.5, 14.5);
    assertThat(batches.stream().filter(TrafficGenerator.Batch::sentTwice).count())
        .isBetween(900L, 1_100L);
    assertThat(traffic.batch(123)).isEqualTo(batches.get(123));
  }

  @Test
  void badParametersAreNamed() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Workload.named("lumpy", 1, 1, 1))
        .withMessageContaining("lumpy");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Workload.named("planted-2d", 5_999, 1, 1))
        .withMessageContaining("5999");
  }

  private static double largestOverMean(int partitions) {
    Workload courier = Workload.named("courier", 1_000_000L * partitions, partitions, 1);
    return IntStream.range(0, partitions).mapToLong(courier::drops).max().orElseThrow() / 1e6;
  }

  private static Points all(Workload workload) {
    var all = new Points.Builder(workload.space());
    IntStream.range(0, workload.partitions()).forEach(p -> all.addAll(workload.partition(p)));
    return all.build();
  }
}
