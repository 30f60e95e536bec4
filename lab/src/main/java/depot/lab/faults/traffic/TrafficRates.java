package depot.lab.faults.traffic;

/// The clients' request rates. The traffic is open-loop: no request waits for an earlier reply.
///
/// @param bulkDrops the size of the occasional batch that is too big for one log entry; 0 for none
/// @param maxUnsaved the batches that may be unanswered for one partition. While that many are, its
///   further batches are skipped, so that one stalled partition doesn't hold up the others
public record TrafficRates(
    double batchesPerSecond,
    double plansPerSecond,
    double readsPerSecond,
    int bulkDrops,
    int maxUnsaved) {

  /// As much as a small cluster on this many cores can take and still have time to recover.
  public static TrafficRates forCores(int cores) {
    double share = Math.min(1, cores / 8.0);
    return new TrafficRates(60 * share, 2 * share, 12 * share, 70_000, (int) (24 * share) + 2);
  }
}
