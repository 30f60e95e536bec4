package depot.solver;

import depot.geometry.Grid;
import depot.geometry.KdTree;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.geometry.Vectors;
import depot.search.schedule.ParallelLoop;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.concurrent.atomic.DoubleAccumulator;

/// The drops that a search knows of, in buckets: a net, and those that audits have found since.
final class WorkingSet {
  private static final int DROPS_IN_A_BUCKET = 32;
  private static final int LANDMARKS_FOR_A_SITE = 24;

  private final Bucket[] buckets;
  private final KdTree centres;
  private final int netSize;
  private final double dimension;
  private double greatestReach;

  /// One known drop.
  record Place(Bucket bucket, int index) {}

  private WorkingSet(Bucket[] buckets, KdTree centres, int netSize, double dimension) {
    this.buckets = buckets;
    this.centres = centres;
    this.netSize = netSize;
    this.dimension = dimension;
    greatestReach = Arrays.stream(buckets).mapToDouble(Bucket::reach).max().orElseThrow();
  }

  /// @param net drops in Z-order
  /// @param radius the scale of the search: no bucket reaches farther
  static WorkingSet of(Points net, int k, double radius, ParallelLoop loop) {
    var levels = new NetLevels(net, loop);
    int level =
        Math.max(
            levels.finestWith(net.size() / DROPS_IN_A_BUCKET),
            Grid.levelFor(net.space(), 2 * radius));
    Bucket[] buckets =
        levels.buckets(level, levels.finestWith((long) LANDMARKS_FOR_A_SITE * k), loop);
    Vectors centres =
        Arrows.pack(Arrays.stream(buckets).map(Bucket::centre).toArray(double[][]::new));
    return new WorkingSet(buckets, new KdTree(centres), net.size(), levels.dimension(64L * k));
  }

  /// The same drops, to which others can be added apart.
  WorkingSet copy() {
    return new WorkingSet(buckets.clone(), centres, netSize, dimension);
  }

  Space space() {
    return buckets[0].drops().space();
  }

  int netSize() {
    return netSize;
  }

  /// See [NetLevels#dimension].
  double dimension() {
    return dimension;
  }

  int bucketCount() {
    return buckets.length;
  }

  Bucket bucket(int index) {
    return buckets[index];
  }

  /// A thin sample of the drops.
  double[][] onePerBucket() {
    return Arrays.stream(buckets).map(b -> Arrows.at(b.vectors(), 0)).toArray(double[][]::new);
  }

  /// Lists every bucket with a drop in a ball, and some near it.
  void bucketsNear(double[] centre, double chord, Ints found) {
    found.clear();
    centres.within(centre, 0, (chord + greatestReach) * Bucket.SLACK, found::add);
  }

  /// The known drop nearest to a vector.
  Place nearest(double[] vector) {
    return nearest(vector, buckets[centres.nearest(vector, 0)].farthestFrom(vector));
  }

  /// A vector, and then the known drops nearest to it: at most so many in all, within a chord.
  double[][] around(double[] vector, double chord, int most) {
    var near = new Ints();
    bucketsNear(vector, chord, near);
    var found = new ArrayList<double[]>();
    found.add(vector);
    for (int i = 0; i < near.size(); i++) {
      Bucket bucket = buckets[near.get(i)];
      for (int drop = bucket.nearestTo(vector) > chord ? bucket.size() : 0;
          drop < bucket.size();
          drop++) {
        double square = bucket.squaredChord(drop, vector);
        if (square > 0 && square <= chord * chord) {
          found.add(Arrows.at(bucket.vectors(), drop));
        }
      }
    }
    found.sort(Comparator.comparingDouble(drop -> Arrows.squaredChord(drop, vector)));
    return found.subList(0, Math.min(most, found.size())).toArray(double[][]::new);
  }

  /// The known drop nearest to a vector, if it is within a chord; otherwise any.
  private Place nearest(double[] vector, double chord) {
    var near = new Ints();
    bucketsNear(vector, chord, near);
    var nearest = new Place(buckets[0], 0);
    double least = Double.POSITIVE_INFINITY;
    for (int i = 0; i < near.size(); i++) {
      Bucket bucket = buckets[near.get(i)];
      if (bucket.nearestTo(vector) <= Math.min(chord, Math.sqrt(least))) {
        for (int drop = 0; drop < bucket.size(); drop++) {
          if (bucket.squaredChord(drop, vector) < least) {
            least = bucket.squaredChord(drop, vector);
            nearest = new Place(bucket, drop);
          }
        }
      }
    }
    return nearest;
  }

  /// The longest chord from a known drop to its nearest site.
  double radiusOf(double[][] sites, ParallelLoop loop) {
    var tree = new KdTree(Arrows.pack(sites));
    loop.countWork(15L * netSize);
    var greatest = new DoubleAccumulator(Math::max, 0);
    loop.forEach(
        buckets.length,
        index -> greatest.accumulate(squaredRadius(buckets[index], sites, tree, greatest.get())));
    return Math.sqrt(greatest.get());
  }

  /// A drop is looked up only if the site that served the one before does not rule it out.
  private static double squaredRadius(Bucket bucket, double[][] sites, KdTree tree, double least) {
    double[] site = sites[tree.nearest(bucket.centre(), 0)];
    double square = least;
    if (bucket.farthestFrom(site) > Math.sqrt(least)) {
      for (int drop = 0; drop < bucket.size(); drop++) {
        if (bucket.squaredChord(drop, site) > square) {
          site = sites[tree.nearest(bucket.vectors().values(), bucket.vectors().offset(drop))];
          square = Math.max(square, bucket.squaredChord(drop, site));
        }
      }
    }
    return square;
  }

  /// Makes landmarks of these drops, and adds those that are new. Not while another thread reads.
  void add(Points drops, ParallelLoop loop) {
    loop.countWork(1_000L * drops.size());
    Vectors vectors = drops.embed();
    List<Integer> homes = loop.map(drops.size(), drop -> markOrHouse(Arrows.at(vectors, drop)));
    var newcomers = new HashMap<Integer, Points.Builder>();
    for (int drop = 0; drop < drops.size(); drop++) {
      if (homes.get(drop) >= 0) {
        newcomers
            .computeIfAbsent(homes.get(drop), _ -> new Points.Builder(space(), 1))
            .add(drops, drop);
      }
    }
    newcomers.forEach((home, more) -> {
      buckets[home] = buckets[home].with(more.build());
      greatestReach = Math.max(greatestReach, buckets[home].reach());
    });
  }

  /// The bucket that a new drop should join, or -1 for a known one, which is marked.
  private int markOrHouse(double[] vector) {
    Place twin = nearest(vector, 0);
    if (twin.bucket().squaredChord(twin.index(), vector) > 0) {
      return centres.nearest(vector, 0);
    }
    twin.bucket().landmarks()[twin.index()] = true;
    return -1;
  }
}
