package depot.lab.model;

import static depot.lab.model.ModelViolation.require;

import depot.lab.model.ModelStep.Action;
import depot.lab.model.QuorumModel.Kind;
import java.util.List;
import java.util.Optional;

/// The liveness of the [QuorumModel]: outages, after each of which the nodes that are up act fairly
/// and no operator does.
final class Outages {
  private static final int ROUNDS = 4;

  /// Each has a first and a second victim. The second restarts in some, perhaps on a faulty disk.
  enum Outage {
    /// All lose power, and the first never returns.
    POWER_CUT,

    /// The first dies and is omitted or dropped. Then the second restarts.
    RESTART_BESIDE_A_DEATH,

    /// The same while the first is being replaced, when Ratis would list one member more.
    RESTART_DURING_A_REPAIR,

    /// The first dies and is omitted or dropped. Then the second dies.
    TWO_DEATHS_IN_TURN,

    /// Both die at once, as do a machine and a zone, or two that share a zone.
    TWO_DEATHS_AT_ONCE,

    /// The first and a third die at once. Once the group has reacted, the second restarts.
    ZONE_AND_THEN_A_RESTART,

    /// The group goes on without the first. Then all lose power, and the second never returns.
    STAGGERED_POWER_CUT,

    /// The same, but the first is down for so long that it is omitted.
    POWER_CUT_DURING_A_LONG_ABSENCE,

    /// The first is omitted or dropped, and returns. The second dies before that is undone.
    RETURN_AND_THEN_A_DEATH
  }

  private final QuorumModel model;

  Outages(QuorumModel model) {
    this.model = model;
  }

  /// After any schedule the group commits again: a sound partition with no omitted member even if
  /// power fails at that moment, and a member stays away. It then outlives a power cut, unless it
  /// is a catalog of three or a list of two. The state of the log picks the victims.
  void checkProgress() {
    model.delayed.clear();
    // A first member that has missed the founding is as good as emptied.
    int faulty =
        model
            .names(it ->
                it.owed != null
                    || (it.log.length == 0 && model.acknowledged().voters(0).contains(it.name)))
            .size();
    if (faulty > 1) {
      // It may wait.
      return;
    }
    QuorumRecord record = model.registry.record();
    List<QuorumNode> listed = members(model.acknowledged());
    boolean settled =
        model.nodes.stream()
            .allMatch(it ->
                it.log.precedes(model.acknowledged())
                    || it.log.voters(0).equals(model.acknowledged().members));
    if (faulty == 0
        && record.adopted()
        && record.omitted() == null
        && settled
        && model.acknowledged().lists(0).stream().allMatch(list -> list.size() > 2)
        && listed.stream().allMatch(it -> it.switched)) {
      QuorumNode gone = listed.get(record.epoch() % listed.size());
      require(
          outlives(Outage.POWER_CUT, gone, gone, Action.CRASH),
          "a sudden power cut stopped the group");
    }
    all(Action.START);
    Optional<QuorumNode> leader = recover();
    require(leader.isPresent(), "the group never recovered");
    List<QuorumNode> members = makeWhole(leader.orElseThrow());
    int pick = model.acknowledged().length;
    int first = pick % members.size();
    int second = (first + 1 + pick / members.size() % (members.size() - 1)) % members.size();
    Action restart = pick % 2 == 0 ? Action.CRASH_TO_OLD_DISK : Action.CRASH_TO_EMPTY_DISK;
    require(
        members.size() <= (model.kind == Kind.CATALOG ? 3 : 2)
            || outlives(Outage.POWER_CUT, members.get(first), members.get(second), restart),
        "a power cut stopped the group");
  }

  /// Switches to the new rule, and omits nobody. Returns the members.
  private List<QuorumNode> makeWhole(QuorumNode leader) {
    take(Action.SWITCH_RULE, leader, leader);
    write(leader);
    return members(model.acknowledged());
  }

  private List<QuorumNode> members(ModelLog log) {
    return model.nodes.stream().filter(node -> log.members.contains(node.name)).toList();
  }

