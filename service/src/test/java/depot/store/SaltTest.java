package depot.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/// The tests of forgetting bring their own salts, and would pass with a secret that anyone knows.
class SaltTest {
  @Test
  void theShareAndBothHalvesOfTheSecretAreNewAtEachDraw() {
    assertThat(Stream.generate(Salt::draw).limit(100))
        .flatMap(salt -> List.of(salt.share(), salt.secret().high(), salt.secret().low()))
        .doesNotHaveDuplicates();
  }
}
