package depot.cluster.partition;

import depot.cluster.catalog.Topology;
import depot.cluster.rpc.Peers;
import depot.plan.ShardId;
import depot.raft.LogReport;
import depot.raft.RaftMember;
import depot.raft.RaftReply;
import depot.raft.Replica;
import depot.raft.ReplicaStatus;
import depot.raft.ReplicaStatus.Phase;
import depot.raft.StateMachine;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Predicate;
import java.util.function.Supplier;

/// A group that applies each command to all its machines at once, and whose leader the test picks.
public final class FakeGroup {
  /// Each is given in place of the true reply to the next command, which is applied all the same.
  final Queue<RaftReply> injectedReplies = new ConcurrentLinkedQueue<>();

  final Set<String> damaged = ConcurrentHashMap.newKeySet();
  public volatile String leader = "n0";

  /// Replicas that go on running, and apply nothing more.
  public final Set<String> frozen = ConcurrentHashMap.newKeySet();

  final Set<String> replaying = ConcurrentHashMap.newKeySet();

  /// Committed just after the next command, as if by other senders.
  final Queue<byte[]> interleaved = new ConcurrentLinkedQueue<>();

  /// Entries that every log holds and none has applied. With none, two replicas can confirm a pin.
  volatile int uncommitted = 1;

  volatile Replica.Checkpoints checkpoints = new Replica.Checkpoints(0, 0, false);

  /// Runs once, before the next command is committed, as if that were late.
  final Queue<Runnable> before = new ConcurrentLinkedQueue<>();

  final List<PartitionCommand> applied = new CopyOnWriteArrayList<>();
  private final Map<String, StateMachine> machines = new TreeMap<>();

  /// A node with ample disk, which holds partition 0 in this group.
  public PartitionHost host(Topology topology, Peers peers, Path root) throws IOException {
    String node = topology.self().id();
    Path empty = Files.createDirectories(root.resolve("empty"));
    var host =
        new PartitionHost(
            topology,
            peers,
            root.resolve(node),
            InstantSource.system(),
            new DiskSpaceGuard(() -> Long.MAX_VALUE, 0));
    host.host(ShardId.root(0), machine -> join(node, machine, empty));
    return host;
  }

  Replica join(String node, StateMachine machine, Path emptyDirectory) {
    try {
      machine.restore(emptyDirectory);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    machines.put(node, machine);
    return new Member(node);
  }

  void checkpoint(String node, Path directory) throws IOException {
    Objects.requireNonNull(machines.get(node)).checkpoint(Files.createDirectory(directory));
  }

  /// Every replica loses what came after a checkpoint.
  synchronized void putBack(Path checkpoint) throws IOException {
    for (StateMachine machine : machines.values()) {
      machine.restore(checkpoint);
    }
  }

  private synchronized RaftReply commit(byte[] command) {
    byte[] value = command.length == 0 ? command : apply(command);
    while (!interleaved.isEmpty()) {
      apply(interleaved.remove());
    }
    return injectedReplies.isEmpty() ? new RaftReply.Done(value) : injectedReplies.remove();
  }

  private byte[] apply(byte[] command) {
    var value = new byte[0];
    for (var machine : machines.entrySet()) {
      try {
        value = frozen.contains(machine.getKey()) ? value : machine.getValue().apply(command);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    applied.add(PartitionCommand.decode(command));
    return value;
  }

  private Optional<RaftMember> leaderPeer() {
    return Optional.of(new RaftMember(leader, "nowhere:1"));
  }

  private final class Member implements Replica {
    private final String node;

    Member(String node) {
      this.node = node;
    }

    @Override
    public boolean isReplaying() {
      return replaying.contains(node);
    }

    @Override
    public CompletableFuture<RaftReply> submit(byte[] command, Duration timeout) {
      if (command.length > MAX_COMMAND_BYTES) {
        throw new IllegalArgumentException(command.length + " bytes");
      }
      Optional.ofNullable(before.poll()).ifPresent(Runnable::run);
      return CompletableFuture.completedFuture(
          node.equals(leader) ? commit(command) : new RaftReply.NotLeader(leaderPeer()));
    }

    @Override
    public <R> Optional<Reading<R>> readLocally(Supplier<Optional<R>> reader) {
      synchronized (FakeGroup.this) {
        var report =
            new LogReport(
                node,
                applied.size() + uncommitted,
                applied.size(),
                List.copyOf(machines.keySet()),
                0,
                false,
                List.of());
        return reader.get().map(value -> new Reading<>(report, value));
      }
    }

    @Override
    public ReplicaStatus status() {
      Phase role = node.equals(leader) ? Phase.LEADING : Phase.FOLLOWING;
      Phase phase = damaged.contains(node) ? Phase.COPYING : role;
      return new ReplicaStatus(
          phase, "", leaderPeer(), List.of(), 1, frozen.contains(node) ? -1 : 0, List.of());
    }

    @Override
    public void reportDamage(String reason) {
      damaged.add(node);
    }

    @Override
    public void requestCheckpoint() {}

    @Override
    public Checkpoints checkpoints() {
      return checkpoints;
    }

    @Override
    public void announceCommits() {}

    @Override
    public CompletableFuture<RaftReply> transferLeadership(String peerId, Duration timeout) {
      throw new AssertionError("partitions leave leadership alone");
    }

    @Override
    public CompletableFuture<RaftReply> changeMembers(
        List<RaftMember> members, Predicate<List<String>> permitted, Duration timeout) {
      throw new AssertionError("partitions leave membership alone");
    }
  }
}
