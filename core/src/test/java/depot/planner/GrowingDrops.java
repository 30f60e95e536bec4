package depot.planner;

import depot.geometry.Points;
import depot.geometry.Space;
import depot.index.Segment;
import depot.plan.Coverage;
import depot.query.CoveredResult;
import depot.query.DropSource;
import depot.query.LocalDropSource;
import depot.query.PartitionQuery;
import depot.query.PartitionSnapshot;
import depot.query.PartitionSnapshot.Layer;
import depot.search.Deadline;
import depot.search.schedule.WorkClock;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedSet;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ForkJoinPool;

/// One partition that takes batches, as on a cluster. Each query costs time on a [WorkClock].
final class GrowingDrops implements DropSource {
  final WorkClock clock = new WorkClock();
  final List<PartitionQuery<?>> queries = new CopyOnWriteArrayList<>();

  double pinSeconds;
  private final Space space;
  private double latencySeconds;
  private double latencyOfLaterCuts;
  private int pins;
  private final List<Layer> layers = new ArrayList<>();
  private final List<Points> batches = new ArrayList<>();
  private Points afterNextPin;
  private Points onlySurvivors;
  private int lastRemoval;

  GrowingDrops(Points first, Segment indexed, double latencySeconds) {
    this.space = first.space();
    this.latencySeconds = latencySeconds;
    this.latencyOfLaterCuts = latencySeconds;
    afterNextPin = Points.of(space);
    onlySurvivors = Points.of(space);
    batches.add(first);
    layers.add(new Layer(indexed, 1));
  }

  void save(Points batch) {
    batches.add(batch);
    layers.add(new Layer(Segment.of(batch), batches.size()));
  }

  /// The next plan's search will not see these drops, and its final cut will.
  void saveDuringNextSearch(Points batch) {
    afterNextPin = batch;
  }

  /// A removal will leave only these drops to the next plan's final cut.
  void keepOnlyDuringNextSearch(Points survivors) {
    onlySurvivors = survivors;
  }

  /// From the second pin on, each query takes this long.
  void slowDownAfterFirstCut(double seconds) {
    latencyOfLaterCuts = seconds;
  }

  List<Points> batches() {
    return batches;
  }

  @Override
  public boolean acceptsWrites() {
    return true;
  }

  @Override
  public Space space() {
    return space;
  }

  @Override
  public SortedSet<Integer> partitions() {
    return at(1).partitions();
  }

  @Override
  public Coverage pin(Deadline deadline) {
    clock.advance((long) (pinSeconds * 1e9));
    latencySeconds = pins++ == 0 ? latencySeconds : latencyOfLaterCuts;
    Coverage cut = at(layers.size()).pin(deadline);
    if (!afterNextPin.isEmpty()) {
      save(afterNextPin);
      afterNextPin = Points.of(space);
    }
    if (!onlySurvivors.isEmpty()) {
      save(onlySurvivors);
      lastRemoval = layers.size();
      onlySurvivors = Points.of(space);
    }
    return cut;
  }

  @Override
  public <R> CoveredResult<R> ask(Coverage cut, PartitionQuery<R> query, Deadline deadline) {
    queries.add(query);
    clock.advance((long) (latencySeconds * 1e9));
    return at((int) cut.versionOf(0)).ask(cut, query, deadline);
  }

  @Override
  public long bytesMoved() {
    return 0;
  }

  private DropSource at(int version) {
    int removal = version < lastRemoval ? 0 : lastRemoval;
    var snapshot =
        new PartitionSnapshot(
            0, version, layers.subList(Math.max(0, removal - 1), version), _ -> 0, removal);
    return new LocalDropSource(space, List.of(snapshot), ForkJoinPool.commonPool());
  }
}
