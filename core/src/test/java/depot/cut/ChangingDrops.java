package depot.cut;

import static org.assertj.core.api.Assertions.assertThat;

import depot.geometry.Points;
import depot.geometry.Space;
import depot.index.Segment;
import depot.plan.Coverage;
import depot.plan.Plan;
import depot.query.CoveredResult;
import depot.query.DropSource;
import depot.query.PartitionQuery;
import depot.query.PartitionSnapshot;
import depot.search.Deadline;
import depot.search.schedule.WorkClock;
import depot.verify.Verifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SortedSet;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/// Four partitions, side by side in the unit square, that take batches and removals as on a
/// cluster. Earlier versions stay readable until a purge.
public final class ChangingDrops implements DropSource {
  public static final Space PLANE = Space.EUCLIDEAN_2;
  private static final int PARTITIONS = 4;

  public final WorkClock clock = new WorkClock();
  public BiConsumer<PartitionQuery<?>, Coverage> onQuery = (_, _) -> {};
  final AtomicLong summaryBytes = new AtomicLong();

  private final List<List<PartitionSnapshot>> histories = new ArrayList<>();
  private boolean purged;

  public ChangingDrops(int dropsInEach) {
    for (int partition = 0; partition < PARTITIONS; partition++) {
      Points drops = strip(dropsInEach, partition / 4.0, partition);
      histories.add(
          new ArrayList<>(List.of(PartitionSnapshot.of(partition, 1, List.of(Segment.of(drops))))));
    }
  }

  /// A quarter wide along the first axis.
  public static Points strip(int drops, double from, long seed) {
    var random = new SplittableRandom(seed);
    var coordinates = new double[2 * drops];
    Arrays.setAll(
        coordinates, at -> at % 2 == 0 ? from + random.nextDouble(0.25) : random.nextDouble());
    return new Points(PLANE, coordinates);
  }

  public PartitionSnapshot latest(int partition) {
    return histories.get(partition).getLast();
  }

  public void save(int partition, Points batch) {
    PartitionSnapshot last = latest(partition);
    var layers = new ArrayList<>(last.layers());
    layers.add(new PartitionSnapshot.Layer(Segment.of(batch), last.version() + 1));
    histories
        .get(partition)
        .add(
            new PartitionSnapshot(
                partition, last.version() + 1, layers, _ -> 0, last.lastRemoval()));
  }

  public void remove(int partition, Predicate<double[]> unwanted) {
    Points all = dropsOf(partition);
    Points left =
        all.select(IntStream.range(0, all.size()).filter(i -> !unwanted.test(all.at(i))).toArray());
    long version = latest(partition).version() + 1;
    var layer = new PartitionSnapshot.Layer(Segment.of(left), version);
    histories
        .get(partition)
        .add(new PartitionSnapshot(partition, version, List.of(layer), _ -> 0, version));
  }

  public void purge() {
    purged = true;
  }

  public Points dropsOf(int partition) {
    return Segment.of(PLANE, latest(partition).segments()).toDrops().places();
  }

  public Cut cut() {
    Deadline never = Deadline.after(100, () -> 0);
    return new Cut(this, pin(never), never, 100);
  }

  public Plan verified(Plan plan) {
    var verifier = new Verifier(plan);
    partitions().forEach(partition -> verifier.accept(partition, dropsOf(partition)));
    assertThat(verifier.finish(partitions(), 2).faults()).isEmpty();
    return plan;
  }

  @Override
  public Space space() {
    return PLANE;
  }

  @Override
  public SortedSet<Integer> partitions() {
    return new TreeSet<>(IntStream.range(0, PARTITIONS).boxed().toList());
  }

  @Override
  public Coverage pin(Deadline deadline) {
    return new Coverage(partitions().stream().map(partition -> latest(partition).entry()).toList());
  }

  @Override
  public <R> CoveredResult<R> ask(Coverage cut, PartitionQuery<R> query, Deadline deadline) {
    clock.advance(1_000_000);
    onQuery.accept(query, cut);
    CoveredResult<R> merged = query.emptyCoveredResult();
    for (Coverage.Entry entry : cut.entries()) {
      if (!purged || entry.version() >= latest(entry.partition()).lastRemoval()) {
        merged =
            query.merge(
                merged, query.run(histories.get(entry.partition()).get((int) entry.version() - 1)));
      }
    }
    summaryBytes.addAndGet(query.returnsSummary() ? query.encodeResult(merged.result()).length : 0);
    return merged;
  }

  @Override
  public long bytesMoved() {
    return 0;
  }
}
