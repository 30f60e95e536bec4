package depot.cluster.purge;

import static org.assertj.core.api.Assertions.assertThat;

import depot.cluster.FakeNetwork;
import depot.cluster.partition.PartitionAccess;
import depot.cluster.tree.AggregationTree;
import depot.cut.NetCache;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.index.Segment;
import depot.plan.Coverage;
import depot.plan.Question;
import depot.plan.ShardId;
import depot.planner.PlanOutcome;
import depot.planner.PlanPublisher;
import depot.planner.Planner;
import depot.query.AuditQuery;
import depot.query.CoveredResult;
import depot.query.DropSource;
import depot.query.PartitionQuery;
import depot.query.PartitionSnapshot;
import depot.search.Deadline;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import java.util.SortedSet;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/// A planner's clock moves only in an audit, and in a read that fails. Like a cluster, this cancels
/// an overdue question.
@Timeout(60)
class PurgeDuringFinalAuditTest {
  private static final Space PLANE = Space.EUCLIDEAN_2;
  private static final Duration AUDIT = Duration.ofSeconds(3);
  private static final Duration FAILED_READ = Duration.ofMillis(250);

  private final FakeNetwork network = new FakeNetwork(4, 1);
  private final AtomicLong nanos = new AtomicLong();
  private final Deadline overdue = Deadline.after(10, nanos::get);
  private volatile long version = 1;

  @Test
  void aSlowAuditWhoseCutIsPurgedStillEndsInAPlan() {
    List<AggregationTree> trees = network.members().stream().map(it -> treeOn(it.id())).toList();

    PlanOutcome outcome =
        new Planner(
                new PurgedInFirstAudit(trees.getLast().drops()),
                PlanPublisher.ALONE,
                new NetCache(),
                1L << 30,
                InstantSource.system(),
                1)
            .answer(
                Question.of(1, 0),
                Deadline.after(0, nanos::get).orWhen(overdue::passed),
                null,
                _ -> {});

    assertThat(outcome).isInstanceOf(PlanOutcome.Issued.class);
  }

  private AggregationTree treeOn(String node) {
    return new AggregationTree(
        network.topologyOf(node),
        network.peersOf(node),
        new Replica(),
        Executors.newVirtualThreadPerTaskExecutor(),
        1,
        AggregationTree.FAN_IN,
        System::nanoTime);
  }

  /// Has only the latest version.
  private final class Replica implements PartitionAccess {
    @Override
    public Optional<Coverage> pin(ShardId shard, Duration timeout) {
      return read(shard, version, snapshot -> Coverage.of(snapshot.entry()));
    }

    @Override
    public <R> Optional<R> read(ShardId shard, long asked, Function<PartitionSnapshot, R> reader) {
      if (hasCompacted(shard, asked)) {
        nanos.addAndGet(FAILED_READ.toNanos());
        return Optional.empty();
      }
      var layer = new PartitionSnapshot.Layer(Segment.of(Points.of(PLANE, 0, 0, 1, 1)), 1);
      return Optional.of(
          reader.apply(new PartitionSnapshot(0, asked, List.of(layer), _ -> 0, asked)));
    }

    @Override
    public boolean hasCompacted(ShardId shard, long asked) {
      return asked < version;
    }
  }

  private final class PurgedInFirstAudit implements DropSource {
    private final DropSource tree;

    PurgedInFirstAudit(DropSource tree) {
      this.tree = tree;
    }

    @Override
    public Space space() {
      return PLANE;
    }

    @Override
    public SortedSet<Integer> partitions() {
      return tree.partitions();
    }

    @Override
    public Coverage pin(Deadline deadline) {
      return tree.pin(deadline);
    }

    @Override
    public <R> CoveredResult<R> ask(Coverage cut, PartitionQuery<R> query, Deadline deadline) {
      return ask(cut, query, deadline, deadline);
    }

    @Override
    public <R> CoveredResult<R> ask(
        Coverage cut, PartitionQuery<R> query, Deadline retryUntil, Deadline deadline) {
      if (!(query instanceof AuditQuery)) {
        return tree.ask(cut, query, retryUntil, deadline);
      }
      double retrySeconds = retryUntil.secondsLeft();
      nanos.addAndGet(AUDIT.toNanos());
      version = 2;
      return tree.ask(cut, query, retryUntil.fromNow(retrySeconds), deadline);
    }

    @Override
    public long bytesMoved() {
      return 0;
    }
  }
}
