package depot.cut;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import depot.audit.TripAudit;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.index.Segment;
import depot.plan.Coverage;
import depot.query.CoveredResult;
import depot.query.DropSource;
import depot.query.LocalDropSource;
import depot.query.PartitionQuery;
import depot.query.PartitionSnapshot;
import depot.query.PivotCellsQuery;
import depot.query.RoutableQuery;
import depot.query.ShrinkBoxesQuery;
import depot.query.SplitBoxesQuery;
import depot.query.TripQuery;
import depot.search.Deadline;
import depot.search.cells.CellRefiner;
import depot.spatial.CellBoxes;
import depot.workload.Workload;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiPredicate;
import java.util.function.IntFunction;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BoxRouterTest {
  private static final int PARTITIONS = 48;
  private static final Workload COURIER = Workload.named("courier", 60_000, PARTITIONS, 1);

  @Test
  void regionalNodesGetFewOfTheBoxesAndGiveTheSameResult() {
    // One partition is empty, and some have a stray drop in another's region or hemisphere.
    var nodes =
        new Nodes(partition ->
            switch (partition) {
              case 4, 5 -> Points.of(Space.GEO);
              case 9 -> COURIER.partition(9).concat(COURIER.partition(40).select(0));
              case 20 ->
                  COURIER.partition(20).concat(Points.of(Space.GEO, -33, 151, 0, 0, 90, 180));
              default -> COURIER.partition(partition);
            });

    for (RoutableQuery<?> query : queries(nodes)) {
      nodes.sentBytes.set(0);
      assertSameResult(nodes, query);
      assertThat(nodes.sentBytes.get()).isLessThan(query.encode().length * (PARTITIONS / 3L));
    }
  }

  @Test
  void whereEveryNodeSpansTheCountryTheQueryGoesDownTheTree() {
    var nodes = new Nodes(Workload.named("courier-mixed", 200_000, PARTITIONS, 1)::partition);

    for (RoutableQuery<?> query : queries(nodes)) {
      assertSameResult(nodes, query);
      assertThat(nodes.lastQuery.values()).allMatch(asked -> asked.equals(query));
    }
  }

  @Test
  void partitionsThatMissEitherCallAreAllNamed() {
    var nodes = new Nodes(COURIER::partition);
    RoutableQuery<?> split = queries(nodes).getFirst();
    nodes.silent = (partition, query) -> partition == (query instanceof PivotCellsQuery ? 7 : 30);

    assertThatThrownBy(() -> nodes.cut().ask(split))
        .isInstanceOfSatisfying(
            Cut.UnreachableException.class,
            failure -> assertThat(failure.partitions).containsExactly(7, 30));
  }

  /// The counts among trips mean nothing.
  private static <R> void assertSameResult(Nodes nodes, PartitionQuery<R> query) {
    Cut cut = nodes.cut();
    assertThat(cut.ask(query))
        .usingRecursiveComparison()
        .ignoringFields("trips.findings.drops", "trips.findings.weight")
        .withFailMessage("another result of %s", query.type())
        .isEqualTo(nodes.all.ask(cut.coverage(), query, Deadline.NEVER).result());
  }

  /// They leave out some of the drops, as those of an earlier cut would.
  private static List<RoutableQuery<?>> queries(Nodes nodes) {
    var refiner = new CellRefiner(new BoxFetcher(nodes.cut()));
    var random = new SplittableRandom(1);
    CellBoxes cells =
        refiner
            .toWeight(refiner.coarsest(Space.GEO), 0, 12_000)
            .boxes()
            .filter(_ -> random.nextInt(5) > 0);
    var corners = new Points(Space.GEO, cells.corners());
    int boxes = cells.size();
    var halvings = new byte[boxes];
    IntStream.range(0, boxes).forEach(box -> halvings[box] = (byte) random.nextInt(4));
    int[] starts = IntStream.rangeClosed(0, boxes).map(box -> 2 * box).toArray();
    int[] rowSites = IntStream.range(0, 2 * boxes).map(row -> row / 400 + row % 2).toArray();
    return List.of(
        new SplitBoxesQuery(corners, halvings),
        new ShrinkBoxesQuery(corners, random.longs(boxes, 1, 4_000).toArray()),
        new PivotCellsQuery(cells.lows()),
        new TripQuery(new TripAudit(COURIER.sample(100), corners, starts, rowSites)));
  }

  /// Two partitions to a node.
  private static final class Nodes implements DropSource {
    final LocalDropSource all;
    final AtomicLong sentBytes = new AtomicLong();
    final Map<Integer, PartitionQuery<?>> lastQuery = new ConcurrentHashMap<>();
    BiPredicate<Integer, PartitionQuery<?>> silent = (_, _) -> false;

    Nodes(IntFunction<Points> drops) {
      all =
          new LocalDropSource(
              Space.GEO,
              IntStream.range(0, PARTITIONS)
                  .mapToObj(p -> PartitionSnapshot.of(p, 1, List.of(Segment.of(drops.apply(p)))))
                  .toList(),
              ForkJoinPool.commonPool());
    }

    Cut cut() {
      return new Cut(this, pin(Deadline.NEVER), Deadline.NEVER, 1);
    }

    @Override
    public Space space() {
      return all.space();
    }

    @Override
    public SortedSet<Integer> partitions() {
      return all.partitions();
    }

    @Override
    public Coverage pin(Deadline deadline) {
      return all.pin(deadline);
    }

    @Override
    public List<Coverage> byNode(Coverage cut) {
      return cut.entries().stream().gather(Gatherers.windowFixed(2)).map(Coverage::new).toList();
    }

    @Override
    public <R> CoveredResult<R> ask(Coverage cut, PartitionQuery<R> query, Deadline deadline) {
      SortedSet<Integer> answering = cut.partitions();
      answering.removeIf(partition -> silent.test(partition, query));
      answering.forEach(partition -> lastQuery.put(partition, query));
      sentBytes.addAndGet((long) query.encode().length * answering.size());
      CoveredResult<R> answer = all.ask(cut.restrictedTo(answering), query, deadline);
      return new CoveredResult<>(
          answer.coverage(),
          query.decodeResult(ByteBuffer.wrap(query.encodeResult(answer.result()))));
    }

    @Override
    public long bytesMoved() {
      return sentBytes.get();
    }
  }
}
