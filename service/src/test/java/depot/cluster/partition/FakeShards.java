package depot.cluster.partition;

import static org.assertj.core.api.Assertions.assertThat;

import depot.cluster.FakeNetwork;
import depot.cluster.catalog.ExpectedRevision;
import depot.cluster.partition.PartitionReply.Kind;
import depot.cluster.rpc.Peers;
import depot.geometry.Days;
import depot.geometry.Drops;
import depot.geometry.Polygon;
import depot.geometry.Space;
import depot.geometry.Weights;
import depot.load.Load;
import depot.load.LoadManifest;
import depot.plan.Coverage;
import depot.plan.OpenLoad;
import depot.plan.ShardId;
import depot.shard.ShardTree;
import depot.store.LoadBatch;
import depot.store.LoadQuery;
import depot.store.PartitionStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentSkipListMap;

/// Partition 0 with up to 15 shards, each a [FakeGroup] of one replica on node `n0`. The map shows
/// no split, as if it were old, so all goes by the seals.
final class FakeShards implements AutoCloseable {
  static final int BATCH_ROWS = 4;
  static final Duration TIMEOUT = Duration.ofMinutes(1);

  /// For a call that meets a shard with no leader.
  static final Duration BRIEFLY = Duration.ofMillis(300);

  private static final long AMPLE_LIMIT = 1_000_000;

  final FakeNetwork network = new FakeNetwork(3, 1);
  private final Peers peers = network.peersOf("n0");
  private final Map<Integer, FakeGroup> groups = new ConcurrentSkipListMap<>();
  private final Path root;
  private int checkpoints;
  final PartitionHost host;
  final PartitionLeaders leaders;

  FakeShards(Path root) throws IOException {
    this.root = root;
    Files.createDirectories(root.resolve("empty"));
    host =
        new PartitionHost(
            network.topologyOf("n0"),
            peers,
            root.resolve("n0"),
            InstantSource.system(),
            new DiskSpaceGuard(() -> Long.MAX_VALUE, 0));
    leaders = host.leaders();
    open(0);
  }

  void open(int shard) {
    var group = new FakeGroup();
    host.host(new ShardId(0, shard), machine -> group.join("n0", machine, root.resolve("empty")));
    groups.put(shard, group);
  }

  /// Passes over a shard that is not open, or is sealed.
  void split(int... shards) throws InterruptedException {
    for (int shard : shards) {
      if (groups.containsKey(shard) && !store(shard).isSealed()) {
        ShardTree.childrenOf(shard).forEach(this::open);
        done(leaders.seal(new ShardId(0, shard), 7 + shard, TIMEOUT));
      }
    }
  }

  /// From now on the map shows the splits so far.
  void updateMap() {
    var splits = new TreeMap<Integer, ShardTree.Split>();
    shards().stream()
        .filter(shard -> store(shard).isSealed())
        .forEach(shard -> splits.put(shard, new ShardTree.Split(7 + shard)));
    network.trees.put(0, new ShardTree(splits, false));
  }

  FakeGroup group(int shard) {
    return Objects.requireNonNull(groups.get(shard));
  }

  List<Integer> shards() {
    return List.copyOf(groups.keySet());
  }

  PartitionStore store(int shard) {
    return host.find(new ShardId(0, shard)).orElseThrow().machine().store().orElseThrow();
  }

  void stop(int shard) {
    group(shard).leader = "n1";
  }

  void start(int shard) {
    group(shard).leader = "n0";
  }

  /// The next command of a shard waits for this.
  void beforeNextIn(int shard, Callable<?> meanwhile) {
    group(shard)
        .before
        .add(() -> {
          try {
            var _ = meanwhile.call();
          } catch (Exception failure) {
            throw new AssertionError(failure);
          }
        });
  }

  Path checkpoint(int shard) throws IOException {
    Path directory = root.resolve("checkpoint-" + checkpoints++);
    group(shard).checkpoint("n0", directory);
    return directory;
  }

  void restartAll() throws IOException {
    for (int shard : shards()) {
      group(shard).putBack(checkpoint(shard));
    }
  }

  WalkKeeper keeper(Duration listing) {
    ShardId first = ShardId.root(0);
    return new WalkKeeper(Map.of(first, host.find(first).orElseThrow()), leaders.walks(), listing);
  }

