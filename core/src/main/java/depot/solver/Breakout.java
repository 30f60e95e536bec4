package depot.solver;

import java.util.SplittableRandom;

/// One thread of Morris's breakout method, applied to a [Cover].
///
/// A step picks an uncovered drop, the *hole*, and looks for a move that covers it and raises the
/// covered weight: of a site nearby, or of one anywhere that is hardly needed. If there is none,
/// the hole gets heavier. So holes wander, and weight builds up where sites are short, until it
/// draws one in from where they are plenty.
///
/// Most drops weigh nothing, and cost no time, until one is the deepest in a hole.
final class Breakout {
  private static final int NEARBY_SITES = 4;

  /// A hole that no move pays for gains this weight, and this share of what the best move lacks.
  private static final int LEAST_GAIN = 2;

  private static final double SHARE_OF_SHORTFALL = 0.3;

  /// Holes are picked among so many of the latest, whose surroundings are still in the cache.
  private static final int LATEST_HOLES = 8;

  private final Cover cover;
  private final Placer placer;
  private final SplittableRandom random;
  private final Surroundings surroundings;
  private final Ints open = new Ints();

  private record Move(int site, double[] from, double[] to, long gain) {}

  Breakout(Cover cover, Placer placer, SplittableRandom random) {
    this.cover = cover;
    this.placer = placer;
    this.random = random;
    surroundings = new Surroundings(cover);
  }

  /// The buckets that this thread must close.
  Ints open() {
    return open;
  }

  /// Works on one open bucket, and says whether that came to weighing moves.
  ///
  /// @param idle sites that had little to lose a moment ago
  boolean step(int[] idle, Manner manner) {
    int slot = open.size() - 1 - random.nextInt(Math.min(open.size(), LATEST_HOLES));
    int bucket = open.get(slot);
    int drop = weightedHole(cover.tallies(bucket));
    if (drop >= 0) {
      Move best = bestMove(Arrows.at(cover.known().bucket(bucket).vectors(), drop), idle, manner);
      if (best.gain() > 0) {
        cover.move(best.site(), best.from(), best.to(), open);
      } else {
        cover.addWeight(bucket, drop, LEAST_GAIN - (long) (SHARE_OF_SHORTFALL * best.gain()));
      }
    } else if (cover.tallies(bucket).close()) {
      open.removeAt(slot);
    } else {
      weighDeepest(bucket);
    }
    return drop >= 0;
  }

  /// Any uncovered drop that has a weight, or -1.
  private int weightedHole(Tallies tallies) {
    int hole = -1;
    int seen = 0;
    for (int drop : tallies.weighted()) {
      if (Tally.count(tallies.get(drop)) == 0 && random.nextInt(++seen) == 0) {
        hole = drop;
      }
    }
    return hole;
  }

  private void weighDeepest(int index) {
    Bucket bucket = cover.known().bucket(index);
    surroundings.gather(bucket.centre(), bucket.reach() + cover.radius() / 2);
    int deepest = -1;
    double greatest = -1;
    for (int drop = 0; drop < bucket.size(); drop++) {
      if (Tally.count(cover.tallies(index).get(drop)) == 0 && depth(bucket, drop) > greatest) {
        greatest = depth(bucket, drop);
        deepest = drop;
      }
    }
    if (deepest >= 0) {
      cover.addWeight(index, deepest, Cover.FIRST_WEIGHT);
    }
  }

  private double depth(Bucket bucket, int drop) {
    Ints sites = surroundings.owners();
    double square = Double.MAX_VALUE;
    for (int i = 0; i < sites.size(); i++) {
      square = Math.min(square, bucket.squaredChord(drop, cover.site(sites.get(i))));
    }
    return square;
  }

  /// A ball that covers the hole reaches at most two radii from it.
  private Move bestMove(double[] hole, int[] idle, Manner manner) {
    surroundings.gather(hole, 2 * cover.radius());
    placer.aim(hole, cover.radius(), manner);
    Move best = leap(hole, idle, manner);
    for (int rank = 0; rank < Math.min(surroundings.owners().size(), NEARBY_SITES); rank++) {
      int site = surroundings.owners().get(rank);
      Stakes stakes = surroundings.stakesOf(site);
      stakes.addAll(surroundings.uncovered());
      long loss = cover.loss(site);
      if (stakes.total() - loss > best.gain()) {
        double[] from = cover.site(site);
        Placer.Placement placement = placer.place(from, stakes, loss + best.gain());
        long gain = placement.weight() - loss - toll(from, placement.at(), manner);
        if (gain > best.gain()) {
          best = new Move(site, from, placement.at(), gain);
        }
      }
    }
    return best;
  }

  /// The idler of two sites gives up all it has, and goes as near to the hole as it may.
  private Move leap(double[] hole, int[] idle, Manner manner) {
    int one = idle[random.nextInt(idle.length)];
    int other = idle[random.nextInt(idle.length)];
    int site = cover.loss(one) <= cover.loss(other) ? one : other;
    double[] to = placer.nearest();
    long won = surroundings.uncovered().weightWithin(Arrows.plus(to, -1, hole), cover.radius(), 0);
    return new Move(site, cover.site(site), to, won - cover.loss(site) - manner.toll);
  }

  private long toll(double[] from, double[] to, Manner manner) {
    double radii = Math.sqrt(Arrows.squaredChord(from, to)) / cover.radius();
    return (long) (manner.toll * Math.min(1, radii));
  }
}
