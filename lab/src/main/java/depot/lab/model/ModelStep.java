package depot.lab.model;

import java.util.Arrays;
import java.util.List;

/// One step of a schedule, written as `APPEND A B`.
///
/// @param peer the other node. Where a step needs a number instead, it is this name's position
record ModelStep(Action action, NodeName node, NodeName peer) {
  /// What a node can do, or suffer.
  enum Action {
    CAMPAIGN(1.5),
    REQUEST_VOTE(12),
    WIN(10),
    WRITE(2),
    APPEND(15),
    APPEND_ONE(1),
    COMMIT(15),
    CHECKPOINT(0.7),
    BEGIN_CHANGE(1),
    ADD_OR_REMOVE(5),

    DELAY_VOTE(0.4),
    DELAY_APPEND(0.4),
    DELAY_PROMISE(0.4),
    DELIVER(4),
    DELIVER_AND_REPEAT(0.4),

    CRASH(0.2),
    CRASH_LOSING_TAIL(0.2),
    CRASH_TO_OLD_DISK(0.7),
    CRASH_TO_EMPTY_DISK(0.2),
    BACK_UP(0.4),
    RESTART_IN_PROCESS(0.3),
    DECLARE_LOST(0.1),
    ACTIVATE(0.5),
    ROLL_BACK_CATALOG(0.2),

    START(8),
    ASK_CATALOG(3),
    ASK_PEER(15),
    COPY_CHECKPOINT(1),
    COPY_AS_OUTSIDER(4),
    END_WAIT(15),

    PROPOSE_FENCE(3),
    REQUEST_PROMISE(10),
    LIFT_FENCE(0.5),
    READ_RECORD(2),
    READ_CACHED_RECORD(0.7),
    REBUILD(0.6),
    BEGIN_PIN(1),

    // Only in the QuorumModel.
    DELAY_VOTE_REPLY(0.7),
    DELAY_APPEND_REPLY(0.7),
    ASK_WITNESS(6),
    DELAY_WITNESS(1),
    DELAY_WITNESS_REPLY(1),
    SYNC(3),
    MARK_TAIL(1),
    SWITCH_RULE(1),
    LOSE_FILES(0.2),
    COPY_PART(1),
    REPORT_MEMBERS(3),
    DELETE_REPLICA(1),
    GIVE_UP(1),

    /// The leader's later marks name the peer as omitted; or nobody, if that is the leader.
    OMIT(1);

    /// How often a random schedule tries it.
    final double weight;

    Action(double weight) {
      this.weight = weight;
    }
  }

  /// Steps that are separated by commas.
  static List<ModelStep> parse(String schedule) {
    return Arrays.stream(schedule.split(","))
        .filter(step -> !step.isBlank())
        .map(step -> step.strip().split("\\s+"))
        .map(words ->
            new ModelStep(
                Action.valueOf(words[0]),
                NodeName.valueOf(words[1]),
                NodeName.valueOf(words[words.length - 1])))
        .toList();
  }

  @Override
  public String toString() {
    return action + " " + node + (peer == node ? "" : " " + peer);
  }
}