  long drops() {
    return shards().stream().mapToLong(shard -> store(shard).statistics().drops()).sum();
  }

  Coverage pin(List<Integer> shards) {
    return shards.stream()
        .map(shard -> leaders.pin(new ShardId(0, shard), TIMEOUT).orElseThrow())
        .reduce(Coverage::disjointUnion)
        .orElseThrow();
  }

  List<OpenLoad> openIn(Coverage cut) {
    return new OpenLoadCounts(network.topologyOf("n0"), peers).openIn(cut).orElseThrow();
  }

  static LoadManifest manifest(String id, int batches) {
    return new LoadManifest(id, (long) batches * BATCH_ROWS, BATCH_ROWS, "ab".repeat(32), false);
  }

  /// Row r of batch b is at (b, r), in month r + 1 of 2020.
  static Batch batch(String id, int index) {
    var drops = new Drops.Builder(Space.EUCLIDEAN_2, BATCH_ROWS);
    for (int row = 0; row < BATCH_ROWS; row++) {
      drops.add(
          new double[] {index, row}, 0, 1, Weights.UNIT, Days.of(LocalDate.of(2020, row + 1, 1)));
    }
    var builder = new Batch.Builder(Space.EUCLIDEAN_2);
    builder.add(drops.build());
    return builder.build(id);
  }

  static LoadBatch position(String load, int index) {
    return new LoadBatch(load, index, BATCH_ROWS, "sender");
  }

  /// The first batches of a load whose path has a shard.
  static List<Integer> batchesThrough(int shard, String load, int batches) {
    var found = new ArrayList<Integer>();
    for (int index = 0; index < batches; index++) {
      if (ShardTree.isOnPath(shard, position(load, index).batchId().high())) {
        found.add(index);
      }
    }
    return found;
  }

  PartitionReply save(String load, int index) throws InterruptedException {
    return leaders.save(0, batch(load, index), position(load, index), TIMEOUT);
  }

  /// Returns the shards that have them.
  SortedSet<Integer> saveAll(String load, int from, int to) throws InterruptedException {
    var shards = new TreeSet<Integer>();
    for (int index = from; index < to; index++) {
      shards.add(done(save(load, index)).shard());
    }
    return shards;
  }

  PartitionReply retract(String load, int index, boolean dryRun, Duration timeout)
      throws InterruptedException {
    return atRevision(expected ->
        leaders.retract(
            0, batch(load, index), Optional.of(position(load, index)), dryRun, expected, timeout));
  }

  PartitionReply open(LoadManifest manifest) throws InterruptedException {
    return atRevision(expected -> leaders.openLoad(0, manifest, expected, TIMEOUT));
  }

  PartitionReply close(String load, Duration timeout) throws InterruptedException {
    return atRevision(expected -> leaders.closeLoad(0, load, expected, timeout));
  }

  /// Takes the rows that are at this height, in every batch.
  PartitionReply eraseRow(String id, int row, boolean dryRun, Duration timeout)
      throws InterruptedException {
    return eraseRow(id, row, dryRun, AMPLE_LIMIT, timeout);
  }

  PartitionReply eraseRow(String id, int row, boolean dryRun, long limit, Duration timeout)
      throws InterruptedException {
    List<Polygon> area = List.of(Polygon.rectangle(-1, row - 0.25, 1000, row + 0.25));
    return atRevision(expected -> leaders.erase(0, id, area, dryRun, expected, limit, timeout));
  }

  Load load(String id) throws InterruptedException {
    return done(leaders.listLoads(0, new LoadQuery("", id, "", ""), TIMEOUT)).loads().getFirst();
  }

  private interface Change {
    PartitionReply at(ExpectedRevision expected) throws InterruptedException;
  }

  private static PartitionReply atRevision(Change change) throws InterruptedException {
    try {
      return change.at(ExpectedRevision.NONE);
    } catch (ExpectedRevision.StaleException stale) {
      return change.at(new ExpectedRevision(stale.current()));
    }
  }

  static PartitionReply done(PartitionReply reply) {
    assertThat(reply.kind()).as(reply.text()).isEqualTo(Kind.DONE);
    return reply;
  }

  @Override
  public void close() throws IOException {
    host.close();
    for (int shard : shards()) {
      host.release(new ShardId(0, shard));
    }
  }
}
