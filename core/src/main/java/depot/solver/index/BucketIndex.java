package depot.solver.index;

import depot.geometry.Points;
import depot.geometry.Space;
import depot.search.IntList;
import depot.search.schedule.ParallelLoop;
import depot.search.workingset.NetLevels;
import depot.spatial.KdTree;
import depot.spatial.NestedGrid;
import depot.spatial.Slack;
import depot.spatial.Vec;
import depot.spatial.Vectors;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.concurrent.atomic.DoubleAccumulator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/// An index of the working set in small buckets: a net, and the drops that have been added since.
public final class BucketIndex {
  private static final int DROPS_PER_BUCKET = 32;
  private static final int ALWAYS_WEIGHTED_PER_SITE = 24;

  /// The dimension of the drops is measured at the scale of this many cells for each site.
  private static final long DIMENSION_CELLS_PER_SITE = 64;

  private DropBucket[] buckets;
  private KdTree centres;
  private final int netSize;
  private final double dimension;
  private double maxBucketRadius;

  /// A drop that is farther than this from every bucket's centre gets a bucket of its own. Every
  /// look-up is widened by the largest bucket, so one far drop in it would slow them all.
  private final double maxJoiningChord;

  /// One indexed drop.
  public record DropRef(DropBucket bucket, int index) {}

  private BucketIndex(
      DropBucket[] buckets, KdTree centres, int netSize, double dimension, double maxJoiningChord) {
    this.maxJoiningChord = maxJoiningChord;
    this.buckets = buckets;
    this.centres = centres;
    this.netSize = netSize;
    this.dimension = dimension;
    maxBucketRadius = Arrays.stream(buckets).mapToDouble(DropBucket::radius).max().orElseThrow();
  }

  /// @param net drops in Z-order
  /// @param radius the scale of the search: no bucket reaches farther
  public static BucketIndex of(Points net, int k, double radius, ParallelLoop loop) {
    var levels = new NetLevels(net, loop);
    int level =
        Math.max(
            levels.finestWith(net.size() / DROPS_PER_BUCKET),
            NestedGrid.levelFor(net.space(), 2 * radius));
    int weightedLevel = levels.finestWith((long) ALWAYS_WEIGHTED_PER_SITE * k);
    int[] starts =
        IntStream.rangeClosed(0, net.size())
            .filter(drop -> drop == net.size() || levels.startsCell(drop, level))
            .toArray();
    DropBucket[] buckets =
        loop.map(
                starts.length - 1,
                cell -> bucketOf(net, starts[cell], starts[cell + 1], levels, weightedLevel))
            .toArray(DropBucket[]::new);
    return new BucketIndex(
        buckets,
        centresOf(buckets),
        net.size(),
        levels.dimension(DIMENSION_CELLS_PER_SITE * k),
        net.space().toChord(NestedGrid.diagonal(net.space(), level)));
  }

  private static KdTree centresOf(DropBucket[] buckets) {
    return new KdTree(
        Vec.pack(Arrays.stream(buckets).map(DropBucket::centre).toArray(double[][]::new)));
  }

  private static DropBucket bucketOf(
      Points net, int from, int to, NetLevels levels, int weightedLevel) {
    var alwaysWeighted = new boolean[to - from];
    for (int drop = from; drop < to; drop++) {
      alwaysWeighted[drop - from] = levels.startsCell(drop, weightedLevel);
    }
    double[] coordinates = Arrays.copyOfRange(net.coordinates(), net.offset(from), net.offset(to));
    return DropBucket.of(new Points(net.space(), coordinates), alwaysWeighted);
  }

  /// A copy that can be added to without changing this index.
  public BucketIndex copy() {
    return new BucketIndex(buckets.clone(), centres, netSize, dimension, maxJoiningChord);
  }

  public Space space() {
    return buckets[0].drops().space();
  }

  public int netSize() {
    return netSize;
  }

  /// See [NetLevels#dimension].
  public double dimension() {
    return dimension;
  }

  public int bucketCount() {
    return buckets.length;
  }

  public DropBucket bucket(int index) {
    return buckets[index];
  }

  /// A thin sample of the drops.
  public double[][] onePerBucket() {
    return Arrays.stream(buckets).map(b -> Vec.at(b.vectors(), 0)).toArray(double[][]::new);
  }

  /// Lists every bucket with a drop in a ball, and some near it.
  public void bucketsNear(double[] centre, double chord, IntList found) {
    found.clear();
    centres.within(centre, 0, (chord + maxBucketRadius) * Slack.CHORD_SUM, found::add);
  }

  /// The indexed drop nearest to a vector.
  public DropRef nearest(double[] vector) {
    return nearest(vector, buckets[centres.nearest(vector, 0)].maxChordFrom(vector));
  }

