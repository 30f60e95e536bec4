package depot.solver.median;

import depot.search.schedule.ParallelLoop;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/// One pass of local search, which opens, closes and swaps sites. Every move is priced at once, as
/// Resende and Werneck do it, and all the best ones that share no catchment are made.
final class Interchange {
  /// A move must save this share of a site's part of the total.
  private static final double MIN_SAVING = 1e-6;

  /// What one site of the pool does for the cells of one open site.
  ///
  /// @param gain their saving if it opens
  /// @param extra how much less the open site's closing then costs
  private record Effect(int open, int entering, double gain, double extra) {}

  private final Catchments now;
  private final Sites pool;
  private final int fixed;
  private final int[] seconds;

  /// For each open site, what the total rises by if it closes.
  private final double[] losses;

  /// For each site of the pool, what the total falls by if it opens.
  private final double[] gains;

  private final List<List<Effect>> effects = new ArrayList<>();

  /// The open sites whose cells a move has changed, those that close, and those that must not.
  private final BitSet changed = new BitSet();

  private final BitSet closed = new BitSet();
  private final BitSet needed = new BitSet();

  /// What a cell is charged at most, since it could be left out in place of another.
  private final double cap;

  private Interchange(Catchments now, Sites pool, int fixed, double cap, ParallelLoop loop) {
    this.cap = cap;
    this.now = now;
    this.pool = pool;
    this.fixed = fixed;
    DemandCells cells = now.cells;
    seconds = new int[cells.size];
    losses = Arrays.stream(now.open.costs()).map(cost -> -cost).toArray();
    gains = Arrays.stream(pool.costs()).map(cost -> -cost).toArray();
    // With one site open, every other is a better fallback than this chord.
    double beyondAll =
        2 * cells.tree.root.radius()
            + 2
                * Math.sqrt(
                    IntStream.range(0, pool.size())
                        .mapToDouble(site -> cells.tree.root.squaredChord(pool.vectors(), 3 * site))
                        .reduce(cells.tree.root.squaredChord(now.open.vectors(), 0), Math::max));
    var ranges = new double[cells.size];
    loop.countWork(800L * cells.size);
    var _ =
        loop.forEach(
            cells.size,
            () -> new double[3],
            (centroid, cell) -> {
              cells.centroid(cell, centroid, 0);
              seconds[cell] = now.index.nearestExcept(centroid, 0, now.nearest[cell]);
              ranges[cell] =
                  seconds[cell] < 0
                      ? beyondAll
                      : Math.sqrt(cells.squaredChord(cell, now.open.vectors(), 3 * seconds[cell]));
              ranges[cell] = Math.min(ranges[cell], cap);
            });
    var lists = new NearLists(cells, ranges, pool, (_, _) -> 1, loop);
    var chunkOf = new NearLists.Chunk[cells.size];
    for (NearLists.Chunk chunk : lists.chunks) {
      Arrays.fill(chunkOf, chunk.first(), chunk.end(), chunk);
    }
    IntStream.range(0, pool.size()).forEach(_ -> effects.add(new ArrayList<>(0)));
    loop
        .forEach(
            now.open.size(), () -> new Survey(chunkOf, ranges), (survey, site) -> survey.add(site))
        .stream()
        .flatMap(survey -> survey.found.stream())
        .forEach(effect -> {
          effects.get(effect.entering).add(effect);
          gains[effect.entering] += effect.gain;
        });
  }

  /// The open sites after a pass, or the same ones if no move saves anything.
  static Sites pass(Catchments now, Sites pool, int fixed, int k, double cap, ParallelLoop loop) {
    return new Interchange(now, pool, fixed, cap, loop).moved(k);
  }

  private double charge(int cell, double square) {
    double charge = now.charge(cell, square);
    return charge < cap ? charge : cap;
  }

  private final class Survey {
    final List<Effect> found = new ArrayList<>();

    private final NearLists.Chunk[] chunkOf;
    private final double[] ranges;
    private final double[] sums = new double[2 * pool.size()];
    private final boolean[] isTouched = new boolean[pool.size()];
    private final int[] touched = new int[pool.size()];

    Survey(NearLists.Chunk[] chunkOf, double[] ranges) {

      this.chunkOf = chunkOf;
      this.ranges = ranges;
    }

