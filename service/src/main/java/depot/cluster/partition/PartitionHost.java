package depot.cluster.partition;

import depot.cluster.catalog.Topology;
import depot.cluster.partition.Answer.Kind;
import depot.cluster.replication.Replica;
import depot.cluster.replication.StateMachine;
import depot.cluster.wire.Wire;
import depot.plan.Coverage;
import depot.plan.survey.Drill;
import depot.plan.survey.Holding;
import depot.search.Deadline;
import depot.store.Disk;
import depot.store.Lease;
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
    if (!admission.tryEnter(partition)) {
      return Answer.of(Kind.BUSY, "this node has too many batches under way");
    }
    try {
      return saveParts(partition, batch, patience);
    } finally {
      admission.leave(partition);
    }
  }

  private Answer saveParts(int partition, Batch batch, Duration patience)
      throws InterruptedException {
    int count = batch.blocks().size();
    Answer answer = Answer.of(Kind.INCOMPLETE, "it has no drops");
    for (int index = 0; index < count && answer.kind() == Kind.INCOMPLETE; index++) {
      var part = new Part(batch.key(), index, count);
      var command =
          new Command.Save(
              partition, part, batch.marks(), ByteBuffer.wrap(batch.blocks().get(index)));
      answer = leaders.submit(command, after(patience));
    }
    return answer;
  }

  /// Asks the partition's leader for the first version whose batch carried any of up to 255 marks.
  public Answer firstMarked(int partition, List<String> marks, Duration patience)
      throws InterruptedException {
    return leaders.submit(new Command.Find(partition, Batch.marksOf(marks)), after(patience));
  }

  @Override
  public Optional<Coverage.Entry> pin(int partition, Duration patience) {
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
              new Coverage.Entry(partition, answer.version(), answer.drops(), answer.digest()))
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
