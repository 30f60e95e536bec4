package depot.server.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

class ParseLimiterTest {
  private static final byte[] SMALL = new byte[ParseLimiter.MAX_UNLIMITED_BYTES];
  private static final byte[] LARGE = new byte[SMALL.length + 1];

  private final ParseLimiter limiter = new ParseLimiter(Duration.ZERO);

  @Test
  void onlySmallQuestionsAreParsedBesideALargeOne() throws InterruptedException {
    var begun = new CompletableFuture<Boolean>();
    var mayEnd = new CompletableFuture<Boolean>();
    var first =
        new FutureTask<>(() -> limiter.parse(LARGE, _ -> begun.complete(true) && mayEnd.join()));
    Thread thread = Thread.startVirtualThread(first);
    begun.join();

    assertThat(limiter.<String>parse(SMALL, _ -> "parsed")).isEqualTo("parsed");
    assertThatThrownBy(() -> limiter.parse(LARGE, _ -> "parsed")).hasMessageContaining("busy");

    mayEnd.completeExceptionally(new IllegalArgumentException("not JSON"));
    thread.join();
    assertThat(limiter.<String>parse(LARGE, _ -> "parsed")).isEqualTo("parsed");
  }
}
