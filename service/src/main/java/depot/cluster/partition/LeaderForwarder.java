package depot.cluster.partition;

import depot.cluster.catalog.FormatLevels;
import depot.cluster.catalog.Member;
import depot.cluster.catalog.Topology;
import depot.cluster.partition.PartitionReply.Kind;
import depot.cluster.rpc.GroupId;
import depot.cluster.rpc.LeaderSearches;
import depot.cluster.rpc.MessageCodec;
import depot.cluster.rpc.Peers;
import depot.cluster.rpc.ReplicaSelector;
import depot.cluster.rpc.RpcException;
import depot.cluster.rpc.RpcMethod;
import depot.cluster.rpc.Timeouts;
import depot.plan.ShardId;
import depot.search.Deadline;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/// Sends a command to whichever node leads its shard, from any node. Commands are idempotent, so
/// one whose outcome is unknown is simply sent again.
final class LeaderForwarder {
  static final RpcMethod<byte[], PartitionReply> SUBMIT =
      new RpcMethod<>(
          "partition.submit",
          MessageCodec.LOG_ENTRY,
          new MessageCodec<>(PartitionReply::encode, PartitionReply::decode));

  private static final Duration BUSY_PAUSE = Duration.ofMillis(10);
  private static final Duration PROBE_INTERVAL = Duration.ofMillis(500);

  final OverdueSeals overdueSeals = new OverdueSeals();

  private final Topology topology;
  private final Peers peers;
  private final Function<ShardId, Optional<HostedPartition>> local;
  private final LeaderHints hints;
  private final Map<ShardId, String> lastLeader = new ConcurrentHashMap<>();

  /// Shards in which a round of attempts found no leader, and none has answered since.
  private final Set<ShardId> leaderless = ConcurrentHashMap.newKeySet();

  /// The commands that [#awaitLeader] has under way, by shard. Each says if it was answered.
  private final Map<ShardId, FutureTask<Boolean>> probes = new ConcurrentHashMap<>();

  /// @param local this node's own replica of a shard
  LeaderForwarder(
      Topology topology, Peers peers, Function<ShardId, Optional<HostedPartition>> local) {
    this.topology = topology;
    this.peers = peers;
    this.local = local;
    peers.serve(SUBMIT, this::submitHere);
    this.hints = new LeaderHints(peers, this::believedLeader);
  }

  /// Returns a leader's reply, or [Kind#UNKNOWN] once the deadline has passed.
  ///
  /// [Kind#BUSY] promises that the command had no effect. So it is not passed on once an attempt
  /// has had an unknown outcome: the command is sent until its outcome is known.
  PartitionReply submit(PartitionCommand command, Deadline deadline) throws InterruptedException {
    if (aboveFormatLevel(command)) {
      return PartitionReply.of(
          Kind.REFUSED,
          FormatLevels.notReached(command.formatLevel(), topology.map().formatLevel()));
    }
    ShardId shard = command.shard();
    byte[] encoded = command.encode();
    String reason = "it has no leader";
    boolean mayHaveApplied = false;
    ReplicaSelector selector = peers.select(() -> likeliestFirst(shard));
    GroupId group = topology.map().groupOf(shard);
    LeaderSearches searches = peers.leaderSearches();
    while (searches.awaitTurn(group, believedLeader(shard).isPresent(), deadline)) {
      for (String node : selector) {
        if (deadline.passed()) {
          break;
        }
        PartitionReply reply = attempt(shard, node, encoded, deadline);
        if (reply.kind() == Kind.NOT_LEADER) {
          reply.leader().ifPresent(selector::tryNext);
        } else if (reply.kind() == Kind.UNKNOWN || (reply.kind() == Kind.BUSY && mayHaveApplied)) {
          mayHaveApplied = true;
          reason = reply.text();
        } else {
          lastLeader.put(shard, node);
          leaderless.remove(shard);
          searches.noteAnswer(group);
          return reply.withLeader(node).from(shard);
        }
      }
      leaderless.add(shard);
      searches.noteFailure(group);
    }
    return PartitionReply.of(Kind.UNKNOWN, reason);
  }

  PartitionReply submitDespiteBusy(PartitionCommand command, Deadline deadline)
      throws InterruptedException {
    PartitionReply answer = submit(command, deadline);
    while (answer.kind() == Kind.BUSY && !deadline.passed()) {
      Thread.sleep(BUSY_PAUSE);
      answer = submit(command, deadline);
    }
    return answer;
  }

  /// Waits until a shard that seems to have no leader answers. Those who wait share one command,
  /// which must change nothing. It may be stuck where another would get through, so the next is
  /// sent before it has ended.
  ///
  /// @return false if the deadline passed first
  boolean awaitLeader(PartitionCommand probe, Deadline deadline) throws InterruptedException {
    ShardId shard = probe.shard();
    var joined = new ArrayList<FutureTask<Boolean>>();
    while ((leaderless.contains(shard) || hasLostMajority(shard))
        && joined.stream().noneMatch(it -> it.state() == Future.State.SUCCESS && it.resultNow())) {
      if (deadline.passed()) {
        return false;
      }
      var own = new FutureTask<>(() -> submit(probe, deadline).kind() != Kind.UNKNOWN);
      FutureTask<Boolean> shared = probes.computeIfAbsent(shard, _ -> own);
      joined.add(shared);
      // Only the first to call this runs it.
      shared.run();
      try {
        var _ =
            shared.get(Timeouts.within(deadline, PROBE_INTERVAL).toNanos(), TimeUnit.NANOSECONDS);
      } catch (TimeoutException _) {
        // It stays among those joined, and may yet be answered.
      } catch (ExecutionException failure) {
        throw new IllegalStateException(failure.getCause());
      } finally {
        if (shared.isDone() || !deadline.passed()) {
          probes.remove(shard, shared);
        }
      }
    }
    return true;
  }

