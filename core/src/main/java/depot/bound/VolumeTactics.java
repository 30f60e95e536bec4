package depot.bound;

import depot.geometry.Points;
import depot.geometry.Vectors;
import depot.search.Deadline;
import depot.search.Problem;
import depot.search.schedule.ParallelLoop;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;

/// In three and four dimensions: each stage takes its rows from a finer [Lattice], and the balls
/// come from the [BoxOracle].
///
/// A check costs a high power of how nearly full the balls are. So the programme works with
/// inflated balls, which leaves room in the real ones; how much *room* is steered by what a proof
/// would cost.
final class VolumeTactics implements Tactics {
  /// Limits on the lattice's spacing, as parts of the radius.
  private static final double COARSEST = 0.75;

  private static final double FINEST = 1e-3;

  /// Limits on the part by which balls are inflated.
  private static final double FIRST_ROOM = 0.2;

  private static final double LEAST_ROOM = 1e-4;

  /// The room shrinks until a proof takes this part of a stage, or would shave this part of k.
  private static final double PROOF_SHARE = 0.28;

  private static final double BEARABLE_RISK = 0.06;

  /// The part of its time in which a [PacedProof] can be done, at little cost in radius.
  private static final double HURRIED = 0.75;

  /// The part of k that a proof may shave beyond what the samples showed.
  private static final double UNSEEN_RISK = 0.006;

  /// A stage lasts as long as this many rounds would without their inspections.
  private static final double ROUNDS = 28;

  /// Limits on the rows: for each site, in all, and against those of the stage before.
  private static final int MOST_ROWS = 1_000;

  private static final int MOST_ROWS_IN_ALL = 600_000;
  private static final double SLOWEST_GROWTH = 1.3;
  private static final double FASTEST_GROWTH = 8;

  /// The drops to choose a row from: so many are asked for, and with fewer than the least, a stage
  /// waits for them for a part of its time.
  private static final int POOL_FOR_A_ROW = 40;

  private static final int LEAST_POOL_FOR_A_ROW = 2;
  private static final double WAITING = 0.2;

  /// Weights are made up by this factor at most, and only with so many rows for each site.
  private static final double MOST_MADE_UP = 1.2;

  private static final int THIN = 8;

  /// An inspection covers at least this many regions.
  private static final int FEWEST_REGIONS = 64;

  /// Sampled regions each count the overloads that they share with others.
  private static final double RISK_FOR_A_LOSS = 0.7;

  private final Problem problem;
  private final Programme programme;
  private final Supply supply;
  private final ParallelLoop loop;
  private final BoxOracle oracle;
  private double room = FIRST_ROOM;

  /// Falls by stages, as the steering's steps do: a ball with no room loses rows at every step
  /// down.
  private double leastRoom = 0.04;

  private int laidOut;

  private double secondsForAProof;
  private double lastLoss;
  private double roundSeconds;
  private double proofSeconds;
  private List<Box> regions = List.of();

  VolumeTactics(Problem problem, Programme programme, Supply supply, ParallelLoop loop) {
    this.problem = problem;
    this.programme = programme;
    this.supply = supply;
    this.loop = loop;
    this.oracle = new BoxOracle(problem.space(), loop);
  }

  /// The rows are about to be replaced, so only the radius is inherited.
  @Override
  public double resume(double radius) {
    return 0;
  }

  @Override
  public void beginStage(double seconds, double radius) {
    leastRoom = Math.max(LEAST_ROOM, 0.8 * leastRoom);
    secondsForAProof = PROOF_SHARE * seconds;
    if (regions.isEmpty()) {
      layOut(new Lattice(supply.pool(), loop).thin(COARSEST * radius), radius);
      return;
    }
    double most = Math.min(MOST_ROWS_IN_ALL, (double) MOST_ROWS * problem.k());
    double affordable = StrictMath.pow(seconds / (ROUNDS * roundSeconds), 0.85);
    double growth = Math.min(Math.min(affordable, FASTEST_GROWTH), most / laidOut);
    // With time to spare, the rows that were let go at one radius come back for another.
    if (growth > SLOWEST_GROWTH || affordable > FASTEST_GROWTH) {
      double wanted = Math.max(1, growth) * laidOut;
      var lattice =
          new Lattice(supply.pool(LEAST_POOL_FOR_A_ROW * wanted, WAITING * seconds), loop);
      layOut(lattice.thin(lattice.spacingFor(wanted, FINEST * radius, COARSEST * radius)), radius);
    }
  }

