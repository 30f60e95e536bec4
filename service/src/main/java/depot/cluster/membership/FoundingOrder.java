package depot.cluster.membership;

import depot.cluster.membership.FoundingAnswer.Kind;
import java.util.concurrent.ThreadLocalRandom;

/// Whether the first seed has been told to found a cluster. It is kept in memory alone, and its
/// revision is random, so an order from before this process started does nothing. See
/// journal/decisions/founding.md.
final class FoundingOrder {
  /// Any reader of JSON keeps smaller integers exactly.
  private static final long REVISION_BOUND = 1L << 53;

  private long revision = draw();
  private boolean given;

  private static long draw() {
    return ThreadLocalRandom.current().nextLong(1, REVISION_BOUND);
  }

  /// @param waitingFor what the founding still lacks
  synchronized FoundingAnswer give(long expectedRevision, String waitingFor) {
    if (expectedRevision != revision) {
      return new FoundingAnswer(Kind.STALE, Long.toString(revision));
    }
    given = true;
    return new FoundingAnswer(Kind.ORDERED, waitingFor);
  }

  synchronized boolean isGiven() {
    return given;
  }

  /// After a refusal, neither the order nor a late copy of it counts once the obstacle is gone.
  synchronized void cancel() {
    given = false;
    revision = draw();
  }
}
