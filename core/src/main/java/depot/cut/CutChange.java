package depot.cut;

import depot.coreset.HullExtractor;
import depot.coreset.Net;
import depot.coreset.OccupancyBitmap;
import depot.coreset.ZOrderRange;
import depot.geometry.Points;
import depot.plan.Coverage;
import depot.query.DropLookupQuery;
import depot.query.HullQuery;
import depot.query.NetQuery;
import depot.query.OccupancyQuery;
import depot.spatial.CellHulls;
import depot.spatial.NestedGrid;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/// What separates a cut from an earlier one from which it does not descend: the shards that have
/// had a removal. Their earlier versions are still pinned, and show which parts of a summary they
/// may have given. The rest of it stays.
///
/// Each repair is empty if those versions can no longer be read, as after a purge or a loss.
///
/// @param touched the earlier versions of the shards that have lost drops
/// @param untouched those of the others, whose drops are all in the cut
record CutChange(Cut cut, Coverage touched, Coverage untouched) {
  /// A repair reads the touched partitions twice. Past this share, a new fetch costs less.
  private static final double MAX_TOUCHED_SHARE = 0.4;

  /// Around a point that is gone, this many cells of a net are fetched again.
  private static final int BLOCK_CELLS = 1 << 13;

  /// One lookup has this many points: 2 MB on a map.
  private static final int LOOKUP_POINTS = 1 << 17;

  private static final int FOOTPRINT_CELLS = 1 << 14;
  private static final int CONCURRENT_QUERIES = 8;

  /// Empty if the cut lacks a partition or is behind in one, or if too much has been touched.
  static Optional<CutChange> between(Coverage earlier, Cut cut) {
    if (!cut.missing().isEmpty() || !cut.coverage().isNotBehind(earlier)) {
      return Optional.empty();
    }
    List<Coverage> each = earlier.entries().stream().map(Coverage::of).toList();
    var untouched =
        new Coverage(cut.ancestors(each).stream().map(one -> one.entries().getFirst()).toList());
    Coverage touched = earlier.differingFrom(untouched);
    return touched.drops() > MAX_TOUCHED_SHARE * earlier.drops()
        ? Optional.empty()
        : Optional.of(new CutChange(cut, touched, untouched));
  }

  /// From a net of the earlier cut, one of the [#untouched] versions, which also has some drops
  /// that the cut has elsewhere.
  Optional<Net> repair(Net earlier) {
    return pointsGoneFrom(earlier).flatMap(gone -> refilled(earlier, gone));
  }

  private Optional<BitSet> pointsGoneFrom(Net net) {
    Net footprint = footprint(net.level()).orElse(null);
    if (footprint == null) {
      return Optional.empty();
    }
    int[] suspects = pointsInCellsOf(footprint, net.points());
    var gone = new BitSet();
    for (int from = 0; from < suspects.length; from += LOOKUP_POINTS) {
      int[] some =
          Arrays.copyOfRange(suspects, from, Math.min(suspects.length, from + LOOKUP_POINTS));
      var lookup = new DropLookupQuery(net.points().select(some));
      BitSet held = cut.askEarlier(touched, lookup).orElse(null);
      if (held == null) {
        return Optional.empty();
      }
      held.andNot(touchedNow().ask(lookup));
      held.stream().forEach(index -> gone.set(some[index]));
    }
    return Optional.of(gone);
  }

  private Optional<Net> footprint(int finestLevel) {
    return cut.askEarlier(touched, new NetQuery(cut.drops().space(), finestLevel, FOOTPRINT_CELLS));
  }

  /// @param points in Z-order
  private static int[] pointsInCellsOf(Net coarse, Points points) {
    Points cells = coarse.points();
    int axes = points.space().axes();
    IntStream.Builder inside = IntStream.builder();
    for (int point = 0, cell = 0; point < points.size() && cell < cells.size(); ) {
      int at = points.offset(point);
      int cellAt = cells.offset(cell);
      if (NestedGrid.splitLevel(points.coordinates(), at, cells.coordinates(), cellAt, axes)
          > coarse.level()) {
        inside.add(point++);
      } else if (NestedGrid.compare(points.coordinates(), at, cells.coordinates(), cellAt, axes)
          < 0) {
        point++;
      } else {
        cell++;
      }
    }
    return inside.build().toArray();
  }

