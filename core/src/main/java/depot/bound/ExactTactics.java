package depot.bound;

import depot.geometry.Points;
import depot.search.Deadline;
import depot.search.Problem;
import depot.search.Sampler;
import depot.search.schedule.ParallelLoop;

/// In the plane, on the sphere and among candidate sites, where an exact [Oracle] is cheap: rows
/// come by pricing, as many as the time allows, and the weights are fitted to the balls that it
/// finds.
final class ExactTactics implements Tactics {
  /// More rows are worth more than more rounds, down to about this many rounds in a stage of one
  /// second. Longer stages do best with slightly more.
  private static final double ROUNDS = 23;

  /// Limits on the rows for each site. With fewer, the weights fit the known balls and no others;
  /// with more, a certificate gains little and is slow to verify.
  private static final int FEWEST_ROWS = 20;

  private static final int MOST_ROWS = 300;
  private static final int MOST_ROWS_IN_ALL = 400_000;

  /// The part of the rows that is replaced in each round.
  private static final double TURNOVER = 0.16;

  /// The most rows that a round adds for each that there is.
  private static final double FASTEST_GROWTH = 1.5;

  private static final int POOL_FOR_A_ROW = 16;

  /// A pool of over so many coarse nets gains too little to be worth a trip, which would hold up
  /// audits. It is taken only if it is at hand.
  private static final int FETCHED_NETS = 6;

  /// The part of the rows that is swept in a round, and the overload that is let pass.
  private static final double SHARE = 0.3;

  private static final double SETTLING_SHARE = 0.4;
  private static final double TOLERANCE = 0.007;

  /// The share and the limit at which a warm start looks for its balls.
  private static final double ALMOST_ALL = 4;

  private static final double ALMOST_FULL = 0.995;

  private final Problem problem;
  private final Programme programme;
  private final Supply supply;
  private final ParallelLoop loop;
  private final Oracle oracle;
  private double capacity;
  private double secondsForARound;

  ExactTactics(
      Problem problem, Programme programme, Supply supply, Oracle oracle, ParallelLoop loop) {
    this.problem = problem;
    this.programme = programme;
    this.supply = supply;
    this.loop = loop;
    this.oracle = oracle;
    this.capacity = allowed(programme.rows().size());
  }

  /// A certificate does not say which balls were full. One sweep finds them again.
  @Override
  public double resume(double radius) {
    Inspection full = oracle.inspect(programme.rows(), radius, ALMOST_ALL, ALMOST_FULL);
    programme.advance(full.balls(), radius, pace() / 64);
    // A stage that is not several times too long for these rows had better take all the time.
    return ROUNDS * full.proofSeconds() * 4;
  }

  @Override
  public void beginStage(double seconds, double radius) {
    secondsForARound = StrictMath.pow(seconds, 0.9) / ROUNDS;
  }

  @Override
  public double inflation() {
    return 1;
  }

  @Override
  public double pace() {
    return 0.7;
  }

  /// With under six rounds of settling, the shave takes more than the surplus.
  @Override
  public double proofsAfterGrowing() {
    return 7.5;
  }

  @Override
  public Inspection grow(double radius, double pace) {
    Deadline round = loop.deadline().fromNow(0);
    int rows = programme.rows().size();
    double share = rows < FEWEST_ROWS * problem.k() ? 2 * SHARE : SHARE;
    Inspection found = oracle.inspect(programme.rows(), radius, share, 1 + tolerance());
    double wanted = Math.clamp(capacity - rows + TURNOVER * rows, 20, 20 + FASTEST_GROWTH * rows);
    Points drops = supply.pool().leastCovered((int) wanted, programme, radius, loop);
    programme.advance(drops, (int) capacity, found.balls(), radius, pace);
    double haste = secondsForARound / Math.max(1e-9, round.secondsElapsed());
    capacity = allowed(programme.rows().size() * Math.clamp(StrictMath.pow(haste, 0.3), 0.93, 1.2));
    double cheap = Math.max(supply.cellsAtHand(), FETCHED_NETS * Sampler.coarseBudget(problem.k()));
    supply.request(Math.min(POOL_FOR_A_ROW * capacity, cheap), radius);
    return found;
  }

  @Override
  public Inspection inspect(double radius, double progress) {
    double limit = 1 + tolerance() * Neighbours.square(1 - progress);
    return oracle.inspect(programme.rows(), radius, SETTLING_SHARE, limit);
  }

  @Override
  public Shaved shave(double radius) {
    return oracle.shave(programme.rows(), radius);
  }

  /// At most about the weight of one row.
  private double tolerance() {
    return Math.min(TOLERANCE, 0.6 * problem.k() / Math.max(1, programme.rows().size()));
  }

  private double allowed(double rows) {
    double most = Math.min(MOST_ROWS_IN_ALL, MOST_ROWS * (problem.k() + 5.0));
    return Math.max(FEWEST_ROWS * (problem.k() + 5.0), Math.min(rows, most));
  }
}
