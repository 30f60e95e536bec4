package depot.cluster.archive;

import depot.plan.Siting;
import depot.planner.SiteIdRequest;
import depot.runtime.Timing;
import depot.search.Deadline;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/// The site ids that one publisher has taken from the catalog's [counter][Numbering]. They are its
/// own for good, used or not, so it does not matter who else plans or what becomes of its plan. It
/// takes them while its final cut is pinned and audited. One thread uses it.
///
/// The counter also moves past the ids that the question gives, up to [IdCeilings#MIN_SITE]. A
/// greater one would use the counter up, and is passed only if the counter is about to reach it.
final class SiteIdLease {
  /// More plans than are published while one request is open. Only a restore skips as many.
  private static final long MIN_PLANS_SKIPPED_BY_A_RESTORE = 1_000_000_000;

  /// @param newestPlan when it was taken
  private record Block(long first, int count, long newestPlan) {}

  private final PlanChainClient chain;
  private @Nullable Block held;
  private @Nullable FutureTask<Optional<Block>> pending;

  SiteIdLease(PlanChainClient chain) {
    this.chain = chain;
  }

  /// Begins to take ids, unless enough are held or on their way.
  void prefetch(SiteIdRequest request) {
    if (pending == null && firstHeld(request).isEmpty()) {
      long above = greatestToPass(request);
      pending = new FutureTask<>(() -> take(request.count(), above));
      Thread.startVirtualThread(pending);
    }
  }

  /// The first of the ids, or empty if the catalog did not answer in time.
  OptionalLong await(SiteIdRequest request, Deadline timeout) {
    prefetch(request);
    while (pending != null) {
      Optional<Block> taken;
      try {
        taken = pending.get(timeout.timeLeft().toNanos(), TimeUnit.NANOSECONDS);
      } catch (TimeoutException _) {
        return OptionalLong.empty();
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
        return OptionalLong.empty();
      } catch (ExecutionException e) {
        throw new IllegalStateException("site ids could not be taken", e);
      }
      pending = null;
      if (taken.isEmpty()) {
        return OptionalLong.empty();
      }
      held = taken.get();
      prefetch(request);
    }
    return firstHeld(request);
  }

  /// Whether a restore has skipped ids since these were taken, so that they may be a lost
  /// cluster's.
  boolean predatesARestore(long newestPlan) {
    return held != null && newestPlan - held.newestPlan() >= MIN_PLANS_SKIPPED_BY_A_RESTORE;
  }

  private OptionalLong firstHeld(SiteIdRequest request) {
    return held != null
            && held.count() >= request.count()
            && held.first() > greatestToPass(request)
            && !predatesARestore(chain.newestSeen())
        ? OptionalLong.of(held.first())
        : OptionalLong.empty();
  }

  private long greatestToPass(SiteIdRequest request) {
    long soonReached = held == null ? 0 : held.first() + held.count() + Siting.Among.MAX_CANDIDATES;
    return request.greatestTakenBelow(Math.max(IdCeilings.MIN_SITE, soonReached));
  }

  private Optional<Block> take(int count, long above) {
    try {
      PlanChainReply reply = chain.takeSiteIds(count, above, Timing.CLIENT_COMMIT);
      long end = reply.requireNumbering().nextSiteId();
      return Optional.of(new Block(end - count, count, reply.newestId()));
    } catch (ArchiveUnavailableException _) {
      return Optional.empty();
    }
  }
}
