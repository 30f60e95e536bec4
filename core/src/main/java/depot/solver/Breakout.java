package depot.solver;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/// One thread of Morris's breakout method, applied to a [Cover].
///
/// A step picks an uncovered drop, the *hole*, and looks for a move that covers it and raises the
/// covered weight: of a site nearby, or of one anywhere that is hardly needed. If there is none,
/// the hole gets heavier. So holes wander, and weight builds up where sites are short, until that
/// draws one in from where they are plenty.
final class Breakout {
  static final int UNIT = (int) Tune.of("unit", 8);
  private static final int BUMP = (int) Tune.of("bump", 8);
  private static final int NEARBY_SITES = (int) Tune.of("nearby", 3);
  private static final double JUMP = Tune.of("jump", 0);
  private static final double GATHER = Tune.of("gather", 2);
  private static final int WINDOW = (int) Tune.of("window", 1e6);
  private static final int TABU = (int) Tune.of("tabu", 1);

  private final Cover cover;
  private final Placer placer;
  private final SplittableRandom random;
  private final Ints open = new Ints();
  private final Ints near = new Ints();
  private final Ints owners = new Ints();
  private final Stakes uncovered = new Stakes();
  private final List<Stakes> owned = new ArrayList<>();
  private final int[] culprits;
  double boldness = 1;
  long steps, moves, leaps, wakes;

  /// @param culprits for each bucket, the site whose move opened it last
  Breakout(Cover cover, Placer placer, int[] culprits, SplittableRandom random) {
    this.cover = cover;
    this.placer = placer;
    this.culprits = culprits;
    this.random = random;
  }

  /// The buckets that this thread must close.
  Ints open() {
    return open;
  }

  /// @param idle sites that had little to lose a moment ago
  void step(int[] idle) {
    int slot = open.size() - 1 - random.nextInt(Math.min(open.size(), WINDOW));
    int bucket = open.get(slot);
    int drop = weightedHole(bucket);
    if (drop >= 0) {
      steps++;
      mend(bucket, drop, idle[random.nextInt(idle.length)], idle[random.nextInt(idle.length)]);
    } else if (cover.close(bucket)) {
      open.removeAt(slot);
    } else {
      wakes++;
      weighDeepest(bucket);
    }
  }

  private int weightedHole(int bucket) {
    long[] tallies = cover.tallies(bucket);
    int hole = -1;
    int seen = 0;
    for (int drop : cover.weighted(bucket)) {
      if (Cover.count(tallies[drop]) == 0 && random.nextInt(++seen) == 0) {
        hole = drop;
      }
    }
    return hole;
  }

  /// Most drops weigh nothing, and cost no time, until one is the deepest in a hole.
  private void weighDeepest(int index) {
    Bucket bucket = cover.known().bucket(index);
    gather(bucket.centre(), bucket.reach() + cover.radius() / 2);
    long[] tallies = cover.tallies(index);
    int deepest = -1;
    double greatest = -1;
    for (int drop = 0; drop < tallies.length; drop++) {
      if (Cover.count(tallies[drop]) == 0) {
        double square = Double.MAX_VALUE;
        for (int i = 0; i < owners.size(); i++) {
          square = Math.min(square, bucket.squaredChord(drop, cover.site(owners.get(i))));
        }
        if (square > greatest) {
          greatest = square;
          deepest = drop;
        }
      }
    }
    if (deepest >= 0) {
      cover.addWeight(index, deepest, UNIT);
    }
  }

  private void mend(int bucket, int drop, int idle, int otherIdle) {
    double[] hole = Arrows.at(cover.known().bucket(bucket).vectors(), drop);
    gather(hole, GATHER * cover.radius());
    placer.aim(hole, cover.radius(), boldness);
    int mover = cover.loss(idle) <= cover.loss(otherIdle) ? idle : otherIdle;
    int leaper = mover;
    double[] from = cover.site(mover);
    double[] to = hole;
    long gain =
        uncovered.weightWithin(new double[hole.length], cover.radius(), 0) - cover.loss(mover);
    int tried = 0;
    for (int rank = 0; rank < owners.size() && tried < NEARBY_SITES; rank++) {
      int slot = nearestUntried(hole);
      int site = owners.get(slot);
      Stakes stakes = owned.get(slot);
      done[slot] = true;
      if (TABU > 0 && site == culprits[bucket]) {
        continue;
      }
      tried++;
      stakes.addAll(uncovered);
      long loss = cover.loss(site);
      long toBeat = loss + (JUMP > 0 ? gain : Math.max(0, gain));
      if (stakes.total() > toBeat) {
        double[] at = cover.site(site);
        Placer.Placement placement = placer.place(at, stakes, toBeat);
        if (placement.weight() > toBeat) {
          mover = site;
          from = at;
          to = placement.at();
          gain = placement.weight() - loss;
        }
      }
    }
    int before = open.size();
    if (gain <= 0) {
      cover.addWeight(bucket, drop, BUMP + (int) (-gain * JUMP));
      if (TABU == 1) culprits[bucket] = -1;
    } else if (cover.move(mover, from, to, near, open)) {
      moves++;
      leaps += mover == leaper ? 1 : 0;
      for (int i = before; i < open.size(); i++) {
        culprits[open.get(i)] = mover;
      }
    }
  }

  private boolean[] done = new boolean[16];

  private int nearestUntried(double[] hole) {
    int nearest = -1;
    double least = Double.POSITIVE_INFINITY;
    for (int slot = 0; slot < owners.size(); slot++) {
      double square = Arrows.squaredChord(cover.site(owners.get(slot)), hole);
      if (!done[slot] && square < least) {
        least = square;
        nearest = slot;
      }
    }
    return nearest;
  }

  /// Sorts the weighted drops in a ball into the uncovered, and those that hang on one site.
  private void gather(double[] centre, double chord) {
    uncovered.clear();
    owners.clear();
    cover.known().bucketsNear(centre, chord, near);
    for (int i = 0; i < near.size(); i++) {
      int index = near.get(i);
      Bucket bucket = cover.known().bucket(index);
      long[] tallies = cover.tallies(index);
      for (int drop : cover.weighted(index)) {
        long tally = tallies[drop];
        if (Cover.count(tally) <= 1 && bucket.squaredChord(drop, centre) <= chord * chord) {
          Stakes stakes = Cover.count(tally) == 0 ? uncovered : stakesOf(Cover.owner(tally));
          stakes.add(bucket.vectors().values(), drop * centre.length, centre, Cover.weight(tally));
        }
      }
    }
    done = new boolean[owners.size()];
  }

  private Stakes stakesOf(int site) {
    for (int slot = owners.size() - 1; slot >= 0; slot--) {
      if (owners.get(slot) == site) {
        return owned.get(slot);
      }
    }
    if (owned.size() == owners.size()) {
      owned.add(new Stakes());
    }
    Stakes stakes = owned.get(owners.size());
    owners.add(site);
    stakes.clear();
    return stakes;
  }
}
