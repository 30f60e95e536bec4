package depot.verify;

import java.util.List;

/// What the verifier found.
///
/// @param drops how many drops of the covered partitions it saw
/// @param radius the distance of the farthest of them from its nearest site
/// @param faults each false statement of the plan, in a line; only the first few of a kind
public record VerificationResult(long drops, double radius, List<String> faults) {
  public VerificationResult {
    faults = List.copyOf(faults);
  }

  public boolean accepted() {
    return faults.isEmpty();
  }
}
