package depot.cluster.jobs;

import depot.cluster.archive.Requester;
import depot.cluster.rpc.ReplicaSelector;
import depot.cluster.tree.Withdrawals;
import depot.cut.RefusalDeadline;
import depot.search.Deadline;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Follows one request to its end: finds it a planner, and another whenever that one stops
/// answering, says that it is impaired or finds no slot for it. Two planners may then work on it at
/// once, but the chain takes only one plan for a request. Only a planner's [AttemptLoop] makes
/// attempts.
///
/// One thread at a time uses it.
final class PlanJobClient {
  private static final Logger log = LoggerFactory.getLogger(PlanJobClient.class);

  /// A question may be what ends its planners, so it is given up once this many of them are down.
  /// Only a large one can take much more memory than its k suggests.
  private static final int MAX_LOST_PLANNERS = 3;

  private static final int MAX_LOST_PLANNERS_IF_LARGE = 2;

  /// While no sound planner has room. Each offer may carry a large question.
  private static final double SECONDS_BETWEEN_OFFERS = 1;

  private final String id = UUID.randomUUID().toString();
  private final PlannerClient planners;
  private final String request;
  private final PlanJob question;
  private final Deadline deadline;
  private final @Nullable BooleanSupplier clientDisconnected;

  /// The planners that had the request, and stopped answering.
  private final SortedSet<String> lost = new TreeSet<>();

  /// The planners whose last reply said that another may reach more of the data.
  private final Set<String> impaired = new HashSet<>();

  /// By their last replies, how many threads the busy planners would give it.
  private final Map<String, Integer> spareThreads = new HashMap<>();

