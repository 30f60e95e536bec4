package depot.solver;

import depot.geometry.KdTree;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;

/// Which known drops the sites' balls cover, kept exact while many threads move sites at once.
///
/// Each drop has one word, its *tally*: its weight, the number of balls that cover it, and the sum
/// of their sites' indices, which names the site when there is just one. A word changes only by
/// atomic addition, and whoever adds sees the word before and after. So each site's *loss*, the
/// weight that it alone covers, is kept without a lock.
final class Cover {
  private static final VarHandle WORD = MethodHandles.arrayElementVarHandle(long[].class);
  private static final int COUNT_SHIFT = 22;
  private static final int SITE_SHIFT = 43;
  private static final long ONE_BALL = 1L << COUNT_SHIFT;

  /// Leaves room in the weight's bits for the additions of racing threads.
  static final int HEAVIEST = 1 << (COUNT_SHIFT - 2);

  private final WorkingSet known;
  private final Site[] sites;
  private final Tallies[] tallies;
  private double radius;

  Cover(WorkingSet known, double[][] at) {
    this.known = known;
    sites = Arrays.stream(at).map(Site::new).toArray(Site[]::new);
    tallies = new Tallies[known.bucketCount()];
    Arrays.setAll(tallies, _ -> new Tallies());
  }

  static int weight(long tally) {
    return (int) (tally & (ONE_BALL - 1));
  }

  static int count(long tally) {
    return (int) ((tally & ((1L << SITE_SHIFT) - 1)) >>> COUNT_SHIFT);
  }

  /// The site that covers a drop, if the count is one.
  static int owner(long tally) {
    return (int) (tally >>> SITE_SHIFT);
  }

