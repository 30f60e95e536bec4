package depot.web;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BasemapTest {
  @Test
  void theSecurityPolicyGetsOnlyTheOrigin() throws IOException {
    assertThat(Basemap.checked("https://maps.example:8443/a;b.pmtiles?key=1", "").origin())
        .hasValue("https://maps.example:8443");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "https://tiles.example/style.json",
        "https://{s}.tiles.example/{z}/{x}/{y}.png",
        "https://a;script-src/{z}/{x}/{y}.png",
        "absent.pmtiles",
        "pom.xml"
      })
  void anythingElseIsRefusedAtTheStart(String location) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Basemap.checked(location, ""))
        .withMessageContaining("--basemap takes");
  }
}