  private Deadline nextOffer;
  private boolean moved;
  private boolean ofAdministrator;
  private boolean joined;
  private String knownJob = "";
  private Optional<String> spareHolder = Optional.empty();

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
    this.nextOffer = deadline.fromNow(0);
  }

  /// Tells the planners who asks, which the question of a what-if does not say.
  PlanJobClient askedBy(Requester caller) {
    ofAdministrator = caller == Requester.ADMINISTRATOR;
    return this;
  }

  String request() {
    return request;
  }

  PlanJob question() {
    return question;
  }

  /// Whether the planner that answered last had the request from another client.
  boolean joined() {
    return joined;
  }

  /// Whether a planner that this client has given up may yet publish a plan.
  boolean mayHaveStrayPlanner() {
    return hasGivenUpAPlanner() && !RefusalDeadline.of(deadline, question.seconds()).passed();
  }

  boolean hasGivenUpAPlanner() {
    return moved || !lost.isEmpty();
  }

  Deadline replyLimit() {
    return PlanRequests.replyLimit(deadline, question.seconds());
  }

  /// The refusal for a request that is in this state when its time is up. A planner that could be
  /// reached would have given its own reason by then.
  static RequestState.Unavailable overdue(RequestState last) {
    String cause =
        last instanceof RequestState.Working working && !working.planner().isEmpty()
            ? "planner %s has given no plan, and is slow or cannot be reached. See 'depot status', and ask again or allow more seconds"
                .formatted(working.planner())
            : "no planner has taken the question. See 'depot status' for planners and catalog members that are down, and ask again or ask another node";
    return new RequestState.Unavailable(
        "10 s after the question's seconds, " + cause, List.of(), true);
  }

  /// Joins the planner that is said to have the request, so that it is not planned twice. Failing
  /// that, places it.
  RequestState place(Optional<String> holder) throws InterruptedException {
    Optional<RequestState> state =
        holder
            .filter(planner -> !planners.peers().detector().isSuspected(planner))
            .flatMap(planner -> poll(planner, PlanJobServer.Action.START_IF_IDLE, question))
            .filter(answer -> !(answer instanceof RequestState.Busy));
    return state.isPresent() ? state.get() : place(planners.select());
  }

  /// Offers the request round after round, until a planner answers or its refusal is due.
  private RequestState place(ReplicaSelector selector) throws InterruptedException {
    Deadline limit =
        RefusalDeadline.of(deadline, question.seconds()).deadline().orWhen(this::isAbandoned);
    if (isAbandoned()) {
      return new RequestState.Withdrawn();
    }
    do {
      Optional<RequestState> state = offer(selector, _ -> true);
      if (state.isPresent()) {
        return state.get();
      }
    } while (selector.awaitNextRound(limit));
    return isAbandoned()
        ? new RequestState.Withdrawn()
        : new RequestState.Unavailable(
            "no planner answers, of %s. See 'depot status', start a planner, and ask again"
                .formatted(planners.planners()),
            List.of());
  }

  /// Gives the request to a planner: the first that holds its draft or is idle, so that one of them
  /// stays warm, or failing that the one that would give it most threads, and an impaired one last.
  ///
  /// @param suits is asked once the planner has replied
  private Optional<RequestState> offer(Iterable<String> candidates, Predicate<String> suits) {
    var busy = new ArrayList<String>();
    for (String planner : candidates) {
      Optional<RequestState> state =
          poll(planner, PlanJobServer.Action.START_IF_IDLE, question)
              .filter(_ -> suits.test(planner));
      if (state.orElse(null) instanceof RequestState.Busy) {
        busy.add(planner);
      } else if (state.isPresent()) {
        return state;
      }
    }
    Collections.rotate(busy, request.hashCode());
    busy.sort(
        Comparator.<String, Boolean>comparing(impaired::contains)
            .thenComparingInt(planner -> -threadsOn(planner)));
    return placeAmong(busy);
  }

  /// Publishes each state to `status` until one is final, and returns that one. If the client
  /// leaves, that is [RequestState.Withdrawn], though the request goes on for any other client that
  /// waits.
  RequestState follow(RequestState first, JobStatus status) throws InterruptedException {
    RequestState state = first;
    while (state instanceof RequestState.Working working) {
      if (isAbandoned()) {
        log.info("A client of request {} has left", request);
        release(working.planner());
        return new RequestState.Withdrawn();
      }
      status.post(working);
      state = nextState(working.planner());
      if (state instanceof RequestState.Working && replyLimit().passed()) {
        return overdue(state);
      }
    }
    return state;
  }

  /// Polls the request's planner, and moves the request if that one cannot finish it. This is the
  /// only place that does.
  private RequestState nextState(String planner) throws InterruptedException {
    RequestState state =
        poll(planner, PlanJobServer.Action.START, question.withoutLargeQuestion()).orElse(null);
    return switch (state) {
      case null -> moveFromSilent(planner);
      case RequestState.Working _ when impaired.contains(planner) && nextOffer.passed() ->
          moveToSound(planner, _ -> true).orElse(state);
      // Its slots may be held by plans that wait for data which it cannot reach.
      case RequestState.Busy _ when !moved ->
          moveToSound(planner, other -> threadsOn(other) > 0)
              .orElse(impaired.contains(planner) ? cutOff(planner) : state);
      default -> state;
    };
  }

  private static RequestState cutOff(String planner) {
    return new RequestState.Unavailable(
        "planner %s cannot reach all partitions, and no other planner took the question. See 'depot status'"
            .formatted(planner),
        List.of());
  }

  /// One that answers again was only paused or cut off, or has been restarted.
  private boolean hasLostTooManyPlanners(String justLost) {
    int limit = question.largeBytes() > 0 ? MAX_LOST_PLANNERS_IF_LARGE : MAX_LOST_PLANNERS;
    return lost.size() >= limit
        && lost.stream().filter(it -> it.equals(justLost) || !planners.answers(it)).count()
            >= limit;
  }

  static RequestState.Unavailable refusalAfterLosing(SortedSet<String> lost) {
    return new RequestState.Unavailable(
        ("planners %s have each had this question and stopped answering, so it is given to no"
                + " other. See 'depot status' and their logs before you ask again")
            .formatted(lost),
        List.of());
  }

  /// Every planner is told who has had the request, since this client may not outlive the next.
  private RequestState moveFromSilent(String planner) throws InterruptedException {
    log.info("Planner {} does not answer for request {}; moving it to another", planner, request);
    lost.add(planner);
    if (hasLostTooManyPlanners(planner) || planners.mayEndTheLast(lost)) {
      return refusalAfterLosing(lost);
    }
    RequestState state = place(planners.selectSuccessorOf(planner));
    var had = new ArrayList<>(lost);
    if (state instanceof RequestState.Working successor) {
      had.add(successor.planner());
      planners.announce(Takeovers.ANNOUNCE, new Takeovers.Takeover(request, had));
    }
    return state;
  }

  /// Empty if no sound planner takes the request. It then stays, since its planner may recover.
  private Optional<RequestState> moveToSound(String planner, Predicate<String> suits) {
    var others = new ArrayList<String>();
    planners.selectSuccessorOf(planner).forEach(others::add);
    others.remove(planner);
    Optional<RequestState> state =
        offer(others, other -> !impaired.contains(other) && suits.test(other))
            .filter(answer -> !(answer instanceof RequestState.Busy));
    if (state.isEmpty()) {
      nextOffer = deadline.fromNow(SECONDS_BETWEEN_OFFERS);
    } else {
      log.info(
          "Planner {} cannot reach the data, or has no slot, for request {}; moved it",
          planner,
          request);
      moved = true;
      release(planner);
    }
    return state;
  }

  /// Lets a node that has only the catalog's note move a large question to another planner.
  void leaveSpareQuestion(RequestState placed) {
    if (question.largeBytes() > 0 && placed instanceof RequestState.Working working) {
      spareHolder =
          planners.leaveSpare(working.planner(), message(PlanJobServer.Action.START, question));
    }
  }

  void releaseSpareQuestion() {
    spareHolder.ifPresent(this::release);
  }

  /// Lets the planner begin a request that this client has placed, and go on without it.
  void confirm(RequestState placed) {
    if (placed instanceof RequestState.Working working) {
      poll(working.planner(), PlanJobServer.Action.START, question.withoutLargeQuestion());
    }
  }

  /// Tells a planner that this client no longer waits. One that does not know the request ignores
  /// it.
  void release(String planner) {
    poll(planner, PlanJobServer.Action.RELEASE, question.withoutLargeQuestion());
  }

  /// Tells every planner, since any might be asked to take the request over.
  void withdraw() {
    if (!planners.tellAll(
        message(PlanJobServer.Action.WITHDRAW, question.withoutLargeQuestion()))) {
      Withdrawals.announce(request, planners.topology().map(), planners.peers());
    }
  }

  /// A planner of 0.1.0 does not say.
  private int threadsOn(String planner) {
    return spareThreads.getOrDefault(planner, 1);
  }

  private boolean isAbandoned() {
    return clientDisconnected != null && clientDisconnected.getAsBoolean();
  }

  private Optional<RequestState> placeAmong(List<String> busy) {
    Optional<RequestState> refusal = Optional.empty();
    for (String planner : busy) {
      Optional<RequestState> state = poll(planner, PlanJobServer.Action.START, question);
      if (state.orElse(null) instanceof RequestState.Busy) {
        refusal = state;
      } else if (state.isPresent()) {
        return state;
      }
    }
    return refusal;
  }

  private Optional<RequestState> poll(String planner, PlanJobServer.Action action, PlanJob job) {
    Optional<PlanJobServer.PollReply> reply = planners.poll(planner, message(action, job));
    reply.ifPresent(answered -> {
      joined = answered.joined();
      spareThreads.compute(planner, (_, _) -> answered.spareThreads());
      if (answered.impaired() == null) {
        impaired.remove(planner);
      } else {
        impaired.add(planner);
      }
    });
    reply.map(PlanJobServer.PollReply::job).ifPresent(named -> knownJob = named);
    return reply.flatMap(PlanJobServer.PollReply::state);
  }

  private PlanJobServer.Poll message(PlanJobServer.Action action, PlanJob job) {
    boolean detached = clientDisconnected == null;
    return new PlanJobServer.Poll(
        request,
        job,
        deadline.secondsElapsed(),
        action,
        id,
        detached,
        knownJob,
        ofAdministrator ? true : null);
  }
}
