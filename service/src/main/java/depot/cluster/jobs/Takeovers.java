package depot.cluster.jobs;

import depot.cluster.rpc.RpcMethod;
import depot.search.Deadline;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.LongSupplier;

/// What one planner has been told of the requests that have lost a planner, or filled its heap.
/// With that, the last one can refuse a question that may have ended the others, whichever node
/// brings it.
final class Takeovers {
  static final RpcMethod<Takeover, Boolean> ANNOUNCE =
      RpcMethod.of("plans.announce-takeover", Takeover.class, Boolean.class);

  /// The planners named are those whose heap ran out while they worked on the request.
  static final RpcMethod<Takeover, Boolean> WARN_OF_HEAP =
      RpcMethod.of("plans.warn-of-heap", Takeover.class, Boolean.class);

  private static final int MAX_REQUESTS = 1_000;

  /// Well within the time for which the schedule asks again, so that two planners that were merely
  /// killed in turn do not cost a night its plan.
  private static final double MEMORY_SECONDS = 3_600;

  /// @param planners those that have had the request, and the one that has it now
  record Takeover(String request, List<String> planners) {
    Takeover {
      Objects.requireNonNull(request, "request");
      planners = List.copyOf(planners);
    }
  }

  private record Remembered(SortedSet<String> planners, Deadline until) {}

  private final LongSupplier nanoClock;
  private final SequencedMap<String, Remembered> byRequest = new LinkedHashMap<>();

  Takeovers(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
  }

  synchronized void note(Takeover takeover) {
    SortedSet<String> planners = plannersOf(takeover.request());
    planners.addAll(takeover.planners());
    byRequest.putLast(
        takeover.request(), new Remembered(planners, Deadline.after(MEMORY_SECONDS, nanoClock)));
    if (byRequest.size() > MAX_REQUESTS) {
      byRequest.pollFirstEntry();
    }
  }

  /// Returns a copy.
  synchronized SortedSet<String> plannersOf(String request) {
    Remembered known = byRequest.get(request);
    return known == null || known.until().passed()
        ? new TreeSet<>()
        : new TreeSet<>(known.planners());
  }
}