  /// Whether the group commits again.
  ///
  /// @param restart how the second victim goes down, if it is to start again
  boolean outlives(Outage outage, QuorumNode first, QuorumNode second, Action restart) {
    take(Action.CRASH, first, first);
    switch (outage) {
      case POWER_CUT -> cutPower(first, second, restart);
      case RESTART_BESIDE_A_DEATH -> {
        recover().ifPresent(leader -> drop(leader, first));
        restart(second, restart);
      }
      case RESTART_DURING_A_REPAIR -> {
        recover().ifPresent(leader -> beginRepair(leader));
        restart(second, restart);
      }
      case TWO_DEATHS_IN_TURN -> {
        recover().ifPresent(leader -> drop(leader, first));
        take(Action.CRASH, second, second);
      }
      case TWO_DEATHS_AT_ONCE -> take(Action.CRASH, second, second);
      case ZONE_AND_THEN_A_RESTART -> {
        members(model.acknowledged()).reversed().stream()
            .filter(it -> it.up() && !it.equals(second))
            .findFirst()
            .ifPresent(third -> take(Action.CRASH, third, third));
        recoverOrRebuild().ifPresent(leader -> drop(leader, first));
        restart(second, restart);
      }
      case STAGGERED_POWER_CUT, POWER_CUT_DURING_A_LONG_ABSENCE -> {
        recover()
            .filter(_ -> model.kind == Kind.CATALOG || outage != Outage.STAGGERED_POWER_CUT)
            .ifPresent(leader -> drop(leader, first));
        cutPower(second, first, restart);
      }
      case RETURN_AND_THEN_A_DEATH -> {
        recover().ifPresent(leader -> drop(leader, first));
        restart(first, restart);
        passStarts();
        take(Action.CRASH, second, second);
      }
    }
    return recoverOrRebuild().isPresent();
  }

  private void cutPower(QuorumNode gone, QuorumNode victim, Action restart) {
    all(Action.CRASH);
    take(restart, victim, victim);
    model.nodes.stream().filter(it -> !it.equals(gone)).forEach(it -> take(Action.START, it, it));
  }

  private void restart(QuorumNode node, Action restart) {
    take(restart, node, node);
    take(Action.START, node, node);
  }

  private void beginRepair(QuorumNode leader) {
    model.nodes.stream()
        .filter(spare -> !leader.log.members.contains(spare.name))
        .forEach(spare -> change(leader, spare));
  }

  /// The catalog drops a silent member while four remain, and a partition omits it.
  private void drop(QuorumNode leader, QuorumNode silent) {
    take(Action.OMIT, leader, silent);
    write(leader);
    if (leader.log.members.size() > 4) {
      change(leader, silent);
    }
  }

  private void change(QuorumNode leader, QuorumNode peer) {
    take(Action.ADD_OR_REMOVE, leader, peer);
    replicate(leader);
    write(leader);
  }

  private Optional<QuorumNode> recoverOrRebuild() {
    return recover()
        .or(() -> {
          all(Action.COPY_AS_OUTSIDER, Action.REBUILD);
          deliver();
          return recover();
        });
  }

  /// Returns a leader that has committed a new command.
  private Optional<QuorumNode> recover() {
    Optional<QuorumNode> leader = Optional.empty();
    for (int round = 0; round < ROUNDS; round++) {
      // Replicas that have no leader restart, and so copy the most advanced log.
      model.nodes.forEach(node -> take(Action.RESTART_IN_PROCESS, node, node));
      passStarts();
      leader = model.nodes.stream().filter(this::elect).findFirst();
    }
    return leader;
  }

  private void passStarts() {
    model.nodes.forEach(node -> take(Action.ASK_CATALOG, node, node));
    all(Action.ASK_PEER);
    model.nodes.forEach(node -> take(Action.END_WAIT, node, node));
  }

  private boolean elect(QuorumNode node) {
    int highestTerm = model.nodes.stream().mapToInt(it -> it.term).max().orElseThrow();
    boolean stands = true;
    while (stands && node.term <= highestTerm) {
      stands = take(Action.CAMPAIGN, node, node);
    }

    model.nodes.forEach(peer -> take(Action.REQUEST_VOTE, node, peer));
    take(Action.ASK_WITNESS, node, node);
    take(Action.WIN, node, node);
    replicate(node);
    return write(node);
  }

  private boolean write(QuorumNode leader) {
    boolean written = take(Action.WRITE, leader, leader);
    replicate(leader);
    return written && model.acknowledged().equals(leader.log);
  }

  /// Again for the second entry of a joint change.
  private void replicate(QuorumNode leader) {
    for (int round = 0; round < 4 && leader.role == ModelNode.Role.LEADER; round++) {
      model.nodes.forEach(peer -> take(Action.APPEND, leader, peer));
      take(Action.COMMIT, leader, leader);
      take(Action.ASK_WITNESS, leader, leader);
    }
  }

  private void deliver() {
    QuorumNode first = model.nodes.getFirst();
    boolean delivered = true;
    while (delivered) {
      delivered = take(Action.DELIVER, first, first);
    }
  }

  private void all(Action... actions) {
    for (Action action : actions) {
      model.nodes.forEach(node -> model.nodes.forEach(peer -> take(action, node, peer)));
    }
  }

  private boolean take(Action action, QuorumNode node, QuorumNode peer) {
    return model.take(new ModelStep(action, node.name, peer.name));
  }
}
