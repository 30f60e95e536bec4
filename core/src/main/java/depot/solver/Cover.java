package depot.solver;

import depot.geometry.KdTree;
import depot.search.schedule.ParallelLoop;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/// Which known drops the sites' balls cover, kept exact while many threads move sites at once.
///
/// A drop's [Tally] changes only by atomic addition, and whoever adds sees it before and after. So
/// each site's *loss*, the weight that it alone covers, is kept without locking any region.
final class Cover {
  /// The weight with which a drop starts to matter.
  static final int FIRST_WEIGHT = 8;

  private final WorkingSet known;
  private final Site[] sites;
  private final double[][] fixed;
  private final Tallies[] tallies;
  private double radius = Double.NaN;

  /// Gives a weighted drop its next weight.
  interface Weighing {
    int weight(Bucket bucket, int drop, long tally);
  }

  private static final class Site {
    final AtomicLong loss = new AtomicLong();
    volatile double[] at = {};
  }

  /// A [#recount] must follow.
  ///
  /// @param fixed depots that cover drops as sites do, but never move
  Cover(WorkingSet known, int siteCount, double[][] fixed) {
    this.fixed = fixed;
    this.known = known;
    sites = new Site[siteCount];
    Arrays.setAll(sites, _ -> new Site());
    tallies = new Tallies[known.bucketCount()];
    Arrays.fill(tallies, new Tallies(new long[0]));
  }

  WorkingSet known() {
    return known;
  }

  double radius() {
    return radius;
  }

  int siteCount() {
    return sites.length;
  }

  double[] site(int site) {
    return sites[site].at;
  }

  double[][] sites() {
    return Arrays.stream(sites).map(site -> site.at).toArray(double[][]::new);
  }

  long loss(int site) {
    return sites[site].loss.get();
  }

  Tallies tallies(int bucket) {
    return tallies[bucket];
  }

  int[] openBuckets() {
    return IntStream.range(0, tallies.length).filter(bucket -> tallies[bucket].isOpen()).toArray();
  }

  /// Puts the sites in place, takes in the drops that have become known, and counts afresh what may
  /// have changed. Weights stay. Not while sites move.
  void recount(double[][] at, double newRadius, ParallelLoop loop) {
    boolean same = newRadius == radius && Arrays.deepEquals(at, sites());
    radius = newRadius;
    for (int site = 0; site < at.length; site++) {
      sites[site].at = at[site];
    }
    loop.countWork((same ? 1L : 30L) * known.netSize());
    var tree = new KdTree(Arrows.pack(Arrows.concat(at, fixed)));
    loop.forEach(
        tallies.length,
        bucket -> {
          if (!same || tallies[bucket].size() < known.bucket(bucket).size()) {
            tallies[bucket] = recount(known.bucket(bucket), tallies[bucket], tree);
          }
        });
  }

  private Tallies recount(Bucket bucket, Tallies old, KdTree tree) {
    var words = new long[bucket.size()];
    for (int drop = old.size(); drop < words.length; drop++) {
      words[drop] = bucket.landmarks()[drop] ? FIRST_WEIGHT : 0;
    }
    for (int drop : old.weighted()) {
      words[drop] = Tally.weight(old.get(drop));
      credit(old.get(drop), -1);
    }
    double chord = (radius + bucket.reach()) * Bucket.SLACK;
    tree.within(bucket.centre(), 0, chord, site -> count(bucket, site, words));
    var counted = new Tallies(words);
    for (int drop : counted.weighted()) {
      credit(words[drop], 1);
    }
    return counted;
  }

  private void count(Bucket bucket, int site, long[] words) {
    double[] at = site < sites.length ? sites[site].at : fixed[site - sites.length];
    long share = site < sites.length ? Tally.of(site) : Tally.OF_A_FIXED_DEPOT;
    double square = radius * radius;
    boolean all = bucket.farthestFrom(at) < radius;
    for (int drop = 0; drop < words.length; drop++) {
      words[drop] += all || bucket.squaredChord(drop, at) <= square ? share : 0;
    }
  }

  /// Moves a site, unless another thread has moved it since it stood at `from`.
  ///
  /// @param opened takes the buckets that this opens
  void move(int site, double[] from, double[] to, Ints opened) {
    synchronized (sites[site]) {
      if (!Arrays.equals(sites[site].at, from)) {
        return;
      }
      sites[site].at = to;
      var near = new Ints();
      known.bucketsNear(to, radius, near);
      for (int i = 0; i < near.size(); i++) {
        shift(near.get(i), to, from, Tally.of(site));
      }
      known.bucketsNear(from, radius, near);
      for (int i = 0; i < near.size(); i++) {
        if (shift(near.get(i), from, to, -Tally.of(site)) && tallies[near.get(i)].open()) {
          opened.add(near.get(i));
        }
      }
    }
  }

  /// Changes the tallies of the drops in one ball and not in another, and says if that uncovers
  /// any.
  private boolean shift(int index, double[] inside, double[] outside, long change) {
    Bucket bucket = known.bucket(index);
    if (bucket.farthestFrom(outside) < radius || bucket.nearestTo(inside) > radius) {
      return false;
    }
    double square = radius * radius;
    boolean uncovers = false;
    for (int drop = 0, size = bucket.size(); drop < size; drop++) {
      if (bucket.squaredChord(drop, outside) > square
          && bucket.squaredChord(drop, inside) <= square) {
        uncovers |= Tally.count(add(index, drop, change)) == 0;
      }
    }
    return uncovers;
  }

  /// @param more a positive weight, which is cut down to what the drop has room for
  void addWeight(int bucket, int drop, long more) {
    long added = Math.min(more, Tally.HEAVIEST - Tally.weight(tallies[bucket].get(drop)));
    if (added > 0 && Tally.weight(add(bucket, drop, added)) == added) {
      tallies[bucket].list(drop);
    }
  }

  /// Not while sites move.
  void reweigh(Weighing weighing, ParallelLoop loop) {
    loop.forEach(
        tallies.length,
        bucket -> {
          for (int drop : tallies[bucket].weighted()) {
            long tally = tallies[bucket].get(drop);
            add(
                bucket,
                drop,
                weighing.weight(known.bucket(bucket), drop, tally) - Tally.weight(tally));
          }
          tallies[bucket].unlistWeightless();
        });
  }

  private long add(int bucket, int drop, long change) {
    long before = tallies[bucket].add(drop, change);
    credit(before, -1);
    credit(before + change, 1);
    return before + change;
  }

  private void credit(long tally, int sign) {
    if (Tally.weight(tally) > 0 && Tally.count(tally) == 1) {
      sites[Tally.owner(tally)].loss.addAndGet((long) sign * Tally.weight(tally));
    }
  }
}
