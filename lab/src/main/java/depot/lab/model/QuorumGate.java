package depot.lab.model;

import static depot.lab.model.ModelViolation.require;

import depot.lab.model.ModelNode.Role;
import depot.lab.model.QuorumModel.Kind;
import depot.lab.model.QuorumNode.Disk;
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
      x.record = model.registry.noteStart(x);
      x.answers.clear();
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

  /// A newcomer copies a survivor's log. That does not end its wait.
  boolean copy(QuorumNode x, QuorumNode y) {
    if (!y.running()
        || !x.log.precedes(y.log)
        || !y.log.contains(x.committed())
        || y.log.voters(0).contains(x.name)) {
      return false;
    }
    x.replaceLog(y.log);
    return true;
  }

  /// The same for a member, which may have copied only a part so far.
  boolean copyPart(QuorumNode x, QuorumNode y) {
    return x.incomplete
        && y.running()
        && y.committed().contains(x.log)
        && Model.now(() -> x.replaceLog(y.committed().prefix(x.log.length + 1)));
  }

  boolean endWait(QuorumNode x) {
    QuorumRecord record = x.record;
    ModelLog best = x.log;
    boolean switched = x.switched || (record != null && record.term() > 0);
    for (Disk answer : x.answers.values()) {
      best = best.precedes(answer.log()) ? answer.log() : best;
      switched |= answer.switched();
    }
    if (record == null) {
      boolean needsRecord =
          x.sealRequested
              || (model.kind == Kind.PARTITION
                  && switched
                  && !x.hasRun
                  && !model.is(Weakening.START_THAT_HEARS_ALL_OMITS_THE_CATALOG));
      return !needsRecord && heardEnough(x, best) && run(x, best, switched);
    }
    ModelLog sealed = record.sealed();
    if (x.log.precedes(sealed) && x.log.contains(sealed.prefix(sealed.length - 2))) {
      x.replaceLog(sealed);
      best = best.precedes(sealed) ? sealed : best;
    }
    if (best.precedes(sealed) || !heardEnough(x, best)) {
      return false;
    }
    if (!model.is(Weakening.START_IGNORES_THE_WITNESS_TERM)) {
      x.term = Math.max(x.term, record.term());
    }
    return run(x, best, switched);
  }

  private boolean heardEnough(QuorumNode x, ModelLog best) {
    boolean reachesMark =
        x.record == null
            || !best.precedes(x.record.mark())
            || model.is(Weakening.START_IGNORES_THE_MARK)
            || (silent(x, best).isEmpty()
                && (model.is(Weakening.START_THAT_HEARS_ALL_IGNORES_THE_MARK)
                    || model.is(Weakening.FOLLOWER_TRUSTS_A_NEWCOMER)));
    return best.length > 0
        && (x.hasRun || reachesMark)
        && (x.hasRun
            || silent(x, best).isEmpty()
            || (best.voters(0).contains(x.name)
                ? mayMissOne(x, best)
                : best.isMajority(x.answers.keySet())));
  }

  private boolean mayMissOne(QuorumNode x, ModelLog best) {
    QuorumRecord record = x.record;
    Set<NodeName> missed = best.voters(0);
    missed.removeIf(it ->
        it == x.name
            || (x.answers.containsKey(it)
                && (x.answers.get(it).switched() || model.is(Weakening.PARTIAL_COPY_ANSWERS))
                && (record == null
                    || record.omitted() != it
                    || model.is(Weakening.START_TRUSTS_THE_OMITTED_PEER))));
    boolean threeDisks =
        model.kind == Kind.CATALOG
            ? best.lists(0).stream().allMatch(list -> list.size() > 3)
                || model.is(Weakening.CATALOG_OF_THREE_MISSES_ONE)
            : record != null && record.adopted();
    return threeDisks
        && missed.size() <= (model.is(Weakening.START_MISSES_TWO) ? 2 : 1)
        && (!x.lostFiles || model.is(Weakening.REPAIR_IN_PROCESS_MISSES_ONE));
  }

  private static Set<NodeName> silent(QuorumNode x, ModelLog log) {
    Set<NodeName> silent = log.voters(0);
    silent.remove(x.name);
    silent.removeAll(x.answers.keySet());
    return silent;
  }

  private static boolean run(QuorumNode x, ModelLog log, boolean switched) {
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
    x.switched = switched;
    x.sealRequested = false;
    x.become(Role.FOLLOWER);
    return true;
  }
}
