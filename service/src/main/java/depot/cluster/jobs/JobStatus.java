package depot.cluster.jobs;

import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;

/// The latest state of a request, for any number of readers. The first final state is never
/// replaced.
final class JobStatus {
  private final CountDownLatch ended = new CountDownLatch(1);
  private RequestState state;

  JobStatus(RequestState first) {
    state = first;
    post(first);
  }

  synchronized void post(RequestState next) {
    if (!hasEnded()) {
      state = next;
      if (!(next instanceof RequestState.Working)) {
        ended.countDown();
      }
    }
  }

  boolean hasEnded() {
    return ended.getCount() == 0;
  }

  synchronized RequestState read() {
    return state;
  }

  /// Returns early if the request ends.
  RequestState readAfter(Duration wait) throws InterruptedException {
    boolean _ = ended.await(wait.toNanos(), TimeUnit.NANOSECONDS);
    return read();
  }
}
