package depot.cluster.jobs;

import com.fasterxml.jackson.annotation.JsonProperty;
import depot.cluster.catalog.FormatLevels;
import depot.cluster.catalog.Member;
import depot.cluster.rpc.RpcMethod;
import depot.cluster.rpc.Timeouts;
import depot.search.Deadline;
import java.util.List;
import java.util.function.LongSupplier;

/// Lets one planner of each zone at a time do background work, so that a data node's load does not
/// grow with the number of planners. It is only a courtesy: a planner that does not answer holds no
/// turn. See journal/bugs/background-work-at-once.md.
final class BackgroundTurns {
  /// It needs format level 7.
  static final RpcMethod<RpcMethod.Empty, State> ASK =
      RpcMethod.of("plans.ask-background-turn", State.class);

  /// A planner that has not asked for its turn for this long no longer waits for it.
  private static final double WAITING_SECONDS = 5;

  enum State {
    @JsonProperty("idle")
    IDLE,
    @JsonProperty("waiting")
    WAITING,
    @JsonProperty("working")
    WORKING,
    /// On work that does not queue. That may take minutes, and holds up only more of its kind.
    @JsonProperty("searching")
    SEARCHING
  }

  private final PlannerClient planners;
  private volatile State work = State.IDLE;
  private volatile Deadline held;
  private volatile Deadline waiting;

  BackgroundTurns(PlannerClient planners, LongSupplier nanoClock) {
    this.planners = planners;
    this.held = Deadline.after(0, nanoClock);
    this.waiting = held;
  }

  void serve() {
    planners.peers().serve(ASK, (_, _) -> state());
  }

  private State state() {
    State now = work;
    if (!held.passed()) {
      return State.WORKING;
    }
    return now == State.IDLE && !waiting.passed() ? State.WAITING : now;
  }

  /// Returns whether this planner may work now, and must then call [#end]. Of those that wait, the
  /// one that questions go to first has the next turn.
  ///
  /// @param queues false for work that can wait for every other planner's
  boolean take(boolean queues) {
    if (planners.topology().objectionToFormatLevel(FormatLevels.RELEASE_0_4).isPresent()) {
      return true;
    }
    waiting = held.fromNow(queues ? WAITING_SECONDS : 0);
    if (!isFree(queues)) {
      return false;
    }
    // Of two that have both found it free, at least one now sees the other.
    work = queues ? State.WORKING : State.SEARCHING;
    if (!isFree(queues)) {
      work = State.IDLE;
    }
    return work != State.IDLE;
  }

  /// @param restSeconds no planner should work for this long, since the data nodes were slow
  /// @param keepsPlace whether this planner is first again after that
  void end(double restSeconds, boolean keepsPlace) {
    held = held.fromNow(restSeconds);
    waiting = held.fromNow(keepsPlace ? restSeconds + WAITING_SECONDS : 0);
    work = State.IDLE;
  }

  /// A planner reads the replicas of its own zone.
  private boolean competesWith(String planner) {
    Member self = planners.topology().self();
    return planners
        .topology()
        .map()
        .member(planner)
        .filter(other -> other.zone().equals(self.zone()) || other.host().equals(self.host()))
        .isPresent();
  }

  private boolean isFree(boolean queues) {
    List<String> order = planners.planners();
    String self = planners.topology().self().id();
    for (String other : planners.peers().detector().unsuspected(order)) {
      State state =
          other.equals(self) || !competesWith(other)
              ? State.IDLE
              : planners
                  .peers()
                  .tryCall(other, ASK, new RpcMethod.Empty(), Timeouts.CALL)
                  .orElse(State.IDLE);
      boolean goesFirst =
          switch (state) {
            case IDLE -> false;
            case WAITING -> !queues || order.indexOf(other) < order.indexOf(self);
            case WORKING -> true;
            case SEARCHING -> !queues;
          };
      if (goesFirst) {
        return false;
      }
    }
    return true;
  }
}
