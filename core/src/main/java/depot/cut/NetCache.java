package depot.cut;

import depot.coreset.Net;
import depot.plan.Coverage;
import depot.query.NetQuery;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.stream.IntStream;

/// The merged nets that a planner keeps from one plan to the next, one for each level, so that it
/// fetches only what is new. They are hints: losing them costs time alone.
public final class NetCache {
  /// Past this much growth, fetching afresh costs little more than fetching the difference.
  private static final double MAX_GROWTH = 1.25;

  private static final long MAX_CELLS = 2L * NetQuery.MAX_CELLS;

  /// A net of exactly these versions.
  ///
  /// @param overflows a budget in which the next level is known not to fit, or 0
  record Known(Net net, Coverage coverage, int[] cellsByLevel, int overflows) {
    Known(Net net, Coverage coverage, int overflows) {
      this(net, coverage, net.cellsByLevel(), overflows);
    }

    /// The logarithm of the factor by which the last few levels each multiplied the cells.
    double growthPerLevel() {
      int axes = net.points().space().axes();
      return StrictMath.log((double) net.size() / cellsByLevel[Math.max(0, net.level() - axes)])
          / axes;
    }
  }

  /// With fewer drops than this in a cell, more drops would still occupy many more cells.
  private static final int DROPS_THAT_FILL_A_CELL = 8;

  private final NavigableMap<Integer, Known> byLevel = new TreeMap<>();

  /// For each level whose cells the last outgrown net had filled, how many they were.
  private int[] outgrownCells = {};

  /// The nets whose drops are all in a cut, and are most of it.
  NavigableMap<Integer, Known> within(Cut cut) {
    NavigableMap<Integer, Known> usable = notAheadOf(cut.coverage());
    List<Coverage> ancestors =
        cut.ancestors(usable.values().stream().map(Known::coverage).toList());
    List<Known> lost =
        usable.values().stream().filter(known -> !ancestors.contains(known.coverage())).toList();
    usable.values().removeAll(lost);
    forget(lost);
    return usable;
  }

  private synchronized NavigableMap<Integer, Known> notAheadOf(Coverage cut) {
    for (Known known : nets()) {
      if (MAX_GROWTH * known.coverage().drops() < cut.drops()) {
        byLevel.remove(known.net().level());
        noteScale(known);
      }
    }
    var usable = new TreeMap<>(byLevel);
    usable.values().removeIf(known -> !cut.isNotBehind(known.coverage()));
    return usable;
  }

  private synchronized void forget(List<Known> lost) {
    byLevel.values().removeAll(lost);
  }

  /// Learns the scale of the drops from another memory's nets, without keeping them.
  public void noteScaleOf(NetCache other) {
    other.nets().forEach(this::noteScale);
  }

  private synchronized List<Known> nets() {
    return List.copyOf(byLevel.values());
  }

  private synchronized void noteScale(Known known) {
    outgrownCells =
        Arrays.stream(known.cellsByLevel(), 0, known.net().level() + 1)
            .takeWhile(cells -> cells <= known.coverage().drops() / DROPS_THAT_FILL_A_CELL)
            .toArray();
  }

  /// The finest level at which an outgrown net left a third of a budget for cells that have been
  /// occupied since. More drops seldom change the scale, so this spares the trips that find it.
  synchronized OptionalInt likelyLevel(int budget) {
    return IntStream.range(0, outgrownCells.length)
        .filter(level -> outgrownCells[level] > 1 && outgrownCells[level] <= budget - budget / 3)
        .max();
  }

  synchronized void keep(Known known) {
    byLevel.merge(
        known.net().level(),
        known,
        (old, young) -> young.coverage().drops() >= old.coverage().drops() ? young : old);
    // A coarse net can be made again from a finer one.
    while (byLevel.values().stream().mapToLong(kept -> kept.net().size()).sum() > MAX_CELLS) {
      byLevel.pollFirstEntry();
    }
  }
}
