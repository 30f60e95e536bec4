package depot.cluster.archive;

import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/// The [backs][PlanBody] of bodies whose fronts are still being audited, by their digests. They are
/// only in memory, are no copy of anything, and are forgotten once their cut is too old to publish.
final class StagedBacks {
  private static final int HEAP_DIVISOR = 16;

  private final Map<String, byte[]> byDigest = new ConcurrentHashMap<>();
  private final long maxBytes;

  StagedBacks(long heapBytes) {
    maxBytes = heapBytes / HEAP_DIVISOR;
  }

  /// Returns whether there was room.
  boolean add(byte[] back) {
    String digest = PlanBody.digestOfBack(back);
    synchronized (this) {
      if (byDigest.values().stream().mapToLong(it -> it.length).sum() + back.length > maxBytes) {
        return false;
      }
      byDigest.put(digest, back);
    }
    CompletableFuture.delayedExecutor(
            PlanChain.MAX_CUT_AGE.toMillis(), TimeUnit.MILLISECONDS, Runnable::run)
        .execute(() -> byDigest.remove(digest));
    return true;
  }

  /// The body with this front and the back that its key names, if that is here.
  Optional<PlanBody> complete(String key, byte[] front) {
    return Optional.ofNullable(byDigest.remove(PlanBody.digestOfBack(key)))
        .map(back -> PlanBody.of(front, back));
  }
}
