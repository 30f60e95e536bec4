package depot.lab.faults.history;

import depot.formats.PlanFiles;
import depot.lab.faults.history.PlanOrderCheck.Sighting;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/// Checks a history against the promises. It knows nothing of the cluster but what clients saw.
public final class HistoryChecker {
  /// @param batches those acknowledged
  /// @param plans those seen, each of which was recomputed
  /// @param whatIfs the plans with fixed depots, candidates, a radius, a score or a scope
  /// @param certificates the plans whose certificate was also fetched and checked
  /// @param splits the seals that plans have covered
  public record Verdict(
      int exchanges,
      int batches,
      int plans,
      int partialPlans,
      int whatIfs,
      int certificates,
      int splits,
      List<Violation> violations) {}

  private HistoryChecker() {}

  public static Verdict check(History history) {
    var violations = new ArrayList<Violation>();
    var saved = new SavedBatches(history, violations::add);
    var seen = new PlanOrderCheck(history, violations::add);
    List<List<Sighting>> plans = List.copyOf(seen.ofEachPlan());
    Map<Long, String> certificates = filesByPlan(history, PlanFiles.CERTIFICATE);
    Map<Long, String> discs = filesByPlan(history, PlanFiles.DISCS);
    List<PlanCheck> checks =
        plans.stream()
            .map(sightings ->
                new PlanCheck(
                    history, saved, sightings, seen.lastAbsentMicros(sightings.getFirst().plan())))
            .toList();
    int acknowledged = saved.count();
    saved.followSplits(
        plans.stream().flatMap(it -> it.getFirst().plan().entries().stream()).toList());
    checks.reversed().forEach(check -> check.fillGaps(certificates, discs));
    saved.checkRemovedCounts();
    checks.reversed().parallelStream()
        .map(check -> check.run(certificates, discs))
        .forEachOrdered(violations::addAll);
    history.exchanges().stream()
        .filter(exchange -> exchange.status() == 500)
        .map(error -> Promise.NEVER_WRONG.broken("%s hit a bug: %s", error, error.response()))
        .forEach(violations::add);
    return new Verdict(
        history.exchanges().size(),
        acknowledged,
        plans.size(),
        (int) plans.stream().filter(sightings -> !sightings.getFirst().plan().complete()).count(),
        (int) plans.stream().filter(sightings -> sightings.getFirst().plan().isWhatIf()).count(),
        (int)
            plans.stream()
                .filter(sightings -> sightings.getFirst().plan().hasProofIn(certificates, discs))
                .count(),
        saved.seals(),
        violations);
  }

  private static Map<Long, String> filesByPlan(History history, String name) {
    var byPlan = new HashMap<Long, String>();
    for (HttpExchangeRecord exchange : history.exchanges()) {
      if (exchange.succeeded() && exchange.target().endsWith("/" + name)) {
        byPlan.put(Long.parseLong(exchange.target().split("/", -1)[3]), exchange.response());
      }
    }
    return byPlan;
  }
}
