package depot.solver;

import depot.geometry.Points;
import depot.search.Auditor;
import depot.search.Deadline;
import depot.search.Problem;
import depot.search.Siting;
import java.util.SplittableRandom;

/// Lowers the radius step by step, each step a [CoverSearch] on the known drops.
final class Descent {
  private static final double FIRST_STEP = Tune.of("step0", 0.04),
      PACE = Tune.of("pace", 40),
      GAPS = Tune.of("gaps", 8),
      YIELD = Tune.of("yield", 0.1),
      TOL = Tune.of("tol", 3e-4),
      BEYOND = Tune.of("beyond", 0.995),
      SWITCH = Tune.of("switch", 0.1),
      FLOOR = Tune.of("sfloor", 0.001);

  private final Problem problem;
  private final Referee referee;
  private final Supply supply;
  private final Crew crew;
  private final SplittableRandom random;
  private final Deadline deadline;
  private WorkingSet known;
  private CoverSearch search;
  private double[][] sites;
  private double radius;
  private double step = FIRST_STEP;
  private boolean settled;
  private double settledAt;
  private double settleSeconds;
  private int failures;

  Descent(
      Problem problem,
      double[][] sites,
      Referee referee,
      Supply supply,
      Crew crew,
      SplittableRandom random,
      Deadline deadline) {
    this.problem = problem;
    this.sites = sites;
    this.referee = referee;
    this.supply = supply;
    this.crew = crew;
    this.random = random;
    this.deadline = deadline;
    known = supply.first();
    search = new CoverSearch(known, sites, problem.siting(), crew, random);
    radius = known.radiusOf(sites, crew);
  }

  void run() {
    while (!deadline.passed()) {
      double reserve = reserve();
      if (supply.hasFiner(known)
          && (step < SWITCH * known.error() / radius || deadline.fraction() > 0.25)) {
        refine();
      } else if (!settled
          && (deadline.secondsLeft() <= reserve
              || deadline.secondsElapsed() - settledAt > GAPS * settleSeconds)) {
        settle();
      } else {
        lower(
            deadline.secondsLeft() > reserve
                ? deadline.secondsLeft() - reserve
                : deadline.secondsLeft() / 3);
      }
    }
  }

  private double reserve() {
    return Math.max(1.5 * settleSeconds, 6 * referee.auditSeconds());
  }

  private void refine() {
    known = supply.finest();
    search = new CoverSearch(known, sites, problem.siting(), crew, random);
    double coarse = radius;
    radius = known.radiusOf(sites, crew);
    step = Math.max(step, (1 - coarse / radius) / 2);
    Tune.log(
        "%.2f refine %d error %.4g r %.5g from %.5g",
        deadline.secondsElapsed(), known.size(), known.error(), radius, coarse);
  }

  private void lower(double seconds) {
    double from = deadline.secondsElapsed();
    double pace = (from + deadline.secondsLeft()) / PACE;
    double target = radius * (1 - step);
    search.aim(target);
    if (search.run(deadline.fromNow(Math.min(seconds, pace * (1 + failures))), false)) {
      sites = search.sites();
      radius =
          step > FLOOR && known.error() > 0
              ? target
              : Math.min(target, known.radiusOf(sites, crew));
      settled = false;
      failures = 0;
      double took = deadline.secondsElapsed() - from;
      step = Math.min(FIRST_STEP, step * (took < pace / 4 ? 1.5 : took > pace / 2 ? 0.7 : 1));
      Tune.log("%.2f solved %.5g step %.4f %s", from + took, radius, step, search.stats());
    } else {
      step = Math.max(1e-6, step / 2);
      failures++;
    }
  }

  private void settle() {
    double from = deadline.secondsElapsed();
    if (radius < referee.bestChord()) {
      boolean thorough = !supply.awaits(known);
      for (int round = 0; !deadline.passed(); round++) {
        Auditor.Findings findings = referee.audit(locate(), radius * BEYOND);
        known.add(findings.worst(), radius * Tune.of("found", 0.1), crew);
        double truth = findings.radius();
        if (truth <= radius * (1 + TOL) || !thorough) {
          break;
        }
        if (deadline.secondsLeft() < referee.auditSeconds()) {
          radius = truth;
          break;
        }
        double roundsLeft = deadline.secondsLeft() / (2 * referee.auditSeconds());
        radius +=
            (truth - radius) * Math.min(0.5, Math.max(YIELD * (1 + round / 4), 0.5 / roundsLeft));
        search.restore(sites);
        search.aim(radius);
        while (!search.run(
                deadline.fromNow(
                    Math.min(deadline.secondsLeft() / 4, Math.max(referee.auditSeconds(), 0.01))),
                true)
            && !deadline.passed()) {
          radius += Math.max(radius * TOL, (truth - radius) / 3);
          search.aim(radius);
        }
        sites = search.sites();
      }
      settleSeconds = deadline.secondsElapsed() - from;
    }
    settled = true;
    settledAt = deadline.secondsElapsed();
  }

  private Points locate() {
    return switch (problem.siting()) {
      case Siting.Anywhere _ -> Arrows.pack(sites).locate(problem.space());
      case Siting.Among among -> among.nearestTo(Arrows.pack(sites));
      case Siting.AtDrops _ -> {
        var drops = new Points.Builder(problem.space(), sites.length);
        crew.map(sites.length, site -> known.nearest(sites[site]))
            .forEach(place -> drops.add(place.bucket().drops(), place.index()));
        yield drops.build();
      }
    };
  }
}
