package depot.solver;

import depot.geometry.Grid;
import depot.geometry.KdTree;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.geometry.Vectors;
import java.util.Arrays;
import java.util.stream.IntStream;

/// The drops that the search knows of: a net, and those that audits have found since.
///
/// A net in Z-order holds every coarser net as well, as the first drops of the coarser cells. Each
/// drop is marked with its *spacing*, the error of the coarsest net that it belongs to, so that a
/// search can read any part at the resolution that it needs there.
final class WorkingSet {
  private static final int DROPS_IN_A_BUCKET = (int) Tune.of("bucket", 32);
  private static final double[][] DIAGONALS =
      Arrays.stream(Space.values()).map(WorkingSet::diagonals).toArray(double[][]::new);

  private final Space space;
  private final Bucket[] buckets;
  private final KdTree centres;
  private final int[] sizeAtLevel = new int[Grid.NEVER + 1];
  private final double error;
  private double reach;

  /// @param radius the scale of the search: no bucket is much wider
  WorkingSet(depot.search.Sampler.Sample sample, double radius, Crew crew) {
    Points net = sample.points();
    error = sample.error();
    space = net.space();
    var levels = new short[net.size()];
    crew.forEach(net.size() - 1, drop -> levels[drop + 1] = splitLevel(net, drop));
    for (short level : levels) {
      sizeAtLevel[level]++;
    }
    for (int level = 1; level < sizeAtLevel.length; level++) {
      sizeAtLevel[level] += sizeAtLevel[level - 1];
    }
    int level = Math.max(levelWith(net.size() / DROPS_IN_A_BUCKET), levelFor(2 * radius));
    var starts = new Ints();
    for (int drop = 0; drop < levels.length; drop++) {
      if (levels[drop] <= level) {
        starts.add(drop);
      }
    }
    starts.add(net.size());
    buckets = new Bucket[starts.size() - 1];
    crew.forEach(
        buckets.length,
        at -> buckets[at] = bucket(net, levels, starts.get(at), starts.get(at + 1)));
    centres =
        new KdTree(
            Arrows.pack(Arrays.stream(buckets).map(Bucket::centre).toArray(double[][]::new)));
    reach = Arrays.stream(buckets).mapToDouble(Bucket::reach).max().orElseThrow();
  }

  private static double[] diagonals(Space space) {
    return IntStream.rangeClosed(0, Grid.NEVER).mapToDouble(l -> Grid.diagonal(space, l)).toArray();
  }

  private static short splitLevel(Points net, int drop) {
    double[] values = net.coordinates();
    return (short)
        Grid.splitLevel(values, net.offset(drop), values, net.offset(drop + 1), net.space().axes());
  }

  private Bucket bucket(Points net, short[] levels, int from, int to) {
    var spacing = new double[to - from];
    Arrays.setAll(spacing, drop -> DIAGONALS[space.ordinal()][levels[from + drop]]);
    double[] coordinates = Arrays.copyOfRange(net.coordinates(), net.offset(from), net.offset(to));
    return Bucket.of(new Points(space, coordinates), spacing);
  }

  private int levelFor(double error) {
    int level = 0;
    while (level < Grid.FINEST && DIAGONALS[space.ordinal()][level] > error) {
      level++;
    }
    return level;
  }

  /// The finest level whose net has at most so many drops.
  private int levelWith(long drops) {
    int level = 0;
    while (level < Grid.FINEST && sizeAtLevel[level + 1] <= drops) {
      level++;
    }
    return level;
  }

  Space space() {
    return space;
  }

  /// The number of drops in the net.
  int size() {
    return sizeAtLevel[Grid.NEVER];
  }

  /// The error of the net.
  double error() {
    return error;
  }

  /// The longest chord from a known drop to its nearest site.
  double radiusOf(double[][] sites, Crew crew) {
    var tree = new KdTree(Arrows.pack(sites));
    var greatest = new java.util.concurrent.atomic.DoubleAccumulator(Math::max, 0);
    crew.forEach(
        buckets.length,
        index -> {
          Bucket bucket = buckets[index];
          double[] site = sites[tree.nearest(bucket.centre(), 0)];
          double square = greatest.get();
          if (Math.pow(bucket.farthestFrom(site), 2) > square) {
            for (int drop = 0; drop < bucket.size(); drop++) {
              if (bucket.squaredChord(drop, site) > square) {
                site =
                    sites[tree.nearest(bucket.vectors().values(), bucket.vectors().offset(drop))];
                square = Math.max(square, bucket.squaredChord(drop, site));
              }
            }
            greatest.accumulate(square);
          }
        });
    return Math.sqrt(greatest.get());
  }

  int bucketCount() {
    return buckets.length;
  }

  Bucket bucket(int index) {
    return buckets[index];
  }

  /// The least spacing that at most so many drops reach.
  double spacingOf(long drops) {
    return DIAGONALS[space.ordinal()][levelWith(drops)];
  }

  /// Lists every bucket with a drop in a ball, and some near it.
  void bucketsNear(double[] centre, double chord, Ints found) {
    found.clear();
    centres.within(centre, 0, (chord + reach) * (1 + 1e-9), found::add);
  }

  /// Adds those of the drops that are new. Not while another thread reads.
  void add(Points drops, double spacing, Crew crew) {
    Vectors vectors = drops.embed();
    var homes = new int[drops.size()];
    crew.forEach(homes.length, drop -> homes[drop] = homeOf(Arrows.at(vectors, drop), spacing));
    crew.forEach(
        crew.size(),
        share -> {
          for (int drop = 0; drop < homes.length; drop++) {
            if (homes[drop] >= 0 && homes[drop] % crew.size() == share) {
              buckets[homes[drop]] = buckets[homes[drop]].with(drops.select(drop), spacing);
            }
          }
        });
    for (int home : homes) {
      reach = home < 0 ? reach : Math.max(reach, buckets[home].reach());
    }
  }

  /// The bucket that a new drop should join, or -1 for a known one, whose spacing is raised.
  private int homeOf(double[] vector, double spacing) {
    Place known = nearest(vector, 0, null);
    if (known == null) {
      return centres.nearest(vector, 0);
    }
    double[] spacings = known.bucket().spacing();
    spacings[known.index()] = Math.max(spacings[known.index()], spacing);
    return -1;
  }

  /// The known drop nearest to a vector.
  Place nearest(double[] vector) {
    var first = new Place(buckets[centres.nearest(vector, 0)], 0);
    return java.util.Objects.requireNonNull(
        nearest(vector, first.bucket().farthestFrom(vector), first));
  }

  private @org.jspecify.annotations.Nullable Place nearest(
      double[] vector, double chord, @org.jspecify.annotations.Nullable Place otherwise) {
    var near = new Ints();
    bucketsNear(vector, chord, near);
    Place nearest = otherwise;
    double least = chord * chord;
    for (int i = 0; i < near.size(); i++) {
      Bucket bucket = buckets[near.get(i)];
      for (int drop = 0, size = bucket.nearestTo(vector) > chord ? 0 : bucket.size();
          drop < size;
          drop++) {
        if (bucket.squaredChord(drop, vector) <= least) {
          least = bucket.squaredChord(drop, vector);
          nearest = new Place(bucket, drop);
        }
      }
    }
    return nearest;
  }

  /// One known drop.
  record Place(Bucket bucket, int index) {
    double[] vector() {
      return Arrows.at(bucket.vectors(), index);
    }
  }
}
