package depot.lab.model;

import static depot.lab.model.ModelViolation.require;

import depot.lab.model.ModelNode.Role;
import depot.lab.model.QuorumModel.Kind;
import depot.lab.model.QuorumNode.Reply;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import java.util.stream.Stream;

/// The elections and commits of the [QuorumModel]: Raft as Ratis runs it, with larger quorums, in
/// which no reply counts once its sender is known to have started again.
final class QuorumRaft {
  private final QuorumModel model;
  private final Set<Integer> wonTerms = new HashSet<>();

  /// The catalog's own log says so, and thus every later leader knows it.
  private boolean catalogSwitchIsDue;

  QuorumRaft(QuorumModel model) {
    this.model = model;
  }

  boolean campaign(QuorumNode x) {
    if (!x.running() || x.role == Role.LEADER || !x.log.members.contains(x.name)) {
      return false;
    }
    x.become(Role.CANDIDATE);
    x.term++;
    x.vote = x.name;
    return true;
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
        y.follow(term);
      }
      if ((y.vote == null || y.vote == x.name) && !log.precedes(y.log)) {
        y.vote = x.name;
        network.execute(reply(x, y, run, term, 0));
      }
    };
  }

  /// Ratis begins a term with the new list alone, even if the joint one is not committed.
  boolean win(QuorumNode x) {
    Set<NodeName> voted = holders(x, 0);
    if (x.role != Role.CANDIDATE
        || !isMajority(x, voted)
        || !(needsNoWitness(x, voted)
            || x.hasWitnessVote
            || model.is(Weakening.ELECTS_ON_A_MAJORITY))) {
      return false;
    }
    claim(x.term);
    x.ledTerm = x.term;
    x.role = Role.LEADER;
    x.log = x.log.withList(x.term, x.log.members, Set.of());
    x.readyLength = x.log.length;
    return true;
  }

  /// For a leader or a seal. Raft takes two entries of one term and index for the same.
  void claim(int term) {
    require(wonTerms.add(term), "a term had two leaders");
  }

  Runnable append(QuorumNode x, QuorumNode y, ModelLog sent, Executor network) {
    int run = x.run;
    int term = x.term;
    boolean switched = x.switched;
    boolean coversCommit = sent.length >= x.commit;
    int start = x.start;
    boolean synced =
        sent.length <= Math.max(x.commit, x.syncedLength)
            || model.is(Weakening.FOLLOWER_MARKS_AN_UNSYNCED_TAIL);
    int commit = Math.min(x.commit, sent.length);
    StartVector starts = x.starts;
    return () -> {
      if (!y.running() || !y.learn(starts) || term < y.term) {
        return;
      }
      y.follow(term);
      if (!y.log.contains(sent)) {
        y.replaceLog(sent);
      }
      y.commit = Math.max(y.commit, commit);
      y.switched |= switched && (coversCommit || model.kind == Kind.PARTITION);
      if (synced && sent.term == term) {
        y.syncedByLeader = sent;
        y.syncedBy = x.name;
        y.syncedAs = start;
      }
      network.execute(reply(x, y, run, term, sent.length));
    };
  }

  private Runnable reply(QuorumNode x, QuorumNode y, int run, int term, int length) {
    var reply = new Reply(y.start, length, y.switched);
    StartVector starts =
        model.is(Weakening.REPLIES_CARRY_NO_STARTS) ? y.starts.only(y.name) : y.starts;
    return () -> {
      if (x.run == run && x.term == term && x.learn(starts) && x.role != Role.FOLLOWER) {
        x.replies.merge(
            y.name,
            reply,
            (old, next) ->
                next.start() > old.start()
                        || (next.start() == old.start() && next.length() >= old.length())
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

  private boolean isMajority(QuorumNode x, Set<NodeName> holders) {
    Set<NodeName> former = x.log.formerList(x.commit);
    return x.log.isMajority(holders)
        && (former.size() != 2
            || holders.containsAll(former)
            || model.is(Weakening.ONE_OF_TWO_COMMITS_WITH_A_NEWCOMER))
        && (model.kind == Kind.PARTITION
            || !x.switched
            || former.size() < 4
            || ModelLog.isMajority(holders, former)
            || model.is(Weakening.QUORUM_DROPS_THE_OLD_LIST));
  }

  /// A partition that has switched needs the catalog in place of any member. Only a leader of
  /// release 0.3.0, as during an upgrade, uses its permit if that is down.
  private boolean needsNoWitness(QuorumNode x, Set<NodeName> holders) {
    boolean mayBeOldLeader =
        !model.allowsTwoFaultyDisks() || model.is(Weakening.ACKNOWLEDGES_BEFORE_THE_MARK);
    return model.kind == Kind.CATALOG
        || !x.switched
        || voters(x).allMatch(it -> holders.contains(it) || (it == x.permit && mayBeOldLeader));
  }

  private Stream<NodeName> voters(QuorumNode x) {
    return Stream.of(x.log.members, x.log.previous, x.log.formerList(x.commit))
        .flatMap(Set::stream);
  }

  /// The longest log of this term whose holders pass a test, or 0.
  private int longest(QuorumNode x, Predicate<Set<NodeName>> test) {
    for (int length = x.log.length;
        x.role == Role.LEADER && length >= Math.max(1, Math.max(x.readyLength, x.commit));
        length--) {
      Set<NodeName> holders = holders(x, length);
      if (isMajority(x, holders) && test.test(holders)) {
        return length;
      }
    }
    return 0;
  }

  boolean commit(QuorumNode x) {
    int length =
        longest(
            x,
            it ->
                needsNoWitness(x, it)
                    || model.is(Weakening.COMMITS_ON_A_MAJORITY)
                    || model.is(Weakening.TWO_COMMIT_AND_NO_SURVIVOR_VOUCHES));
    return length > x.commit && Model.now(() -> apply(x, length));
  }

  /// A node that is no member stands in for the catalog.
  boolean commitWithSpare(QuorumNode x, QuorumNode spare) {
    if (!model.is(Weakening.ANY_NODE_WITNESSES)
        || !spare.up()
        || voters(x).anyMatch(it -> it == spare.name)) {
      return false;
    }
    int length = longest(x, _ -> true);
    return length > x.commit
        && Model.now(() -> {
          spare.witnessed = x.log.prefix(length);
          apply(x, length);
        });
  }

  /// The leader syncs its own log first.
  boolean mark(QuorumNode x, Executor requests, Executor replies) {
    int length = longest(x, _ -> true);
    if (length == 0 || !x.switched) {
      return false;
    }
    x.syncedLength = Math.max(x.syncedLength, length);
    Set<NodeName> holders = holders(x, length);
    boolean adopts =
        model.is(Weakening.ADOPTS_BEFORE_ALL_HAVE_SWITCHED)
            || voters(x)
                .allMatch(it ->
                    it == x.name
                        || (holders.contains(it)
                            && Objects.requireNonNull(x.replies.get(it)).switched()));
    requests.execute(
        model.registry.mark(x, x.log.prefix(length), x.starts.limitedTo(holders), adopts, replies));
    return true;
  }

  void apply(QuorumNode x, int length) {
    x.commit = Math.max(x.commit, length);
    model.acknowledge(x.committed());
    if (!x.log.previous.isEmpty() && length >= x.log.listLength) {
      x.log = x.log.withList(x.term, x.log.members, Set.of());
    }
  }

  /// Ratis's own change of members.
  boolean addOrRemove(QuorumNode x, QuorumNode y) {
    Set<NodeName> members = x.log.members;
    if (!x.settled()
        || (catalogSwitchIsDue && !x.switched)
        || awaitsMarkOfList(x)
        || (members.contains(y.name) ? members.size() <= 3 : !y.running())) {
      return false;
    }
    x.replies.remove(y.name);
    x.log =
        x.log.withList(
            x.term, model.names(it -> members.contains(it.name) != it.equals(y)), members);
    return true;
  }

  private boolean awaitsMarkOfList(QuorumNode x) {
    return model.kind == Kind.PARTITION
        && x.switched
        && model.registry.record().mark().length < x.log.listLength
        && !model.is(Weakening.LISTS_ARE_NOT_MARKED);
  }

  /// The passage from the rules of format level 4.
  boolean switchRule(QuorumNode x) {
    return x.ready()
        && x.log.previous.isEmpty()
        && !x.switched
        && Model.now(() -> {
          x.switched = true;
          catalogSwitchIsDue = model.kind == Kind.CATALOG;
        });
  }
}
