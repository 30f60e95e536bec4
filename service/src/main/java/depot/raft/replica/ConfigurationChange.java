package depot.raft.replica;

import depot.raft.RaftMember;
import depot.raft.RaftReply;
import depot.raft.ReplicaStatus;
import depot.raft.ratis.RatisRequests;
import depot.raft.ratis.RunningReplica;
import depot.raft.ratis.SharedRatisServer;
import depot.raft.storage.GroupMembers;
import depot.raft.transport.ReplicationMethod;
import depot.runtime.Timing;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/// Moves a group to a new list of members: one at a time, and additions first, unless the caller
/// does not permit the list that would result. No removal leaves fewer than the new list has.
///
/// Ratis accepts a swap in one step, but a leader elected in the middle of it drops the old list at
/// once, committed or not. `{A,B,C}` and `{A,B,D}` have the disjoint majorities `{B,C}` and
/// `{A,D}`. Lists that differ by one member have none.
final class ConfigurationChange {

  private final SharedRatisServer ratisServer;
  private final RunningReplica replica;
  private final GroupMembers target;
  private final Predicate<List<String>> permitted;
  private final Optional<FenceKeeper> fenceKeeper;
  private final CompletableFuture<RaftReply> outcome;
  private volatile String lastFailure = "its first step has not finished";

  private ConfigurationChange(
      SharedRatisServer ratisServer,
      RunningReplica replica,
      List<RaftMember> target,
      Predicate<List<String>> permitted,
      Optional<FenceKeeper> fenceKeeper) {
    this.ratisServer = ratisServer;
    this.replica = replica;
    this.target = GroupMembers.of(target);
    this.permitted = permitted;
    this.fenceKeeper = fenceKeeper;
    this.outcome = new CompletableFuture<>();
  }

  static CompletableFuture<RaftReply> start(
      SharedRatisServer ratisServer,
      RunningReplica replica,
      List<RaftMember> target,
      Predicate<List<String>> permitted,
      Optional<FenceKeeper> fenceKeeper,
      Duration timeout) {
    var change = new ConfigurationChange(ratisServer, replica, target, permitted, fenceKeeper);
    ratisServer.peerClient.suggest(target);
    Thread.startVirtualThread(change::run);
    return change
        .outcome
        .orTimeout(timeout.toNanos(), TimeUnit.NANOSECONDS)
        .exceptionally(_ ->
            new RaftReply.Unavailable(
                "the change of members is still in progress: " + change.lastFailure));
  }

  private void run() {
    try {
      while (!outcome.isDone()) {
        switch (step()) {
          case RaftReply.Done _ -> {}
          case RaftReply.NotLeader elsewhere -> outcome.complete(elsewhere);
          case RaftReply.Overloaded _ -> Thread.sleep(Timing.Replicas.MIN_RETRY_DELAY);
          case RaftReply.Unavailable(String reason) -> {
            lastFailure = reason;
            Thread.sleep(Timing.Replicas.MIN_RETRY_DELAY);
          }
        }
      }
    } catch (InterruptedException e) {
      outcome.completeExceptionally(e);
    }
  }

  private RaftReply step() {
    RatisRequests requests = replica.requests();
    if (!requests.leading()) {
      return requests.notLeader();
    }
    GroupMembers now = replica.members();
    if (!now.previous().isEmpty()) {
      // A step that is chosen now may reach Ratis just after that change has ended.
      return new RaftReply.Unavailable("an earlier change of members has not ended");
    }
    for (RaftMember wanted : target.current()) {
      if (!now.includes(wanted.id()) && permits(with(now.current(), wanted))) {
        return add(now.current(), wanted);
      }
    }
    // Remove the least recently heard first, so that the remaining majority is easiest to reach.
    Optional<List<RaftMember>> rest =
        followersByLastContact()
            .filter(peer -> !target.includes(peer.id()))
            .map(leaver -> without(now.current(), leaver))
            .filter(shorter -> shorter.size() >= target.current().size() && permits(shorter))
            .reduce((_, lessRecent) -> lessRecent);
    if (rest.isPresent()) {
      return setMembers(now.current(), rest.get());
    }
    return target.includes(ratisServer.self.id()) ? confirm(now) : handOver();
  }

  private RaftReply setMembers(List<RaftMember> expected, List<RaftMember> members) {
    // An earlier leader may have switched some members. Whoever gets this change must then know
    // that.
    if (fenceKeeper.isEmpty()
        && ratisServer.switchIsDue.test(replica.adapter().replicaDir().group())
        && !replica.adapter().threeDisks().isOn()) {
      return new RaftReply.Unavailable("it has yet to switch to quorums of three disks");
    }
    Supplier<CompletableFuture<RaftReply>> change =
        () -> replica.requests().setMembers(expected, members);
    return fenceKeeper.map(keeper -> keeper.unfenced(change)).orElseGet(() -> change.get().join());
  }

  private boolean permits(List<RaftMember> members) {
    return permitted.test(members.stream().map(RaftMember::id).toList());
  }

  private static List<RaftMember> with(List<RaftMember> members, RaftMember newcomer) {
    return Stream.concat(members.stream(), Stream.of(newcomer)).toList();
  }

  private static List<RaftMember> without(List<RaftMember> members, RaftMember leaver) {
    return members.stream().filter(peer -> !peer.id().equals(leaver.id())).toList();
  }

  private Stream<RaftMember> followersByLastContact() {
    return replica.status().followers().stream()
        .sorted(Comparator.comparing(ReplicaStatus.Follower::silence))
        .map(ReplicaStatus.Follower::peer);
  }

  private RaftReply add(List<RaftMember> members, RaftMember newcomer) {
    var notice =
        new ReplicationMethod.LeaderNotice(
            replica.adapter().replicaDir().group(), ratisServer.self.id());
    try {
      if (!ratisServer.peerClient.call(
          newcomer.id(), ReplicationMethod.INVITE, notice, Timing.Raft.SMALL_CALL)) {
        return new RaftReply.Unavailable(newcomer.id() + " is catching up");
      }
    } catch (IOException e) {
      return new RaftReply.Unavailable(e.toString());
    }
    // Ratis would fail half way over a second sender, and take no more changes in this term.
    return replica.adapter().senders().containsKey(newcomer.id())
        ? new RaftReply.Unavailable("an earlier change has yet to add or remove " + newcomer.id())
        : setMembers(members, with(members, newcomer));
  }

  /// Ratis accepts a change to the same members only once they are committed. The command that
  /// follows shows that to starting replicas, which then stop waiting for those who left.
  private RaftReply confirm(GroupMembers now) {
    if (now.everyone().size() != target.current().size()
        || !target.current().stream().allMatch(peer -> now.includes(peer.id()))) {
      return new RaftReply.Unavailable("the members are still " + now.everyone());
    }
    RaftReply reply = replica.requests().setMembers(now.current(), now.current()).join();
    if (reply instanceof RaftReply.Done) {
      reply = replica.requests().submitNoOp().join();
    }
    if (reply instanceof RaftReply.Done) {
      outcome.complete(reply);
    }
    return reply;
  }

  /// A leader that removes itself stalls the group for seconds, so its successor does it.
  private RaftReply handOver() {
    return followersByLastContact()
        .findFirst()
        .map(successor -> replica.requests().transferLeadership(successor.id()).join())
        .orElse(new RaftReply.Unavailable("there is no follower to take over the leadership"));
  }
}