  private boolean hasLostMajority(ShardId shard) {
    List<Member> replicas = topology.map().replicasOf(shard);
    return 2 * replicas.stream().map(Member::id).filter(peers.detector()::hasFailed).count()
        > replicas.size();
  }

  private List<String> likeliestFirst(ShardId shard) {
    var nodes = new ArrayList<String>();
    believedLeader(shard).ifPresent(nodes::add);
    Optional.ofNullable(lastLeader.get(shard)).ifPresent(nodes::add);
    topology.map().replicasOf(shard).forEach(replica -> nodes.add(replica.id()));
    return nodes;
  }

  private PartitionReply attempt(ShardId shard, String node, byte[] command, Deadline deadline)
      throws InterruptedException {
    if (node.equals(topology.self().id())) {
      return submitHere(command, deadline);
    }
    if (topology.map().member(node).isEmpty()) {
      return PartitionReply.of(Kind.NOT_LEADER, "");
    }
    // A batch may be large, so a node that probably does not lead is first asked whether it does.
    // A suspected one is not: the wait for its answer would delay the search for its successor.
    Optional<LeaderHints.Hint> elsewhere =
        isLeaderInDoubt(shard) && !peers.detector().isSuspected(node)
            ? hints.from(node, shard).filter(hint -> !hint.names(node))
            : Optional.empty();
    return elsewhere.isPresent()
        ? PartitionReply.of(Kind.NOT_LEADER, elsewhere.get().leader().orElse(""))
        : forward(shard, node, command, deadline);
  }

  /// Whether the shard may have lost its leader, as opposed to having a slow one.
  boolean mayLackLeader(ShardId shard) {
    List<String> candidates =
        believedLeader(shard).map(List::of).orElseGet(() -> likeliestFirst(shard));
    return leaderless.contains(shard)
        || candidates.stream().anyMatch(peers.detector()::isSuspected);
  }

  /// Whether this node's replica knows a leader, and neither that nor most replicas are suspected.
  boolean hasAnsweringLeader(ShardId shard) {
    List<String> replicas = topology.map().replicasOf(shard).stream().map(Member::id).toList();
    List<String> answering = peers.detector().unsuspected(replicas);
    return 2 * answering.size() > replicas.size()
        && believedLeader(shard).filter(answering::contains).isPresent();
  }

  private boolean isLeaderInDoubt(ShardId shard) {
    String last = lastLeader.get(shard);
    return leaderless.contains(shard) || (last != null && peers.detector().isSuspected(last));
  }

  private PartitionReply submitHere(byte[] encoded, Deadline deadline) throws InterruptedException {
    PartitionCommand command = PartitionCommand.decode(encoded);
    Optional<HostedPartition> here = local.apply(command.shard());
    if (here.isEmpty() || aboveFormatLevel(command)) {
      return PartitionReply.of(Kind.NOT_LEADER, "");
    }
    Optional<PartitionCommand.Seal> seal = overdueSeals.before(command, here.get(), topology.map());
    if (seal.isPresent()) {
      PartitionReply sealed =
          here.get().submit(seal.get(), seal.get().encode(), deadline.timeLeft());
      if (sealed.kind() != Kind.DONE) {
        return sealed;
      }
    }
    return here.get().submit(command, encoded, deadline.timeLeft());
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

  private Optional<String> believedLeader(ShardId shard) {
    return local.apply(shard).flatMap(HostedPartition::leader);
  }

  /// A slow leader and a paused one look alike. Sending again would only add to a slow one's work,
  /// so this waits for as long as the other replicas have elected nobody else.
  private PartitionReply forward(ShardId shard, String node, byte[] command, Deadline deadline)
      throws InterruptedException {
    BooleanSupplier replaced =
        () -> {
          Optional<String> successor = successorOf(node, shard, deadline);
          successor.ifPresent(leader -> lastLeader.put(shard, leader));
          return successor.isPresent();
        };
    try {
      return peers.callUnless(node, SUBMIT, command, deadline.timeLeft(), replaced);
    } catch (RpcException failure) {
      if (Thread.interrupted()) {
        throw new InterruptedException();
      }
      Kind kind = failure.kind() == RpcException.Kind.OVERLOADED ? Kind.BUSY : Kind.UNKNOWN;
      return PartitionReply.of(kind, "node %s: %s".formatted(node, failure.getMessage()));
    }
  }

  /// Another replica that says that it leads.
  private Optional<String> successorOf(String node, ShardId shard, Deadline deadline) {
    return topology.map().replicasOf(shard).stream()
        .map(Member::id)
        .filter(other -> !other.equals(node) && !deadline.passed())
        .filter(other -> hints.from(other, shard).filter(it -> it.names(other)).isPresent())
        .findFirst();
  }
}
