package depot.bound;

import depot.bound.SweepOracle.Shaved;
import depot.geometry.Points;
import depot.geometry.Vectors;
import depot.search.Deadline;
import depot.search.Problem;

final class SurfaceSearch {
  private static final double GROWING = T.p("gf", 0.64);
  private static final double PROVING = T.p("pf", 0.7);
  private static final double PACE = T.p("eta", 0.7);
  private static final double ROUNDS = T.p("rounds", 27);

  private final Problem problem;
  private final Programme programme;
  private final Supply supply;
  private final Steering steering;
  private final Ledger ledger;
  private final Workers workers;
  private final SweepOracle oracle;
  private double capacity;
  private double excess, caution = T.p("caut", .33);

  SurfaceSearch(
      Problem problem,
      Programme programme,
      Supply supply,
      Steering steering,
      Ledger ledger,
      Workers workers) {
    this.problem = problem;
    this.programme = programme;
    this.supply = supply;
    this.steering = steering;
    this.ledger = ledger;
    this.workers = workers;
    this.oracle = new SweepOracle(problem.space(), workers);
    this.capacity = Math.max(programme.rows().size(), fewestRows());
  }

  double fewestRows() {
    return T.p("few", 20) * problem.k() + 200;
  }

  void stage(double seconds) {
    Deadline whole = workers.deadline().fromNow(seconds);
    grow(
        workers.deadline().fromNow(GROWING * seconds),
        seconds / (ROUNDS * Math.pow(seconds / 7, .15)));
    if (!settle(workers.deadline().fromNow(whole.secondsLeft()))) {
      caution = Math.min(4, caution * 1.3);
    }
    steering.refine();
  }

  private void grow(Deadline span, double secondsForARound) {
    for (int round = 0; ; round++) {
      double began = span.secondsElapsed();
      growOnce();
      double took = span.secondsElapsed() - began;
      double wanted =
          programme.rows().size()
              * Math.clamp(Math.pow(secondsForARound / took, T.p("cg", .3)), .93, 1.2);
      capacity =
          Math.clamp(
              wanted,
              fewestRows(),
              Math.max(fewestRows(), Math.min(400_000, 400.0 * problem.k() + 2000)));
      supply.request(T.p("netx", 16) * capacity, steering.radius());
      double ratio =
          programme.rows().total()
              / (problem.k() * (1 + 1e-6) + Math.min(.06 * problem.k(), caution * excess));
      if (((span.passed() || round > 100)
          && (ratio > 1
              || span.secondsElapsed() > 1.15 * (span.endNanos() - span.startNanos()) / 1e9))) {
        return;
      }
      if (SweepOracle.X < .2 * problem.k() || round > 8) steering.steer(ratio);
    }
  }

  private boolean settle(Deadline span) {
    double radius = steering.radius();
    for (int round = 0; programme.rows().total() > problem.k(); round++) {
      double z = Math.max(span.fraction(), round / 40.0);
      T.lap(-1);
      Vectors balls;
      if (z < PROVING) {
        balls =
            oracle.overloaded(
                programme.rows(),
                radius,
                T.p("share2", .4),
                1 + T.p("tol", .007) * Math.pow(1 - z / PROVING, T.p("tp", 2)));
      } else {
        Shaved shaved = oracle.shave(programme.rows(), radius);
        ledger.offer(programme.drops(), shaved.rows(), radius);
        eff = radius * Math.pow(shaved.rows().total() / problem.k(), .6);
        info += " %.0f(%.1f/%.1f)".formatted(eff, shaved.rows().total(), programme.rows().total());
        if (shaved.rows().total() > problem.k()) return true;
        if (z >= 1 && ++late > 2) {
          late = 0;
          return false;
        }
        balls = shaved.balls();
      }
      T.lap(2);
      programme.advance(
          Points.of(problem.space()),
          Integer.MAX_VALUE,
          balls,
          radius,
          PACE * Math.pow(T.p("decay", .03), Math.min(1, z / T.p("zd", .7))),
          T.p("pat2", .8));
      log("settle");
    }
    info += " low";
    return false;
  }

  int late;
  double eff;
  static String info = "";
  static final boolean LOG = T.p("log", 0) > 0;

  void log(String what) {
    if (LOG)
      System.out.printf(
          "%.3f %s L=%.6g step=%.5f n=%d balls=%d W=%.1f Y=%.1f X=%.1f net=%d [%s]%n",
          workers.deadline().secondsElapsed(),
          what,
          steering.radius(),
          0.,
          programme.rows().size(),
          programme.balls().size(),
          programme.rows().total(),
          programme.balls().total(),
          SweepOracle.X,
          supply.candidates().drops().size(),
          T.laps());
  }

  private void growOnce() {
    T.lap(-1);
    double radius = steering.radius();
    int size = programme.rows().size();
    Vectors balls =
        oracle.overloaded(
            programme.rows(),
            radius,
            size < 20 * problem.k() ? T.p("share0", .7) : T.p("share", .3),
            1 + T.p("tol", .007));
    T.lap(2);
    int wanted =
        (int)
            Math.clamp(
                capacity - size + T.p("add", .16) * size,
                20,
                Math.max(20, T.p("maxadd", .7) * size));
    Points drops =
        supply
            .candidates()
            .leastCovered(
                wanted,
                T.p("thr", 1.05),
                programme.balls(),
                problem.space().toChord(radius),
                workers);
    T.lap(0);
    programme.advance(drops, (int) capacity, balls, radius, PACE, T.p("pat", .7));
    excess =
        excess == 0 || excess > 2 * SweepOracle.X
            ? SweepOracle.X
            : Math.sqrt(excess * SweepOracle.X);
    log("grow");
  }
}
