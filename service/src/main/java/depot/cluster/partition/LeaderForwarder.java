package depot.cluster.partition;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import depot.cluster.catalog.FormatLevels;
import depot.cluster.catalog.Member;
import depot.cluster.catalog.Topology;
import depot.cluster.partition.PartitionReply.Kind;
import depot.cluster.rpc.RpcException;
import depot.cluster.rpc.RpcTransport;
import depot.search.Deadline;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeoutException;
import java.util.function.IntFunction;

/// Carries a command to whichever node leads its partition, from any node. Commands may be applied
/// twice, so one whose fate is unknown is simply sent again.
final class LeaderForwarder {
  static final String SUBMIT = "partition.submit";

  private static final Duration COMMIT_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration PAUSE = Duration.ofMillis(100);
  private static final Duration SUSPICION = Duration.ofMillis(300);

  private final Topology topology;
  private final RpcTransport wire;
  private final IntFunction<Optional<HostedPartition>> local;
  private final LeaderHints rumours;
  private final Map<Integer, String> lastLeader = new ConcurrentHashMap<>();

  /// Partitions in which a round of attempts found no leader, and none has answered since.
  private final Set<Integer> leaderless = ConcurrentHashMap.newKeySet();

  /// @param local this node's own replica of a partition
  LeaderForwarder(
      Topology topology, RpcTransport wire, IntFunction<Optional<HostedPartition>> local) {
    this.topology = topology;
    this.wire = wire;
    this.local = local;
    wire.handle(SUBMIT, command -> submitHere(command, COMMIT_TIMEOUT).encode());
    this.rumours = new LeaderHints(wire, this::believedLeader);
  }

  /// Returns a leader's answer, or [Kind#UNKNOWN] once the deadline has passed.
  ///
  /// [Kind#BUSY] promises that the command had no effect. So it is not passed on once an attempt
  /// has ended in doubt: the command is sent until its fate is known.
  PartitionReply submit(PartitionCommand command, Deadline deadline) throws InterruptedException {
    if (aboveFormatLevel(command)) {
      return PartitionReply.of(
          Kind.REFUSED,
          FormatLevels.notReached(command.formatLevel(), topology.map().formatLevel()));
    }
    byte[] encoded = command.encode();
    String trouble = "it has no leader";
    boolean inDoubt = false;
    while (!deadline.passed()) {
      var untried = likeliestFirst(command.partition());
      var tried = new HashSet<String>();
      while (!untried.isEmpty() && !deadline.passed()) {
        String node = untried.removeFirst();
        if (!tried.add(node)) {
          continue;
        }
        PartitionReply answer = attempt(command.partition(), node, encoded, deadline);
        if (answer.kind() == Kind.ELSEWHERE) {
          answer.leader().ifPresent(untried::addFirst);
        } else if (answer.kind() == Kind.UNKNOWN || (answer.kind() == Kind.BUSY && inDoubt)) {
          inDoubt = true;
          trouble = answer.text();
        } else {
          lastLeader.put(command.partition(), node);
          leaderless.remove(command.partition());
          return answer.from(node);
        }
      }
      leaderless.add(command.partition());
      topology.doubt();
      Thread.sleep(PAUSE);
    }
    return PartitionReply.of(Kind.UNKNOWN, trouble);
  }

  private Deque<String> likeliestFirst(int partition) {
    var nodes = new ArrayDeque<String>();
    believedLeader(partition).ifPresent(nodes::add);
    Optional.ofNullable(lastLeader.get(partition)).ifPresent(nodes::add);
    topology.map().replicas(partition).forEach(replica -> nodes.add(replica.id()));
    return nodes;
  }

  private PartitionReply attempt(int partition, String node, byte[] command, Deadline deadline)
      throws InterruptedException {
    if (node.equals(topology.self().id())) {
      return submitHere(command, deadline.timeLeft());
    }
    Optional<Member> member = topology.map().member(node);
    if (member.isEmpty()) {
      return PartitionReply.of(Kind.ELSEWHERE, "");
    }
    Optional<String> other =
        leaderless.contains(partition)
            ? rumours.from(member.get(), partition).filter(leader -> !leader.equals(node))
            : Optional.empty();
    return other.isPresent()
        ? PartitionReply.of(Kind.ELSEWHERE, other.get())
        : forward(partition, member.get(), command, deadline);
  }

  private PartitionReply submitHere(byte[] encoded, Duration timeout) throws InterruptedException {
    PartitionCommand command = PartitionCommand.decode(encoded);
    Optional<HostedPartition> here = local.apply(command.partition());
    return here.isEmpty() || aboveFormatLevel(command)
        ? PartitionReply.of(Kind.ELSEWHERE, "")
        : here.get().submit(command, encoded, timeout);
  }

  /// Whether some member may be unable to parse it. If only this node's map is behind, the sender
  /// tries again.
  private boolean aboveFormatLevel(PartitionCommand command) {
    boolean above = command.formatLevel() > topology.map().formatLevel();
    if (above) {
      topology.doubt();
    }
    return above;
  }

  private Optional<String> believedLeader(int partition) {
    return local.apply(partition).flatMap(HostedPartition::leader);
  }

  /// A slow leader and a paused one look alike. Sending again would only add to a slow one's load,
  /// so this waits for as long as the other replicas have elected nobody else.
  private PartitionReply forward(int partition, Member node, byte[] command, Deadline deadline)
      throws InterruptedException {
    var call = new FutureTask<>(() -> call(node, command, deadline));
    Thread.startVirtualThread(call);
    try {
      while (!deadline.passed()) {
        try {
          return call.get(
              Math.min(SUSPICION.toNanos(), deadline.timeLeft().toNanos()), NANOSECONDS);
        } catch (TimeoutException slow) {
          Optional<String> successor = successorOf(node, partition, deadline);
          if (successor.isPresent() && !call.isDone()) {
            lastLeader.put(partition, successor.get());
            return PartitionReply.of(Kind.UNKNOWN, "node %s no longer leads".formatted(node.id()));
          }
        }
      }
      return PartitionReply.of(Kind.UNKNOWN, "node %s did not answer in time".formatted(node.id()));
    } catch (ExecutionException bug) {
      throw new IllegalStateException(bug.getCause());
    } finally {
      call.cancel(true);
    }
  }

  private PartitionReply call(Member node, byte[] command, Deadline deadline) {
    try {
      Duration timeout = deadline.timeLeft().plus(PAUSE);
      return PartitionReply.decode(wire.call(node.endpoint(), SUBMIT, command, timeout));
    } catch (RpcException failure) {
      Kind kind = failure.kind() == RpcException.Kind.OVERLOADED ? Kind.BUSY : Kind.UNKNOWN;
      return PartitionReply.of(kind, "node %s: %s".formatted(node.id(), failure.getMessage()));
    }
  }

  /// Another replica that says that it leads.
  private Optional<String> successorOf(Member node, int partition, Deadline deadline) {
    List<Member> replicas = topology.map().replicas(partition);
    return replicas.stream()
        .filter(other -> !other.id().equals(node.id()) && !deadline.passed())
        .filter(other -> rumours.from(other, partition).equals(Optional.of(other.id())))
        .map(Member::id)
        .findFirst();
  }
}