  private void layOut(Points rows, double radius) {
    programme.restartEvenly(rows, radius);
    supply.request((double) POOL_FOR_A_ROW * rows.size(), radius);
    regions = oracle.regions(programme.rows(), radius);
    laidOut = rows.size();
    roundSeconds = 0;
    proofSeconds = 0;
  }

  @Override
  public double inflation() {
    return 1 + room;
  }

  @Override
  public double pace() {
    return 0.15;
  }

  @Override
  public double proofsAfterGrowing() {
    return 1.8;
  }

  @Override
  public Inspection grow(double radius, double pace) {
    Inspection found = inspect(radius, 0);
    Deadline round = loop.deadline().fromNow(0);
    Vectors proposed = new Diver(problem.space(), loop).heavyBalls(programme.rows(), radius);
    programme.advance(VectorList.concat(found.balls(), proposed), radius, pace);
    // The first rounds of a process run on cold code.
    roundSeconds = Math.min(blend(roundSeconds, round.secondsElapsed()), round.secondsElapsed());
    double strain =
        Math.max(proofSeconds / secondsForAProof, found.risk() / (BEARABLE_RISK * problem.k()));
    room =
        Math.clamp(room * Math.clamp(StrictMath.pow(strain, 0.2), 0.8, 1.1), leastRoom, FIRST_ROOM);
    return new Inspection(found.balls(), risk(found.risk()), HURRIED * proofSeconds);
  }

  /// With time to go round the regions several times, settling repairs most of what a shave would
  /// take. With time for one proof alone, it must allow for a sample that missed the worst.
  private double risk(double loss) {
    double haste = Math.min(1, proofSeconds / secondsForAProof);
    return (0.4 + 0.8 * haste) * loss + haste * UNSEEN_RISK * problem.k();
  }

  /// Goes round the regions, with a part of each round's time.
  @Override
  public Inspection inspect(double radius, double progress) {
    double share =
        proofSeconds == 0 ? 0.03 : (progress > 0 ? 2 : 0.7) * roundSeconds / proofSeconds;
    int count =
        (int)
            Math.clamp(
                share * regions.size(), Math.min(FEWEST_REGIONS, regions.size()), regions.size());
    Collections.rotate(regions, count);
    Inspection found =
        oracle.shave(
            programme.rows().rounded(),
            radius / inflation(),
            PacedProof.finest(radius, room),
            regions.subList(0, count));
    double scale = (double) regions.size() / count;
    lastLoss = RISK_FOR_A_LOSS * scale * found.risk();
    proofSeconds = blend(proofSeconds, scale * found.proofSeconds());
    return new Inspection(found.balls(), lastLoss, HURRIED * proofSeconds);
  }

  /// Where weights are spread thin, a ball's load follows its volume. So all may grow a little, if
  /// the balls that are proved shrink to match.
  @Override
  public void makeUpWeight() {
    Weighted rows = programme.rows();
    double factor = ((1 + UNSEEN_RISK) * problem.k() + lastLoss) / rows.total();
    if (factor > 1 && factor < MOST_MADE_UP && rows.size() > THIN * problem.k()) {
      Arrays.setAll(rows.weights(), row -> factor * rows.weights()[row]);
      room = inflation() * StrictMath.cbrt(factor) - 1;
    }
  }

  @Override
  public Shaved shave(double radius) {
    var proved = new PacedProof(oracle, problem.k()).shave(programme.rows(), radius, room);
    room = proved.room();
    return proved.shaved();
  }

  private static double blend(double earlier, double latest) {
    return earlier == 0 ? latest : (earlier + latest) / 2;
  }
}
