package depot.cut;

import depot.coreset.Net;
import depot.plan.Coverage;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Optional;
import java.util.function.Function;

/// Fetches a net from a sample of the partitions, when that represents all of them.
///
/// Where drops fill space solidly and every partition spans it, each would send every cell, and the
/// planner would receive as many copies of the net as it has children. A search needs only one. The
/// cells that the sample lacks are missing from it, so its error is a hint and no bound.
final class PartitionSampling {
  /// This many drops per cell leave one cell in fifty empty.
  private static final int DROPS_PER_CELL = 4;

  /// Cells that multiply by this much at each level, of a possible 2, are filled solidly.
  private static final double MIN_GROWTH_PER_LEVEL = 1.8;

  /// The share of a coarser net's cells that the sample must occupy.
  private static final double MIN_OCCUPIED_SHARE = 0.95;

  private static final double MAX_SAMPLED_SHARE = 0.25;

  private PartitionSampling() {}

  /// Empty unless the net of a few partitions turns out to be much like that of all.
  ///
  /// @param guide a coarser net of the whole cut
  static Optional<Net> net(
      Cut cut, NetCache.CachedNet guide, double expectedCells, Function<Cut, Net> fetch) {
    Coverage sample = largest(cut.coverage(), DROPS_PER_CELL * expectedCells);
    if (!isSolid(guide) || sample.drops() > MAX_SAMPLED_SHARE * cut.coverage().drops()) {
      return Optional.empty();
    }
    Net net = fetch.apply(cut.restrictedTo(sample.partitions()));
    var found = new NetCache.CachedNet(net, sample, 0);
    boolean representative =
        found.cellsByLevel()[guide.net().level()] >= MIN_OCCUPIED_SHARE * guide.net().size();
    return representative && isSolid(found)
        ? Optional.of(new Net(net.level(), net.points(), false).including(guide.net()))
        : Optional.empty();
  }

  private static boolean isSolid(NetCache.CachedNet cached) {
    return cached.growthPerLevel() >= StrictMath.log(MIN_GROWTH_PER_LEVEL);
  }

  /// The fewest partitions that hold this many drops, or all.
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