  /// A vector, and then the indexed drops nearest to it: at most this many in all, within a chord.
  public double[][] around(double[] vector, double chord, int maxCount) {
    var near = new IntList();
    bucketsNear(vector, chord, near);
    var found = new ArrayList<double[]>();
    found.add(vector);
    for (int i = 0; i < near.size(); i++) {
      DropBucket bucket = buckets[near.get(i)];
      for (int drop = bucket.minChordFrom(vector) > chord ? bucket.size() : 0;
          drop < bucket.size();
          drop++) {
        double square = bucket.squaredChord(drop, vector);
        if (square > 0 && square <= chord * chord) {
          found.add(Vec.at(bucket.vectors(), drop));
        }
      }
    }
    found.sort(Comparator.comparingDouble(drop -> Vec.squaredChord(drop, vector)));
    return found.subList(0, Math.min(maxCount, found.size())).toArray(double[][]::new);
  }

  /// The indexed drop nearest to a vector, if it is within a chord; otherwise any.
  private DropRef nearest(double[] vector, double chord) {
    var near = new IntList();
    bucketsNear(vector, chord, near);
    var nearest = new DropRef(buckets[0], 0);
    double least = Double.POSITIVE_INFINITY;
    for (int i = 0; i < near.size(); i++) {
      DropBucket bucket = buckets[near.get(i)];
      if (bucket.minChordFrom(vector) <= Math.min(chord, Math.sqrt(least))) {
        for (int drop = 0; drop < bucket.size(); drop++) {
          if (bucket.squaredChord(drop, vector) < least) {
            least = bucket.squaredChord(drop, vector);
            nearest = new DropRef(bucket, drop);
          }
        }
      }
    }
    return nearest;
  }

  /// The longest chord from a indexed drop to its nearest site.
  public double radiusOf(double[][] sites, ParallelLoop loop) {
    var tree = new KdTree(Vec.pack(sites));
    loop.countWork(15L * netSize);
    var greatest = new DoubleAccumulator(Math::max, 0);
    loop.forEach(
        buckets.length,
        index -> greatest.accumulate(squaredRadius(buckets[index], sites, tree, greatest.get())));
    return Math.sqrt(greatest.get());
  }

  /// A drop is looked up only if the site that served the one before does not rule it out.
  private static double squaredRadius(
      DropBucket bucket, double[][] sites, KdTree tree, double least) {
    double[] site = sites[tree.nearest(bucket.centre(), 0)];
    double square = least;
    if (bucket.maxChordFrom(site) > Math.sqrt(least)) {
      for (int drop = 0; drop < bucket.size(); drop++) {
        if (bucket.squaredChord(drop, site) > square) {
          site = sites[tree.nearest(bucket.vectors().values(), bucket.vectors().offset(drop))];
          square = Math.max(square, bucket.squaredChord(drop, site));
        }
      }
    }
    return square;
  }

  /// Marks these drops as always weighted, and adds those that are new. Not while another thread
  /// reads.
  public void add(Points drops, ParallelLoop loop) {
    loop.countWork(1_000L * drops.size());
    Vectors vectors = Vectors.of(drops);
    List<Integer> targets = loop.map(drops.size(), drop -> markOrFindBucket(Vec.at(vectors, drop)));
    var additions = new HashMap<Integer, Points.Builder>();
    var remote = new LinkedHashSet<Points>();
    for (int drop = 0; drop < drops.size(); drop++) {
      int target = targets.get(drop);
      if (target < 0) {
        continue;
      }
      if (vectors.squaredChord(drop, buckets[target].centre(), 0) > Vec.square(maxJoiningChord)) {
        remote.add(drops.select(drop));
      } else {
        additions.computeIfAbsent(target, _ -> new Points.Builder(space(), 1)).add(drops, drop);
      }
    }
    if (!remote.isEmpty()) {
      buckets =
          Stream.concat(
                  Arrays.stream(buckets),
                  remote.stream().map(drop -> DropBucket.of(drop, new boolean[] {true})))
              .toArray(DropBucket[]::new);
      centres = centresOf(buckets);
    }
    additions.forEach((target, more) -> {
      buckets[target] = buckets[target].with(more.build());
      maxBucketRadius = Math.max(maxBucketRadius, buckets[target].radius());
    });
  }

  /// The bucket that a new drop should join; or -1 if it is indexed already, and then it is marked.
  private int markOrFindBucket(double[] vector) {
    DropRef match = nearest(vector, 0);
    if (match.bucket().squaredChord(match.index(), vector) > 0) {
      return centres.nearest(vector, 0);
    }
    match.bucket().alwaysWeighted()[match.index()] = true;
    return -1;
  }
}
