package depot.cluster.partition;

import depot.cluster.catalog.Topology;
import depot.cluster.partition.Answer.Kind;
import depot.cluster.replication.Replica;
import depot.cluster.replication.StateMachine;
import depot.cluster.wire.Wire;
import depot.load.Load;
import depot.load.LoadManifest;
import depot.plan.Coverage;
import depot.plan.survey.Drill;
import depot.plan.survey.Holding;
import depot.search.Deadline;
import depot.store.BackupReceipt;
import depot.store.BatchKey;
import depot.store.Digest;
import depot.store.Disk;
import depot.store.Lease;
import depot.store.LoadBatch;
import depot.store.LoadQuery;
import depot.store.Part;
import depot.store.PartitionStore;
import depot.store.Tuning;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.LongSupplier;

/// The partitions as one node sees them: its own replicas, and the way to every leader.
public final class PartitionHost implements Partitions, AutoCloseable {
  private static final Duration BUSY_PAUSE = Duration.ofMillis(10);

  private final Topology topology;
  private final Path scratch;
  private final InstantSource clock;
  private final LongSupplier roomBytes;
  private final Map<Integer, Hosted> hosted = new ConcurrentHashMap<>();
  private final Admission admission = new Admission();
  private final Leaders leaders;
  private final RightOfWay plans = new RightOfWay(System::nanoTime, LockSupport::parkNanos);
  private final Upkeep upkeep;

  /// Starts with no replica.
  ///
  /// @param scratch a directory of its own, on the checkpoints' file system; it is emptied
  public PartitionHost(Topology topology, Wire wire, Path scratch, InstantSource clock)
      throws IOException {
    this(topology, wire, scratch, clock, new DiskRoom(emptied(scratch)));
  }

  PartitionHost(
      Topology topology, Wire wire, Path scratch, InstantSource clock, LongSupplier roomBytes) {
    this.topology = topology;
    this.scratch = scratch;
    this.clock = clock;
    this.roomBytes = roomBytes;
    this.leaders = new Leaders(topology, wire, this::find);
    this.upkeep = new Upkeep(hosted.values(), plans);
  }

  /// Takes on a replica.
  ///
  /// @param replicate hosts the partition's group over the given state machine
  public Replica host(int partition, Function<StateMachine, Replica> replicate) {
    var replica = new CompletableFuture<Replica>();
    var machine =
        new PartitionMachine(
            partition,
            topology.map().space(),
            scratch,
            Tuning.USUAL,
            clock,
            reason -> {
              var _ = replica.thenAccept(damaged -> damaged.reportDamage(reason));
            });
    replica.complete(replicate.apply(machine));
    hosted.put(partition, new Hosted(machine, replica.join(), roomBytes, new Door()));
    return replica.join();
  }

  /// Frees what a replica held, once its group has been discarded.
  public void release(int partition) throws IOException {
    Hosted gone = hosted.remove(partition);
    if (gone != null) {
      gone.machine().close();
    }
  }

  /// Of this node's own replica, which may be behind.
  public Optional<PartitionStore.Statistics> statistics(int partition) {
    return find(partition).flatMap(here -> here.machine().store()).map(PartitionStore::statistics);
  }

  /// In all of this node's replicas.
  public long dropsHeld() {
    return hosted.keySet().stream()
        .flatMap(partition -> statistics(partition).stream())
        .mapToLong(PartitionStore.Statistics::drops)
        .sum();
  }

  /// Takes one of this node's replicas, each in its turn, through a [Drill].
  public void drill(int turn) throws IOException {
    List<Hosted> replicas = List.copyOf(hosted.values());
    if (!replicas.isEmpty()) {
      replicas
          .get(turn % replicas.size())
          .machine()
          .use(store -> {
            try (Lease lease = store.peek()) {
              Drill.run(topology.map().space(), lease.holding());
            }
            return Optional.empty();
          });
    }
  }

  /// Has the partition's leader save a batch, from any node. Never answers [Kind#ELSEWHERE].
  ///
  /// @param patience for each part of the batch
  public Answer save(int partition, Batch batch, Duration patience) throws InterruptedException {
    return save(partition, batch, Optional.empty(), patience);
  }

  /// Saves a batch of a load, under the id that its place there gives it.
  public Answer save(int partition, Batch batch, LoadBatch place, Duration timeout)
      throws InterruptedException {
    var key = new BatchKey(place.batchId(), batch.key().content());
    return save(
        partition, new Batch(key, batch.drops(), batch.blocks()), Optional.of(place), timeout);
  }

