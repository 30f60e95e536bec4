package depot.solver;

import depot.search.Layout;
import depot.search.Sampler;
import java.util.concurrent.CompletableFuture;

final class Supply {
  private final WorkingSet coarse;
  private final CompletableFuture<WorkingSet> fine;

  Supply(Sampler sampler, Layout start, int k, double threadSeconds, Crew crew) {
    double radius = start.sites().space().toChord(start.radius());
    int budget =
        (int)
            Math.clamp(
                Math.min(
                    Tune.of("net", 2000) * k + 200_000, Tune.of("rate", 150_000) * threadSeconds),
                64 * k,
                4 << 20);
    coarse = of(sampler.sample(0, Math.clamp(64L * k, 16_384, 1 << 20)), radius, crew);
    fine =
        crew.inBackground(() -> {
          var sample = sampler.sample(0, budget);
          return sample.points().size() > coarse.size() ? of(sample, radius, crew) : coarse;
        });
  }

  private static WorkingSet of(Sampler.Sample sample, double radius, Crew crew) {
    var known = new WorkingSet(sample, radius, crew);
    return known;
  }

  WorkingSet first() {
    return coarse;
  }

  boolean awaits(WorkingSet known) {
    return !fine.isDone() || hasFiner(known);
  }

  boolean hasFiner(WorkingSet known) {
    return fine.isDone() && fine.join().size() > known.size();
  }

  WorkingSet finest() {
    return fine.join();
  }
}
