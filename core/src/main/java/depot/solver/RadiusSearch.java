package depot.solver;

import depot.search.Auditor;
import depot.search.Effort;
import depot.search.Layout;
import depot.search.Problem;
import depot.search.Sampler;
import java.util.function.Consumer;

/// The anytime search for sites with a smaller radius.
public final class RadiusSearch {
  private RadiusSearch() {}

  /// Searches until the deadline, and reports each audited layout that beats all before it.
  ///
  /// @param warm whether `start` is an earlier plan's layout, whose sites should not move without
  ///   need
  public static void improve(
      Problem problem,
      Layout start,
      boolean warm,
      Sampler sampler,
      Auditor auditor,
      Effort effort,
      Consumer<Layout> better) {}
}
