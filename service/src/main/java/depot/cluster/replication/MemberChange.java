package depot.cluster.replication;

import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/// Moves a group to a new list of members: one at a time, and additions first.
///
/// Ratis accepts a swap in one step, but a leader elected in the middle of it drops the old list at
/// once, committed or not. `{A,B,C}` and `{A,B,D}` have the disjoint majorities `{B,C}` and
/// `{A,D}`. Lists that differ by one member have none.
final class MemberChange {
  private static final Duration PAUSE = Duration.ofMillis(100);
  private static final Duration PATIENCE = Duration.ofSeconds(2);

  private final Engine engine;
  private final RunningReplica replica;
  private final Membership target;
  private final CompletableFuture<Reply> outcome;
  private volatile String obstacle = "no step has ended";

  private MemberChange(Engine engine, RunningReplica replica, List<Peer> target) {
    this.engine = engine;
    this.replica = replica;
    this.target = Membership.of(target);
    this.outcome = new CompletableFuture<>();
  }

  static CompletableFuture<Reply> start(
      Engine engine, RunningReplica replica, List<Peer> target, Duration timeout) {
    var change = new MemberChange(engine, replica, target);
    engine.dialer.suggest(target);
    Thread.startVirtualThread(change::run);
    return change
        .outcome
        .orTimeout(timeout.toNanos(), TimeUnit.NANOSECONDS)
        .exceptionally(_ -> new Reply.Unavailable("the change goes on: " + change.obstacle));
  }

  private void run() {
    try {
      while (!outcome.isDone()) {
        switch (step()) {
          case Reply.Done _ -> {}
          case Reply.NotLeader elsewhere -> outcome.complete(elsewhere);
          case Reply.Overloaded _ -> Thread.sleep(PAUSE);
          case Reply.Unavailable(String reason) -> {
            obstacle = reason;
            Thread.sleep(PAUSE);
          }
        }
      }
    } catch (InterruptedException e) {
      outcome.completeExceptionally(e);
    }
  }

  private Reply step() {
    Requests requests = replica.requests();
    if (!requests.leading()) {
      return requests.notLeader();
    }
    Membership now = replica.members();
    for (Peer wanted : target.current()) {
      if (!now.includes(wanted.id())) {
        return add(now.current(), wanted);
      }
    }
    // The quietest goes first, so that the remaining majority is the easiest to reach.
    Optional<Peer> leaver =
        followersByLiveliness().filter(peer -> !target.includes(peer.id())).reduce((_, b) -> b);
    if (leaver.isPresent()) {
      String id = leaver.get().id();
      List<Peer> rest = now.current().stream().filter(peer -> !peer.id().equals(id)).toList();
      return requests.setMembers(now.current(), rest).join();
    }
    return target.includes(engine.self.id()) ? confirm(now) : handOver();
  }

  private Stream<Peer> followersByLiveliness() {
    return replica.status().followers().stream()
        .sorted(Comparator.comparing(ReplicaStatus.Follower::silence))
        .map(ReplicaStatus.Follower::peer);
  }

  private Reply add(List<Peer> members, Peer newcomer) {
    var summons = new Call.Summons(replica.applier().home().group(), engine.self.id());
    try {
      if (!engine.dialer.call(newcomer.id(), Call.INVITE, summons, PATIENCE)) {
        return new Reply.Unavailable(newcomer.id() + " is catching up");
      }
    } catch (IOException e) {
      return new Reply.Unavailable(e.toString());
    }
    List<Peer> grown = Stream.concat(members.stream(), Stream.of(newcomer)).toList();
    return replica.requests().setMembers(members, grown).join();
  }

  /// Ratis accepts a change to the same members only once they are committed. The command that
  /// follows shows that to starting replicas, which then stop waiting for those who left.
  private Reply confirm(Membership now) {
    if (now.everyone().size() != target.current().size()) {
      return new Reply.Unavailable("the members are still " + now.everyone());
    }
    Reply reply = replica.requests().setMembers(now.current(), now.current()).join();
    if (reply instanceof Reply.Done) {
      reply = replica.requests().submitNoOp().join();
    }
    if (reply instanceof Reply.Done) {
      outcome.complete(reply);
    }
    return reply;
  }

  /// A leader that removes itself stalls the group for seconds, so its successor does it.
  private Reply handOver() {
    return followersByLiveliness()
        .findFirst()
        .map(successor -> replica.requests().transferLeadership(successor.id()).join())
        .orElse(new Reply.Unavailable("there is nobody to take over"));
  }
}
