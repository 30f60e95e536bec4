package depot.cluster.planning;

import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;

/// The latest standing of a request, for any number of readers. The first final one stays.
final class Bulletin {
  private final CountDownLatch ended = new CountDownLatch(1);
  private Standing standing;

  Bulletin(Standing first) {
    standing = first;
    post(first);
  }

  synchronized void post(Standing news) {
    if (!hasEnded()) {
      standing = news;
      if (!(news instanceof Standing.Working)) {
        ended.countDown();
      }
    }
  }

  boolean hasEnded() {
    return ended.getCount() == 0;
  }

  synchronized Standing read() {
    return standing;
  }

  /// Returns early if the request ends.
  Standing readAfter(Duration wait) throws InterruptedException {
    boolean _ = ended.await(wait.toNanos(), TimeUnit.NANOSECONDS);
    return read();
  }
}
