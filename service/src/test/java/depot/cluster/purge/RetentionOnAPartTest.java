package depot.cluster.purge;

import static org.assertj.core.api.Assertions.assertThat;

import depot.cluster.FakeNetwork;
import depot.cluster.archive.FakeCatalog;
import depot.cluster.archive.PlanArchive;
import depot.cluster.archive.RecordCheck;
import depot.cluster.catalog.ClusterMap;
import depot.cluster.catalog.Member;
import depot.cluster.catalog.Topology;
import depot.cluster.partition.Marks;
import depot.cluster.partition.PartitionAccess;
import depot.cluster.partition.PartitionReply;
import depot.cluster.rpc.Peers;
import depot.cluster.tree.AggregationTree;
import depot.geometry.Drops;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.index.Segment;
import depot.plan.Coverage;
import depot.plan.OpenLoad;
import depot.plan.ShardId;
import depot.query.CoveredResult;
import depot.query.PartitionSnapshot;
import depot.store.RestoreId;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/// Partition 0 has 40 old drops and 5 new ones. With the 5,000 old drops of partition 1, over 99%
/// are due, and so none may go.
@Execution(ExecutionMode.CONCURRENT)
class RetentionOnAPartTest {
  private static final LocalDate TODAY = LocalDate.of(2027, 1, 9);
  private static final LocalDate LONG_AGO = LocalDate.of(2020, 1, 15);
  private static final OpenLoad RESTORE = new OpenLoad(1, RestoreId.of("a", "b"), 5_000, 0);

  /// What hides the drops of partition 1.
  enum Fault {
    DOWN,
    NO_QUERIES,
    NOT_IN_THE_MAP,
    BEING_RESTORED
  }

  private final FakeNetwork network = new FakeNetwork(1, 1);
  private final Topology topology = new ConfirmedTopology(network.topologyOf("n0"));
  private final List<Integer> expired = new ArrayList<>();
  private volatile List<Segment> ofFirst = List.of(drops(40, LONG_AGO), drops(5, TODAY));
  private final List<Segment> ofSecond = List.of(drops(5_000, LONG_AGO));
  private volatile Optional<Fault> fault = Optional.empty();

  @ParameterizedTest
  @EnumSource
  void nothingExpiresUntilEveryPartitionIsCounted(Fault hiding, @TempDir Path directory)
      throws Exception {
    DropRetention retention = retentionIn(directory);
    network.growUnnoticedTo(2);
    if (hiding != Fault.NOT_IN_THE_MAP) {
      topology.refreshPartitions();
    }

    fault = Optional.of(hiding);
    retention.expireIfDue(TODAY);
    assertThat(expired).isEmpty();

    fault = Optional.empty();
    ofFirst = List.of(ofFirst.getFirst(), ofFirst.getLast(), drops(100, TODAY));
    retention.expireIfDue(TODAY);
    assertThat(expired).containsExactly(0, 1);
  }

  @Test
  void anExpiryThatALossHasUndoneIsMadeAgain(@TempDir Path directory) throws Exception {
    DropRetention retention = retentionIn(directory);
    List<Segment> before = ofFirst;
    retention.expireIfDue(TODAY);
    ofFirst = List.of(before.getLast());
    retention.expireIfDue(TODAY);
    assertThat(expired).containsExactly(0);

    ofFirst = before;
    retention.expireIfDue(TODAY);
    retention.expireIfDue(TODAY);

    assertThat(expired).containsExactly(0, 0);
  }

  private DropRetention retentionIn(Path directory) throws IOException {
    Peers peers = network.peersOf("n0");
    var tree =
        new AggregationTree(
            topology, peers, new Partitions(), Thread::startVirtualThread, 1, 2, System::nanoTime);
    RecordCheck records =
        new PlanArchive(topology, peers, new FakeCatalog(), directory, 1 << 30).records(tree);
    return new DropRetention(
        12,
        records,
        (partition, _, _, _) -> {
          expired.add(partition);
          return new PartitionReply(PartitionReply.Kind.DONE, 0, 0, 0, "");
        },
        topology);
  }

  private static Segment drops(int count, LocalDate day) {
    Points points = Points.of(Space.EUCLIDEAN_2, new Random(count).doubles(2L * count).toArray());
    return Segment.of(Drops.of(points).on(day));
  }

  private record ConfirmedTopology(Topology cached) implements Topology {
    @Override
    public Member self() {
      return cached.self();
    }

    @Override
    public ClusterMap map() {
      return cached.map();
    }

    @Override
    public void doubt() {}

    @Override
    public void refreshPartitions() {
      cached.refreshPartitions();
    }

    @Override
    public boolean confirmPartitions() {
      refreshPartitions();
      return true;
    }
  }

  private final class Partitions implements PartitionAccess {
    private boolean has(int partition, Fault kind) {
      return partition == 1 && fault.equals(Optional.of(kind));
    }

    private Optional<PartitionSnapshot> snapshot(int partition) {
      List<Segment> saved = partition == 0 ? ofFirst : ofSecond;
      List<Segment> held = has(partition, Fault.BEING_RESTORED) ? List.of() : saved;
      return Optional.of(PartitionSnapshot.of(partition, held.size(), held))
          .filter(_ -> !has(partition, Fault.DOWN));
    }

    @Override
    public Optional<Coverage> pin(ShardId shard, Duration timeout) {
      int partition = shard.partition();
      List<OpenLoad> open = has(partition, Fault.BEING_RESTORED) ? List.of(RESTORE) : List.of();
      return snapshot(partition).map(snapshot -> Coverage.of(snapshot.entry()).withOpenLoads(open));
    }

    @Override
    public Optional<CoveredResult<Marks>> compare(
        ShardId shard, Optional<Marks.Mark> pinned, Marks marks, Duration timeout) {
      return pin(shard, timeout).map(current -> new CoveredResult<>(current, Marks.NONE));
    }

    @Override
    public <R> Optional<R> read(
        ShardId shard, long version, Function<PartitionSnapshot, R> reader) {
      int partition = shard.partition();
      return snapshot(partition).filter(_ -> !has(partition, Fault.NO_QUERIES)).map(reader);
    }
  }
}
