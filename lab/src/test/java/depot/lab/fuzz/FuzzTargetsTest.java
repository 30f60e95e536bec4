package depot.lab.fuzz;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import depot.cluster.rpc.JsonCodec;
import depot.geometry.Space;
import depot.store.UnknownFormatException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;

/// Replays the seeds and past findings. `lab/run fuzz` searches for new ones.
final class FuzzTargetsTest {
  @TestFactory
  Stream<DynamicTest> everyTargetAcceptsItsSeedsAndSurvivesItsFindings() {
    return FuzzTargets.all().stream()
        .map(target ->
            DynamicTest.dynamicTest(
                target.name(),
                () -> {
                  List<byte[]> seeds = target.seeds().call();
                  assertThat(seeds).isNotEmpty();
                  for (byte[] seed : seeds) {
                    assertThat(seed.length).isLessThan(FuzzTarget.MAX_INPUT_BYTES);
                    target.parser().parse(seed.clone());
                  }
                  for (Path finding : target.findings()) {
                    target.check(Files.readAllBytes(finding));
                  }
                }));
  }

  @Test
  void onlyTheDocumentedExceptionIsARefusal() throws Exception {
    var target =
        new FuzzTarget(
            "first", IllegalArgumentException.class, input -> Space.euclidean(input[0]), List::of);
    assertThat(target.accepts(new byte[] {2})).isTrue();
    assertThat(target.accepts(new byte[] {9})).isFalse();
    assertThatThrownBy(() -> target.check(new byte[0]))
        .isInstanceOf(IndexOutOfBoundsException.class);
  }

  @Test
  void anUnknownFormatIsABugWhereAnotherExceptionIsDocumented() {
    var target =
        new FuzzTarget(
            "message", IOException.class, input -> JsonCodec.decode(input, String.class), List::of);
    assertThatThrownBy(() -> target.check(new byte[0])).isInstanceOf(UnknownFormatException.class);
  }

  @Test
  void aHugeAllocationIsABug() {
    var target =
        new FuzzTarget(
            "greedy",
            IOException.class,
            input -> assertThat(new byte[input[0] << 20]).isNotNull(),
            List::of);
    assertThatThrownBy(() -> target.check(new byte[] {70})).hasMessageContaining("1 bytes took");
  }
}
