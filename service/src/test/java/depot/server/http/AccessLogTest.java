package depot.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class AccessLogTest {
  private final List<String> lines = new ArrayList<>();
  private final AccessLog log = new AccessLog(lines::add);

  @Test
  void aRepeatedRefusalIsWrittenOnceAndCounted() {
    for (int i = 0; i < 200; i++) {
      log.refused("guess");
    }
    log.flush();
    log.flush();
    log.refused("guess");
    assertThat(lines).containsExactly("guess", "guess (199 more times)", "guess");
  }

  @Test
  void refusalsOfManyCallersFillNoDisk() {
    for (int i = 0; i < AccessLog.MAX_REFUSAL_LINES + 5_000; i++) {
      log.refused("caller " + i);
    }
    log.flush();
    assertThat(lines)
        .hasSize(AccessLog.MAX_REFUSAL_LINES + 1)
        .endsWith("5000 other requests were refused");
  }
}
