package depot;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;

import org.junit.jupiter.api.Test;

class KnownBugTest {
  @Test
  void theExpectedFailurePasses() {
    KnownBug.expectFailure("X1", "a row is lost", () -> fail("a row is lost here"));
  }

  @Test
  void anotherFailureFails() {
    assertThatThrownBy(() -> KnownBug.expectFailure("X1", "a row is lost", () -> fail("no disk")))
        .hasMessageContaining("failed otherwise");
  }

  @Test
  void aLabelIsNoSymptom() {
    assertThatThrownBy(() ->
            KnownBug.expectFailure(
                "X1", "the code", () -> assertThat(1).as("the code").isEqualTo(2)))
        .hasMessageContaining("failed otherwise");
  }

  @Test
  void aCheckThatPassesFails() {
    assertThatThrownBy(() -> KnownBug.expectFailure("X1", "a row is lost", () -> {}))
        .hasMessageContaining("no longer fails");
  }
}
