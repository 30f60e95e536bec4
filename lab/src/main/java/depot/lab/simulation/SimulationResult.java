package depot.lab.simulation;

import depot.lab.faults.history.Violation;
import java.util.List;
import java.util.Map;

/// What one seed's trial did and found.
///
/// @param trace a hash of when each process ran, and of all that the clients sent and received
/// @param seconds of simulated time
/// @param batches those acknowledged
/// @param plans those seen, each of which was recomputed
record SimulationResult(
    long seed,
    long trace,
    double seconds,
    Map<SimulatedFault, Integer> faults,
    int batches,
    int plans,
    int splits,
    List<Violation> violations) {
  int faultCount() {
    return faults.values().stream().mapToInt(count -> count).sum();
  }

  @Override
  public String toString() {
    return "seed %d: trace %016x, %.0f s, %d faults, %d batches, %d plans, %d splits, %d violations"
        .formatted(seed, trace, seconds, faultCount(), batches, plans, splits, violations.size());
  }
}
