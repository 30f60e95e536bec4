package depot.raft.replica;

import depot.raft.FenceRecord;
import depot.raft.RaftMember;
import depot.raft.RecordedMembers;
import depot.raft.ReplicaStatus;
import depot.raft.StateMachine;
import depot.raft.ratis.SharedRatisServer;
import depot.raft.recovery.CatchUp;
import depot.raft.recovery.DeclaredLosses;
import depot.raft.recovery.FencePromise;
import depot.raft.recovery.RebuildEntries;
import depot.raft.recovery.RecoveryTarget;
import depot.raft.recovery.RestartGate;
import depot.raft.recovery.StartRecord;
import depot.raft.storage.LogPosition;
import depot.raft.storage.PeerState;
import depot.raft.storage.StoredReplica;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;

/// Takes a stopped replica from whatever is on its disk to the point where Ratis may run it. Each
/// [attempt][#attempt] asks the peers anew, so the target can also fall.
///
/// Recovery rule 5: an attempt ends either [Ready], when it is known to hold all that it may have
/// acknowledged, or [Blocked], with the reason that the status shows. Neither the log nor the
/// checkpoint changes until the peers' answers have shown that this is safe.
final class ReplicaRecovery {
  /// How an attempt ended.
  sealed interface Outcome {}

  /// @param peerRuns whether another member has been running meanwhile
  /// @param switched whether the group has switched to quorums of three disks
  record Ready(RecoveryTarget target, boolean peerRuns, boolean switched) implements Outcome {}

  record Blocked(ReplicaStatus.Phase phase, String detail) implements Outcome {}

  /// A majority has committed another entry than this replica has, or, if it holds no command,
  /// every peer that is left.
  record Outvoted(String detail) implements Outcome {}

  /// One round of answers, and the nodes outside the map's list that have yet to give theirs.
  private record Round(RestartGate gate, List<RaftMember> awaitedUnlisted) {}

  private final SharedRatisServer ratisServer;
  private final StoredReplica stored;
  private final StateMachine machine;
  private final List<RaftMember> knownMembers;
  private final Optional<RecoveryTarget> remembered;
  private final ReplicaHandle handle;
  private final FencePromise promise;
  private final StartRecord startRecord;
  private final String self;

  /// @param remembered the highest term and entry that this process knows the replica to have voted
  ///   in or acknowledged. If the target covers them, silent peers need not be waited for
  ReplicaRecovery(
      SharedRatisServer ratisServer,
      StoredReplica stored,
      StateMachine machine,
      List<RaftMember> knownMembers,
      Optional<RecoveryTarget> remembered,
      ReplicaHandle handle,
      FencePromise promise,
      StartRecord startRecord) {
    this.ratisServer = ratisServer;
    this.stored = stored;
    this.machine = machine;
    this.knownMembers = knownMembers;
    this.remembered = remembered;
    this.handle = handle;
    this.promise = promise;
    this.startRecord = startRecord;
    this.self = ratisServer.self.id();
  }

  private DeclaredLosses.Covering losses() {
    return ratisServer.losses.covering(stored.replicaDir().group());
  }

  private List<RaftMember> successors() {
    return stored.hasLeft()
        ? stored.replicaDir().retiredState().map(PeerState::referrals).orElse(List.of())
        : List.of();
  }