  /// Another partition may occupy the cell of a point that is gone.
  private Optional<Net> refilled(Net net, BitSet gone) {
    Points points = net.points();
    List<Net> blocks =
        gone.stream()
            .map(point -> point / BLOCK_CELLS)
            .distinct()
            .boxed()
            .gather(Gatherers.mapConcurrent(CONCURRENT_QUERIES, block -> fetchBlock(net, block)))
            .toList();
    Net added =
        blocks.stream()
            .reduce(Net.empty(points.space()), (all, one) -> all.merge(one, NetQuery.MAX_CELLS));
    Points left = points.select(IntStream.range(0, net.size()).filter(i -> !gone.get(i)).toArray());
    return Optional.of(new Net(net.level(), left, false).merge(added, NetQuery.MAX_CELLS))
        .filter(merged -> merged.level() == net.level());
  }

  /// It starts at the point before the block, and so has all of the block's first cell.
  private Net fetchBlock(Net net, int block) {
    Points none = Points.of(net.points().space());
    int end = (block + 1) * BLOCK_CELLS;
    var range =
        new ZOrderRange(
            block == 0 ? none : net.points().select(block * BLOCK_CELLS - 1),
            end < net.size() ? net.points().select(end) : none);
    return cut.ask(new NetQuery(none.space(), net.level(), 4 * BLOCK_CELLS, Coverage.NONE, range));
  }

  /// The keys of the pages in which the touched partitions had a drop, among some of a level.
  Optional<Set<Long>> touchedPages(int level, Collection<Long> keys) {
    List<Optional<OccupancyBitmap>> answers =
        keys.stream()
            .sorted()
            .gather(Gatherers.windowFixed(OccupancyQuery.MAX_PAGES))
            .map(some -> new OccupancyQuery(cut.drops().space(), level, some, Coverage.NONE))
            .gather(
                Gatherers.mapConcurrent(
                    CONCURRENT_QUERIES, query -> cut.askEarlier(touched, query)))
            .toList();
    return answers.stream().anyMatch(Optional::isEmpty)
        ? Optional.empty()
        : Optional.of(
            answers.stream()
                .flatMap(answer -> answer.orElseThrow().pages().keySet().stream())
                .collect(Collectors.toSet()));
  }

  /// Hulls of the earlier cut, without the cells in which the touched partitions have visibly less.
  /// Other partitions' parts of those cells go too. Hulls are only hints, and audits find such
  /// drops.
  Optional<CellHulls> repair(CellHulls earlier, int exponent) {
    var query =
        new HullQuery(cut.drops().space(), exponent, HullExtractor.ALL_SLICES, Coverage.NONE);
    return cut.askEarlier(touched, query)
        .filter(before -> !before.overflows())
        .flatMap(before ->
            Optional.of(touchedNow().ask(query))
                .filter(after -> !after.overflows())
                .map(after -> shrunkenCells(before, after)))
        .map(shrunken -> earlier.retaining(key -> !shrunken.contains(key)));
  }

  private static Set<Long> shrunkenCells(CellHulls before, CellHulls after) {
    var keys = new HashSet<Long>();
    for (int cell = 0, now = 0; cell < before.size(); cell++) {
      while (now < after.size() && after.key(now) < before.key(cell)) {
        now++;
      }
      if (now == after.size()
          || after.key(now) != before.key(cell)
          || after.places(now) < before.places(cell)
          || (before.reachedCorners(cell) & ~after.reachedCorners(now)) != 0) {
        keys.add(before.key(cell));
      }
    }
    return keys;
  }

  private Cut touchedNow() {
    return cut.restrictedTo(touched.shards());
  }
}
