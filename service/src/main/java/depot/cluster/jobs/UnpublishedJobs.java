package depot.cluster.jobs;

import depot.cluster.archive.PlanChain;
import depot.search.Deadline;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/// A planner's jobs that have no plan in the catalog, and may yet get one. Not thread-safe.
public final class UnpublishedJobs {
  /// A job whose work has ended may still be published for [PlanChain#MAX_CUT_AGE], and a request
  /// that has lost its planner shows again on another sooner than that.
  public static final Duration LINGER_TIME = PlanChain.MAX_CUT_AGE.plusSeconds(1);

  private final LongSupplier nanoClock;
  private final Deadline earlierProcess;
  private final Map<String, Supplier<OpenRequest>> byJob = new HashMap<>();
  private final Map<String, Deadline> lingering = new HashMap<>();

  UnpublishedJobs(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    this.earlierProcess = linger();
  }

  void began(String job, Supplier<OpenRequest> request) {
    byJob.put(job, request);
  }

  /// Its thread makes no further attempt.
  void ended(String job, boolean published) {
    if (published) {
      byJob.remove(job);
    } else {
      lingering.put(job, linger());
    }
    expire();
  }

  RecentRequests beside(List<OpenRequest> open) {
    expire();
    List<String> openIds = open.stream().map(OpenRequest::id).toList();
    return new RecentRequests(
        open,
        byJob.values().stream()
            .map(Supplier::get)
            .filter(it -> !openIds.contains(it.id()))
            .toList(),
        earlierProcess.passed());
  }

  private void expire() {
    lingering.forEach((job, until) -> {
      if (until.passed()) {
        byJob.remove(job);
      }
    });
    lingering.keySet().retainAll(byJob.keySet());
  }

  private Deadline linger() {
    return Deadline.after((double) LINGER_TIME.toSeconds(), nanoClock);
  }
}
