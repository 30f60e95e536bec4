package depot.cluster.purge;

import depot.cluster.jobs.OpenRequest;
import depot.cluster.jobs.RecentRequests;
import depot.cluster.jobs.UnpublishedJobs;
import depot.runtime.Timing;
import depot.store.PlaceFilter;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;

/// Waits, for one run of a [PlanPurge], until requests can no longer publish a plan. One that has
/// its plan, or is closed, gets no other. Any other is given [UnpublishedJobs#LINGER_TIME] after it
/// was last seen. Not thread-safe.
final class RequestWait {
  private static final Duration WATCH_PAUSE = Duration.ofMillis(500);

  private final PlanPurge.Cluster cluster;

  /// By request, how much longer it is awaited if it is not seen again. Its planner may have left.
  private final Map<String, Duration> awaited = new HashMap<>();

  /// The same for the requests that were on their way to a planner at the start.
  private Duration unplaced = UnpublishedJobs.LINGER_TIME;

  RequestWait(PlanPurge.Cluster cluster) {
    this.cluster = cluster;
  }

  /// Counts other work since the start towards the wait for requests that no planner had yet.
  void credit(Duration time) {
    unplaced = unplaced.minus(time);
  }

  /// The ids of the requests that are open now, which the next wait includes.
  List<String> open(PlaceFilter removedSites) throws IOException {
    List<OpenRequest> open = cluster.planners().requests(removedSites).open();
    note(open);
    return open.stream().map(OpenRequest::id).toList();
  }

  /// Returns once no request that has been asked by now can publish a plan.
  ///
  /// @param activity is told what it waits for
  void await(PlaceFilter removedSites, Consumer<String> activity)
      throws IOException, InterruptedException {
    var _ = open(removedSites);
    long toldNanos = System.nanoTime();
    while (true) {
      cluster.sleeper().sleep(WATCH_PAUSE);
      credit(WATCH_PAUSE);
      awaited.replaceAll((_, left) -> left.minus(WATCH_PAUSE));
      double waitedSeconds = (System.nanoTime() - toldNanos) / 1e9;
      long askedNanos = cluster.nanoClock().getAsLong();
      RecentRequests requests = cluster.planners().requests(removedSites);
      List<OpenRequest> older = olderThan(waitedSeconds, requests.open());
      note(older);
      activity.accept(older.isEmpty() ? "plans that may yet be published" : text(older.getFirst()));
      if (older.isEmpty()
          && !unplaced.isPositive()
          && requests.complete()
          && areSettled(olderThan(waitedSeconds, requests.ended()))) {
        // For the next wait.
        note(requests.open());
        return;
      }
      // On starved cores the calls take far longer than the pauses. Their time counts only now,
      // since
      // the replies may be from its beginning.
      Duration calls = Duration.ofNanos(cluster.nanoClock().getAsLong() - askedNanos);
      credit(calls);
      awaited.replaceAll((_, left) -> left.minus(calls));
      note(older);
    }
  }

  private void note(List<OpenRequest> open) {
    open.forEach(request -> awaited.put(request.id(), UnpublishedJobs.LINGER_TIME));
  }

  /// Whether those are, and the awaited ones.
  private boolean areSettled(List<OpenRequest> ended) {
    awaited.entrySet().removeIf(it -> !it.getValue().isPositive() || isSettled(it.getKey()));
    return awaited.isEmpty() && ended.stream().map(OpenRequest::id).allMatch(this::isSettled);
  }

  private boolean isSettled(String request) {
    return cluster
        .archive()
        .tryTrace(request, Timing.CLIENT_COMMIT)
        .filter(reply -> reply.first().isPresent() || Objects.equals(reply.closed(), true))
        .isPresent();
  }

  private static List<OpenRequest> olderThan(double seconds, List<OpenRequest> requests) {
    return requests.stream().filter(request -> request.secondsElapsed() >= seconds).toList();
  }

  private static String text(OpenRequest request) {
    return "request %s, whose plan must be examined too. Wait up to %.0f s for it, or cancel it"
        .formatted(request.id(), Math.max(1, request.seconds() - request.secondsElapsed()));
  }
}
