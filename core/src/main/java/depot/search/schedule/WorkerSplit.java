package depot.search.schedule;

import depot.search.Worker;
import depot.search.Workers;
import java.util.List;

/// A plan's workers, divided between its two searches.
record WorkerSplit(Workers sites, Workers bound) {
  /// More patches anneal no better, since more of their sites are held still at a cut.
  private static final int MAX_SITE_WORKERS = 24;

  private static final int WORKERS_PER_SITE_WORKER = 3;

  /// The sites get their share of those that are ready now, or all if the rest would be too few for
  /// the bound. The bound gets all others.
  static WorkerSplit of(Workers all, int boundThreads) {
    List<Worker> ready = all.ready();
    int share = ready.size() / WORKERS_PER_SITE_WORKER;
    int count = WorkerGroup.pays(ready.size() - share, boundThreads) ? share : ready.size();
    List<Worker> chosen = ready.subList(0, Math.min(count, MAX_SITE_WORKERS));
    return new WorkerSplit(
        () -> all.ready().stream().filter(chosen::contains).toList(),
        () -> all.ready().stream().filter(worker -> !chosen.contains(worker)).toList());
  }
}
