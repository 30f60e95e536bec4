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
      Consumer<Layout> better) {
    try (var crew = new Crew(effort.threads())) {
      var deadline = effort.deadline();
      var random = new java.util.SplittableRandom(effort.seed());
      var referee = new Referee(problem, start, auditor, deadline, better);
      int k = problem.k();
      var sample = sampler.sample(0, (int) Math.min(Tune.of("net", 1500) * k + 100000, 8e6));
      Tune.log("%.2f sample %d error %.4g", deadline.secondsElapsed(), sample.points().size(), sample.error());
      var known = new WorkingSet(sample.points(), start.radius(), crew);
      Tune.log("%.2f buckets %d", deadline.secondsElapsed(), known.bucketCount());
      double[][] sites = referee.bestSites();
      double radius = referee.bestChord();
      double share = Tune.of("share", 0);
      if (share > 0) {
        var span = deadline.fromNow(deadline.secondsLeft() * share);
        var search = new PenaltySearch(known, sites, k, radius * 0.85, crew, random);
        double b0 = Tune.of("b0", 0.23), b1 = Tune.of("b1", 0.06), b2 = Tune.of("b2", 0.01), end = Tune.of("end", 0.85), logged = 0, steep = Tune.of("steep", 8);
        while (!span.passed()) {
          double f = span.fraction() / end;
          if (f < 1) {
            search.sweep(new Penalty(b0 * Math.pow(b1 / b0, f), 1 + (int) (steep * Math.pow(f, 1.6))), Math.max(0, 1 - f / 0.9));
          } else {
            search.sweep(new Penalty(b1 * Math.pow(b2 / b1, (f - 1) * end / (1 - end)), (int) steep), -1);
          }
          if (f > logged + 0.1) {
            logged = f;
            Tune.log("%.2f R %.5g worst %.5g drops %d sweeps %d applied %d paired %d cells %d relax %d trial %d", deadline.secondsElapsed(), search.radius, search.worst, search.drops, search.sweeps, search.applied, search.paired, search.tCells >> 20, search.tRelax >> 20, search.tTrial >> 20);
            if (f > 0.6) referee.audit(search.sites(), search.radius * 0.99, known, crew);
          }
        }
        sites = search.sites();
        search.cells(b2);
        radius = search.worst;
        referee.audit(sites, radius * 0.985, known, crew);
      }
      if (problem.siting() instanceof depot.search.Siting.AtDrops) {
        sites = java.util.Arrays.stream(sites).map(site -> known.nearest(site).vector()).toArray(double[][]::new);
        radius *= 1.03;
      }
      var search = new CoverSearch(known, sites, problem.siting(), crew, random);
      double step = Tune.of("step0", 0.01), least = Tune.of("step1", 0.002);
      while (!deadline.passed()) {
        double from = deadline.secondsElapsed();
        radius *= 1 - step;
        search.aim(radius);
        if (Tune.of("noaudit", 0) > 0) {
          if (search.run(deadline)) better.accept(new Layout(start.sites(), radius));
        } else
        while (search.run(deadline) && referee.audit(search.sites(), radius * Tune.of("beyond", 0.995), known, crew) > radius * (1 + step / 2)) {
          search.aim(radius);
        }
        if (deadline.secondsElapsed() - from > deadline.secondsLeft() / 30) step = Math.max(least, step / 2);
      }
    }
  }
}
