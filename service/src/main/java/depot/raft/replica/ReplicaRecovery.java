package depot.raft.replica;

import depot.raft.RaftMember;
import depot.raft.ReplicaStatus;
import depot.raft.ratis.SharedRatisServer;
import depot.raft.recovery.CatchUp;
import depot.raft.recovery.RecoveryTarget;
import depot.raft.recovery.RestartGate;
import depot.raft.storage.LogPosition;
import depot.raft.storage.PeerState;
import depot.raft.storage.StoredReplica;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/// Takes a stopped replica from whatever is on its disk to the point where Ratis may run it. Each
/// [attempt][#attempt] asks the peers anew, so the target can also fall.
///
/// Recovery rule 5: an attempt ends either [Ready], when it is known to hold all that it may have
/// acknowledged, or [Blocked], with the reason that the status shows. Neither the log nor the
/// checkpoint changes until the peers' answers have shown that this is safe.
final class ReplicaRecovery {
  /// How an attempt ended.
  sealed interface Outcome {}

  record Ready(RecoveryTarget target) implements Outcome {}

  record Blocked(ReplicaStatus.Phase phase, String detail) implements Outcome {}

  private final SharedRatisServer ratisServer;
  private final StoredReplica stored;
  private final List<RaftMember> knownMembers;
  private final Optional<RecoveryTarget> remembered;
  private final ReplicaHandle handle;
  private final String self;

  /// @param remembered the highest term and entry that this process knows the replica to have voted
  ///   in or acknowledged. If the target covers them, silent peers need not be waited for
  ReplicaRecovery(
      SharedRatisServer ratisServer,
      StoredReplica stored,
      List<RaftMember> knownMembers,
      Optional<RecoveryTarget> remembered,
      ReplicaHandle handle) {
    this.ratisServer = ratisServer;
    this.stored = stored;
    this.knownMembers = knownMembers;
    this.remembered = remembered;
    this.handle = handle;
    this.self = ratisServer.self.id();
  }

  private Map<String, List<RaftMember>> losses() {
    return ratisServer.losses.covering(stored.replicaDir().group());
  }

  /// Recovery rule 3. The list of members may be an old disk's, of which only a lost peer knew that
  /// it had changed. These are the group's other members now, if they have not answered.
  private List<String> silentWitnesses(RestartGate gate, Map<String, List<RaftMember>> losses) {
    List<String> listed =
        (gate.isNewGroup() ? knownMembers : gate.members().everyone())
            .stream().map(RaftMember::id).toList();
    return listed.stream()
        .flatMap(id -> losses.getOrDefault(id, List.of()).stream())
        .map(RaftMember::id)
        .filter(id -> !id.equals(self) && !listed.contains(id) && !losses.containsKey(id))
        .filter(id -> !gate.answers().containsKey(id))
        .distinct()
        .toList();
  }

  /// @param inviter the leader that is waiting to add this replica, if any
  /// @throws IOException if this replica's own disk fails
  Outcome attempt(Optional<String> inviter) throws IOException, InterruptedException {
    PeerState own = handle.publish(stored);
    List<RaftMember> known =
        Stream.concat(Stream.of(knownMembers, own.referrals()), losses().values().stream())
            .flatMap(List::stream)
            .toList();
    Map<String, PeerState> answers =
        ratisServer.peerStateCollector.ask(stored.replicaDir().group(), known);
    Map<String, List<RaftMember>> losses = losses();
    var gate = new RestartGate(self, knownMembers, own, answers, losses::containsKey);
    LogPosition target = gate.target().entry();
    boolean forgotNothing = remembered.filter(it -> !target.precedes(it.entry())).isPresent();
    List<String> witnesses = silentWitnesses(gate, losses);
    if (!forgotNothing && !witnesses.isEmpty()) {
      return waiting(witnesses + ", since the group has moved to them");
    }
    if (gate.isNewGroup()) {
      stored.foundGroup(knownMembers);
      return new Ready(new RecoveryTarget(LogPosition.GENESIS.term(), LogPosition.GENESIS));
    }
    if (gate.members().current().isEmpty()) {
      List<String> ids = knownMembers.stream().map(RaftMember::id).toList();
      if (ids.stream().allMatch(self::equals)) {
        return noOtherCopy("");
      }
      return waiting(
          stored.blank()
              ? ids + " to found the group, or one that holds it"
              : "a copy from one of " + ids);
    }
    if (!forgotNothing && !gate.awaited().isEmpty()) {
      return waiting(gate.awaited() + ", since this disk may have been rolled back");
    }
    if (!gate.members().includes(self) && inviter.filter(answers::containsKey).isEmpty()) {
      return new Blocked(
          ReplicaStatus.Phase.OUTSIDE,
          "the members are " + gate.members().everyone().stream().map(RaftMember::id).toList());
    }
    if (!gate.damagedMajority().isEmpty()) {
      return waitingForOperator(gate.damagedMajority());
    }
    stored.beginRepair(target);
    long term = Math.max(gate.target().term(), remembered.map(RecoveryTarget::term).orElse(0L));
    return catchUp(gate, new RecoveryTarget(term, target));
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
                  source,
                  () -> handle.show(copying))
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
      return new Ready(target);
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
