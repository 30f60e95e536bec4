package depot.bound;

import depot.geometry.Points;
import depot.geometry.Vectors;
import depot.search.Deadline;
import depot.search.Problem;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;

/// In three and four dimensions: each stage takes its rows from a finer [Lattice], and the balls come
/// from the [BoxOracle].
///
/// A check costs a high power of how nearly full the balls are. So the programme works with inflated
/// balls, which leaves room in the real ones; the finer the lattice, the less is needed.
final class VolumeTactics implements Tactics {
  /// The first lattice's spacing, as a part of the radius.
  private static final double COARSEST = T.p("lat", 0.75);

  private static final double FIRST_ROOM = 0.2;
  private static final double LEAST_ROOM = 1e-4;

  /// A stage should have time for this many rounds and this many checks of every ball.
  private static final double ROUNDS = T.p("vrounds", 30);

  private static final double PROOF_SHARE = T.p("ps", 0.2);
  private static final double BEARABLE_RISK = T.p("br", 0.06);
  private static final int MOST_ROWS = 1_000;
  private static final int MOST_ROWS_IN_ALL = 700_000;
  private static final int FEWEST_REGIONS = 64;
  private static final int RUN = 8;
  private static final int CANDIDATES_FOR_A_ROW = 40;

  private final Problem problem;
  private final Programme programme;
  private final Supply supply;
  private final Workers workers;
  private final BoxOracle oracle;
  private double spacing = COARSEST;
  private double room = FIRST_ROOM;
  private double secondsForAProof;
  private double roundSeconds;
  private double proofSeconds;
  private List<Box> regions = List.of();

  VolumeTactics(Problem problem, Programme programme, Supply supply, Workers workers) {
    this.problem = problem;
    this.programme = programme;
    this.supply = supply;
    this.workers = workers;
    this.oracle = new BoxOracle(problem.space(), workers);
  }

  /// The rows are about to be replaced, so only the radius is inherited.
  @Override
  public double resume(double radius) {
    return 0;
  }

  @Override
  public void beginStage(double seconds, double radius) {
    secondsForAProof = PROOF_SHARE * seconds;
    if (!regions.isEmpty()) {
      double growth = Math.pow(seconds / (ROUNDS * roundSeconds), T.p("gx", 0.85));
      if (growth < 1.3) {
        return;
      }
      double most = Math.min(MOST_ROWS_IN_ALL, (double) MOST_ROWS * problem.k());
      double root = 1.0 / problem.space().axes();
      spacing /= Math.pow(Math.clamp(most / programme.rows().size(), 1, Math.min(growth, 8)), root);
    }
    Points rows = Lattice.thin(supply.candidates(), spacing * radius, workers);
    programme.restartEvenly(rows, radius);
    supply.request((double) CANDIDATES_FOR_A_ROW * rows.size(), radius);
    if (T.LOG) System.out.printf("stage %.2f spacing %.3f room %.4f n=%d round %.3f proof %.2f%n", seconds, spacing, room, rows.size(), roundSeconds, proofSeconds);
    regions = shuffledInRuns(Regions.of(programme.rows().tiling(), radius, workers));
    roundSeconds = 0;
    proofSeconds = 0;
  }

  @Override
  public double inflation() {
    return 1 + room;
  }

  @Override
  public double pace() {
    return T.p("veta", 0.15);
  }

  @Override
  public Inspection grow(double radius, double pace) {
    Deadline round = workers.deadline().fromNow(0);
    Inspection found = inspect(radius, 0);
    T.lap(5);
    Vectors proposed = new Diver(problem.space(), workers).heavyBalls(programme.rows(), radius);
    T.lap(2);
    var balls = new VectorList();
    balls.add(found.balls().values());
    balls.add(proposed.values());
    programme.advance(VectorList.join(problem.space(), List.of(balls)), radius, pace);
    roundSeconds = blend(roundSeconds, round.secondsElapsed());
    double strain = Math.max(proofSeconds / secondsForAProof, found.risk() / (BEARABLE_RISK * problem.k()));
    room = Math.clamp(room * Math.clamp(Math.pow(strain, 0.15), 0.85, 1.1), LEAST_ROOM, FIRST_ROOM);
    // If there is time to go round the regions several times, settling repairs most of the risk.
    double unrepaired = Math.clamp(proofSeconds / secondsForAProof, 0.4, 1);
    return new Inspection(found.balls(), unrepaired * found.risk(), proofSeconds);
  }

  /// Goes round the regions, with a part of each round's time.
  @Override
  public Inspection inspect(double radius, double progress) {
    double share = proofSeconds == 0 ? 0.03 : (progress > 0 ? T.p("bshare2", 1) : T.p("bshare", 0.4)) * roundSeconds / proofSeconds;
    int count = (int) Math.clamp(share * regions.size(), Math.min(FEWEST_REGIONS, regions.size()), regions.size());
    Collections.rotate(regions, count);
    Inspection found =
        oracle.inspect(programme.rows(), radius / inflation(), finest(radius), regions.subList(0, count), (double) count / regions.size());
    proofSeconds = blend(proofSeconds, found.proofSeconds());
    return new Inspection(found.balls(), found.risk(), proofSeconds);
  }

  @Override
  public Shaved shave(double radius) {
    return oracle.shave(programme.rows(), radius / inflation(), finest(radius));
  }

  /// Neighbouring regions share overloads. If they were sampled apart, each would count them.
  private List<Box> shuffledInRuns(List<Box> all) {
    var runs = new ArrayList<>(all.stream().gather(Gatherers.windowFixed(RUN)).toList());
    Collections.shuffle(runs, workers.random());
    return runs.stream().flatMap(List::stream).collect(Collectors.toCollection(ArrayList::new));
  }

  private double finest(double radius) {
    return T.p("hm", 0.1) * room * radius;
  }

  private static double blend(double earlier, double latest) {
    return earlier == 0 ? latest : (earlier + latest) / 2;
  }
}
