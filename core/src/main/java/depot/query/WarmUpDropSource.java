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

/// Synthetic drops, on which a process can plan so that its code is compiled before the first real
/// question. Queries and their results are encoded and decoded, as in a cluster.
public final class WarmUpDropSource implements DropSource {
  private static final int PARTITIONS = 4;
  private static final int RUNS = 2;
  private static final int SOLID_RUNS = 10;
  private static final double SOLID_MIDDLE = 35;
  private static final int DROPS_PER_RUN = 16_000;
  private static final int FEW_DROPS_PER_RUN = 100;
  private static final int TOWNS = 100;

  /// This gives the grid of hulls cells of side 1/32, on the sphere and in the plane.
  private static final double SOLID_HALF_SIDE = 1.25;

  /// With this many sites, a plan for the [#solid] drops uses hulls and solid discs.
  public static final int SOLID_SITES = 100;

  private final Space space;
  private final boolean solid;
  private final int dropsPerRun;
  private final List<PartitionSnapshot> snapshots;

  /// Drops in towns.
  public WarmUpDropSource(Space space) {
    this(space, false, DROPS_PER_RUN);
  }

  /// Drops that fill a square evenly.
  public static WarmUpDropSource solid(Space space) {
    return new WarmUpDropSource(space, true, DROPS_PER_RUN);
  }

  /// Just enough drops in towns to load the code.
  public static WarmUpDropSource few(Space space) {
    return new WarmUpDropSource(space, false, FEW_DROPS_PER_RUN);
  }

  private WarmUpDropSource(Space space, boolean solid, int dropsPerRun) {
    this.dropsPerRun = dropsPerRun;
    this.solid = solid;
    this.space = space;
    this.snapshots = IntStream.range(0, PARTITIONS).mapToObj(this::snapshot).toList();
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
  public Coverage pin(Deadline deadline) {
    return coverage();
  }

  @Override
  public <R> CoveredResult<R> ask(Coverage cut, PartitionQuery<R> query, Deadline deadline) {
    CoveredResult<R> merged = query.emptyCoveredResult();
    for (int partition : cut.partitions()) {
      merged = query.merge(merged, QueryWarmUp.answerThroughCodec(query, snapshots.get(partition)));
    }
    return merged;
  }

  @Override
  public long bytesMoved() {
    return 0;
  }

  private Coverage coverage() {
    return new Coverage(snapshots.stream().map(PartitionSnapshot::entry).toList());
  }

  private PartitionSnapshot snapshot(int partition) {
    var random = new SplittableRandom(partition);
    double[] towns = random.doubles((long) TOWNS * space.axes(), 25, 45).toArray();
    List<Segment> runs =
        Stream.generate(() -> run(towns, random)).limit(solid ? SOLID_RUNS : RUNS).toList();
    return PartitionSnapshot.of(partition, RUNS, runs);
  }

  /// Dense and sparse places both, in seven decimals, so that the usual branches are all taken.
  private Segment run(double[] towns, SplittableRandom random) {
    int axes = space.axes();
    var coordinates = new double[dropsPerRun * axes];
    for (int drop = 0; drop < dropsPerRun; drop++) {
      int town = random.nextInt(1 + random.nextInt(TOWNS));
      double spread = solid ? SOLID_HALF_SIDE : Math.pow(random.nextDouble(), 3);
      for (int axis = 0; axis < axes; axis++) {
        double value =
            (solid ? SOLID_MIDDLE : towns[town * axes + axis]) + spread * random.nextDouble(-1, 1);
        coordinates[drop * axes + axis] = Math.rint(value * 1e7) / 1e7;
      }
    }
    return Segment.of(new Points(space, coordinates));
  }
}