  /// @param inviters gives the leader that is waiting to add this replica, if any
  /// @throws IOException if this replica's own disk fails
  Outcome attempt(Supplier<Optional<String>> inviters) throws IOException, InterruptedException {
    Optional<String> inviter = inviters.get();
    Optional<FenceRecord> record = startRecord.refresh();
    record.ifPresent(promise::noteRebuild);
    if (promise.rebuild().isPresent()) {
      RebuildEntries.append(promise.rebuild().get(), stored);
    }
    Round round = askPeers(record, it -> suffices(it, inviter) || !inviters.get().equals(inviter));
    RestartGate gate = round.gate();
    Map<String, PeerState> answers = gate.answers();
    if (!answers.isEmpty()) {
      startRecord.noteAnswer();
    }
    LogPosition target = gate.target().entry();
    boolean forgotNothing = remembered.filter(it -> !target.precedes(it.entry())).isPresent();
    if (!forgotNothing && !gate.awaitedInPlaceOfLost().isEmpty()) {
      return waiting(gate.awaitedInPlaceOfLost() + ", since the group has moved to them");
    }
    if (gate.isNewGroup()) {
      if (gate.skipsLostMember() && startRecord.require()) {
        return attempt(inviters);
      }
      if (gate.skipsLostMember() && startRecord.isMissing()) {
        return waiting("the catalog, to learn which terms a lost member may have used");
      }
      if (!round.awaitedUnlisted().isEmpty()) {
        return waitingForUnlisted(round);
      }
      stored.foundGroup(knownMembers);
      long term = startRecord.firstTerm(LogPosition.GENESIS.term(), gate.skipsLostMember());
      return new Ready(new RecoveryTarget(term, LogPosition.GENESIS), false, false);
    }
    if (gate.members().current().isEmpty()) {
      List<String> ids = ids(knownMembers);
      if (ids.stream().allMatch(self::equals)) {
        return noOtherCopy("");
      }
      return waiting(
          stored.blank()
              ? ids + " to found the group, or one that holds it"
              : "a copy from one of " + ids);
    }
    if (!forgotNothing
        && (promise.exists() || gate.mayHaveFence() || gate.hasSwitched())
        && startRecord.require()) {
      return attempt(inviters);
    }
    if (startRecord.isMissing()) {
      return waiting(
          gate.hasSwitched()
              ? "the catalog, to learn whether the group has gone on without this node"
              : "the catalog, to learn whether a member is fenced");
    }
    Optional<Outcome> differing =
        compareLogs(gate, gate.members().includes(self) || inviter.isPresent());
    if (differing.isPresent()) {
      return differing.get();
    }
    if (isInvitedToRebuild(gate, inviter)) {
      return copyWithoutRunning(gate, "it has a copy, in case the group must be rebuilt");
    }
    if (promise.isBeforeRebuild(target)) {
      List<RaftMember> members = promise.rebuild().orElseThrow().members();
      return waiting(ids(members) + ", on which the group was rebuilt");
    }
    if (!forgotNothing && !gate.awaited().isEmpty()) {
      return waiting(gate.awaited() + ", since this disk may have been rolled back");
    }
    if (!forgotNothing && !round.awaitedUnlisted().isEmpty()) {
      return waitingForUnlisted(round);
    }
    boolean retired = stored.replicaDir().retiredState().isPresent();
    boolean outside =
        !gate.members().includes(self) && inviter.filter(answers::containsKey).isEmpty();
    String listed = "the members are " + ids(gate.members().everyone());
    if (outside && !ids(gate.voters()).contains(self)) {
      return new Blocked(ReplicaStatus.Phase.OUTSIDE, listed);
    }
    if (retired && !gate.awaitedAfterLeaving().isEmpty()) {
      return waiting(gate.awaitedAfterLeaving() + ", since this node had left the group");
    }
    if (!forgotNothing && stored.checkpoint().isEmpty() && !gate.awaitedIfEmpty().isEmpty()) {
      return waiting(gate.awaitedIfEmpty() + ", since the group may have moved to them");
    }
    if (!forgotNothing && !gate.awaitedIfOutside().isEmpty()) {
      return waiting(gate.awaitedIfOutside() + ", since the group may have added this node");
    }
    if (gate.isOlderThan(stored.leftAt())) {
      return waitingForSuccessors(gate);
    }
    if (outside) {
      // Until its removal is committed, its peers wait to hear what it holds.
      return stored.blank() || retired
          ? copyWithoutRunning(gate, listed)
          : new Blocked(ReplicaStatus.Phase.OUTSIDE, listed);
    }
    if (!gate.damagedMajority().isEmpty()) {
      return waitingForOperator(gate.damagedMajority());
    }
    Optional<Blocked> behind =
        forgotNothing ? Optional.empty() : checkList(gate).or(() -> accountForMarkedEntries(gate));
    if (behind.isPresent()) {
      return behind.get();
    }
    beginRepair(gate);
    long term = Math.max(gate.target().term(), remembered.map(RecoveryTarget::term).orElse(0L));
    boolean skips = !forgotNothing && gate.skipsLostMember();
    return catchUp(gate, new RecoveryTarget(startRecord.firstTerm(term, skips), target));
  }

