package depot.roadsearch;

import static depot.geometry.RoadGraph.UNREACHABLE;

import depot.roadsearch.RoadGoal.FewestSites;
import depot.roadsearch.RoadGoal.LeastRadius;
import depot.roadsearch.RoadSolution.Packing;
import depot.spatial.Rounding;
import java.util.function.Consumer;

/// The best sites and the best packing that have been offered. One thread offers; any may read.
final class BestSolution {
  private final RoadGoal goal;
  private final Consumer<RoadSolution> listener;
  private volatile RoadSolution best = RoadSolution.NONE;
  private volatile boolean guaranteed;
  private volatile boolean goodEnough;

  BestSolution(RoadGoal goal, Consumer<RoadSolution> listener) {
    this.goal = goal;
    this.listener = listener;
  }

  RoadSolution get() {
    return best;
  }

  boolean keepsGuarantee() {
    return guaranteed;
  }

  boolean isGoodEnough() {
    return goodEnough;
  }

  /// About how many sites the answer has.
  int expectedSites() {
    return goal instanceof LeastRadius wanted ? wanted.k() : Math.max(1, best.sites().length);
  }

  /// The nearest radius at which a cover or a packing would be news.
  double openRadius(double radius) {
    return goal instanceof FewestSites wanted
        ? wanted.radius()
        : Math.max(best.packing().bound(), Math.min(radius, best.radius() - 1));
  }

  /// Says whether the sites are the best so far.
  boolean offer(RoadAudit audit) {
    int count = audit.sites().length;
    boolean better =
        switch (goal) {
          case LeastRadius wanted ->
              count <= wanted.k()
                  && (audit.radius() < best.radius()
                      || (audit.radius() == best.radius() && count > best.sites().length));
          case FewestSites wanted ->
              audit.radius() <= wanted.radius()
                  && (best.radius() > wanted.radius() || count < best.sites().length);
        };
    if (better) {
      set(new RoadSolution(audit.sites(), audit.radius(), best.packing()));
    }
    return better;
  }

  void offer(Packing packing) {
    boolean better =
        switch (goal) {
          case LeastRadius wanted ->
              packing.sites() > wanted.k() && packing.bound() > best.packing().bound();
          case FewestSites wanted ->
              packing.bound() > wanted.radius() && packing.sites() > best.packing().sites();
        };
    if (better) {
      set(new RoadSolution(best.sites(), best.radius(), packing));
    }
  }

  private void set(RoadSolution solution) {
    best = solution;
    if (solution.radius() == UNREACHABLE) {
      return;
    }
    switch (goal) {
      case LeastRadius wanted -> {
        // As the plan will state it, from seconds.
        double factor =
            Rounding.factorUp(solution.radius() / 1000.0, solution.packing().bound() / 1000.0);
        guaranteed = factor <= wanted.guaranteedFactor();
        goodEnough =
            guaranteed
                && (factor <= wanted.wantedFactor()
                    || solution.radius() == solution.packing().bound());
      }
      case FewestSites wanted -> {
        guaranteed = true;
        goodEnough = solution.sites().length <= wanted.wantedFactor() * solution.packing().sites();
      }
    }
    listener.accept(solution);
  }
}
