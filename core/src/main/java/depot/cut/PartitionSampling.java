package depot.cut;

import depot.coreset.Net;
import depot.plan.Coverage;
import depot.plan.ShardId;
import depot.query.NetQuery;
import depot.spatial.CellHulls;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Optional;
import java.util.function.Function;

/// Fetches a summary from a sample of the partitions, when that represents all of them.
///
/// Where drops fill space solidly and every partition spans it, each would send every cell, and the
/// planner would receive as many copies of the summary as it has children. A search needs only one.
/// The cells that the sample lacks are missing from it, so its error is a hint and no bound.
final class PartitionSampling {
  /// This many drops per cell leave one cell in fifty empty.
  private static final int DROPS_PER_CELL = 4;

  /// Cells that multiply by this much at each level, of a possible 2, are filled solidly.
  private static final double MIN_GROWTH_PER_LEVEL = 1.8;

  /// The share of a coarser net's cells that the sample must occupy.
  private static final double MIN_OCCUPIED_SHARE = 0.95;

  private static final int MAX_TRIAL_CELLS = 4_096;
  private static final double MAX_SAMPLED_SHARE = 0.5;

  /// This many drops in a cell come near all its corners, in all but one cell of 600.
  private static final int DROPS_PER_HULL = 250;

  /// The share of the full cells that must also be full in a sample's hulls.
  private static final double MIN_FULL_SHARE = 0.98;

  private static final int SAMPLE_GROWTH = 3;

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
    Cut few = cut.restrictedTo(sample.shards());
    // One query rules out regional partitions, where a fine net would take many.
    if (expectedCells > NetFetcher.COARSE_CELLS && !spansAll(few, guide)) {
      return Optional.empty();
    }
    Net net = fetch.apply(few);
    var found = new NetCache.CachedNet(net, sample, 0);
    boolean representative =
        found.cellsByLevel()[guide.net().level()] >= MIN_OCCUPIED_SHARE * guide.net().size();
    return representative && isSolid(found)
        ? Optional.of(new Net(net.level(), net.points(), false).including(guide.net()))
        : Optional.empty();
  }

  /// A few partitions whose hulls are much like those of all, if there are such.
  ///
  /// @param some the hulls of the whole cut in some slices, which `fetch` asks a cut for
  static Optional<Cut> forHulls(
      Cut cut, CellHulls some, long expectedCells, Function<Cut, CellHulls> fetch) {
    double maxDrops = MAX_SAMPLED_SHARE * cut.coverage().drops();
    for (double drops = (double) DROPS_PER_HULL * expectedCells; ; drops *= SAMPLE_GROWTH) {
      Coverage sample = largest(cut.coverage(), drops);
      if (sample.drops() > maxDrops) {
        return Optional.empty();
      }
      Cut few = cut.restrictedTo(sample.shards());
      CellHulls found = fetch.apply(few);
      if (found.size() < MIN_OCCUPIED_SHARE * some.size()) {
        return Optional.empty();
      }
      if (found.fullShare() * found.size() >= MIN_FULL_SHARE * some.fullShare() * some.size()) {
        return Optional.of(few);
      }
    }
  }

  private static boolean spansAll(Cut few, NetCache.CachedNet guide) {
    int level = guide.net().level();
    while (guide.cellsByLevel()[level] > MAX_TRIAL_CELLS) {
      level--;
    }
    return few.ask(new NetQuery(few.drops().space(), level, 2 * MAX_TRIAL_CELLS)).size()
        >= MIN_OCCUPIED_SHARE * guide.cellsByLevel()[level];
  }

  private static boolean isSolid(NetCache.CachedNet cached) {
    return cached.growthPerLevel() >= StrictMath.log(MIN_GROWTH_PER_LEVEL);
  }

  /// The fewest shards that hold this many drops, or all.
  private static Coverage largest(Coverage all, double drops) {
    var chosen = new HashSet<ShardId>();
    long held = 0;
    Comparator<Coverage.Entry> byDrops = Comparator.comparingLong(Coverage.Entry::drops);
    for (Coverage.Entry entry : all.entries().stream().sorted(byDrops.reversed()).toList()) {
      if (held < drops) {
        chosen.add(entry.shard());
        held += entry.drops();
      }
    }
    return all.restrictedToShards(chosen);
  }
}
