package depot.cluster.jobs;

import depot.cluster.catalog.Member;
import depot.cluster.catalog.NodeRole;
import depot.cluster.catalog.Topology;
import depot.cluster.catalog.ZoneSpread;
import depot.cluster.rpc.Peers;
import depot.cluster.rpc.ReplicaSelector;
import depot.cluster.rpc.RpcException;
import depot.cluster.rpc.RpcMethod;
import depot.cluster.rpc.Timeouts;
import depot.search.Deadline;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/// Calls the [PlanJobServer]s of the cluster's planners.
record PlannerClient(Topology topology, Peers peers) {
  private static final int MAX_CANDIDATES = 8;
  private static final int MAX_SPARE_CANDIDATES = 2;

  /// One is no sign that a question ends planners: a process that was killed looks the same, and
  /// must be taken over.
  private static final int ENDED_PLANNERS_TO_SPARE_THE_LAST = 2;

  /// Offers the planners to which a request may be given. Suspected ones are left out, since a busy
  /// planner is a better choice than a wait for a paused one.
  ReplicaSelector select() {
    return select(this::planners);
  }

  /// The same, with the standby of a lost planner first.
  ReplicaSelector selectSuccessorOf(String lost) {
    return select(() -> successorsOf(lost));
  }

  private ReplicaSelector select(Supplier<List<String>> order) {
    return peers.select(
        () -> peers.detector().unsuspected(order.get()).stream().limit(MAX_CANDIDATES).toList());
  }

  /// The planner that would be asked first to take over this node's requests.
  Optional<String> standby() {
    String self = topology.self().id();
    return successorsOf(self).stream()
        .filter(planner -> !planner.equals(self) && !peers.detector().isSuspected(planner))
        .findFirst();
  }

  /// All the planners, first those that are least likely to fail together with one.
  List<String> successorsOf(String planner) {
    Comparator<String> sharedFate =
        Comparator.<String, Boolean>comparing(planner::equals)
            .thenComparing(other -> haveSame(Member::machine, planner, other))
            .thenComparing(other -> haveSame(Member::zone, planner, other));
    return planners().stream().sorted(sharedFate).toList();
  }

  private boolean haveSame(Function<Member, String> label, String one, String other) {
    var map = topology.map();
    return map.member(one).map(label).equals(map.member(other).map(label));
  }

  /// Empty if the standby does not answer.
  Optional<Boolean> update(String standby, DraftUpdate update) {
    return call(standby, Standby.UPDATE, update, Timeouts.plannerCall(update.sizeBytes()));
  }

  /// Empty if the planner does not answer, or neither knows the request nor was told its question.
  Optional<PlanJobServer.PollReply> poll(String planner, PlanJobServer.Poll poll) {
    Duration timeout = Timeouts.plannerCall(poll.question().largeBytes());
    Duration patience =
        poll.action() == PlanJobServer.Action.START
            ? patience(poll.question().seconds() - poll.secondsElapsed())
            : Duration.ZERO;
    return call(planner, PlanJobServer.POLL, poll, timeout, patience)
        .filter(reply -> reply.state().isPresent());
  }

  /// Grows where live nodes have been slow, since a second planner would slow them further.
  private Duration patience(double secondsLeft) {
    Duration usual = Timeouts.SILENT_PLANNER;
    return Timeouts.plannerPatience(secondsLeft).plus(peers.detector().stretch(usual).minus(usual));
  }

  /// Asks the planners in the background whether one is working on a request. The result never
  /// waits: it knows of the replies so far.
  Supplier<Optional<String>> searchFor(String request) {
    var found = new AtomicReference<String>();
    for (String planner : peers.detector().unsuspected(planners())) {
      Thread.startVirtualThread(() ->
          peers
              .tryCall(planner, PlanJobServer.LIST, new RpcMethod.Empty(), Timeouts.CALL)
              .filter(open -> Arrays.stream(open).anyMatch(it -> it.id().equals(request)))
              .ifPresent(_ -> found.set(planner)));
    }
    return () -> Optional.ofNullable(found.get());
  }

  /// False also if it does not answer.
  boolean hasOpenRequest(String planner, Predicate<OpenRequest> counts) {
    return !peers.detector().isSuspected(planner)
        && peers
            .tryCall(planner, PlanJobServer.LIST, new RpcMethod.Empty(), Timeouts.CALL)
            .filter(open -> Arrays.stream(open).anyMatch(counts))
            .isPresent();
  }

  /// Whether the cluster has other members, and all are suspected.
  boolean hearsNobody() {
    List<String> members = topology.map().members().stream().map(Member::id).toList();
    return members.size() > 1
        && peers.detector().unsuspected(members).equals(List.of(topology.self().id()));
  }

  boolean answers(String planner) {
    return !peers.detector().isSuspected(planner)
        && call(planner, PlanJobServer.LIST, new RpcMethod.Empty(), Timeouts.plannerCall(0))
            .isPresent();
  }

  /// Whether a question may have ended the planners that had it, and at most one other is left. One
  /// of them that answers again is left too.
  boolean mayEndTheLast(Set<String> had) {
    return haveEnded(had, ENDED_PLANNERS_TO_SPARE_THE_LAST);
  }

  /// The same for planners that said that the question had filled their heap. One is then enough.
  boolean mayExhaustTheLast(Set<String> warned) {
    return haveEnded(warned, 1);
  }

  private boolean haveEnded(Set<String> had, int minEnded) {
    if (!leaveOneAtMost(had, minEnded)) {
      return false;
    }
    var ended = callAll(planner -> had.contains(planner) && refusesCalls(planner));
    return leaveOneAtMost(
        ended.keySet().stream().filter(planner -> ended.getOrDefault(planner, false)).toList(),
        minEnded);
  }

