package depot.planner;

import depot.plan.Plan;
import java.util.List;

/// What a what-if starts from. A plan's certificate is trusted on any cut that descends from its
/// coverage.
///
/// @param plan the base plan, from which its sites' ids and moves follow
/// @param ladder unpublished plans for other values of k
public record Basis(Plan plan, List<Plan> ladder) {
  public Basis {
    ladder = List.copyOf(ladder);
  }
}
