package depot.cluster.replication;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/// Takes a stopped replica from whatever is on its disk to the point where Ratis may run it. Each
/// [attempt][#attempt] asks the peers anew, so a floor that falls is followed down.
final class Recovery {
  /// How an attempt ended.
  sealed interface Progress {}

  record Ready(Floor floor) implements Progress {}

  record Held(ReplicaStatus.Phase phase, String detail) implements Progress {}

  /// What the replica shows to peers and operators meanwhile.
  interface Window {
    void show(Standing standing, boolean lendsCheckpoint);

    void show(Held held);
  }

  private final Engine engine;
  private final StoredReplica stored;
  private final List<Peer> hints;
  private final Window window;
  private final String self;

  private final Optional<Floor> remembered;

  /// @param remembered what this process knows that the replica held when it last stopped. Nothing
  ///   was forgotten then, so this stands in for the peers that don't answer
  Recovery(
      Engine engine,
      StoredReplica stored,
      List<Peer> hints,
      Optional<Floor> remembered,
      Window window)
      throws IOException {
    this.engine = engine;
    this.stored = stored;
    this.hints = hints;
    this.remembered = remembered;
    this.window = window;
    this.self = engine.self.id();
    refuseToLoseTheOnlyCopy();
    stored.tidy();
    publish();
  }

  private void refuseToLoseTheOnlyCopy() throws IOException {
    if (stored.log().corrupt()
        && stored.standing().members().consistsOf(self)
        && !engine.rollCall.lost(self)) {
      throw new IOException(
          "the only copy of the log is corrupt after entry %d; declaring %s lost gives up the rest"
              .formatted(stored.log().last().index(), self));
    }
  }

  StoredReplica stored() {
    return stored;
  }

  /// @param inviter the leader that is waiting to add this replica, if any
  Progress attempt(Optional<String> inviter) throws IOException, InterruptedException {
    Standing own = publish();
    List<Peer> known = Stream.concat(hints.stream(), own.members().everyone().stream()).toList();
    Map<String, Standing> answers = engine.rollCall.ask(stored.home().group(), known);
    var gate = new RestartGate(self, hints, own, answers, engine.rollCall::lost);
    if (gate.unfounded()) {
      stored.found(hints);
      return new Ready(new Floor(Position.GENESIS.term(), Position.GENESIS));
    }
    if (gate.members().current().isEmpty()) {
      return waiting(
          "%s to found the group, or one that holds it", hints.stream().map(Peer::id).toList());
    }
    if (remembered.isEmpty() && !gate.awaited().isEmpty()) {
      return waiting("%s, since this disk may have gone back", gate.awaited());
    }
    if (!gate.members().includes(self) && inviter.filter(answers::containsKey).isEmpty()) {
      return new Held(
          ReplicaStatus.Phase.OUTSIDE,
          "the members are " + gate.members().everyone().stream().map(Peer::id).toList());
    }
    Floor floor =
        gate.awaited().isEmpty() ? gate.floor() : gate.floor().max(remembered.orElseThrow());
    catchUp(gate, floor.entry());
    return new Ready(floor);
  }

  private static Held waiting(String forWhat, List<?> peers) {
    return new Held(ReplicaStatus.Phase.WAITING, "waiting for " + forWhat.formatted(peers));
  }

  private Standing publish() {
    Standing own = stored.standing();
    if (stored.blank()) {
      boolean member = Membership.of(hints).includes(self);
      own = Standing.withNothing(member ? Standing.Kind.BLANK : Standing.Kind.ELSEWHERE, hints);
    }
    window.show(own, stored.whole());
    return own;
  }

  private void catchUp(RestartGate gate, Position floor) throws IOException, InterruptedException {
    var failures = new ArrayList<String>();
    for (Map.Entry<String, Standing> holder : gate.holders()) {
      Position theirs = holder.getValue().last();
      // A repair must not trade this checkpoint for a log that ends before it.
      boolean helps =
          stored.whole()
              ? stored.log().last().precedes(theirs)
              : !theirs.precedes(stored.checkpointPosition());
      if (helps) {
        copy(holder.getKey(), theirs).ifPresent(failures::add);
      }
    }
    if (!stored.whole() && gate.members().everyone().size() - 1 <= gate.holders().size()) {
      stored.reexamine();
    }
    if (!stored.whole() || stored.log().last().precedes(floor)) {
      throw new IOException(
          "no peer could supply the group up to %s %s".formatted(floor, failures));
    }
  }

  private Optional<String> copy(String donor, Position target) throws InterruptedException {
    String why = stored.damage().map(damage -> ", to repair: " + damage).orElse("");
    window.show(new Held(ReplicaStatus.Phase.COPYING, "copying from " + donor + why));
    try {
      new CatchUp(engine.dialer, engine.transfers, stored, donor).reach(target);
      return Optional.empty();
    } catch (IOException e) {
      return Optional.of(e.toString());
    } finally {
      publish();
    }
  }
}
