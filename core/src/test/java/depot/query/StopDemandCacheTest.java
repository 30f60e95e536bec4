package depot.query;

import static org.assertj.core.api.Assertions.assertThat;

import depot.geometry.Days;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.index.Segment;
import depot.plan.Coverage;
import depot.plan.RoadMap;
import depot.plan.ShardId;
import depot.roads.RandomRoads;
import depot.roads.StopDemand;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class StopDemandCacheTest {
  private static final StopDemandCache.History FORGOTTEN = (_, _) -> Optional.empty();

  private final SplittableRandom random = new SplittableRandom(1);
  private final RoadMap map = RandomRoads.grid(6, 0, random);
  private final Points first = RandomRoads.places(2_000, 12, random);
  private final Points second = RandomRoads.places(2_000, 12, random);
  private final AtomicInteger snappings = new AtomicInteger();
  private final StopDemandCache cache =
      new StopDemandCache(
          new HeapBudget(1 << 30),
          _ -> {
            snappings.incrementAndGet();
            return map.stopIndex().paged();
          });
  private final StopDemandQuery whole = new StopDemandQuery(map.hash(), map.stopIndex().paged(), 1);
  private final PartitionSnapshot before = snapshot(1, 0, layer(first, 1));
  private final PartitionSnapshot grown = snapshot(2, 0, layer(first, 1), layer(second, 2));

  @Test
  void onlyNewLayersAreSnappedAndSlicesAddUp() {
    cache.prepare(StopDemandCache.Subject.of(whole).orElseThrow(), before);
    StopDemand joined =
        StopDemand.concat(
            List.of(
                cache.answer(sent(0, 10, Coverage.NONE), grown, FORGOTTEN),
                cache.answer(sent(10, 36, Coverage.NONE), grown, FORGOTTEN)));

    assertIsOf(joined, first.concat(second));
    assertThat(snappings).hasValue(2);
  }

  @Test
  void nothingIsReusedAcrossARemovalALossOrAPurge() {
    assertIsOf(cache.answer(whole, before, FORGOTTEN), first);
    assertIsOf(cache.answer(whole, snapshot(2, 2, layer(second, 1)), FORGOTTEN), second);
    assertIsOf(cache.answer(whole, before, FORGOTTEN), first);
    var afterLoss = new PartitionSnapshot(0, 1, List.of(layer(second, 1)), _ -> 7);
    assertIsOf(cache.answer(whole, afterLoss, FORGOTTEN), second);
    cache.purge(ShardId.root(0), 2);
    assertIsOf(cache.answer(whole, afterLoss, FORGOTTEN), second);
    assertThat(snappings).hasValue(5);
  }

  @Test
  void arrivalsAreExactThoughTheyWereMergedWithOlderDrops() {
    StopDemandQuery since = sent(0, 36, Coverage.of(before.entry()));
    StopDemandCache.History history = (_, reader) -> Optional.of(reader.apply(before));
    Points arrived = second.concat(first.select(0, 1));

    assertIsOf(cache.answer(since, grown, history), second);
    assertIsOf(
        cache.answer(since, snapshot(2, 0, layer(first.concat(arrived), 2)), history), arrived);
    assertThat(cache.answer(since, grown, FORGOTTEN).size()).isZero();
    assertThat(cache.answer(since, snapshot(2, 2, layer(second, 2)), history).size()).isZero();
  }

  @Test
  void eachFilterHasItsOwnAnswer() {
    var onlyDated = new DayFilter(Space.GEO, Days.FIRST, Days.LAST, 0xfff, false);

    assertIsOf(
        cache.answer(DayFilter.onlyUndated(Space.GEO).around(whole), before, FORGOTTEN), first);
    assertThat(cache.answer(onlyDated.around(whole), before, FORGOTTEN).size()).isZero();
  }

  @Test
  void aSparserSampleNeedsNoSnapping() {
    long onMap = cache.answer(whole, before, FORGOTTEN).dropsOnMap();
    StopDemand thinned = cache.answer(new StopDemandQuery(map.hash(), null, 8), before, FORGOTTEN);

    assertThat((long) thinned.sample().length).isBetween(onMap / 8, onMap / 8 + 1);
    assertThat(snappings).hasValue(1);
  }

  private StopDemandQuery sent(int from, int to, Coverage since) {
    return (StopDemandQuery)
        PartitionQuery.decode(
            ByteBuffer.wrap(new StopDemandQuery(map.hash(), null, 1, from, to, since).encode()));
  }

  private void assertIsOf(StopDemand demand, Points drops) {
    assertThat(whole.encodeResult(demand))
        .isEqualTo(whole.encodeResult(whole.answer(snapshot(1, 0, layer(drops, 1)))));
  }

  private static PartitionSnapshot.Layer layer(Points drops, long version) {
    return new PartitionSnapshot.Layer(Segment.of(drops), version);
  }

  private static PartitionSnapshot snapshot(
      long version, long lastRemoval, PartitionSnapshot.Layer... layers) {
    return new PartitionSnapshot(0, version, List.of(layers), _ -> 0, lastRemoval);
  }
}
