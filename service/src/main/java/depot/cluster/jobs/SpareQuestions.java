package depot.cluster.jobs;

import depot.search.Deadline;
import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.SequencedMap;

/// The large questions that other planners are working on, kept so that this one can take them over
/// without being sent them again. Its owner locks it.
final class SpareQuestions {
  private record Spare(String client, PlanJob question, Deadline replyLimit) {}

  private final SequencedMap<String, Spare> byRequest = new LinkedHashMap<>();

  void put(String request, String client, PlanJob question, Deadline replyLimit) {
    byRequest.put(request, new Spare(client, question, replyLimit));
  }

  Optional<PlanJob> get(String request) {
    return Optional.ofNullable(byRequest.get(request)).map(Spare::question);
  }

  void remove(String request) {
    byRequest.remove(request);
  }

  /// Has no effect if another client has sent the question since.
  void release(String request, String client) {
    byRequest.computeIfPresent(request, (_, spare) -> spare.client().equals(client) ? null : spare);
  }

  /// Drops those whose time is over, and then the newest until the rest fit.
  void trimTo(long maxBytes) {
    byRequest.values().removeIf(spare -> spare.replyLimit().passed());
    long bytes = byRequest.values().stream().mapToLong(it -> it.question().largeBytes()).sum();
    while (!byRequest.isEmpty() && bytes > maxBytes) {
      bytes -= byRequest.pollLastEntry().getValue().question().largeBytes();
    }
  }
}
