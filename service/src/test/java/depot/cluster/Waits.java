package depot.cluster;

import java.time.Duration;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/// The limit of every wait that names none. `junit-platform.properties` applies it to every test.
public final class Waits implements BeforeAllCallback {
  /// For a wait that asserts its limit, because some timeout would bring the same state later.
  public static final Duration PROMPTLY = Duration.ofSeconds(10);

  /// Only a hang takes this long. It is under the minute that tests give a call or a query, so that
  /// no wait is ended by such a deadline.
  private static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(50);

  @Override
  public void beforeAll(ExtensionContext context) {
    Awaitility.setDefaultTimeout(DEFAULT_TIMEOUT);
  }
}
