package depot.query;

import depot.geometry.Points;
import depot.geometry.Space;
import depot.index.Segment;
import depot.plan.Coverage;
import depot.search.Deadline;
import java.util.List;
import java.util.SortedSet;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/// Made-up drops, on which a process can plan for nobody so that its code is compiled before the
/// first real question. Surveys and their results go through their bytes, as in a cluster.
public final class WarmUpDropSource implements DropSource {
  private static final int PARTITIONS = 4;
  private static final int RUNS = 2;
  private static final int DROPS_IN_A_RUN = 16_000;
  private static final int TOWNS = 100;

  private final Space space;
  private final List<PartitionSnapshot> holdings;

  public WarmUpDropSource(Space space) {
    this.space = space;
    this.holdings = IntStream.range(0, PARTITIONS).mapToObj(this::holding).toList();
  }

  @Override
  public Space space() {
    return space;
  }

  @Override
  public SortedSet<Integer> partitions() {
    return coverage().partitions();
  }

  @Override
  public Coverage pin(Deadline patience) {
    return coverage();
  }

  @Override
  public <R> CoveredResult<R> ask(Coverage cut, PartitionQuery<R> survey, Deadline patience) {
    CoveredResult<R> merged = survey.none();
    for (int partition : cut.partitions()) {
      merged = survey.merge(merged, QueryWarmUp.throughBytes(survey, holdings.get(partition)));
    }
    return merged;
  }

  @Override
  public long bytesMoved() {
    return 0;
  }

  private Coverage coverage() {
    return new Coverage(holdings.stream().map(PartitionSnapshot::entry).toList());
  }

  private PartitionSnapshot holding(int partition) {
    var random = new SplittableRandom(partition);
    double[] towns = random.doubles((long) TOWNS * space.axes(), 25, 45).toArray();
    List<Segment> runs = Stream.generate(() -> run(towns, random)).limit(RUNS).toList();
    return PartitionSnapshot.of(partition, RUNS, runs);
  }

  /// Dense and sparse places both, in seven decimals, so that the usual branches are all taken.
  private Segment run(double[] towns, SplittableRandom random) {
    int axes = space.axes();
    var coordinates = new double[DROPS_IN_A_RUN * axes];
    for (int drop = 0; drop < DROPS_IN_A_RUN; drop++) {
      int town = random.nextInt(1 + random.nextInt(TOWNS));
      double spread = Math.pow(random.nextDouble(), 3);
      for (int axis = 0; axis < axes; axis++) {
        double value = towns[town * axes + axis] + spread * random.nextDouble(-1, 1);
        coordinates[drop * axes + axis] = Math.rint(value * 1e7) / 1e7;
      }
    }
    return Segment.of(new Points(space, coordinates));
  }
}
