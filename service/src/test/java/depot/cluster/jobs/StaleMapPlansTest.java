package depot.cluster.jobs;

import static depot.cluster.archive.Requester.USER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import depot.cluster.FakeNetwork;
import depot.cluster.archive.ArchiveUnavailableException;
import depot.cluster.archive.FakeCatalog;
import depot.cluster.archive.PlanArchive;
import depot.cluster.catalog.Member;
import depot.cluster.partition.Marks;
import depot.cluster.partition.PartitionAccess;
import depot.cluster.rpc.Peers;
import depot.cluster.tree.AggregationTree;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.index.Segment;
import depot.plan.Coverage;
import depot.plan.Plan;
import depot.plan.Question;
import depot.plan.Scope;
import depot.plan.ShardId;
import depot.planner.DraftHandover;
import depot.query.CoveredResult;
import depot.query.PartitionSnapshot;
import depot.search.Deadline;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// A planner whose map lacks a partition that the catalog has opened.
@Timeout(120)
class StaleMapPlansTest {
  private static final Segment NEAR =
      Segment.of(Points.of(Space.EUCLIDEAN_2, new Random(1).doubles(1_000).toArray()));
  private static final Segment FAR = Segment.of(Points.of(Space.EUCLIDEAN_2, 50, 50));

  private final FakeNetwork network = new FakeNetwork(3, 1);
  private final FakeCatalog catalog = new FakeCatalog();
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final List<PlanArchive> archives = new ArrayList<>();
  private final List<PlanJobRunner> runners = new ArrayList<>();
  private volatile List<List<Segment>> batches = List.of(List.of(NEAR), List.of(FAR));

  @BeforeEach
  void startNodes(@TempDir Path directory) {
    for (Member member : network.members()) {
      var topology = network.topologyOf(member.id());
      Peers peers = network.peersOf(member.id());
      archives.add(
          new PlanArchive(topology, peers, catalog, directory.resolve(member.id()), 1 << 30));
      var tree =
          new AggregationTree(topology, peers, new Batches(), threads, 1, 2, System::nanoTime);
      runners.add(new PlanJobRunner(tree, archives.getLast(), InstantSource.system()));
    }
    catalog.growTo(2);
    network.growUnnoticedTo(2);
  }

  @AfterEach
  void awaitCopies() {
    network.members().forEach(member -> network.dead.add(member.id()));
    await().until(() -> network.underWay.get() == 0);
    threads.shutdown();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 600})
  void itsPlanCoversTheNewPartition(int seconds) throws Exception {
    Plan plan = answer(Question.of(3, seconds).withFactor(2.05));

    assertThat(plan.complete()).isTrue();
    assertThat(plan.coverage().drops()).isEqualTo(501);
    assertThat(plan.radius()).isLessThan(2);
  }

  @Test
  void dropsThatOnlyTheNewPartitionHasAreFound() throws Exception {
    batches = List.of(List.of(), List.of(FAR));

    assertThat(answer(Question.of(3, 0)).coverage().drops()).isOne();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aQuestionMayNameEitherAlone(int partition) throws Exception {
    Plan plan =
        answer(Question.of(3, 0).withScope(new Scope(List.of(partition), List.of(), List.of())));

    assertThat(plan.coverage().partitions()).containsExactly(partition);
  }

  private Plan answer(Question question) throws ArchiveUnavailableException {
    // A tenth of the speed, so that a slow machine refuses nothing.
    Deadline deadline = Deadline.after(question.seconds(), () -> System.nanoTime() / 10);
    try (PlanJobServer.Attempts attempts =
        runners
            .getFirst()
            .begin(
                "a",
                USER,
                question.withThreads(1),
                deadline,
                128 << 20,
                _ -> {},
                DraftHandover.NONE)) {
      RequestState state =
          Stream.generate(attempts::next).flatMap(Optional::stream).findFirst().orElseThrow();
      assertThat(state).isInstanceOf(RequestState.Published.class);
      return archives
          .getFirst()
          .read(((RequestState.Published) state).plan(), Duration.ofMinutes(1));
    }
  }

  private final class Batches implements PartitionAccess {
    @Override
    public Optional<Coverage> pin(ShardId shard, Duration timeout) {
      return read(
          shard, batches.get(shard.partition()).size(), snapshot -> Coverage.of(snapshot.entry()));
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
      return Optional.of(
          reader.apply(PartitionSnapshot.of(partition, version, batches.get(partition))));
    }
  }
}