  private static long ball(int site) {
    return ((long) site << SITE_SHIFT) | ONE_BALL;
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

  long[] tallies(int bucket) {
    return tallies[bucket].words;
  }

  /// The drops of a bucket that have a weight.
  int[] weighted(int bucket) {
    return tallies[bucket].weighted;
  }

  /// Puts the sites back where they were. A [#recount] must follow.
  void restore(double[][] at) {
    for (int site = 0; site < at.length; site++) {
      sites[site].at = at[site];
    }
  }

  /// Counts afresh, for a new radius or new drops, and keeps the weights. Not while sites move.
  ///
  /// @return the buckets with an uncovered drop
  int[] recount(double newRadius, Crew crew) {
    radius = newRadius;
    var tree = new KdTree(Arrows.pack(sites()));
    Arrays.stream(sites).forEach(site -> site.loss.set(0));
    crew.forEach(tallies.length, bucket -> recount(bucket, tree));
    return java.util.stream.IntStream.range(0, tallies.length)
        .filter(b -> tallies[b].open)
        .toArray();
  }

  private void recount(int index, KdTree tree) {
    Bucket bucket = known.bucket(index);
    Tallies here = tallies[index];
    long[] words =
        here.words.length == bucket.size() ? here.words : Arrays.copyOf(here.words, bucket.size());
    for (int drop = 0; drop < words.length; drop++) {
      words[drop] = weight(words[drop]);
    }
    tree.within(
        bucket.centre(),
        0,
        (radius + bucket.reach()) * (1 + 1e-9),
        site -> {
          double[] at = sites[site].at;
          boolean all = bucket.farthestFrom(at) < radius;
          for (int drop = 0; drop < words.length; drop++) {
            words[drop] += all || bucket.squaredChord(drop, at) <= radius * radius ? ball(site) : 0;
          }
        });
    here.words = words;
    here.open = false;
    for (long word : words) {
      here.open |= count(word) == 0;
      credit(word, 1);
    }
  }

  /// Moves a site, unless another thread has moved it since it stood at `from`.
  ///
  /// @param opened takes the buckets that now have an uncovered drop and are on nobody's list
  boolean move(int site, double[] from, double[] to, Ints near, Ints opened) {
    Site moved = sites[site];
    if (!moved.busy.compareAndSet(false, true)) {
      return false;
    }
    boolean current = Arrays.equals(moved.at, from);
    if (current) {
      moved.at = to;
      double step = Math.sqrt(Arrows.squaredChord(from, to));
      if (step < radius) {
        known.bucketsNear(from, radius + step, near);
        shift(site, from, to, near, true, true, opened);
      } else {
        known.bucketsNear(to, radius, near);
        shift(site, from, to, near, true, false, opened);
        known.bucketsNear(from, radius, near);
        shift(site, from, to, near, false, true, opened);
      }
    }
    moved.busy.set(false);
    return current;
  }

  private void shift(
      int site, double[] from, double[] to, Ints near, boolean enter, boolean leave, Ints opened) {
    double square = radius * radius;
    for (int i = 0; i < near.size(); i++) {
      int index = near.get(i);
      Bucket bucket = known.bucket(index);
      if ((bucket.nearestTo(from) > radius && bucket.nearestTo(to) > radius)
          || (bucket.farthestFrom(from) < radius && bucket.farthestFrom(to) < radius)) {
        continue;
      }
      for (int drop = 0, size = bucket.size(); drop < size; drop++) {
        boolean was = bucket.squaredChord(drop, from) <= square;
        boolean is = bucket.squaredChord(drop, to) <= square;
        if (was != is && (is ? enter : leave)) {
          if (count(add(index, drop, is ? ball(site) : -ball(site))) == 0
              && tallies[index].claim()) {
            opened.add(index);
          }
        }
      }
    }
  }

  /// Takes a bucket off its list if all its drops are covered.
  boolean close(int bucket) {
    return tallies[bucket].close();
  }

  void addWeight(int bucket, int drop, int more) {
    if (weight(tallies[bucket].words[drop]) + more <= HEAVIEST
        && weight(add(bucket, drop, more)) == more) {
      tallies[bucket].list(drop);
    }
  }

  /// Gives every drop a new weight. Not while sites move.
  void reweigh(Weighing weighing, Crew crew) {
    crew.forEach(
        tallies.length,
        bucket -> {
          long[] words = tallies[bucket].words;
          var weighted = new Ints();
          for (int drop = 0; drop < words.length; drop++) {
            int weight = weighing.weight(known.bucket(bucket), drop, words[drop]);
            if (weight != weight(words[drop])) {
              add(bucket, drop, weight - weight(words[drop]));
            }
            if (weight > 0) {
              weighted.add(drop);
            }
          }
          tallies[bucket].weighted = weighted.toArray();
        });
  }

  interface Weighing {
    int weight(Bucket bucket, int drop, long tally);
  }

  private long add(int bucket, int drop, long change) {
    long before = (long) WORD.getAndAdd(tallies[bucket].words, drop, change);
    credit(before, -1);
    credit(before + change, 1);
    return before + change;
  }

  private void credit(long tally, int sign) {
    if (weight(tally) > 0 && count(tally) == 1) {
      sites[owner(tally)].loss.addAndGet((long) sign * weight(tally));
    }
  }

  private static final class Site {
    final AtomicLong loss = new AtomicLong();
    final AtomicBoolean busy = new AtomicBoolean();
    volatile double[] at;

    Site(double[] at) {
      this.at = at;
    }
  }

  /// The tallies of one bucket, which is *open*, and on one list, while a drop may be uncovered.
  private static final class Tallies {
    long[] words = {};
    volatile int[] weighted = {};
    volatile boolean open;

    boolean claim() {
      if (open) {
        return false;
      }
      synchronized (this) {
        boolean was = open;
        open = true;
        return !was;
      }
    }

    synchronized boolean close() {
      open = false;
      for (int drop = 0; drop < words.length; drop++) {
        if (count((long) WORD.getVolatile(words, drop)) == 0) {
          open = true;
          return false;
        }
      }
      return true;
    }

    synchronized void list(int drop) {
      int[] longer = Arrays.copyOf(weighted, weighted.length + 1);
      longer[longer.length - 1] = drop;
      weighted = longer;
    }
  }
}
