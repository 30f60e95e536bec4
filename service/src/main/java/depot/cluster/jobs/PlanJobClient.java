package depot.cluster.jobs;

import depot.cluster.rpc.ReplicaSelector;
import depot.cluster.rpc.Timeouts;
import depot.search.Deadline;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Sees one request through: finds it a planner, and another whenever that one stops answering. Two
/// planners may then work on it at once, but the chain takes only one plan for a request.
///
/// One thread at a time uses it.
final class PlanJobClient {
  private static final Logger log = LoggerFactory.getLogger(PlanJobClient.class);
  private static final double SECONDS_PAST_DEADLINE = 10;

  /// A successor gets back this much of the time that was lost. It must usually sit out an election
  /// first, and the plan should still be less than five seconds late.
  private static final double SECONDS_FOR_A_TAKEOVER = 3.5;

  private final String id = UUID.randomUUID().toString();
  private final PlannerClient planners;
  private final String request;
  private final PlanJob question;
  private final Deadline deadline;
  private final @Nullable BooleanSupplier clientDisconnected;

  /// Of the seconds elapsed, how many a planner that starts now is not told of.
  private double forgivenSeconds;

  private boolean joined;

  /// @param clientDisconnected absent for a request that goes on whether or not anybody waits for
  ///   it
  PlanJobClient(
      PlannerClient planners,
      String request,
      PlanJob question,
      Deadline deadline,
      @Nullable BooleanSupplier clientDisconnected) {
    this.planners = planners;
    this.request = request;
    this.question = question;
    this.deadline = deadline;
    this.clientDisconnected = clientDisconnected;
  }

  String request() {
    return request;
  }

  PlanJob question() {
    return question;
  }

  /// Whether the planner that answered last had the request from another follower.
  boolean joined() {
    return joined;
  }

  /// Gives the request to a planner: the first that is idle, so that one of them stays warm, or
  /// failing that any with room.
  RequestState place() throws InterruptedException {
    ReplicaSelector selector = planners.select();
    Deadline limit = deadline.extendedBy(SECONDS_PAST_DEADLINE).orWhen(this::isUnwanted);
    if (isUnwanted()) {
      return new RequestState.Withdrawn();
    }
    do {
      var busy = new ArrayList<String>();
      for (String planner : selector) {
        Optional<RequestState> state = enquire(planner, PlanJobServer.Wish.START_IF_IDLE, question);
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
    } while (selector.awaitNextRound(Timeouts.SHARED_RETRY_PAUSE, limit));
    return isUnwanted()
        ? new RequestState.Withdrawn()
        : new RequestState.Unavailable(
            "no planner answers, of %s. See 'depot status'".formatted(planners.planners()),
            List.of());
  }

  /// Posts each state until one is final, and returns that one. If the client leaves, that is
  /// [RequestState.Withdrawn], though the request goes on for any other client that waits.
  RequestState follow(JobStatus bulletin) throws InterruptedException {
    forgivenSeconds = SECONDS_FOR_A_TAKEOVER;
    RequestState state = bulletin.read();
    while (state instanceof RequestState.Working working) {
      if (isUnwanted()) {
        log.info("A client of request {} has left", request);
        enquire(working.planner(), PlanJobServer.Wish.RELEASE, question.inBrief());
        return new RequestState.Withdrawn();
      }
      bulletin.post(working);
      Optional<RequestState> news =
          enquire(working.planner(), PlanJobServer.Wish.START, question.inBrief());
      if (news.isEmpty()) {
        log.info("{} does not answer for request {}; seeking another", working.planner(), request);
      }
      state = news.isPresent() ? news.get() : place();
    }
    return state;
  }

  /// Tells every planner, since any might be asked to take the request over.
  void withdraw() {
    planners.tellAll(enquiry(PlanJobServer.Wish.WITHDRAW, question.inBrief()));
  }

  private boolean isUnwanted() {
    return clientDisconnected != null && clientDisconnected.getAsBoolean();
  }

  private Optional<RequestState> placeAmong(List<String> busy) {
    Optional<RequestState> refusal = Optional.empty();
    for (String planner : busy) {
      Optional<RequestState> state = enquire(planner, PlanJobServer.Wish.START, question);
      if (state.orElse(null) instanceof RequestState.Busy) {
        refusal = state;
      } else if (state.isPresent()) {
        return state;
      }
    }
    return refusal;
  }

  private Optional<RequestState> enquire(String planner, PlanJobServer.Wish wish, PlanJob told) {
    Optional<PlanJobServer.EnquiryReply> reply = planners.enquire(planner, enquiry(wish, told));
    reply.ifPresent(answered -> joined = answered.joined());
    return reply.flatMap(PlanJobServer.EnquiryReply::state);
  }

  private PlanJobServer.Enquiry enquiry(PlanJobServer.Wish wish, PlanJob told) {
    double elapsed = Math.max(0, deadline.secondsElapsed() - forgivenSeconds);
    return new PlanJobServer.Enquiry(request, told, elapsed, wish, id, clientDisconnected == null);
  }
}
