package depot.cli.nodes;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SplitSizeTest {
  @ParameterizedTest
  @CsvSource({
    "512MB, 512000000",
    "64kB, 64000",
    "64 KB, 64000",
    "1.5GiB, 1610612736",
    "2tb, 2000000000000"
  })
  void aSizeHasAUnit(String text, long bytes) {
    assertThat(SplitSize.bytes(text)).isEqualTo(bytes);
  }

  @ParameterizedTest
  @ValueSource(strings = {"512", "0MB", "-1GB", "0.5kB", "999999TB", "MB", "1,5GB", ""})
  void anyOtherIsRefused(String text) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> SplitSize.bytes(text))
        .withMessageContaining("such as 512MB");
  }
}
