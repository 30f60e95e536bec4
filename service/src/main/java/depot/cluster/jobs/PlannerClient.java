package depot.cluster.jobs;

import depot.cluster.catalog.Member;
import depot.cluster.catalog.NodeRole;
import depot.cluster.catalog.Topology;
import depot.cluster.rpc.RpcException;
import depot.cluster.rpc.RpcTransport;
import depot.cluster.tree.FailureDetector;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import tools.jackson.databind.json.JsonMapper;

/// Calls the [PlanJobServer]s of the cluster's planners.
record PlannerClient(Topology topology, RpcTransport wire, FailureDetector suspects) {
  private static final Duration TIMEOUT = PlanJobServer.HOLD.plusMillis(1_500);
  private static final int SLOWEST_BYTES_PER_MILLISECOND = 4_000;
  private static final int MAX_CANDIDATES = 8;

  /// The planners to which a request may be given. Those that are draining or thought to be away
  /// come last.
  List<String> candidates() {
    return planners().stream()
        .filter(planner -> !suspects.contains(planner))
        .limit(MAX_CANDIDATES)
        .toList();
  }

  /// Empty if the planner does not answer, or neither knows the request nor was told its question.
  Optional<PlanJobServer.EnquiryReply> enquire(String planner, PlanJobServer.Enquiry enquiry) {
    Duration timeout =
        TIMEOUT.plusMillis(enquiry.question().bulk() / SLOWEST_BYTES_PER_MILLISECOND);
    return call(planner, PlanJobServer.METHOD, enquiry, timeout, PlanJobServer.EnquiryReply.class);
  }

  void tellAll(PlanJobServer.Enquiry enquiry) {
    callAll(planner -> enquire(planner, enquiry));
  }

  /// For each planner, its open requests; or empty if it does not answer.
  SequencedMap<String, Optional<List<OpenRequest>>> openRequests() {
    return callAll(planner ->
        call(planner, PlanJobServer.LIST_METHOD, "", TIMEOUT, OpenRequest[].class).map(List::of));
  }

  private List<String> planners() {
    var staying = Set.copyOf(topology.map().membersWith(NodeRole.PLANNER));
    return topology.map().members().stream()
        .filter(member -> member.has(NodeRole.PLANNER))
        .sorted(Comparator.comparing(planner -> !staying.contains(planner)))
        .map(Member::id)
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

  private <T> Optional<T> call(
      String planner, String method, Object body, Duration timeout, Class<T> replyType) {
    Optional<Member> member = topology.map().member(planner);
    if (member.isEmpty()) {
      return Optional.empty();
    }
    JsonMapper json = JsonMapper.shared();
    // The ping runs beside the call, so a paused planner is a suspect by the time that it fails.
    suspects.check(planner);
    try {
      byte[] reply =
          wire.call(member.get().endpoint(), method, json.writeValueAsBytes(body), timeout);
      return Optional.ofNullable(json.readValue(reply, replyType));
    } catch (RpcException _) {
      return Optional.empty();
    }
  }
}