  private boolean leaveOneAtMost(Collection<String> ended, int minEnded) {
    var others = new ArrayList<>(planners());
    others.removeAll(ended);
    return ended.size() >= minEnded && peers.detector().unsuspected(others).size() <= 1;
  }

  /// Does not wait, so that a paused planner delays no takeover.
  void announce(RpcMethod<Takeovers.Takeover, Boolean> method, Takeovers.Takeover takeover) {
    for (String planner : planners()) {
      Thread.startVirtualThread(() -> peers.tryCall(planner, method, takeover, Timeouts.CALL));
    }
  }

  /// Whether a planner's process is gone from a machine that is still there. One that is paused,
  /// cut off or without power is silent instead.
  private boolean refusesCalls(String planner) {
    try {
      var _ = peers.call(planner, PlanJobServer.LIST, new RpcMethod.Empty(), Timeouts.PING);
      return false;
    } catch (RpcException e) {
      return e.kind() == RpcException.Kind.UNREACHABLE;
    }
  }

  /// A planner whose schedule will ask under this id again.
  Optional<String> schedulerAwaiting(String request) {
    if (NightlyScheduler.dateOf(request).isEmpty()) {
      return Optional.empty();
    }
    return callAll(planner ->
            !peers.detector().isSuspected(planner)
                && call(planner, NightlyScheduler.AWAITS, request, Timeouts.plannerCall(0))
                    .orElse(false))
        .entrySet()
        .stream()
        .filter(Map.Entry::getValue)
        .map(Map.Entry::getKey)
        .findFirst();
  }

  /// Gives a large question to a planner that should outlive both this node and the one that works
  /// on it. Returns the planner that keeps it, if one does.
  Optional<String> leaveSpare(String working, PlanJobServer.Poll poll) {
    String self = topology.self().id();
    Duration timeout = Timeouts.plannerCall(poll.question().largeBytes());
    return peers.detector().unsuspected(successorsOf(working)).stream()
        .filter(planner -> !planner.equals(working) && !planner.equals(self))
        .sorted(Comparator.comparing(planner -> haveSame(Member::machine, self, planner)))
        .limit(MAX_SPARE_CANDIDATES)
        .filter(planner -> call(planner, PlanJobServer.KEEP_SPARE, poll, timeout).orElse(false))
        .findFirst();
  }

  /// Returns whether all have answered.
  boolean tellAll(PlanJobServer.Poll poll) {
    return callAll(planner -> poll(planner, poll)).values().stream().allMatch(Optional::isPresent);
  }

  /// Asks every planner for its running and queued requests. One that two planners have is listed
  /// once.
  PlanRequests.Overview overview() {
    var byId = new HashMap<String, OpenRequest>();
    var unreachable = new ArrayList<String>();
    for (var planner : openRequests().entrySet()) {
      if (planner.getValue().isEmpty()) {
        unreachable.add(planner.getKey());
      }
      for (OpenRequest open : planner.getValue().orElse(List.of())) {
        byId.merge(open.id(), open, (one, other) -> one.isRunning() ? one : other);
      }
    }
    Comparator<OpenRequest> order =
        Comparator.comparing(OpenRequest::requester)
            .thenComparingDouble(OpenRequest::secondsElapsed)
            .reversed();
    return new PlanRequests.Overview(byId.values().stream().sorted(order).toList(), unreachable);
  }

  Optional<OpenRequest> findOpen(String request) {
    return overview().requests().stream().filter(open -> open.id().equals(request)).findFirst();
  }

  /// For each planner, its open requests; or empty if it does not answer.
  private SequencedMap<String, Optional<List<OpenRequest>>> openRequests() {
    return callAll(planner ->
        call(planner, PlanJobServer.LIST, new RpcMethod.Empty(), Timeouts.plannerCall(0))
            .map(List::of));
  }

  /// From each zone in turn, so that the next planner seldom fails with the last. Those that are
  /// draining or marked away come last. The order is the same on every node.
  List<String> planners() {
    List<Member> active = topology.map().membersWith(NodeRole.PLANNER);
    return Stream.concat(
            ZoneSpread.interleave(active, List.of()).stream(),
            topology.map().members().stream().filter(member -> member.has(NodeRole.PLANNER)))
        .map(Member::id)
        .distinct()
        .toList();
  }

  /// All at once, so that a paused planner delays none of the others.
  private <T> SequencedMap<String, T> callAll(Function<String, T> call) {
    var calls = new LinkedHashMap<String, CompletableFuture<T>>();
    for (String planner : planners()) {
      calls.put(
          planner,
          CompletableFuture.supplyAsync(() -> call.apply(planner), Thread::startVirtualThread));
    }
    var replies = new LinkedHashMap<String, T>();
    calls.forEach((planner, reply) -> replies.put(planner, reply.join()));
    return replies;
  }

  private <Q, R> Optional<R> call(
      String planner, RpcMethod<Q, R> method, Q request, Duration timeout) {
    return call(planner, method, request, timeout, Duration.ZERO);
  }

  /// @param patience how much longer than usual the planner may be silent
  private <Q, R> Optional<R> call(
      String planner, RpcMethod<Q, R> method, Q request, Duration timeout, Duration patience) {
    // The ping runs beside the call, so other requests avoid a paused planner before this fails.
    peers.detector().probe(planner);
    Deadline silent = Timeouts.after(Timeouts.SILENT_PLANNER.plus(patience));
    return peers.tryCallUnless(
        planner,
        method,
        request,
        timeout.plus(patience),
        () -> silent.passed() && canReplace(planner));
  }

  private boolean canReplace(String planner) {
    return peers.detector().isSuspected(planner)
        && !peers.detector().unsuspected(planners()).isEmpty();
  }
}
