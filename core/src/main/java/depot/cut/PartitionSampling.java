package depot.cut;

import depot.coreset.Net;
import depot.plan.Coverage;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Optional;
import java.util.function.Function;

/// A few partitions that give a net for all.
///
/// Where drops fill space solidly and every partition spans it, each would send every cell, and the
/// planner would receive as many copies of the net as it has children. A search needs only one. The
/// cells that the few lack are missing from it, so its error is a hint and no bound.
final class PartitionSampling {
  /// So many drops for each cell leave one cell in fifty empty.
  private static final int DROPS_FOR_A_CELL = 4;

  /// Cells that multiply by this much at each level, of a possible 2, are filled solidly.
  private static final double SOLID_GROWTH = 1.8;

  /// The share of a coarser net's cells that the few must occupy, and their greatest share of all
  /// the drops.
  private static final double ALIKE = 0.95;

  private static final double MAX_SHARE = 0.25;

  private PartitionSampling() {}

  /// Empty unless the net of a few partitions turns out to be much like that of all.
  ///
  /// @param guide a coarser net of the whole cut
  static Optional<Net> net(
      Cut cut, NetCache.Known guide, double expectedCells, Function<Cut, Net> fetch) {
    Coverage few = largest(cut.coverage(), DROPS_FOR_A_CELL * expectedCells);
    if (!isSolid(guide) || few.drops() > MAX_SHARE * cut.coverage().drops()) {
      return Optional.empty();
    }
    Net net = fetch.apply(cut.restrictedTo(few.partitions()));
    var found = new NetCache.Known(net, few, 0);
    boolean alike = found.cellsByLevel()[guide.net().level()] >= ALIKE * guide.net().size();
    return alike && isSolid(found)
        ? Optional.of(new Net(net.level(), net.points(), false))
        : Optional.empty();
  }

  private static boolean isSolid(NetCache.Known known) {
    return known.growthPerLevel() >= StrictMath.log(SOLID_GROWTH);
  }

  /// The fewest partitions that hold so many drops, or all.
  private static Coverage largest(Coverage all, double drops) {
    var chosen = new HashSet<Integer>();
    long held = 0;
    Comparator<Coverage.Entry> byDrops = Comparator.comparingLong(Coverage.Entry::drops);
    for (Coverage.Entry entry : all.entries().stream().sorted(byDrops.reversed()).toList()) {
      if (held < drops) {
        chosen.add(entry.partition());
        held += entry.drops();
      }
    }
    return all.restrictedTo(chosen);
  }
}
