package depot.roadsearch;

import depot.search.schedule.ParallelLoop;

/// What the steps of one [RoadSearch] share. They run one at a time, each on all the threads.
record RoadContext(
    RoadProblem problem, RoadGoal goal, BestSolution best, Buckets buckets, ParallelLoop loop) {
  RoadLoops loops() {
    return RoadLoops.forMap(problem.hierarchy());
  }

  RoadAudit audit(int[] sites, int beyond) {
    return RoadAudit.of(problem, sites, beyond, loop);
  }
}
