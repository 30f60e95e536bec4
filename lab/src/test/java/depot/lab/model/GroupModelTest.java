package depot.lab.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/// `lab/run restart-model` is the long form.
class GroupModelTest {
  private static final int RUNS = 3000;

  @Test
  void noRandomScheduleBreaksTheProtocol() {
    assertNoViolation(Weakening.NONE, RUNS);
  }

  static void assertNoViolation(Weakening protocol, int runs) {
    assertThat(
            LongStream.range(0, runs)
                .mapToObj(seed -> Counterexample.search(protocol, seed))
                .flatMap(found -> found.map(Counterexample::shortened).stream())
                .findFirst())
        .isEmpty();
  }

  @Test
  void theSearchCanFindAViolation() {
    assertThat(LongStream.range(0, RUNS))
        .anyMatch(
            seed -> Counterexample.search(Weakening.FOLLOWER_DOES_NOT_PROMISE, seed).isPresent());
  }

  @ParameterizedTest
  @EnumSource(
      mode = EnumSource.Mode.EXCLUDE,
      names = {"NONE", "THREE_DISKS", "TWO_FAULTY_DISKS"})
  void eachWeakeningBreaksOnAScheduleThatTheProtocolSurvives(Weakening weakening)
      throws IOException {
    assertThat(Counterexample.recorded())
        .filteredOn(recorded -> recorded.weakening() == weakening)
        .singleElement()
        .satisfies(recorded -> {
          assertThat(recorded.with(recorded.steps())).isPresent();
          assertThat(
                  Counterexample.replay(
                      weakening.unweakened(), recorded.scenario(), recorded.steps()))
              .isEmpty();
        });
  }
}
