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
/// [attempt][#attempt] asks the peers anew, so a floor that falls is followed down.
///
/// Recovery rule 5: an attempt ends either [Ready], with every doubt settled, or [Held], with the
/// reason that the status shows. Neither the log nor the checkpoint changes while there is a doubt.
final class ReplicaRecovery {
  /// How an attempt ended.
  sealed interface Progress {}

  record Ready(RecoveryTarget floor) implements Progress {}

  record Held(ReplicaStatus.Phase phase, String detail) implements Progress {}

  private final SharedRatisServer engine;
  private final StoredReplica stored;
  private final List<RaftMember> hints;
  private final Optional<RecoveryTarget> remembered;
  private final ReplicaHandle facade;
  private final String self;

  /// @param remembered the most that this process knows the replica to have promised when it last
  ///   stopped. Once that is held again, it stands in for the peers that don't answer
  ReplicaRecovery(
      SharedRatisServer engine,
      StoredReplica stored,
      List<RaftMember> hints,
      Optional<RecoveryTarget> remembered,
      ReplicaHandle facade) {
    this.engine = engine;
    this.stored = stored;
    this.hints = hints;
    this.remembered = remembered;
    this.facade = facade;
    this.self = engine.self.id();
  }

  private boolean lost(String peer) {
    return engine.losses.covers(stored.home().group(), peer);
  }

  /// @param inviter the leader that is waiting to add this replica, if any
  /// @throws IOException if this replica's own disk fails
  Progress attempt(Optional<String> inviter) throws IOException, InterruptedException {
    PeerState own = facade.publish(stored);
    List<RaftMember> known = Stream.concat(hints.stream(), own.referrals().stream()).toList();
    Map<String, PeerState> answers = engine.rollCall.ask(stored.home().group(), known);
    var gate = new RestartGate(self, hints, own, answers, this::lost);
    if (gate.unfounded()) {
      stored.found(hints);
      return new Ready(new RecoveryTarget(LogPosition.GENESIS.term(), LogPosition.GENESIS));
    }
    if (gate.members().current().isEmpty()) {
      List<String> ids = hints.stream().map(RaftMember::id).toList();
      if (ids.stream().allMatch(self::equals)) {
        return noOtherCopy("");
      }
      return waiting(
          stored.blank()
              ? ids + " to found the group, or one that holds it"
              : "a copy from one of " + ids);
    }
    LogPosition floor = gate.floor().entry();
    boolean forgotNothing = remembered.filter(it -> !floor.precedes(it.entry())).isPresent();
    if (!forgotNothing && !gate.awaited().isEmpty()) {
      return waiting(gate.awaited() + ", since this disk may have gone back");
    }
    if (!gate.members().includes(self) && inviter.filter(answers::containsKey).isEmpty()) {
      return new Held(
          ReplicaStatus.Phase.OUTSIDE,
          "the members are " + gate.members().everyone().stream().map(RaftMember::id).toList());
    }
    if (!gate.damagedMajority().isEmpty()) {
      return waitingForOperator(gate.damagedMajority());
    }
    stored.beginRepair(floor);
    long term = Math.max(gate.floor().term(), remembered.map(RecoveryTarget::term).orElse(0L));
    return catchUp(gate, new RecoveryTarget(term, floor));
  }

  /// Tries the peers in turn, the most advanced first.
  private Progress catchUp(RestartGate gate, RecoveryTarget floor)
      throws IOException, InterruptedException {
    var refusals = new ArrayList<String>();
    Optional<IOException> ownFailure = Optional.empty();
    for (Map.Entry<String, PeerState> holder : gate.holders()) {
      LogPosition theirs = holder.getValue().last();
      if (!stored.whole() || stored.log().last().precedes(theirs)) {
        String donor = holder.getKey();
        Held copying = held(ReplicaStatus.Phase.COPYING, "copying from " + donor);
        try {
          new CatchUp(engine.dialer, engine.transfers, stored, donor, () -> facade.show(copying))
              .reach(theirs);
        } catch (CatchUp.DonorException e) {
          refusals.add(e.getMessage());
        } catch (IOException e) {
          ownFailure = Optional.of(e);
        } finally {
          facade.publish(stored);
        }
      }
    }
    if (stored.whole() && !stored.log().last().precedes(floor.entry())) {
      return new Ready(floor);
    }
    if (ownFailure.isPresent()) {
      throw ownFailure.get();
    }
    if (gate.members().consistsOf(self)) {
      return noOtherCopy("");
    }
    return waiting("a peer with a good copy up to entry " + floor.entry().index() + " " + refusals);
  }

  private Held waitingForOperator(List<String> damaged) {
    return damaged.size() == 1
        ? noOtherCopy(", or declare %s lost to give up the rest".formatted(self))
        : waiting(
            ("an operator: %s have all lost entries that no other member may hold. Restore one of"
                    + " those disks, or stop one of those nodes and declare it lost")
                .formatted(damaged));
  }

  private Held noOtherCopy(String alternative) {
    return held(
        ReplicaStatus.Phase.FAILED, "there is no other copy: restore this disk" + alternative);
  }

  private Held waiting(String forWhat) {
    return held(ReplicaStatus.Phase.WAITING, "waiting for " + forWhat);
  }

  private Held held(ReplicaStatus.Phase phase, String detail) {
    return new Held(phase, detail + stored.damage().map(it -> "; to repair: " + it).orElse(""));
  }
}