  private Optional<Blocked> checkList(RestartGate gate) {
    if (!gate.mayBeFormerList()) {
      return Optional.empty();
    }
    // A witness makes the survey needless.
    if (beginsToNeedWitness()) {
      return Optional.of(waitingForWitness());
    }
    RecordedMembers recorded = ratisServer.recordedMembers.apply(stored.replicaDir().group());
    startRecord.noteHosts(recorded.members());
    // Every disk may be from before the switch, and only the map that was just found be newer.
    if (beginsToNeedWitness()) {
      return Optional.of(waitingForWitness());
    }
    return waitingForAny(recorded.unheard(), "which may know that the group has moved")
        .or(() ->
            waitingForAny(
                gate.awaitedAmongRecorded(recorded.members()),
                "since the catalog has recorded other members than these logs have"));
  }

  private boolean beginsToNeedWitness() {
    return ratisServer.switchIsDue.test(stored.replicaDir().group()) && startRecord.require();
  }

  private Blocked waitingForWitness() {
    return waiting("the catalog, which may have become the group's witness");
  }

  private Optional<Blocked> waitingForAny(List<String> silent, String reason) {
    return silent.isEmpty()
        ? Optional.empty()
        : Optional.of(
            waiting(
                "%s, %s. Start each, or declare it lost with 'depot admin lost'"
                    .formatted(silent, reason)));
  }

  /// The entries that no log has may have added other members, so every node that has the group
  /// must answer. If they are then given up, the registry hears of it first.
  private Optional<Blocked> accountForMarkedEntries(RestartGate gate) {
    if (!gate.isShortOfMark()) {
      return Optional.empty();
    }
    Optional<List<RaftMember>> hosts = startRecord.confirmHosts();
    if (hosts.isEmpty()) {
      return Optional.of(waiting("the catalog, to learn which nodes have the group"));
    }
    List<String> silent =
        ids(hosts.get()).stream()
            .filter(id -> !id.equals(self) && !gate.answers().containsKey(id))
            .filter(gate.lost().negate())
            .toList();
    if (!silent.isEmpty()) {
      return waitingForAny(silent, "since the catalog has witnessed entries that no other log has");
    }
    // An outsider need not have heard every voter.
    if (!ids(gate.voters()).contains(self) || gate.awaitsRepairOfPeer()) {
      return Optional.of(
          waiting("a peer with a good copy of the entries that the catalog has witnessed"));
    }
    return startRecord.recordLoss()
        ? Optional.empty()
        : Optional.of(waiting("the catalog, to record that entries were lost"));
  }

  /// Present if this replica must not go on: it is outvoted, or would copy from one that differs.
  /// One that holds no command gives way without a majority, if no peer is left to take its side.
  ///
  /// @param belongs if not, it can still be outvoted: the group may have forgotten that it added it
  private Optional<Outcome> compareLogs(RestartGate gate, boolean belongs) throws IOException {
    if (!belongs && stored.isUnused()) {
      return Optional.empty();
    }
    LogComparison.Result result =
        new LogComparison(
                ratisServer.peerClient,
                stored.replicaDir().group(),
                stored.committedDigests(),
                stored.heldVersion(machine),
                gate.members(),
                id -> !id.equals(self) && gate.answers().containsKey(id))
            .run();
    List<String> ahead =
        gate.holders().stream()
            .filter(holder -> stored.log().last().precedes(holder.getValue().last()))
            .map(Map.Entry::getKey)
            .toList();
    Optional<LogComparison.Difference> withSource =
        result.differences().stream()
            .filter(it -> belongs && it.peers().stream().anyMatch(ahead::contains))
            .findFirst();
    if (result.outvoted().isPresent()) {
      return Optional.of(new Outvoted(result.outvoted().get().describe()));
    }
    List<String> holders = gate.holders().stream().map(Map.Entry::getKey).toList();
    boolean alone =
        gate.awaited().isEmpty()
            && withSource.filter(it -> it.peers().containsAll(holders)).isPresent();
    if (alone && stored.isUnused()) {
      return withSource.map(it -> new Outvoted(it.describe()));
    }
    return withSource.map(it -> waiting("a majority to show which log is right: " + it.describe()));
  }

