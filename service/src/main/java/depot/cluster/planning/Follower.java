package depot.cluster.planning;

import depot.cluster.catalog.Member;
import depot.cluster.catalog.Role;
import depot.cluster.catalog.Topology;
import depot.cluster.tree.Suspects;
import depot.cluster.wire.Wire;
import depot.cluster.wire.WireException;
import depot.search.Deadline;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.json.JsonMapper;

/// Sees one request through: finds it a planner, and another whenever that one stops answering. Two
/// planners may then work on it at once, but the chain takes only one plan for a request.
///
/// @param forgivenSeconds of those elapsed, how many a planner that starts now is not told of
record Follower(
    Topology topology,
    Wire wire,
    Suspects suspects,
    String request,
    Asked question,
    Deadline deadline,
    double forgivenSeconds) {
  private static final Logger log = LoggerFactory.getLogger(Follower.class);
  private static final Duration TIMEOUT = Desk.HOLD.plusMillis(1_500);
  private static final Duration PAUSE = Duration.ofMillis(200);
  private static final double SECONDS_PAST_DEADLINE = 10;
  private static final int SLOWEST_BYTES_PER_MILLISECOND = 4_000;
  private static final int MOST_PLANNERS_ASKED = 8;

  /// A successor gets back this much of the time that was lost. It must usually sit out an election
  /// first, and the plan should still be less than five seconds late.
  private static final double SECONDS_FOR_A_TAKEOVER = 3.5;

  /// Gives the request to a planner: the first that is idle, so that one of them stays warm, or
  /// failing that any with room.
  RequestState place() throws InterruptedException {
    while (true) {
      List<String> planners = planners();
      var busy = new ArrayList<String>();
      for (String planner : planners) {
        Optional<RequestState> state = enquire(planner, Desk.Wish.START_IF_IDLE, question);
        if (state.orElse(null) instanceof RequestState.Busy) {
          busy.add(planner);
        } else if (state.isPresent()) {
          return state.get();
        }
      }
      Collections.rotate(busy, request.hashCode());
      Optional<RequestState> state = placeAmong(busy);
      if (state.isPresent()) {
        return state.get();
      }
      if (deadline.extendedBy(SECONDS_PAST_DEADLINE).passed()) {
        return new RequestState.Unavailable("no planner answers, of " + planners, List.of());
      }
      topology.doubt();
      Thread.sleep(PAUSE);
    }
  }

  /// Posts each state until one is final. That one it returns.
  RequestState follow(Bulletin bulletin) throws InterruptedException {
    var resuming =
        new Follower(topology, wire, suspects, request, question, deadline, SECONDS_FOR_A_TAKEOVER);
    RequestState state = bulletin.read();
    while (state instanceof RequestState.Working working) {
      bulletin.post(working);
      Optional<RequestState> news =
          resuming.enquire(working.planner(), Desk.Wish.START, question.inBrief());
      if (news.isEmpty()) {
        log.info("{} does not answer for request {}; seeking another", working.planner(), request);
      }
      state = news.isPresent() ? news.get() : resuming.place();
    }
    return state;
  }

  /// Tells every planner, since any might be asked to take the request over.
  void withdraw() {
    planners().forEach(planner -> enquire(planner, Desk.Wish.WITHDRAW, question.inBrief()));
  }

  private Optional<RequestState> placeAmong(List<String> planners) {
    Optional<RequestState> refusal = Optional.empty();
    for (String planner : planners) {
      Optional<RequestState> state = enquire(planner, Desk.Wish.START, question);
      if (state.orElse(null) instanceof RequestState.Busy) {
        refusal = state;
      } else if (state.isPresent()) {
        return state;
      }
    }
    return refusal;
  }

  /// Those that are draining or thought to be away come last.
  private List<String> planners() {
    var staying = Set.copyOf(topology.map().membersWith(Role.PLANNER));
    return topology.map().members().stream()
        .filter(member -> member.has(Role.PLANNER))
        .sorted(Comparator.comparing(planner -> !staying.contains(planner)))
        .map(Member::id)
        .filter(planner -> !suspects.contains(planner))
        .limit(MOST_PLANNERS_ASKED)
        .toList();
  }

  /// Empty if the planner does not answer, or neither knows the request nor was told its question.
  private Optional<RequestState> enquire(String planner, Desk.Wish wish, Asked told) {
    Optional<Member> member = topology.map().member(planner);
    if (member.isEmpty()) {
      return Optional.empty();
    }
    JsonMapper json = JsonMapper.shared();
    var enquiry =
        new Desk.Enquiry(
            request, told, Math.max(0, deadline.secondsElapsed() - forgivenSeconds), wish);
    // The ping runs beside the call, so a paused planner is a suspect by the time that it fails.
    suspects.check(planner);
    try {
      Duration timeout = TIMEOUT.plusMillis(told.bulk() / SLOWEST_BYTES_PER_MILLISECOND);
      byte[] reply =
          wire.call(member.get().endpoint(), Desk.METHOD, json.writeValueAsBytes(enquiry), timeout);
      return Optional.ofNullable(json.readValue(reply, RequestState.class));
    } catch (WireException _) {
      return Optional.empty();
    }
  }
}
