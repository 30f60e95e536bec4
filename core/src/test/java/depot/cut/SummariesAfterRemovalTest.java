package depot.cut;

import static org.assertj.core.api.Assertions.assertThat;

import depot.geometry.Points;
import depot.plan.DateWindow;
import depot.plan.Scope;
import depot.query.DropLookupQuery;
import depot.query.NetQuery;
import depot.search.HoleMap;
import depot.spatial.CellHulls;
import java.time.LocalDate;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// A planner's summaries show no removed drop, and keep what a removal did not touch.
class SummariesAfterRemovalTest {
  private static final int FINE_CELLS = 1 << 18;
  private static final long HEAP_BYTES = 1L << 30;
  private static final double BITMAP_DIAGONAL = 4e-4;

  private final ChangingDrops drops = new ChangingDrops(100_000);
  private final NetCache cache = new NetCache();

  /// Partition 1 has drops in the erased corner too, which must take the place of those that go.
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFineNetHasExactlyTheCellsThatAreLeft(boolean purged) {
    drops.save(1, ChangingDrops.strip(20_000, 0, 9));
    var _ = fineNet(cache);
    long wholeBytes = drops.summaryBytes.getAndSet(0);
    erase(purged);

    Points repaired = fineNet(cache);

    assertThat(drops.summaryBytes.get() < wholeBytes / 2).isEqualTo(!purged);
    assertThat(drops.cut().ask(new DropLookupQuery(repaired)).cardinality())
        .isEqualTo(repaired.size())
        .isEqualTo(fineNet(new NetCache()).size())
        .isGreaterThan(NetFetcher.COARSE_CELLS);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBitmapShowsTheHole(boolean purged) {
    double[] middle = {0.06, 0.06};
    assertThat(holes(cache).bound(middle, 0.02)).isLessThan(0.01);
    long wholeBytes = drops.summaryBytes.getAndSet(0);
    erase(purged);

    HoleMap repaired = holes(cache);

    assertThat(drops.summaryBytes.get() < 0.6 * wholeBytes).isEqualTo(!purged);
    assertThat(repaired.bound(middle, 0.02)).isGreaterThan(0.01);
    assertSameHoles(repaired, holes(new NetCache()));
  }

  /// The second strip's pages stay, but the holes at its edge were narrowed by the first strip.
  @Test
  void holesBesideARemovedStripAreComputedAgain() {
    HoleMap before = holes(cache);
    List<double[]> centres =
        IntStream.range(1, 500).mapToObj(at -> new double[] {0.2503, at / 500.0}).toList();
    List<Double> narrow = centres.stream().map(centre -> before.bound(centre, 1e-4)).toList();
    drops.remove(0, drop -> drop[0] > 0.2);

    HoleMap repaired = holes(cache);
    HoleMap expected = holes(new NetCache());

    assertThat(centres.stream().map(centre -> repaired.bound(centre, 1e-4)).toList())
        .isEqualTo(centres.stream().map(centre -> expected.bound(centre, 1e-4)).toList())
        .isNotEqualTo(narrow);
  }

  /// The pages that the first removal left must still be known to depend on partition 2.
  @Test
  void aSecondRemovalElsewhereShowsToo() {
    var _ = holes(cache);
    var _ = fineNet(cache);
    erase(false);
    assertThat(cache.bringUpTo(drops.cut(), HEAP_BYTES)).isTrue();
    drops.remove(2, drop -> drop[1] > 0.8);

    assertSameHoles(holes(cache), holes(new NetCache()));
    assertThat(fineNet(cache).size()).isEqualTo(fineNet(new NetCache()).size());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void hullsLoseTheEmptiedCells(boolean purged) {
    int before = hulls(cache).size();
    erase(purged);

    assertThat(hulls(cache).size()).isEqualTo(hulls(new NetCache()).size()).isLessThan(before);
  }

  @Test
  void aShortSearchGetsNoSummaryFromBeforeARemovalAtAnyScale() {
    var _ = hulls(cache);
    var _ = holes(cache);
    Points guide = ChangingDrops.strip(500, 0.5, 1);
    Supplier<List<Optional<?>>> remembered =
        () ->
            List.of(
                NetFetcher.fromCache(drops.cut(), cache, FINE_CELLS).hulls().remembered(0.1, 0),
                new HoleFetcher(drops.cut(), cache, HEAP_BYTES)
                    .hurried()
                    .remembered(guide, BITMAP_DIAGONAL / 3));
    assertThat(remembered.get()).allMatch(Optional::isPresent);

    erase(false);

    assertThat(remembered.get()).allMatch(Optional::isEmpty);
  }

  @Test
  void afterUpkeepAPlanFetchesNothing() {
    fetchAll();
    drops.save(3, ChangingDrops.strip(20_000, 0.75, 7));
    erase(false);

    assertThat(cache.bringUpTo(drops.cut(), HEAP_BYTES)).isTrue();
    drops.summaryBytes.set(0);
    fetchAll();

    assertThat(drops.summaryBytes.get()).isZero();
  }

  @Test
  void aCopyHasOnlyTheSummariesOfTheWantedCuts() {
    var scope = new Scope(List.of(0, 1, 2, 3), List.of(), List.of());
    cache.keepAlso(scope);
    var _ = hulls(cache.within(scope));
    fetchAll();

    assertThat(cache.retaining(_ -> true).kinds()).isEqualTo(4);
    NetCache purged = cache.retaining(cut -> cut.versionOf(0) > 1);
    assertThat(purged.kinds()).isZero();
    assertThat(purged.cells() + purged.within(scope).cells()).isZero();
  }

  @Test
  void theLastWindowIsRememberedUntilAnotherOrAPurge() {
    var _ = hulls(cache.within(since(2024)));
    var _ = hulls(cache.within(since(2025)));

    assertThat(cache.retaining(_ -> true).within(since(2025)).kinds()).isOne();
    assertThat(cache.retaining(cut -> cut.versionOf(0) > 1).within(since(2025)).kinds()).isZero();
    assertThat(cache.within(since(2024)).kinds()).isZero();
    assertThat(cache.kinds()).isZero();
  }

  @Test
  void aWindowsFirstNetTakesOneQuery() {
    var _ = new NetFetcher(drops.cut(), cache, FINE_CELLS).fetch(0, 5_000);
    var queries = new AtomicInteger();
    drops.onQuery = (_, _) -> queries.incrementAndGet();

    var _ = new NetFetcher(drops.cut(), cache.within(since(2025)), FINE_CELLS).fetch(0, 5_000);

    assertThat(queries).hasValue(1);
  }

  private static Scope since(int year) {
    return Scope.EVERYTHING.withWindow(
        new DateWindow(
            LocalDate.of(year, 1, 1), null, null, List.of(), DateWindow.Undated.INCLUDE));
  }

  private void fetchAll() {
    var _ = List.of(fineNet(cache), hulls(cache), holes(cache));
  }

  private void erase(boolean purged) {
    drops.remove(0, drop -> drop[0] < 0.125 && drop[1] < 0.125);
    if (purged) {
      drops.purge();
    }
  }

  private static void assertSameHoles(HoleMap found, HoleMap expected) {
    var random = new SplittableRandom(1);
    for (int probe = 0; probe < 200; probe++) {
      double[] centre = random.doubles(2).toArray();
      assertThat(found.bound(centre, 0.02)).isEqualTo(expected.bound(centre, 0.02));
    }
  }

  private Points fineNet(NetCache from) {
    double error = 1.01 * Math.sqrt(2) / 512;
    return new NetFetcher(drops.cut(), from, NetQuery.MAX_CELLS)
        .fetch(error, 4 * FINE_CELLS)
        .points();
  }

  private CellHulls hulls(NetCache from) {
    return new NetFetcher(drops.cut(), from, FINE_CELLS)
        .hulls()
        .fetch(0.06, 100, 0.1, false)
        .orElseThrow()
        .hulls();
  }

  private HoleMap holes(NetCache from) {
    Points guide =
        new Points(ChangingDrops.PLANE, new SplittableRandom(2).doubles(4_000).toArray());
    return new HoleFetcher(drops.cut(), from, HEAP_BYTES)
        .fetch(guide, BITMAP_DIAGONAL, () -> false)
        .orElseThrow();
  }
}
