package depot.solver.partial;

import depot.search.IntList;
import depot.search.cells.AllowedPlaces;
import depot.search.cells.CellBalls;
import depot.spatial.Vectors;
import java.util.SplittableRandom;

/// Moves one site at a time by Metropolis steps, against the few cells on its rim that depend on
/// it. For one thread.
final class SiteWalk {
  private static final int PROPOSALS = 10;

  /// A cell that can change the loss by less than this share of the temperature is ignored.
  private static final double NEGLIGIBLE = 0.01;

  /// A site ends within this many steps of where it began.
  private static final double RANGE_STEPS = 2;

  /// @param worth what would be lost without the site
  /// @param acceptance the share of the proposals that were taken
  @SuppressWarnings("ArrayRecordComponent")
  record Result(double[] site, double worth, double acceptance) {}

  private final SoftCoverage coverage;
  private final CellBalls cells;
  private final AllowedPlaces places;
  private final SplittableRandom random;
  private final IntList near = new IntList();
  private double[] chords = new double[0];
  private int[] rim = new int[0];
  private double[] rimLosses = new double[0];
  private int rimSize;
  private long work;

  SiteWalk(SoftCoverage coverage, AllowedPlaces places, SplittableRandom random) {
    this.coverage = coverage;
    this.cells = coverage.cells;
    this.places = places;
    this.random = random;
  }

  long work() {
    return work;
  }

  Result walk(double[] start, double wantedStep, double temperature) {
    double step =
        places.isAnywhere()
            ? wantedStep
            : Math.max(
                wantedStep,
                Math.min(coverage.radius(), chord(start, places.nearestOther(start, start))));
    double range = RANGE_STEPS * step;
    double worth = gather(start, range, temperature);
    double[] site = start;
    double loss = rimLoss(site);
    int accepted = 0;
    for (int proposal = 0; proposal < PROPOSALS; proposal++) {
      double[] moved = places.displaced(site, step, random);
      if (chord(start, moved) <= range) {
        double after = rimLoss(moved);
        if (after <= loss || after - loss < temperature * random.nextExponential()) {
          site = moved;
          loss = after;
          accepted++;
        }
      }
    }
    for (int i = 0; i < near.size() && accepted > 0; i++) {
      coverage.move(near.get(i), chords[i], cells.chord(near.get(i), site));
    }
    work += 1_500 + 45L * near.size() + 4L * PROPOSALS * rimSize;
    return new Result(site, worth, (double) accepted / PROPOSALS);
  }

  private double gather(double[] site, double range, double temperature) {
    coverage.near(site, range, near);
    if (near.size() > chords.length) {
      chords = new double[2 * near.size()];
      rim = new int[chords.length];
      rimLosses = new double[chords.length];
    }
    rimSize = 0;
    double worth = 0;
    for (int i = 0; i < near.size(); i++) {
      int cell = near.get(i);
      double chord = cells.chord(cell, site);
      double loss = coverage.lossWithout(cell, chord);
      chords[i] = chord;
      worth += loss - coverage.loss(cell);
      if (loss > NEGLIGIBLE * temperature
          && (Math.abs(chord - coverage.radius()) - range) * coverage.slope(cell) < 0.5) {
        rim[rimSize] = cell;
        rimLosses[rimSize++] = loss;
      }
    }
    return Math.max(0, worth);
  }

  private double rimLoss(double[] site) {
    double loss = 0;
    for (int i = 0; i < rimSize; i++) {
      loss += rimLosses[i] * coverage.miss(rim[i], cells.chord(rim[i], site));
    }
    return loss;
  }

  private static double chord(double[] a, double[] b) {
    return Math.sqrt(Vectors.squaredChord(a, 0, b, 0, 3));
  }
}
