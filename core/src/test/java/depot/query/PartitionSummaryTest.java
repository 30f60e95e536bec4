package depot.query;

import static org.assertj.core.api.Assertions.assertThat;

import depot.coreset.Net;
import depot.coreset.OccupancyBitmap;
import depot.coreset.ZOrderRange;
import depot.cut.ChangingDrops;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.plan.Coverage;
import depot.plan.ShardId;
import depot.spatial.NestedGrid;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/// A kept summary answers as the partition itself would.
class PartitionSummaryTest {
  private static final Space PLANE = ChangingDrops.PLANE;
  private static final int NET_LEVEL = NestedGrid.levelOfSquares(-7);
  private static final int BITMAP_LEVEL = NestedGrid.levelOfSquares(-13);

  private final ChangingDrops drops = new ChangingDrops(20_000);

  static Stream<PartitionQuery<?>> queries() {
    List<Long> pages = OccupancyBitmap.pagesOf(ChangingDrops.strip(60, 0.1, 3), BITMAP_LEVEL);
    return Stream.of(
        new NetQuery(PLANE, NET_LEVEL, 1 << 16),
        new NetQuery(PLANE, NET_LEVEL, 300),
        new NetQuery(PLANE, NET_LEVEL + 60, 1 << 16),
        new HullQuery(PLANE, -6, 0xff00ff00L, Coverage.NONE),
        new OccupancyQuery(PLANE, BITMAP_LEVEL, pages, Coverage.NONE));
  }

  @ParameterizedTest
  @MethodSource("queries")
  <R> void aLaterVersionIsAnsweredWithoutItsOlderSegments(PartitionQuery<R> query) {
    PartitionSummary kept = summaryFor(query);
    drops.save(0, ChangingDrops.strip(500, 0.1, 5));
    PartitionSnapshot later = drops.latest(0);

    R found = kept.answer(query, later.withLayers(later.layers().subList(1, 2))).orElseThrow();

    assertThat(query.encodeResult(found)).isEqualTo(query.encodeResult(query.answer(later)));
  }

  @Test
  void aNetWithTooManyCellsStillServesCoarserLevels() {
    drops.save(0, ChangingDrops.strip(300_000, 0, 8));
    var tooFine = new NetQuery(PLANE, NET_LEVEL + 20, 1 << 20);
    var coarser = new NetQuery(PLANE, NET_LEVEL, 1 << 16);

    PartitionSummary kept = summaryFor(tooFine);

    assertThat(kept.answer(tooFine, drops.latest(0))).isEmpty();
    assertThat(kept.answer(coarser, drops.latest(0))).contains(coarser.answer(drops.latest(0)));
  }

  /// A planner keeps a page after a removal if the partition says that it had no drop there.
  @Test
  void aBitmapHasThePagesWhoseOnlyDropsAreOnTheirEdges() {
    double near = -3.000001;
    Points corner = Points.of(PLANE, -3, -3, -3, near, near, -3, near, near);
    drops.save(0, corner);
    List<Long> pages = OccupancyBitmap.pagesOf(corner, BITMAP_LEVEL);
    var query = new OccupancyQuery(PLANE, BITMAP_LEVEL, pages, Coverage.NONE);

    OccupancyBitmap found = summaryFor(query).answer(query, drops.latest(0)).orElseThrow();

    assertThat(found.pages().keySet()).hasSize(4).hasSameElementsAs(pages);
  }

  @Test
  void theSlicesOfACoarserNetAddUpToIt() {
    PartitionSummary kept = summaryFor(new NetQuery(PLANE, NET_LEVEL, 1));
    var whole = new NetQuery(PLANE, NET_LEVEL - 3, 1 << 16);
    Net merged = whole.emptyResult();
    Points guide = new NetQuery(PLANE, NET_LEVEL + 9, 1 << 16).answer(drops.latest(0)).points();
    for (ZOrderRange slice : ZOrderRange.all(PLANE).split(guide, 7)) {
      var part = new NetQuery(PLANE, whole.level(), 1 << 16, Coverage.NONE, slice);
      merged = whole.combine(merged, kept.answer(part, drops.latest(0)).orElseThrow());
    }

    assertThat(merged).isEqualTo(whole.answer(drops.latest(0)));
  }

  @ParameterizedTest
  @MethodSource("queries")
  void itAnswersForNoOtherDrops(PartitionQuery<?> query) {
    PartitionSnapshot earlier = drops.latest(0);
    drops.save(0, ChangingDrops.strip(500, 0.5, 5));
    PartitionSummary kept = summaryFor(query);
    var otherHistory = new PartitionSnapshot(0, 2, drops.latest(0).layers(), _ -> 7);
    drops.save(1, ChangingDrops.strip(1, 0, 5));
    drops.remove(0, drop -> drop[1] < 0.01);

    for (var other : List.of(earlier, otherHistory, drops.latest(0), drops.latest(1))) {
      assertThat(kept.answer(query, other)).isEmpty();
    }
  }

  private PartitionSummary summaryFor(PartitionQuery<?> query) {
    var kind = PartitionSummary.Kind.askedBy(query, ShardId.root(0)).orElseThrow();
    return PartitionSummary.decode(
        ByteBuffer.wrap(PartitionSummary.of(kind, PLANE, drops.latest(0)).encode()));
  }
}
