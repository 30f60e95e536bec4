package depot.solver.greedy;

import depot.geometry.Points;
import depot.geometry.Space;
import depot.plan.Siting;
import depot.search.CandidateIndex;
import depot.spatial.KdTree;
import depot.spatial.Slack;
import depot.spatial.Vectors;
import java.util.Arrays;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/// Lloyd's iteration for k-center: moves each site towards the middle of the points nearest to it.
/// A site moves only if its own radius shrinks, so the radius over the points never grows.
///
/// The middle is Bădoiu and Clarkson's: step i goes 1/(i+1) of the way to the farthest point.
public final class Recentring {
  private static final int PASSES = 2;
  private static final int STEPS = 16;

  /// A round leaves about half as many sites idle as the one before.
  private static final int MAX_IDLE_ROUNDS = 32;

  /// With more points for each site, one is too rarely idle to be worth a pass over them all.
  private static final long MAX_POINTS_PER_SITE_FOR_IDLE = 16;

  private final Points points;
  private final Space space;
  private final Vectors vectors;
  private final Siting siting;
  private final BooleanSupplier cancelled;

  public Recentring(Points points, Siting siting) {
    this(points, siting, () -> false);
  }

  /// @param cancelled soon after it holds, every method throws a [CancellationException]
  public Recentring(Points points, Siting siting, BooleanSupplier cancelled) {
    this.cancelled = cancelled;
    this.points = points;
    this.space = points.space();
    this.vectors = Vectors.of(points);
    this.siting = siting;
  }

  public Points improve(Points sites) {
    return improve(Points.of(space), sites);
  }

  /// Moves only the sites, which share the points with some fixed depots.
  public Points improve(Points fixed, Points sites) {
    Points all = fixed.concat(sites);
    for (int pass = 0; pass < PASSES; pass++) {
      all = pass(all, fixed.size());
    }
    return all.select(IntStream.range(fixed.size(), all.size()).toArray());
  }

  /// Recentring can leave a site with no point nearest to it. This moves such sites to the points
  /// that are worst served, which may leave a few others idle for the next round.
  public Points withIdleSitesMoved(Points fixed, Points sites) {
    if (siting instanceof Siting.Among
        || points.size() > MAX_POINTS_PER_SITE_FOR_IDLE * sites.size()) {
      return sites;
    }
    Points current = sites;
    for (int round = 0; round < MAX_IDLE_ROUNDS; round++) {
      int[][] members = members(fixed.concat(current));
      Points serving =
          current.select(
              IntStream.range(0, current.size())
                  .filter(site -> members[fixed.size() + site].length > 0)
                  .toArray());
      int idle = current.size() - serving.size();
      if (idle == 0) {
        break;
      }
      current =
          serving.concat(FarthestFirst.traverse(points, fixed.concat(serving), idle, 0, cancelled));
    }
    return current;
  }

  /// An upper bound on the distance from any of the points to its nearest site.
  public double radius(Points sites) {
    double square = Arrays.stream(squares(sites)).max().orElse(0);
    return space.toDistance(Math.sqrt(square) + 2 * space.embeddingError());
  }

  /// The points that some sites serve worst, in their order: `count` of them, and any that tie.
  public Points worstServed(Points sites, int count) {
    double[] squares = squares(sites);
    double[] sorted = squares.clone();
    Arrays.sort(sorted);
    double least = sorted[Math.max(0, sorted.length - count)];
    return points.select(
        IntStream.range(0, squares.length).filter(point -> squares[point] >= least).toArray());
  }

  private double[] squares(Points sites) {
    int[] nearest = nearest(sites);
    Vectors centres = Vectors.of(sites);
    var squares = new double[nearest.length];
    for (int point = 0; point < squares.length; point++) {
      squares[point] =
          vectors.squaredChord(point, centres.values(), centres.offset(nearest[point]));
    }
    return squares;
  }

  private Points pass(Points sites, int fixed) {
    int[][] members = members(sites);
    double[] moved = sites.coordinates().clone();
    IntStream.range(fixed, sites.size())
        .parallel()
        .filter(site -> members[site].length > 1)
        .forEach(site ->
            System.arraycopy(
                recentre(sites.at(site), members[site]),
                0,
                moved,
                sites.offset(site),
                space.axes()));
    return new Points(space, moved);
  }

  private int[] nearest(Points sites) {
    var tree = new KdTree(Vectors.of(sites));
    return IntStream.range(0, points.size())
        .parallel()
        .map(point -> {
          if (point % FarthestFirst.POINTS_PER_CANCELLATION_CHECK == 0) {
            FarthestFirst.stopIf(cancelled);
          }
          return tree.nearest(vectors.values(), vectors.offset(point));
        })
        .toArray();
  }

  private int[][] members(Points sites) {
    int[] nearest = nearest(sites);
    var sizes = new int[sites.size()];
    for (int site : nearest) {
      sizes[site]++;
    }
    var members = new int[sites.size()][];
    Arrays.setAll(members, site -> new int[sizes[site]]);
    for (int point = 0; point < nearest.length; point++) {
      members[nearest[point]][--sizes[nearest[point]]] = point;
    }
    return members;
  }

  private double[] recentre(double[] site, int[] members) {
    FarthestFirst.stopIf(cancelled);
    double[] middle = embed(site);
    double before = squaredRadius(middle, members);
    for (int step = 1; step <= STEPS; step++) {
      int farthest = vectors.offset(extreme(middle, members, 1));
      for (int component = 0; component < middle.length; component++) {
        middle[component] +=
            (vectors.values()[farthest + component] - middle[component]) / (step + 1);
      }
    }
    double[] proposal =
        switch (siting) {
          case Siting.Anywhere _ -> new Vectors(middle.length, middle).locate(space).coordinates();
          case Siting.AtDrops _ -> points.at(extreme(middle, members, -1));
          case Siting.Among among ->
              new CandidateIndex(among).nearestTo(new Vectors(middle.length, middle)).coordinates();
        };
    // Shorter chords are too inaccurate to say which position is better.
    boolean trusted = Math.sqrt(before) > Slack.minAccurateChord(space);
    return trusted && squaredRadius(embed(proposal), members) < before ? proposal : site;
  }

  private double squaredRadius(double[] centre, int[] members) {
    return vectors.squaredChord(extreme(centre, members, 1), centre, 0);
  }

  /// The farthest member for a sign of 1, the nearest for -1.
  private int extreme(double[] centre, int[] members, int sign) {
    int extreme = members[0];
    double greatest = Double.NEGATIVE_INFINITY;
    for (int member : members) {
      double value = sign * vectors.squaredChord(member, centre, 0);
      if (value > greatest) {
        greatest = value;
        extreme = member;
      }
    }
    return extreme;
  }

  private double[] embed(double[] point) {
    return Vectors.of(new Points(space, point)).values();
  }
}
