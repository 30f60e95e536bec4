package depot.cluster.membership;

import depot.cluster.catalog.FormatLevels;
import depot.cluster.catalog.MapCache;
import depot.cluster.catalog.Member;
import depot.cluster.rpc.GroupId;
import depot.cluster.rpc.RpcMethod;
import depot.cluster.rpc.RpcTransport;
import depot.cluster.rpc.Timeouts;
import depot.raft.ReplicaStatus.Phase;
import depot.runtime.Starvation;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/// Has the catalog's members ask a node that this one finds silent. A starved node misses the
/// replies of live peers, and to replace those would add copies to the overload.
final class SecondOpinion {
  private static final RpcMethod<Question, Boolean> ANSWERS =
      RpcMethod.of("node.answers-others", Question.class, Boolean.class);

  /// It adds to the time for which a last copy waits beside a silent zone.
  private static final Duration WAIT = Duration.ofSeconds(1);

  private static final int STARVED_FACTOR = 4;

  /// @param group if present, a node counts only with a replica of it that runs or recovers
  /// @param countsHeldPorts whether a process that holds its port and does not answer counts. It
  ///   may be frozen, or behind a proxy; but where the asker is starved, it is more likely the same
  record Question(List<String> nodes, Optional<GroupId> group, boolean countsHeldPorts) {}

  private final RpcTransport transport;
  private final MapCache cache;
  private final BooleanSupplier starved;

  SecondOpinion(RpcTransport transport, MapCache cache) {
    this(
        transport,
        cache,
        () ->
            Starvation.OF_PROCESS.stretch(WAIT).compareTo(WAIT.multipliedBy(STARVED_FACTOR)) >= 0);
  }

  SecondOpinion(RpcTransport transport, MapCache cache, BooleanSupplier starved) {
    this.starved = starved;
    this.transport = transport;
    this.cache = cache;
    transport.serve(ANSWERS, (question, _) -> anyAnswers(question));
  }

  /// Whether some member has asked, and none has found a sound replica on any of the nodes.
  boolean confirmsGone(List<String> nodes, GroupId group) {
    return confirms(new Question(nodes, Optional.of(group), starved.getAsBoolean()));
  }

  boolean confirmsSilent(String node) {
    return confirms(new Question(List.of(node), Optional.empty(), starved.getAsBoolean()));
  }

  private boolean confirms(Question question) {
    if (cache.map().formatLevel() < FormatLevels.RELEASE_0_4) {
      return true;
    }
    List<Member> members =
        cache.map().replicas(GroupId.CATALOG).stream()
            .filter(it -> !it.id().equals(cache.self().id()) && !question.nodes.contains(it.id()))
            .toList();
    try {
      List<Optional<Boolean>> opinions =
          BoundedFanOut.mapUntil(
              members,
              member -> transport.tryCall(member.endpoint(), ANSWERS, question, Timeouts.SLOW_CALL),
              answers -> answers.stream().anyMatch(Optional::isPresent));
      return members.isEmpty()
          || (opinions.contains(Optional.of(false)) && !opinions.contains(Optional.of(true)));
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      return false;
    }
  }

  private boolean anyAnswers(Question question) {
    List<Member> nodes =
        question.nodes.stream().flatMap(node -> cache.map().member(node).stream()).toList();
    return BoundedFanOut.map(nodes, node -> answers(node, question)).contains(true);
  }

  private boolean answers(Member node, Question question) {
    Optional<GroupId> group = question.group;
    CompletableFuture<Boolean> listens =
        CompletableFuture.supplyAsync(
            () -> question.countsHeldPorts && transport.listens(node.endpoint(), WAIT),
            Thread::startVirtualThread);
    return transport
        .tryCall(node.endpoint(), NodeReporter.REPLICA_STATUS, group.orElse(GroupId.CATALOG), WAIT)
        .map(reply ->
            group.isEmpty()
                || reply
                    .status()
                    .filter(it -> it.phase() != Phase.FAILED && it.phase() != Phase.OUTSIDE)
                    .isPresent())
        .orElseGet(listens::join);
  }
}
