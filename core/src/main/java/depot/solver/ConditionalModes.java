package depot.solver;

import depot.geometry.Vectors;
import depot.search.Deadline;
import depot.search.schedule.ParallelLoop;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;

/// Besag's iterated conditional modes, for sites that must stand at drops: each site in turn goes
/// to the drop nearby from which the far ones are best served, given where the others stand.
///
/// To round every site to its nearest drop would add the longest such step to the radius. Here
/// neighbours make up for each other's steps. A far drop costs the eighth power of its excess (see
/// [Pulls]), and noise on the costs lets a site out of a place that is only just the best. Threads
/// move sites without locks.
final class ConditionalModes implements Annealer {
  private static final int PLACES_FOR_A_SITE = 16;
  private static final int PASSES_IN_A_SWEEP = 6;
  private static final int DROPS_FOR_A_SITE = 600;
  private static final double WIDEST = 0.12;
  private static final double NARROWEST = 0.04;

  /// As parts of the radius: how far a site may go in one sweep, and how far below the band drops
  /// are collected.
  private static final double LEASH = 0.25;

  private static final double MARGIN = 0.1;

  /// Costs are blurred by this many times the width that the band has yet to lose.
  private static final double NOISE = 10;

  private final int movable;
  private final ParallelLoop loop;
  private final SplittableRandom random;
  private final Outskirts outskirts;
  private final double[][] sites;
  private double radius;

  /// @param sites those that may move, each at a known drop, then the fixed depots
  ConditionalModes(
      double[][] sites, int movable, double radius, ParallelLoop loop, SplittableRandom random) {
    this.sites = sites.clone();
    this.movable = movable;
    this.radius = radius;
    this.loop = loop;
    this.random = random;
    this.outskirts = new Outskirts(DROPS_FOR_A_SITE, 1, sites[0].length, loop, random);
  }

  @Override
  public double bandAt(double fraction) {
    return WIDEST * StrictMath.pow(NARROWEST / WIDEST, fraction);
  }

  @Override
  public double[][] sites() {
    return Arrays.copyOf(sites, movable);
  }

  @Override
  public double radius() {
    return radius;
  }

  @Override
  public void sweep(WorkingSet known, double band, Deadline deadline) {
    Fringe[] fringes = outskirts.collect(known, sites, radius * (1 - band - MARGIN));
    List<Ints[]> byRival = loop.map(fringes.length, share -> fringes[share].byRival(sites.length));
    List<double[][]> places =
        loop.map(movable, site -> known.around(sites[site], LEASH * radius, PLACES_FOR_A_SITE));
    var reaches = new double[movable];
    for (int pass = 0; pass < PASSES_IN_A_SWEEP && (pass == 0 || !deadline.passed()); pass++) {
      loop.countWork(200L * Arrays.stream(fringes).mapToInt(Fringe::size).sum());
      long seed = random.nextLong();
      loop.forEach(
          movable,
          site -> {
            var choice = new Choice(places.get(site), radius * (1 - band));
            for (int share = 0; share < fringes.length; share++) {
              choice.weigh(site, fringes[share], byRival.get(share)[site]);
            }
            int best = choice.best(NOISE * (band - NARROWEST), new SplittableRandom(seed + site));
            sites[site] = places.get(site)[best];
            reaches[site] = Math.sqrt(choice.squaredReaches[best]);
          });
    }
    radius = Outskirts.nextRadius(radius, band, reaches);
  }

  /// What the far drops would cost with one site at each of its places.
  private final class Choice {
    private final double[][] places;
    private final double freeSquare;
    private final double scale;
    private final double[] costs;
    private final double[] squaredReaches;

    Choice(double[][] places, double free) {
      this.places = places;
      freeSquare = free * free;
      scale = 1 / (radius * radius - freeSquare);
      costs = new double[places.length];
      squaredReaches = new double[places.length];
    }

    void weigh(int site, Fringe fringe, Ints drops) {
      for (int i = 0; i < drops.size(); i++) {
        double others = squareToOthers(site, fringe, drops.get(i));
        for (int place = 0; others > freeSquare && place < places.length; place++) {
          double own = square(fringe, drops.get(i), places[place]);
          double excess = Math.max(0, Math.min(own, others) - freeSquare) * scale;
          double fourth = excess * excess * excess * excess;
          costs[place] += fourth * fourth;
          squaredReaches[place] = Math.max(squaredReaches[place], own < others ? own : 0);
        }
      }
    }

    private double squareToOthers(int site, Fringe fringe, int drop) {
      double least = Double.POSITIVE_INFINITY;
      for (int rank = 0; rank < Fringe.RIVALS && least > freeSquare; rank++) {
        int rival = fringe.rival(drop, rank);
        if (rival >= 0 && rival != site) {
          least = Math.min(least, square(fringe, drop, sites[rival]));
        }
      }
      return least;
    }

    /// Ties go to the first place, which is where the site stood.
    int best(double noise, SplittableRandom random) {
      int best = 0;
      for (int place = 0; place < places.length; place++) {
        costs[place] *= 1 + noise * random.nextDouble();
        best = costs[place] < costs[best] ? place : best;
      }
      return best;
    }
  }

  private static double square(Fringe fringe, int drop, double[] site) {
    return Vectors.squaredChord(fringe.drops(), 4 * drop, site, 0, site.length);
  }
}