  /// One round of questions. It ends early if more answers could not change what happens next, or
  /// an invitation has come.
  private Round askPeers(Optional<FenceRecord> record, Predicate<Round> enough)
      throws InterruptedException {
    PeerState own = handle.publish(stored);
    var known = new ArrayList<>(knownMembers);
    known.addAll(own.referrals());
    known.addAll(successors());
    known.addAll(startRecord.hosts());
    losses().standIns().values().forEach(known::addAll);
    if (promise.isBeforeRebuild(own.last())) {
      known.addAll(promise.rebuild().orElseThrow().members());
    }
    boolean firstRun =
        !ratisServer
            .peerClient
            .starts()
            .own()
            .equals(ratisServer.ranAs.get(stored.replicaDir().group()));
    Function<Map<String, PeerState>, Round> roundOf =
        answers -> {
          DeclaredLosses.Covering losses = losses();
          Map<String, List<RaftMember>> standIns = losses.standIns();
          Predicate<String> lost =
              id -> standIns.containsKey(id) || (startRecord.isUnfounded() && !id.equals(self));
          var gate =
              new RestartGate(self, knownMembers, own, answers, lost, record, standIns, firstRun);
          // A group moves only once it is founded.
          return new Round(
              gate, startRecord.isUnfounded() ? List.of() : gate.awaitedAmong(losses.unlisted()));
        };
    return roundOf.apply(
        ratisServer.peerStateCollector.ask(
            stored.replicaDir().group(),
            known,
            answers -> roundOf.apply(answers).awaitedUnlisted(),
            answers -> enough.test(roundOf.apply(answers))));
  }

  private boolean suffices(Round round, Optional<String> inviter) {
    RestartGate gate = round.gate();
    if (!gate.awaitedInPlaceOfLost().isEmpty()) {
      return false;
    }
    boolean belongs =
        gate.members().includes(self) || inviter.filter(gate.answers()::containsKey).isPresent();
    boolean passes =
        belongs
            && gate.awaited().isEmpty()
            && round.awaitedUnlisted().isEmpty()
            && gate.awaitedIfOutside().isEmpty()
            && !gate.isOlderThan(stored.leftAt())
            && !gate.isShortOfMark()
            && !promise.isBeforeRebuild(gate.target().entry())
            && (stored.replicaDir().retiredState().isEmpty()
                || gate.awaitedAfterLeaving().isEmpty())
            && (stored.checkpoint().isPresent() || gate.awaitedIfEmpty().isEmpty());
    boolean needsRecordFirst =
        gate.record().isEmpty()
            && (gate.answers().values().stream().anyMatch(PeerState::promised)
                || (gate.hasSwitched() && startRecord.hasRegistry() && remembered.isEmpty()));
    return (passes && stored.damage().isEmpty())
        || needsRecordFirst
        || isInvitedToRebuild(gate, inviter);
  }

  /// Whether a running survivor has invited this outsider, and no majority answers.
  private boolean isInvitedToRebuild(RestartGate gate, Optional<String> inviter) {
    return !ids(gate.voters()).contains(self)
        && inviter
            .filter(id ->
                gate.record()
                    .filter(record ->
                        record.adopted()
                            ? !gate.groupRuns()
                            : record.isHolder(id) && !gate.awaited().isEmpty())
                    .isPresent())
            .map(gate.answers()::get)
            .filter(PeerState::running)
            .isPresent();
  }

  private Outcome copyWithoutRunning(RestartGate gate, String detail)
      throws IOException, InterruptedException {
    beginRepair(gate);
    return catchUp(gate, gate.target()) instanceof Blocked blocked
        ? blocked
        : new Blocked(ReplicaStatus.Phase.OUTSIDE, detail);
  }

  /// A newcomer may be a former member whose tombstone is gone.
  private void beginRepair(RestartGate gate) throws IOException {
    if (stored.checkpoint().isEmpty()
        && (stored.hasLeft() || !ids(gate.voters()).contains(self))
        && stored.replicaDir().retiredState().isEmpty()) {
      stored.replicaDir().writeTombstone(gate.members().everyone());
    }
    stored.beginRepair(gate.target().entry());
  }

