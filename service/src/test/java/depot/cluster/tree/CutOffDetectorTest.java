package depot.cluster.tree;

import static org.assertj.core.api.Assertions.assertThat;

import depot.cluster.FakeNetwork;
import depot.cluster.catalog.ClusterConfig;
import depot.cluster.catalog.MapCache;
import depot.cluster.catalog.MapChange;
import depot.geometry.Space;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// The planner `n0` of a large cluster doubts a partition that every witness can pin.
class CutOffDetectorTest {
  @TempDir Path directory;
  private final FakeNetwork network = new FakeNetwork(3, 1);
  private final List<Set<Integer>> ownPins = new ArrayList<>();

  @ParameterizedTest
  @CsvSource({"1, false", "2, true"})
  void itIsCutOffOnlyIfTwoOfItsOwnPinsFail(int failingPins, boolean cutOff)
      throws InterruptedException {
    assertThat(afterOneRound(start(), failingPins).reach().isCutOff()).isEqualTo(cutOff);
  }

  @Test
  void itProbesNothingJustAfterItsRestart() throws IOException, InterruptedException {
    start().save();

    assertThat(afterOneRound(start(), 2).reach().isCutOff()).isFalse();
    assertThat(network.sent).isEmpty();
  }

  @Test
  void whileCutOffItProbesOnlyWhatItLacked() throws InterruptedException {
    CutOffDetector detector = afterOneRound(start(), 2);

    detector.noteStall(1);
    detector.check(Set.of());

    assertThat(ownPins).hasSize(3).containsOnly(Set.of(0));
    assertThat(detector.reach().isCutOff()).isFalse();
  }

  private MapCache start() {
    var cache =
        new MapCache(
            network.members().getFirst(), network.transportOf("n0"), directory.resolve("map"));
    var config = new ClusterConfig(Space.GEO, 1_000, 3, 3_000);
    cache.adopt(new MapChange.Found("identity", config, network.members()).firstMap());
    return cache;
  }

  private CutOffDetector afterOneRound(MapCache cache, int failingPins)
      throws InterruptedException {
    network.peersOf("n1").serve(CutOffDetector.WITNESS_PIN, (partitions, _) -> partitions);
    network.peersOf("n2").serve(CutOffDetector.WITNESS_PIN, (partitions, _) -> partitions);
    var detector =
        new CutOffDetector(
            cache,
            network.peersOf("n0"),
            new PartitionOutages(),
            (partitions, _) -> {
              ownPins.add(Set.copyOf(partitions));
              return ownPins.size() > failingPins ? partitions : Set.of();
            },
            () -> true);
    detector.check(Set.of(0));
    return detector;
  }
}
