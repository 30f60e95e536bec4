package depot.lab.model;

import static depot.lab.model.Model.now;
import static depot.lab.model.ModelViolation.require;

import depot.lab.model.ModelNode.Role;
import depot.lab.model.QuorumModel.Kind;
import depot.lab.model.QuorumNode.Reply;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.Executor;

/// The elections and commits of the [QuorumModel]: Raft as Ratis runs it, with larger quorums, in
/// which no reply counts once its sender is known to have started again.
final class QuorumRaft {
  private final QuorumModel model;
  private final Set<Integer> wonTerms = new HashSet<>();

  QuorumRaft(QuorumModel model) {
    this.model = model;
  }

  boolean campaign(QuorumNode x) {
    if (!x.running()
        || x.role == Role.LEADER
        || !x.log.members.contains(x.name)
        || model.isWitness(x.name)) {
      return false;
    }
    changeRole(x, () -> x.become(Role.CANDIDATE));
    x.term++;
    x.vote = x.name;
    return true;
  }

  private void changeRole(QuorumNode x, Runnable change) {
    NodeName permit = x.permit;
    change.run();
    if (model.is(Weakening.PERMIT_OUTLIVES_ITS_TERM)) {
      x.permit = permit;
    }
  }

  /// @param network carries the reply
  Runnable voteRequest(QuorumNode x, QuorumNode y, Executor network) {
    int run = x.run;
    int term = x.term;
    ModelLog log = x.log;
    StartVector starts = x.starts;
    return () -> {
      if (!y.running() || !y.learn(starts) || !y.log.members.contains(x.name) || term < y.term) {
        return;
      }
      if (term > y.term) {
        changeRole(y, () -> y.follow(term));
      }
      if ((y.vote == null || y.vote == x.name) && !log.precedes(y.log)) {
        y.vote = x.name;
        network.execute(reply(x, y, run, term, 0));
      }
    };
  }

  /// Ratis begins a term with the new list alone, even if the joint one is not committed.
  boolean win(QuorumNode x) {
    if (x.role != Role.CANDIDATE || !hasQuorum(x, 0, Weakening.ELECTS_ON_A_MAJORITY)) {
      return false;
    }
    claim(x.term);
    x.role = Role.LEADER;
    x.log = x.log.withList(x.term, x.log.members, Set.of());
    x.readyLength = x.log.length;
    return true;
  }

  /// For a leader or a seal. Raft takes two entries of one term and index for the same.
  void claim(int term) {
    require(wonTerms.add(term), "a term had two leaders");
  }

  /// A witness is told only of what the leader and a follower have synced.
  Runnable append(QuorumNode x, QuorumNode y, ModelLog log, Executor network) {
    int run = x.run;
    int term = x.term;
    ModelLog sent = model.isWitness(y.name) ? log.prefix(longestAcknowledgment(x)) : log;
    int commit = Math.min(x.commit, sent.length);
    StartVector starts = x.starts;
    return () -> {
      if (!y.running() || !y.learn(starts) || term < y.term) {
        return;
      }
      changeRole(y, () -> y.follow(term));
      if (!y.log.contains(sent)) {
        y.replaceLog(sent);
      }
      y.commit = Math.max(y.commit, commit);
      network.execute(reply(x, y, run, term, sent.length));
    };
  }

  private int longestAcknowledgment(QuorumNode leader) {
    int length = leader.log.length;
    while (length > 0 && holders(leader, length).size() < 2) {
      length--;
    }
    return length;
  }

  private Runnable reply(QuorumNode x, QuorumNode y, int run, int term, int length) {
    var reply = new Reply(y.start, length);
    StartVector starts =
        model.is(Weakening.REPLIES_CARRY_NO_STARTS) ? y.starts.only(y.name) : y.starts;
    return () -> {
      if (x.run == run && x.term == term && x.learn(starts) && x.role != Role.FOLLOWER) {
        x.replies.merge(
            y.name,
            reply,
            (old, next) ->
                next.start() > old.start()
                        || (next.start() == old.start() && next.length() > old.length())
                    ? next
                    : old);
      }
    };
  }

  private Set<NodeName> holders(QuorumNode x, int length) {
    return model.names(node -> {
      Reply reply = x.replies.get(node.name);
      return node.equals(x)
          || (reply != null && reply.length() >= length && reply.start() >= x.starts.of(node.name));
    });
  }

  /// A partition needs every member that it has no permit to omit. Any other group needs a majority
  /// of each list that a start may still take for the present one.
  private boolean hasQuorum(QuorumNode x, int length, Weakening toMajority) {
    Set<NodeName> holders = holders(x, length);
    if (!x.log.isMajority(holders) || !x.log.threeDisks) {
      return x.log.isMajority(holders);
    }
    if (model.kind == Kind.PARTITION) {
      return model.is(toMajority)
          || x.log.members.stream().allMatch(it -> holders.contains(it) || it == x.permit);
    }
    return model.is(Weakening.QUORUM_DROPS_THE_OLD_LIST)
        || x.log.lists(x.commit).stream().allMatch(list -> ModelLog.isMajority(holders, list));
  }

  /// @param network carries the high-water mark to the catalog, if the commit needs one
  boolean commit(QuorumNode x, Executor network) {
    int length = x.role == Role.LEADER ? x.log.length : 0;
    while (length > x.commit && !hasQuorum(x, length, Weakening.COMMITS_ON_A_MAJORITY)) {
      length--;
    }
    if (length <= x.commit || length < x.readyLength) {
      return false;
    }
    if (x.permit != null && x.tracked && !holders(x, length).containsAll(x.log.members)) {
      int decided = length;
      x.syncedLength = Math.max(x.syncedLength, length);
      network.execute(model.registry.raiseHighWater(x, length, () -> apply(x, decided)));
    } else {
      apply(x, length);
    }
    return true;
  }

  private void apply(QuorumNode x, int length) {
    x.commit = Math.max(x.commit, length);
    model.acknowledge(x.committed());
    if (!x.log.previous.isEmpty() && length >= x.log.listLength) {
      x.log = x.log.withList(x.term, x.log.members, Set.of());
    }
    if (x.liftLength > 0 && length >= x.liftLength) {
      model.registry.sendLift(x);
    }
  }

  /// Ratis's own change of members, which a partition no longer uses once it has switched.
  boolean addOrRemove(QuorumNode x, QuorumNode y) {
    Set<NodeName> members = x.log.members;
    int fewest = model.kind == Kind.WITNESSED ? 4 : 3;
    if (!x.settled()
        || (x.log.threeDisks && model.kind == Kind.PARTITION)
        || model.isWitness(y.name)
        || (members.contains(y.name) ? members.size() <= fewest : !y.running())) {
      return false;
    }
    x.replies.remove(y.name);
    x.log =
        x.log.withList(
            x.term, model.names(it -> members.contains(it.name) != it.equals(y)), members);
    return true;
  }

  /// The passage from the rules of format level 4. A partition makes it on a list of three.
  boolean switchRule(QuorumNode x) {
    return x.settled()
        && !x.log.threeDisks
        && (model.kind != Kind.PARTITION || x.log.members.size() == 3)
        && now(() -> x.log = x.log.withSwitch(x.term));
  }
}