  private Answer save(int partition, Batch batch, Optional<LoadBatch> inLoad, Duration patience)
      throws InterruptedException {
    if (!admission.tryEnter(partition)) {
      return Answer.of(Kind.BUSY, "this node has too many batches under way");
    }
    try {
      return saveParts(partition, batch, inLoad, patience);
    } finally {
      admission.leave(partition);
    }
  }

  private Answer saveParts(
      int partition, Batch batch, Optional<LoadBatch> inLoad, Duration patience)
      throws InterruptedException {
    long request = ThreadLocalRandom.current().nextLong();
    int count = batch.blocks().size();
    Answer answer = Answer.of(Kind.INCOMPLETE, "it has no drops");
    for (int index = 0; index < count && answer.kind() == Kind.INCOMPLETE; index++) {
      var part = new Part(batch.key(), index, count);
      var command =
          new Command.Save(
              partition, part, request, inLoad, ByteBuffer.wrap(batch.blocks().get(index)));
      answer = leaders.submit(command, after(patience));
    }
    return answer;
  }

  /// Has the partition's leader begin or resume a load, from any node. The answer holds the load.
  public Answer openLoad(int partition, LoadManifest manifest, Duration timeout)
      throws InterruptedException {
    return leaders.submit(new Command.OpenLoad(partition, manifest), after(timeout));
  }

  /// Ends a load as it stands. The answer holds the load.
  public Answer closeLoad(int partition, String id, Duration timeout) throws InterruptedException {
    return leaders.submit(new Command.CloseLoad(partition, id), after(timeout));
  }

  /// The answer holds a page of loads, read through the log and so never stale.
  public Answer listLoads(int partition, LoadQuery query, Duration timeout)
      throws InterruptedException {
    return leaders.submit(new Command.ListLoads(partition, query), after(timeout));
  }

  /// See [PartitionStore#restore].
  public Answer restore(
      int partition,
      String restoreId,
      List<BackupReceipt> receipts,
      List<Load> loads,
      Duration timeout)
      throws InterruptedException {
    return leaders.submit(
        new Command.Restore(partition, restoreId, loads, receipts), after(timeout));
  }

  @Override
  public Optional<Coverage> pin(int partition, Duration patience) {
    plans.claim();
    Deadline deadline = after(patience);
    try {
      Answer answer = leaders.submit(new Command.Pin(partition), deadline);
      while (answer.kind() == Kind.BUSY && !deadline.passed()) {
        Thread.sleep(BUSY_PAUSE);
        answer = leaders.submit(new Command.Pin(partition), deadline);
      }
      return answer.kind() == Kind.DONE
          ? Optional.of(
              Coverage.of(
                      new Coverage.Entry(
                          partition, answer.version(), answer.drops(), answer.digest()))
                  .withOpenLoads(answer.loads().stream().map(Load::asOpenLoad).toList()))
          : Optional.empty();
    } catch (InterruptedException interruption) {
      Thread.currentThread().interrupt();
      return Optional.empty();
    }
  }

  @Override
  public <R> Optional<R> read(int partition, long version, Function<Holding, R> reader) {
    plans.claim();
    return find(partition).flatMap(here -> here.read(version, reader));
  }

  /// Stops the background work. The working files go at the next start.
  @Override
  public void close() {
    upkeep.close();
  }

  /// From this node's own replica; empty if it cannot serve the version.
  Optional<List<BackupReceipt>> receipts(int partition, long version, Optional<Digest> after) {
    return find(partition).flatMap(here -> here.receipts(version, after));
  }

  /// After a read has failed: whether this node's replica is past the version, rather than unwell.
  boolean hasLetGo(int partition, long version) {
    return find(partition).filter(here -> here.replica().status().phase().running()).isPresent()
        && statistics(partition).filter(held -> held.version() > version).isPresent();
  }

  private Optional<Hosted> find(int partition) {
    return Optional.ofNullable(hosted.get(partition));
  }

  private static Deadline after(Duration patience) {
    return Deadline.after(patience.toNanos() / 1e9, System::nanoTime);
  }

  private static Path emptied(Path directory) throws IOException {
    Disk.deleteTree(directory);
    return Files.createDirectories(directory);
  }
}