    void add(int site) {
      int count = 0;
      for (int member = now.starts[site]; member < now.starts[site + 1]; member++) {
        int cell = now.members[member];
        double weight = now.cells.weight(cell);
        double first = charge(cell, now.squaredChord(cell, now.nearest[cell]));
        double second = charge(cell, ranges[cell] * ranges[cell]);
        losses[site] += weight * (second - first);
        NearLists.Chunk chunk = chunkOf[cell];
        int end = chunk.starts()[cell - chunk.first() + 1];
        for (int at = chunk.starts()[cell - chunk.first()]; at < end; at++) {
          int entering = chunk.sites()[at];
          double distance =
              charge(cell, now.cells.squaredChord(cell, pool.vectors(), 3 * entering));
          if (!isTouched[entering]) {
            isTouched[entering] = true;
            touched[count++] = entering;
          }
          sums[2 * entering] += distance < first ? weight * (first - distance) : 0;
          sums[2 * entering + 1] += weight * (second - (distance < first ? first : distance));
        }
      }
      for (int at = 0; at < count; at++) {
        int entering = touched[at];
        found.add(new Effect(site, entering, sums[2 * entering], sums[2 * entering + 1]));
        sums[2 * entering] = 0;
        sums[2 * entering + 1] = 0;
        isTouched[entering] = false;
      }
    }
  }

  /// @param leaving the site that closes, [#CHEAPEST] or [#NONE]
  private record Move(int entering, int leaving, double saving) {}

  private static final int NONE = -1;
  private static final int CHEAPEST = -2;

  private Sites moved(int k) {
    double least = MIN_SAVING * now.withoutFines / now.open.size();
    int[] cheapest =
        IntStream.range(fixed, now.open.size())
            .filter(_ -> now.open.size() > 1)
            .boxed()
            .sorted(Comparator.comparingDouble(site -> losses[site]))
            .mapToInt(site -> site)
            .toArray();
    var moves = new ArrayList<Move>();
    IntStream.of(cheapest).forEach(site -> moves.add(new Move(NONE, site, -losses[site])));
    int room = k + fixed - now.open.size();
    for (int site = 0; site < pool.size(); site++) {
      var best = new Move(site, NONE, room > 0 ? gains[site] : 0);
      if (cheapest.length > 0 && gains[site] - losses[cheapest[0]] > best.saving) {
        best = new Move(site, CHEAPEST, gains[site] - losses[cheapest[0]]);
      }
      for (Effect effect : effects.get(site)) {
        double saving = gains[site] - losses[effect.open] + effect.extra;
        if (effect.open >= fixed && saving > best.saving) {
          best = new Move(site, effect.open, saving);
        }
      }
      moves.add(best);
    }
    moves.removeIf(move -> move.saving <= least);
    moves.sort(
        Comparator.comparingDouble((Move move) -> -move.saving).thenComparingInt(Move::entering));
    IntStream.Builder entered = IntStream.builder();
    int next = 0;
    for (Move move : moves) {
      int leaving = move.leaving;
      if (leaving == CHEAPEST) {
        while (next < cheapest.length && !mayClose(cheapest[next])) {
          next++;
        }
        if (next == cheapest.length || gains[move.entering] - losses[cheapest[next]] <= least) {
          continue;
        }
        leaving = cheapest[next];
      }
      if ((leaving == NONE ? room == 0 : !mayClose(leaving))
          || (move.entering != NONE && !mayOpen(move.entering))) {
        continue;
      }
      if (leaving != NONE) {
        close(leaving);
        room++;
      }
      if (move.entering != NONE) {
        gainers(move.entering).forEach(changed::set);
        entered.add(move.entering);
        room--;
      }
    }
    return changed.isEmpty()
        ? now.open
        : now.open
            .select(IntStream.range(0, now.open.size()).filter(site -> !closed.get(site)).toArray())
            .concat(pool.select(entered.build().toArray()));
  }

  private IntStream gainers(int entering) {
    return effects.get(entering).stream().filter(it -> it.gain > 0).mapToInt(Effect::open);
  }

  private IntStream fallbacks(int site) {
    return IntStream.range(now.starts[site], now.starts[site + 1])
        .map(member -> seconds[now.members[member]])
        .filter(second -> second >= 0);
  }

  private boolean mayOpen(int entering) {
    return gainers(entering).noneMatch(changed::get);
  }

  private boolean mayClose(int site) {
    return !changed.get(site) && !needed.get(site) && fallbacks(site).noneMatch(closed::get);
  }

  private void close(int site) {
    changed.set(site);
    closed.set(site);
    fallbacks(site).forEach(needed::set);
  }
}