  private static List<String> ids(List<RaftMember> members) {
    return members.stream().map(RaftMember::id).toList();
  }

  /// Tries the peers in turn, and copies from each that is still ahead.
  private Outcome catchUp(RestartGate gate, RecoveryTarget target)
      throws IOException, InterruptedException {
    var refusals = new ArrayList<String>();
    Optional<IOException> ownFailure = Optional.empty();
    for (Map.Entry<String, PeerState> holder : gate.sources(ratisServer.nearPeers)) {
      LogPosition theirs = holder.getValue().last();
      if (!stored.hasValidCheckpoint() || stored.log().last().precedes(theirs)) {
        String source = holder.getKey();
        Blocked copying = blocked(ReplicaStatus.Phase.COPYING, "copying from " + source);
        try {
          new CatchUp(
                  ratisServer.peerClient,
                  ratisServer.transfers,
                  stored,
                  machine,
                  source,
                  () -> handle.show(copying),
                  yieldPoint(gate),
                  isUrgent(gate))
              .reach(theirs);
        } catch (CatchUp.SourceException e) {
          refusals.add(e.getMessage());
        } catch (IOException e) {
          ownFailure = Optional.of(e);
        } finally {
          handle.publish(stored);
        }
      }
    }
    if (stored.hasValidCheckpoint() && !stored.log().last().precedes(target.entry())) {
      // The starts that came with the answers may be older than such a list.
      if (target.entry().precedes(stored.log().last())
          && !ids(stored.peerState().members().everyone()).equals(ids(gate.members().everyone()))) {
        return waiting("new answers, since the members have changed during its copy");
      }
      stored.replicaDir().deleteTombstone();
      return new Ready(
          target,
          gate.answers().values().stream().anyMatch(PeerState::running),
          gate.hasSwitched());
    }
    if (ownFailure.isPresent()) {
      throw ownFailure.get();
    }
    if (gate.members().consistsOf(self)) {
      return noOtherCopy("");
    }
    return waiting(
        "a peer with a good copy up to entry " + target.entry().index() + " " + refusals);
  }

  /// Only a newcomer gives way to other work, and only while two replicas run.
  private Runnable yieldPoint(RestartGate gate) {
    return isUrgent(gate) || gate.members().includes(self)
        ? () -> {}
        : ratisServer.yieldPoints.get();
  }

  private static boolean isUrgent(RestartGate gate) {
    return gate.holders().stream().filter(it -> it.getValue().running()).count() < 2;
  }

  private Blocked waitingForSuccessors(RestartGate gate) {
    List<String> silent =
        ids(successors()).stream().filter(id -> !gate.answers().containsKey(id)).toList();
    return waiting(
        ("%s with entry %d, which the group had when this node left it. If every copy of that entry"
                + " is gone, delete %s")
            .formatted(
                silent.isEmpty() ? "a member" : silent + " or another member",
                stored.leftAt().index(),
                stored.replicaDir().discardedAt(stored.leftAt())));
  }

  private Blocked waitingForUnlisted(Round round) {
    return waiting(
        ids(round.awaitedUnlisted())
            + ", which may have joined the group beside the lost node. Start each, or declare it"
            + " lost too");
  }

  private Blocked waitingForOperator(List<String> damaged) {
    return damaged.size() == 1
        ? noOtherCopy(", or declare %s lost to give up the rest".formatted(self))
        : waiting(
            ("an operator: %s have all lost entries that no other member may hold. Restore one of"
                    + " those disks, or stop one of those nodes and declare it lost")
                .formatted(damaged));
  }

  private Blocked noOtherCopy(String alternative) {
    return blocked(
        ReplicaStatus.Phase.FAILED, "there is no other copy: restore this disk" + alternative);
  }

  private Blocked waiting(String forWhat) {
    return blocked(ReplicaStatus.Phase.WAITING, "waiting for " + forWhat);
  }

  private Blocked blocked(ReplicaStatus.Phase phase, String detail) {
    return new Blocked(phase, detail + stored.damage().map(it -> "; to repair: " + it).orElse(""));
  }
}
