package depot.solver;

import depot.geometry.KdTree;
import depot.geometry.Space;
import depot.search.Deadline;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/// Polyak's heavy-ball method on the [Pulls] of the worst served drops: all sites move at once,
/// each by its own Newton step plus most of its last one.
///
/// The drops that pull are those in a *band* below the radius. Where they are too many, each sweep
/// draws a fresh sample. The noise of that shakes sites out of poor arrangements while the band is
/// wide, and dies away as it narrows.
final class HeavyBall {
  private static final int STEPS_IN_A_SWEEP = 16;
  private static final int DROPS_FOR_A_SITE = 150;

  /// The stiffness is an upper bound, so several of the steps that it allows are safe at once.
  private static final double GAIN = 4;

  private static final double MOMENTUM = 0.9;

  /// In bands: how far below the band drops are collected, and how far a site may go in one sweep.
  /// Without the leash, sites coast away from the drops that would have held them back.
  private static final double MARGIN = 0.2;

  private static final double LEASH = 0.5;

  /// The band lies below the radius that this share of the cells keep.
  private static final double MOST_CELLS = 0.7;

  private static final int BUCKETS_IN_A_RUN = 64;

  private final int movable;
  private final Crew crew;
  private final SplittableRandom random;
  private final Fringe[] fringes;
  private final Pulls[] pulls;

  /// Four components for each site.
  private final double[] positions;

  private final double[] velocities;
  private double[][] sites;
  private double radius;

  /// One in so many known drops is sampled.
  private int stride = 16;

  /// @param sites those that may move, then the fixed depots
  HeavyBall(double[][] sites, int movable, double radius, Crew crew, SplittableRandom random) {
    this.sites = sites;
    this.movable = movable;
    this.radius = radius;
    this.crew = crew;
    this.random = random;
    fringes =
        Stream.generate(() -> new Fringe(sites[0].length))
            .limit(crew.size())
            .toArray(Fringe[]::new);
    pulls = Stream.generate(() -> new Pulls(sites.length)).limit(crew.size()).toArray(Pulls[]::new);
    positions = new double[4 * sites.length];
    velocities = new double[4 * sites.length];
  }

  /// The sites that may move.
  double[][] sites() {
    return Arrays.copyOf(sites, movable);
  }

  /// A radius that most cells keep.
  double radius() {
    return radius;
  }

  /// @param band its width, as a share of the radius
  void sweep(WorkingSet known, double band, Deadline deadline) {
    collect(known, radius * (1 - band * (1 + MARGIN)));
    for (int site = 0; site < sites.length; site++) {
      System.arraycopy(sites[site], 0, positions, 4 * site, sites[site].length);
    }
    double free = radius * (1 - band);
    for (int step = 0; step < STEPS_IN_A_SWEEP && !deadline.passed(); step++) {
      crew.forEach(
          pulls.length, share -> pulls[share].measure(fringes[share], positions, free, radius));
      crew.forEach(movable, site -> advance(site, LEASH * band * radius));
    }
    conclude(known.space(), band);
  }

  private void conclude(Space space, double band) {
    var moved = new double[sites.length][];
    var reaches = new double[sites.length];
    for (int site = 0; site < sites.length; site++) {
      moved[site] =
          Arrows.grounded(
              space, Arrays.copyOfRange(positions, 4 * site, 4 * site + sites[site].length));
      for (Pulls share : pulls) {
        reaches[site] = Math.max(reaches[site], Math.sqrt(share.squaredReach(site)));
      }
    }
    Arrays.sort(reaches);
    sites = moved;
    // Where a few sites decide the radius, the rest must not drag the band away from them.
    radius =
        Math.max(
            reaches[(int) (MOST_CELLS * reaches.length)],
            Math.max(radius * (1 - band), reaches[reaches.length - 1] * (1 - 2 * band)));
  }

  private void collect(WorkingSet known, double beyond) {
    var tree = new KdTree(Arrows.pack(sites));
    long seed = random.nextLong();
    crew.forEach(
        fringes.length,
        share -> {
          var own = new SplittableRandom(seed + share);
          fringes[share].clear();
          for (int bucket = 0; bucket < known.bucketCount(); bucket++) {
            if (bucket / BUCKETS_IN_A_RUN % fringes.length == share) {
              fringes[share].collect(
                  known.bucket(bucket), own.nextInt(stride), stride, beyond, sites, tree);
            }
          }
        });
    double all = (double) stride * Arrays.stream(fringes).mapToInt(Fringe::size).sum();
    stride = 1 + (int) (all / (DROPS_FOR_A_SITE * sites.length));
  }

  private void advance(int site, double leash) {
    double stiffness = Double.MIN_NORMAL;
    for (Pulls share : pulls) {
      stiffness += share.stiffness(site);
    }
    double[] anchor = sites[site];
    double square = 0;
    for (int component = 0, at = 4 * site; component < anchor.length; component++, at++) {
      double force = 0;
      for (Pulls share : pulls) {
        force += share.force(site, component);
      }
      velocities[at] = MOMENTUM * velocities[at] + GAIN * force / stiffness;
      square += Math.pow(positions[at] + velocities[at] - anchor[component], 2);
    }
    double kept = square > leash * leash ? leash / Math.sqrt(square) : 1;
    for (int component = 0, at = 4 * site; component < anchor.length; component++, at++) {
      double to = anchor[component] + kept * (positions[at] + velocities[at] - anchor[component]);
      velocities[at] = to - positions[at];
      positions[at] = to;
    }
  }
}
