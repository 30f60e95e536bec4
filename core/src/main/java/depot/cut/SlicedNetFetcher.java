package depot.cut;

import depot.coreset.Net;
import depot.coreset.ZOrderRange;
import depot.geometry.Points;
import depot.plan.Coverage;
import depot.query.NetQuery;
import java.util.List;
import java.util.stream.Gatherers;

/// Fetches a large net slice by slice, so that no partition, message or inner node holds more than
/// a slice of it. The result is the net that one query would have given. Used once.
final class SlicedNetFetcher {
  /// A slice of regional data keeps only a few nodes busy.
  private static final int CONCURRENT_SLICES = 8;

  private record Part(ZOrderRange slice, Net net) {}

  private final Cut cut;
  private final int sliceCells;
  private final int budget;
  private final Coverage known;
  private final Points.Builder kept;

  /// Falls whenever the parts so far overflow the budget.
  private volatile int level;

  private boolean exhaustive = true;

  /// The level, the budget and what is known are as for a [NetQuery].
  SlicedNetFetcher(Cut cut, int sliceCells, int level, int budget, Coverage known) {
    this.cut = cut;
    this.sliceCells = sliceCells;
    this.level = level;
    this.budget = budget;
    this.known = known;
    this.kept = new Points.Builder(cut.drops().space());
  }

  /// @param guide a coarser net, which shows where the cells are
  Net fetch(Points guide, double expectedCells) {
    ZOrderRange all = ZOrderRange.all(guide.space());
    if (budget <= sliceCells) {
      return cut.ask(new NetQuery(guide.space(), level, budget, known, all));
    }
    fetchSlices(all.split(guide, (int) Math.ceil(2 * expectedCells / sliceCells)));
    return withinBudget();
  }

  /// A slice that overflows comes back coarser, and is then the guide to its own parts. It has
  /// about half a slice of points, so the parts are smaller and the recursion ends.
  private void fetchSlices(List<ZOrderRange> slices) {
    slices.stream()
        .gather(Gatherers.mapConcurrent(CONCURRENT_SLICES, this::ask))
        .forEachOrdered(part -> {
          if (part.net().level() < level) {
            fetchSlices(part.slice().split(part.net().points(), CONCURRENT_SLICES));
          } else {
            append(part.net());
          }
        });
  }

  private Part ask(ZOrderRange slice) {
    return new Part(
        slice, cut.ask(new NetQuery(cut.drops().space(), level, sliceCells, known, slice)));
  }

  private void append(Net part) {
    kept.addAll(part.points());
    exhaustive &= part.exhaustive();
    if (kept.size() > budget + budget / 4) {
      Net fitted = withinBudget();
      level = fitted.level();
      exhaustive = fitted.exhaustive();
      kept.clear();
      kept.addAll(fitted.points());
    }
  }

  /// Also drops the second point of any cell that two slices share.
  private Net withinBudget() {
    return new Net(level, kept.build(), exhaustive).coarsened(level, budget);
  }
}
