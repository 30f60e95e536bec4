package depot.lab.model;

import static depot.lab.model.ModelViolation.require;

import depot.lab.model.ModelNode.Role;
import depot.lab.model.QuorumModel.Kind;
import depot.lab.model.QuorumNode.Disk;
import java.util.Map;
import java.util.Set;

/// The starts of the [QuorumModel]. A start makes itself known to one other party of every quorum
/// that it may have been in. That party either has what the start has forgotten, or tells the
/// leader not to count the forgotten reply.
final class QuorumGate {
  private final QuorumModel model;

  QuorumGate(QuorumModel model) {
    this.model = model;
  }

  /// Answers from before it no longer count.
  void askCatalog(QuorumNode x) {
    if (hear(x, model.registry.starts())) {
      QuorumRecord record = model.registry.noteStart(x);
      x.record = record;
      x.sealTerm = record.floor().term;
      x.answers.clear();
      if (record.adopted() && !record.members().contains(x.name)) {
        x.repaired();
      }
    }
  }

  /// The peer syncs the start before it answers. One that holds nothing says nothing, and neither
  /// does one that is still refilling an empty disk.
  boolean askPeer(QuorumNode x, QuorumNode y) {
    if (x.equals(y)
        || !y.up()
        || y.log.length == 0
        || (y.incomplete && !model.is(Weakening.PARTIAL_COPY_ANSWERS))) {
      return false;
    }
    QuorumRecord record = x.record;
    if (record != null
        && y.sealTerm > record.floor().term
        && !model.is(Weakening.START_KEEPS_AN_OLD_RECORD)) {
      // The peer may have left since, and copied only a part.
      x.record = null;
    }
    if (hear(x, y.starts)) {
      y.starts = y.starts.merged(x.starts.only(x.name));
      x.answers.put(y.name, y.disk());
    }
    return true;
  }

  private boolean hear(QuorumNode x, StartVector starts) {
    if (model.is(Weakening.START_NUMBER_COMES_FROM_ITS_DISK)) {
      x.starts = x.starts.merged(starts);
      return true;
    }
    return x.learn(model.is(Weakening.START_INHERITS_NO_STARTS) ? starts.only(x.name) : starts);
  }

  /// What is committed may be copied at any time. That does not end the wait.
  boolean copyCommitted(QuorumNode x, QuorumNode y) {
    if (!y.running() || model.isWitness(y.name) || x.log.contains(y.committed())) {
      return false;
    }
    x.replaceLog(y.committed());
    x.commit = y.commit;
    return true;
  }

  /// A replica that its start's record leaves out.
  boolean delete(QuorumNode x) {
    QuorumRecord record = x.record;
    if (record == null || !record.adopted() || record.members().contains(x.name)) {
      return false;
    }
    x.load(new Disk(0, null, ModelLog.EMPTY, 0, x.starts));
    x.startAnew();
    return true;
  }

  /// @param withWitness false for the log that can be copied
  private ModelLog mostAdvanced(QuorumNode x, boolean withWitness) {
    ModelLog best = x.log;
    for (Map.Entry<NodeName, Disk> answer : x.answers.entrySet()) {
      if (best.precedes(answer.getValue().log())
          && (withWitness || !model.isWitness(answer.getKey()))) {
        best = answer.getValue().log();
      }
    }
    return best;
  }

  boolean endWait(QuorumNode x) {
    QuorumRecord record = x.record;
    if (model.kind == Kind.PARTITION && record == null) {
      return false;
    }
    ModelLog best = mostAdvanced(x, false);
    if (record != null && record.adopted()) {
      if (!model.is(Weakening.START_IGNORES_THE_FLOOR) && best.precedes(record.floor())) {
        if (!best.contains(record.base())) {
          return false;
        }
        best = record.floor();
      }
      if (!record.members().contains(x.name)
          || !(heardOneInSync(x, record) || heardFencedAndHighWater(x, record, best))) {
        return false;
      }
      if (!model.is(Weakening.START_IGNORES_THE_PERMITS_TERM)) {
        x.term = Math.max(x.term, record.permits().term());
      }
      return run(x, best);
    }
    // Beside a silent replica, a witness that is ahead of every log shows that entries are missing.
    return best.length > 0
        && (!best.precedes(mostAdvanced(x, true)) || silent(x, best).isEmpty())
        && heardVoters(x, best)
        && run(x, best);
  }

  private boolean heardOneInSync(QuorumNode x, QuorumRecord record) {
    return x.hasRun
        || (model.is(Weakening.START_TRUSTS_ITS_DISK) && x.log.length > 0)
        || x.answers.keySet().stream()
            .anyMatch(
                model.is(Weakening.START_TRUSTS_THE_FENCED_PEER)
                    ? record.members()::contains
                    : record::isInSync);
  }

  /// The fenced member has what was committed with it, and the catalog knows how far the rest goes.
  private boolean heardFencedAndHighWater(QuorumNode x, QuorumRecord record, ModelLog best) {
    QuorumRecord.Permits permits = record.permits();
    return x.answers.keySet().stream().anyMatch(record.members()::contains)
        && (!permits.untracked() || model.is(Weakening.START_IGNORES_AN_UNTRACKED_PERMIT))
        && (!best.precedes(permits.highWater())
            || model.is(Weakening.START_IGNORES_THE_HIGH_WATER));
  }

  /// For a group that has no record. It may miss one voter if every quorum has three disks.
  private boolean heardVoters(QuorumNode x, ModelLog best) {
    boolean outside = !best.voters(0).contains(x.name);
    boolean threeDisks =
        best.threeDisks
            && model.kind != Kind.PARTITION
            && (best.lists(0).stream().allMatch(list -> list.size() > 3)
                || model.is(Weakening.CATALOG_OF_THREE_MISSES_ONE));
    int mayMiss = !threeDisks ? 0 : model.is(Weakening.CATALOG_START_MISSES_TWO) ? 2 : 1;
    return x.hasRun
        || silent(x, best).size() <= mayMiss
        || (outside && best.isMajority(x.answers.keySet()));
  }

  private static Set<NodeName> silent(QuorumNode x, ModelLog log) {
    Set<NodeName> silent = log.voters(0);
    silent.remove(x.name);
    silent.removeAll(x.answers.keySet());
    return silent;
  }

  private static boolean run(QuorumNode x, ModelLog log) {
    x.replaceLog(log);
    for (Disk answer : x.answers.values()) {
      x.term = Math.max(x.term, answer.term());
      x.commit = Math.max(x.commit, Math.min(answer.commit(), log.length));
    }
    x.term = Math.max(x.term, log.term);
    x.vote = x.name;
    require(
        x.owed == null || log.contains(x.owed) || !log.members.contains(x.name),
        "a replica with a faulty disk ran before it had caught up");
    x.repaired();
    x.hasRun = true;
    x.become(Role.FOLLOWER);
    return true;
  }
}
