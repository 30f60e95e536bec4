package depot.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import depot.store.Digest;
import java.io.IOException;
import java.io.InputStream;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

/// A sample that is edited to match the code hides that older nodes and disks are no longer read.
class FrozenSamplesTest {
  @Test
  void noReleasedSampleIsEditedOrRemoved() throws IOException {
    var present = new HashSet<String>();
    String section = "";
    for (String line : lines("/formats.txt")) {
      if (line.isEmpty() || section.isEmpty()) {
        section = line;
      } else {
        byte[] digest = Digest.sha256().digest(line.getBytes(UTF_8));
        present.add(HexFormat.of().formatHex(digest, 0, 8) + " " + section);
      }
    }

    assertThat(lines("/formats-frozen.txt"))
        .isNotEmpty()
        .filteredOn(frozen -> !present.contains(frozen))
        .as("released samples that formats.txt has lost: put each back, and add the new form")
        .isEmpty();
  }

  private static List<String> lines(String resource) throws IOException {
    try (InputStream in = requireNonNull(FrozenSamplesTest.class.getResourceAsStream(resource))) {
      return new String(in.readAllBytes(), UTF_8)
          .lines()
          .filter(it -> !it.startsWith("#"))
          .toList();
    }
  }
}
