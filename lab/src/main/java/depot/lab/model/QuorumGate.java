package depot.lab.model;

import static depot.lab.model.ModelViolation.require;

import depot.lab.model.ModelNode.Role;
import depot.lab.model.QuorumModel.Kind;
import depot.lab.model.QuorumNode.Disk;
import java.util.Collections;
import java.util.Set;

/// The starts of the [QuorumModel]. A start makes itself known to one other party of every quorum
/// that it may have been in. That party either has what the start has forgotten, or tells the
/// leader not to count the forgotten reply.
final class QuorumGate {
  /// Far more than a schedule has.
  private static final int TERMS_AFTER_LOSS = 1000;

  private final QuorumModel model;

  QuorumGate(QuorumModel model) {
    this.model = model;
  }

  /// Answers from before it no longer count.
  void askCatalog(QuorumNode x) {
    if (hear(x, model.registry.starts())) {
      x.record = model.registry.noteStart(x);
      x.sawUnfounded = !model.map.isFounded();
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
    boolean switched =
        x.switched
            || (record != null && record.term() > 0)
            || x.answers.values().stream().anyMatch(Disk::switched);
    boolean needsRecord =
        x.sealRequested
            || (model.kind == Kind.PARTITION
                && (switched || !model.map.lost().isEmpty() || model.allowsTwoFaultyDisks())
                && !x.hasRun
                && !model.is(Weakening.START_THAT_HEARS_ALL_OMITS_THE_CATALOG));
    if (record == null && needsRecord) {
      return false;
    }
    ModelLog sealed = record == null ? ModelLog.EMPTY : record.sealed();
    if (x.log.precedes(sealed) && x.log.contains(sealed.prefix(sealed.length - 2))) {
      x.replaceLog(sealed);
    }
    boolean unfounded = x.sawUnfounded && model.founding.members.contains(x.name);
    if (unfounded && x.log.length == 0) {
      x.replaceLog(model.founding);
    }
    Disk best = mostAdvanced(x);
    if (best.log().length == 0
        || best.log().precedes(sealed)
        || best.log().precedes(x.leftAt)
        || model.nodes.stream().anyMatch(it -> it.up() && best.log().precedes(it.witnessed))
        || !(x.hasRun || unfounded || (heardItsList(x, best) && heardTheMap(x, best)))) {
      return false;
    }
    if (!x.hasRun && isShortOfMark(x, best)) {
      return best.voters().contains(x.name)
          && silent(x, model.acknowledged().voters(0)).isEmpty()
          && model.recordLoss();
    }
    boolean skipsLost = !x.hasRun && !Collections.disjoint(best.voters(), model.map.lost());
    if (skipsLost && !switched && model.is(Weakening.LOST_MEMBER_COUNTS_AS_A_LOSS)) {
      return model.recordLoss();
    }
    if (record != null && !model.is(Weakening.START_IGNORES_THE_WITNESS_TERM)) {
      x.term = Math.max(x.term, record.term());
    }
    if (skipsLost || (!x.hasRun && unfounded)) {
      x.term = Math.max(x.term, TERMS_AFTER_LOSS * (record == null ? 1 : record.epoch() + 1));
    }
    return run(x, best.log(), switched);
  }

  /// Of two equal logs, the one that is trimmed further knows more to be committed.
  private static Disk mostAdvanced(QuorumNode x) {
    Disk best = x.disk();
    for (Disk answer : x.answers.values()) {
      boolean knowsMore = best.log().equals(answer.log()) && best.trimmed() < answer.trimmed();
      best = knowsMore || best.log().precedes(answer.log()) ? answer : best;
    }
    return best;
  }

  private boolean isShortOfMark(QuorumNode x, Disk best) {
    boolean trustsItsList =
        model.is(Weakening.START_THAT_HEARS_ALL_IGNORES_THE_MARK)
            || (model.is(Weakening.ONE_OF_TWO_COMMITS_WITH_A_NEWCOMER) && best.voters().size() == 2)
            || model.is(Weakening.FOLLOWER_TRUSTS_A_NEWCOMER);
    return x.record != null
        && best.log().precedes(x.record.mark())
        && !model.is(Weakening.START_IGNORES_THE_MARK)
        && !(trustsItsList && silent(x, best.voters()).isEmpty());
  }

  private boolean heardItsList(QuorumNode x, Disk best) {
    return silent(x, best.voters()).isEmpty()
        || (best.voters().contains(x.name)
            ? mayMissOne(x, best)
            : best.log().isMajority(x.answers.keySet()));
  }

  /// See `RestartGate.awaitedAmongRecorded`.
  private boolean heardTheMap(QuorumNode x, Disk best) {
    Set<NodeName> silent = silent(x, model.map.members());
    return (x.record != null && x.record.adopted())
        || !model.map.recordsMoves()
        || best.voters().containsAll(model.map.members())
        || silent.size() <= (mayMissOne(x, best) ? 1 : 0)
        || model.is(Weakening.START_IGNORES_THE_MAP);
  }

  private boolean mayMissOne(QuorumNode x, Disk best) {
    QuorumRecord record = x.record;
    Set<NodeName> missed = best.voters();
    missed.removeIf(it ->
        it == x.name
            || (x.answers.containsKey(it)
                && (x.answers.get(it).switched() || model.is(Weakening.PARTIAL_COPY_ANSWERS))
                && (record == null
                    || record.omitted() != it
                    || model.is(Weakening.START_TRUSTS_THE_OMITTED_PEER))));
    int shortestList =
        best.log().lists(best.trimmed()).stream().mapToInt(Set::size).min().orElseThrow();
    boolean threeDisks =
        model.kind == Kind.CATALOG
            ? shortestList > 3 || model.is(Weakening.CATALOG_OF_THREE_MISSES_ONE)
            : record != null
                && record.adopted()
                && (shortestList > 2 || model.is(Weakening.START_MISSES_ONE_OF_TWO));
    return threeDisks
        && (!model.allowsTwoFaultyDisks() || model.is(Weakening.ONLY_SOUND_DISK_IS_SILENT))
        && missed.size() <= (model.is(Weakening.START_MISSES_TWO) ? 2 : 1)
        && (!x.lostFiles || model.is(Weakening.REPAIR_IN_PROCESS_MISSES_ONE));
  }

  private Set<NodeName> silent(QuorumNode x, Set<NodeName> asked) {
    return model.names(it ->
        asked.contains(it.name)
            && !it.equals(x)
            && !x.answers.containsKey(it.name)
            && !model.map.lost().contains(it.name));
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
    x.leftAt = ModelLog.EMPTY;
    x.hasRun = true;
    x.switched = switched;
    x.sealRequested = false;
    x.become(Role.FOLLOWER);
    return true;
  }
}
