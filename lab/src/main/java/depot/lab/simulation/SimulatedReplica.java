package depot.lab.simulation;

import depot.lab.faults.history.Promise;
import depot.raft.LogReport;
import depot.raft.RaftMember;
import depot.raft.RaftReply;
import depot.raft.Replica;
import depot.raft.ReplicaStatus;
import depot.raft.ReplicaStatus.Phase;
import depot.raft.StateMachine;
import depot.runtime.Timing;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/// A stand-in for one replica of a Raft group, with the behaviour that the code above can observe:
/// elections, deposed leaders that do not know it, lagging followers, commands of unknown outcome,
/// and a restart that waits for its peers, or for one that a fence would vouch for.
///
/// Appends and their replies are messages on the [SimulatedNetwork]. Votes and a restart's
/// questions are decided at once, from who could answer at that moment.
final class SimulatedReplica implements Replica {
  private static final long MAX_TICK_NANOS = 200_000_000;

  /// A follower that is further behind finds the leader's log trimmed, and starts over.
  private static final int MAX_LAG_ENTRIES = 150;

  /// What a leader knows of a follower.
  private static final class Progress {
    int matched;
    long answeredNanos;

    Progress(long nowNanos) {
      answeredNanos = nowNanos;
    }
  }

  private final EventLoop loop = EventLoop.current();
  private final SimulatedReplication node;
  private final SimulatedProcess process;
  private final SimulatedNetwork network;
  private final SimulatedGroup group;
  private final SimulatedDisk.LogCopy copy;
  private final boolean fences;
  private final CommandApplier applier;
  private final Map<SimulatedGroup.Entry, CompletableFuture<RaftReply>> pending =
      new LinkedHashMap<>();

  /// Of the other members, and of newcomers that are catching up. Empty unless this replica leads.
  private final Map<String, Progress> followers = new TreeMap<>();

  private List<RaftMember> members;
  private Phase phase = Phase.WAITING;
  private Optional<RaftMember> leader = Optional.empty();
  private long term;
  private long heardNanos;
  private long electionNanos;
  private long sentNanos;
  private long stoppedNanos = Long.MIN_VALUE + 1;
  private boolean closed;

  SimulatedReplica(
      SimulatedReplication node,
      SimulatedGroup group,
      List<RaftMember> members,
      StateMachine machine,
      boolean fences) {
    this.fences = fences;
    this.node = node;
    this.process = node.process;
    this.network = process.machine().network();
    this.group = group;
    this.copy = process.machine().disk().logOf(group);
    this.members = members;
    applier = new CommandApplier(node, copy, machine, this::onApplied);
    process.after(0, this::tick);
  }

  private void tick() {
    if (closed) {
      return;
    }
    switch (phase) {
      case WAITING, OUTSIDE -> tryToStart();
      case FOLLOWING -> campaignIfDue();
      case LEADING -> keepLeading();
      case COPYING, FAILED -> {}
    }
    process.after(loop.random().nextLong(MAX_TICK_NANOS), this::tick);
  }

  // Starting

  private void tryToStart() {
    if (group.members.isEmpty() && members.contains(node.self) && allWouldFound()) {
      group.changeMembers(members);
    }
    if (!group.includes(id())) {
      if (others().anyMatch(this::answers)) {
        phase = Phase.OUTSIDE;
        members = group.members;
      }
    } else if (others().allMatch(peer -> answers(peer) || isLost(peer)) || isVouchedFor()) {
      catchUp(others().filter(this::answers).toList());
    } else {
      phase = Phase.WAITING;
    }
  }

  private boolean allWouldFound() {
    return members.stream()
        .allMatch(
            peer -> reach(peer.id()).filter(it -> it.members.containsAll(members)).isPresent());
  }

  /// What a fence proves: a running peer has every committed entry, so a silent one is not needed.
  private boolean isVouchedFor() {
    return fences
        && others()
            .flatMap(peer -> reach(peer).stream())
            .anyMatch(peer -> peer.phase.running() && peer.copy.held >= group.committed);
  }

  private boolean isLost(String peer) {
    return node.wasDeclaredLost(peer, stoppedNanos);
  }

  /// Takes the longest log of these peers, and now and then a checkpoint too.
  private void catchUp(List<String> peers) {
    phase = Phase.COPYING;
    members = group.members;
    for (String peer : peers) {
      copy.held = Math.max(copy.held, heldBy(peer));
      if (loop.random().nextInt(4) == 0) {
        applier.fetchCheckpoint(network.machine(peer).disk());
      }
    }
    int known = Math.min(copy.held, group.committed);
    applier.restore(() -> {
      phase = Phase.FOLLOWING;
      applier.applyUpTo(known);
      postponeElection(Timing.Raft.MIN_FIRST_ELECTION_TIMEOUT);
    });
  }

  /// Stops, and starts again as after a restart of the node.
  void startOver() {
    if (phase.running()) {
      stepDown();
      phase = Phase.WAITING;
      stoppedNanos = process.clockNanos();
    }
  }

  // Elections

  private void postponeElection(Duration minTimeout) {
    long nanos = minTimeout.toNanos();
    electionNanos = loop.nowNanos() + nanos + loop.random().nextLong(nanos);
  }

  private void campaignIfDue() {
    if (loop.nowNanos() < electionNanos) {
      return;
    }
    leader = Optional.empty();
    postponeElection(Timing.Raft.MIN_ELECTION_TIMEOUT);
    if (group.includes(id())) {
      campaign(SimulatedReplica::missesLeader);
    } else if (others().anyMatch(this::answers)) {
      startOver();
    }
  }

  private boolean missesLeader() {
    return phase == Phase.FOLLOWING
        && (leader.isEmpty()
            || loop.nowNanos() - heardNanos >= Timing.Raft.MIN_ELECTION_TIMEOUT.toNanos());
  }

  private void campaign(Predicate<SimulatedReplica> isWilling) {
    Predicate<SimulatedReplica> votes =
        voter -> voter.phase.running() && isWilling.test(voter) && voter.copy.held <= copy.held;
    if (copy.held >= group.committed
        && SimulatedGroup.isMajority(
            group.members, peer -> peer.equals(id()) || reach(peer).filter(votes).isPresent())) {
      group.beginTerm(copy.held);
      term = group.term;
      members = group.members;
      phase = Phase.LEADING;
      leader = Optional.of(node.self);
      others().forEach(peer -> followers.put(peer, new Progress(loop.nowNanos())));
      append(new SimulatedGroup.Entry(new byte[0]));
    }
  }

  private void stepDown() {
    leader = Optional.empty();
    if (phase == Phase.LEADING) {
      phase = Phase.FOLLOWING;
      followers.clear();
      postponeElection(Timing.Raft.STEP_DOWN_WAIT);
      pending.values().forEach(reply -> process.start(() -> reply.complete(notLeader())));
      pending.clear();
    }
  }

  private boolean leadsNewestTerm() {
    return phase == Phase.LEADING && term == group.term;
  }

  // Replication

  private void keepLeading() {
    if (!SimulatedGroup.isMajority(
        members, peer -> silenceOf(peer).compareTo(Timing.Raft.QUORUM_TIMEOUT) < 0)) {
      stepDown();
    } else if (loop.nowNanos() - sentNanos >= Timing.Raft.HEARTBEAT_PERIOD.toNanos() / 2) {
      announceCommits();
    }
  }

  private void append(SimulatedGroup.Entry entry) {
    if (leadsNewestTerm()) {
      group.log.add(entry);
      sync(term, group.log.size(), this::advanceCommit);
      announceCommits();
    }
  }

  private void sync(long ofTerm, int length, Runnable then) {
    process.after(
        length > copy.held ? process.machine().syncNanos() : 0,
        () -> {
          if (ofTerm == group.term && phase.running()) {
            copy.held = Math.max(copy.held, length);
            then.run();
          }
        });
  }

  /// @param length of the leader's log. The follower takes all that it lacks
  private record Append(
      SimulatedReplica sender, long term, int length, int committed, List<RaftMember> members) {}

  @Override
  public void announceCommits() {
    sentNanos = loop.nowNanos();
    var append = new Append(this, term, group.log.size(), applier.committed(), members);
    for (String peer : followers.keySet()) {
      SimulatedMachine target = network.machine(peer);
      network.send(
          process.machine(),
          target,
          () -> replicaOn(target).ifPresent(it -> it.process.after(0, () -> it.receive(append))));
    }
  }

  private void receive(Append append) {
    SimulatedReplica sender = append.sender;
    if (append.term < term) {
      replyTo(sender, () -> sender.onRejected(append.term));
      return;
    }
    replyTo(sender, () -> sender.onAnswer(id(), append.term, 0));
    if (phase == Phase.OUTSIDE && sender.followers.containsKey(id())) {
      catchUp(List.of(sender.id()));
    } else if (phase.running() && append.term == group.term) {
      stepDown();
      term = append.term;
      leader = Optional.of(sender.node.self);
      members = append.members;
      heardNanos = loop.nowNanos();
      postponeElection(Timing.Raft.MIN_ELECTION_TIMEOUT);
      if (append.committed - copy.held > MAX_LAG_ENTRIES) {
        startOver();
        catchUp(List.of(sender.id()));
        return;
      }
      sync(
          term,
          append.length,
          () -> {
            applier.applyUpTo(append.committed);
            replyTo(sender, () -> sender.onAnswer(id(), append.term, append.length));
          });
    }
  }

  private void replyTo(SimulatedReplica sender, Runnable reply) {
    network.send(process.machine(), sender.process.machine(), () -> sender.process.after(0, reply));
  }

  private void onRejected(long ofTerm) {
    if (ofTerm == term) {
      stepDown();
    }
  }

  private void onAnswer(String peer, long ofTerm, int length) {
    Progress progress = followers.get(peer);
    if (progress != null && ofTerm == term) {
      progress.answeredNanos = loop.nowNanos();
      progress.matched = Math.max(progress.matched, length);
      advanceCommit();
    }
  }

  private void advanceCommit() {
    if (leadsNewestTerm()) {
      while (isOnMajority(group.committed + 1)) {
        group.committed++;
      }
      applier.applyUpTo(group.committed);
    }
  }

  private boolean isOnMajority(int length) {
    return SimulatedGroup.isMajority(
        group.members, peer -> matchedBy(peer) >= length && heldBy(peer) >= length);
  }

  private void onApplied(SimulatedGroup.Entry entry, byte[] value) {
    CompletableFuture<RaftReply> reply = pending.remove(entry);
    if (reply != null) {
      process.start(() -> reply.complete(new RaftReply.Done(value)));
    }
  }

  // The interface

  @Override
  public CompletableFuture<RaftReply> submit(byte[] command, Duration timeout) {
    if (command.length > MAX_COMMAND_BYTES) {
      throw new IllegalArgumentException("a command of %s bytes".formatted(command.length));
    }
    if (phase != Phase.LEADING) {
      return CompletableFuture.completedFuture(notLeader());
    }
    var entry = new SimulatedGroup.Entry(command);
    var reply = new CompletableFuture<RaftReply>();
    pending.put(entry, reply);
    append(entry);
    return within(timeout, reply);
  }

  /// It reports the group's true members, since their changes are not entries of this log.
  @Override
  public <R> Optional<Reading<R>> readLocally(Supplier<Optional<R>> reader) {
    return applier.whileIdle(() -> {
      var report =
          new LogReport(
              id(),
              copy.held,
              applier.applied(),
              ids(group.members),
              group.membersIndex,
              false,
              List.of());
      return phase.running()
          ? reader.get().map(value -> new Reading<>(report, value))
          : Optional.empty();
    });
  }

  private RaftReply notLeader() {
    return phase.running()
        ? new RaftReply.NotLeader(leader)
        : new RaftReply.Unavailable("the replica is not running");
  }

  private CompletableFuture<RaftReply> within(
      Duration timeout, CompletableFuture<RaftReply> reply) {
    process.after(
        timeout.toNanos(),
        () -> {
          if (!reply.isDone()) {
            process.start(() -> reply.complete(new RaftReply.Unavailable("no answer in time")));
          }
        });
    return reply;
  }

  @Override
  public ReplicaStatus status() {
    List<ReplicaStatus.Follower> progress =
        members.stream()
            .filter(peer -> followers.containsKey(peer.id()))
            .map(peer ->
                new ReplicaStatus.Follower(
                    peer,
                    Math.max(0, copy.held - Math.min(matchedBy(peer.id()), heldBy(peer.id()))),
                    silenceOf(peer.id()),
                    false))
            .toList();
    return new ReplicaStatus(
        phase,
        phase.running() ? "" : "waiting for its peers",
        leader,
        members,
        term,
        applier.applied(),
        progress);
  }

  @Override
  public CompletableFuture<RaftReply> transferLeadership(String peerId, Duration timeout) {
    return repeatAsLeader(timeout, () -> handOver(peerId) ? Optional.of(done()) : Optional.empty());
  }

  private boolean handOver(String peer) {
    reach(peer)
        .filter(it -> it.phase == Phase.FOLLOWING && group.includes(peer))
        .ifPresent(successor -> successor.campaign(_ -> true));
    return term != group.term;
  }

  @Override
  public CompletableFuture<RaftReply> changeMembers(
      List<RaftMember> target, Predicate<List<String>> permitted, Duration timeout) {
    return repeatAsLeader(timeout, () -> stepTowards(target, permitted));
  }

  /// Adds a member, or else removes the one that has been silent longest.
  private Optional<RaftReply> stepTowards(
      List<RaftMember> target, Predicate<List<String>> permitted) {
    List<String> wanted = ids(target);
    Stream<List<RaftMember>> additions =
        target.stream()
            .filter(peer -> !group.includes(peer.id()))
            .map(peer -> Stream.concat(members.stream(), Stream.of(peer)).toList());
    Stream<List<RaftMember>> removals =
        others()
            .filter(peer -> !wanted.contains(peer))
            .sorted(Comparator.comparing(this::silenceOf).reversed())
            .map(leaver -> members.stream().filter(peer -> !peer.id().equals(leaver)).toList());
    Optional<List<RaftMember>> next =
        Stream.concat(additions, removals).filter(list -> permitted.test(ids(list))).findFirst();
    if (next.isPresent()) {
      tryToAdopt(next.get());
    } else if (!wanted.contains(id())) {
      others().min(Comparator.comparing(this::silenceOf)).ifPresent(this::handOver);
    } else if (Set.copyOf(wanted).equals(Set.copyOf(ids(members)))) {
      return Optional.of(done());
    }
    return Optional.empty();
  }

  private void tryToAdopt(List<RaftMember> next) {
    List<String> newcomers = ids(next).stream().filter(peer -> !group.includes(peer)).toList();
    newcomers.forEach(peer -> followers.putIfAbsent(peer, new Progress(loop.nowNanos())));
    if (leadsNewestTerm()
        && newcomers.stream().allMatch(peer -> matchedBy(peer) > 0 && reach(peer).isPresent())) {
      members = next;
      group.changeMembers(next);
      followers.keySet().retainAll(ids(next));
    }
  }

  /// Tries a step until it has a result. A commit before each shows that this replica still leads.
  private CompletableFuture<RaftReply> repeatAsLeader(
      Duration timeout, Supplier<Optional<RaftReply>> step) {
    var outcome = new CompletableFuture<RaftReply>();
    process.start(() -> {
      while (!outcome.isDone()) {
        RaftReply commit = submit(new byte[0], timeout).join();
        if (!(commit instanceof RaftReply.Done)) {
          outcome.complete(commit);
        } else if (leadsNewestTerm()) {
          step.get().ifPresent(outcome::complete);
        }
        process.pause(Timing.Replicas.MIN_RETRY_DELAY.toNanos());
      }
    });
    return within(timeout, outcome);
  }

  private static RaftReply done() {
    return new RaftReply.Done(new byte[0]);
  }

  @Override
  public void requestCheckpoint() {
    applier.requestCheckpoint();
  }

  @Override
  public void reportDamage(String reason) {
    node.report.accept(
        Promise.NEVER_WRONG.broken("%s found damage on a sound disk: %s", id(), reason));
    startOver();
  }

  void close() {
    startOver();
    closed = true;
    applier.close();
  }

  // Peers

  private String id() {
    return node.self.id();
  }

  private static List<String> ids(List<RaftMember> peers) {
    return peers.stream().map(RaftMember::id).toList();
  }

  private Stream<String> others() {
    return ids(group.members).stream().filter(peer -> !peer.equals(id()));
  }

  /// Whether the peer's node would answer a question about its disk now.
  private boolean answers(String peer) {
    SimulatedMachine other = network.machine(peer);
    return other.replication != null
        && other.process().isResponsive()
        && network.exchanges(process.machine(), other);
  }

  private Optional<SimulatedReplica> reach(String peer) {
    return answers(peer) ? replicaOn(network.machine(peer)) : Optional.empty();
  }

  private Optional<SimulatedReplica> replicaOn(SimulatedMachine host) {
    return Optional.ofNullable(host.replication).map(peer -> peer.hosted().get(group.name));
  }

  private int heldBy(String peer) {
    SimulatedDisk.LogCopy theirs = network.machine(peer).disk().logs().get(group.name);
    return theirs == null ? 0 : theirs.held;
  }

  private int matchedBy(String peer) {
    Progress progress = followers.get(peer);
    return peer.equals(id()) ? copy.held : progress == null ? 0 : progress.matched;
  }

  private Duration silenceOf(String peer) {
    Progress progress = followers.get(peer);
    return Duration.ofNanos(progress == null ? 0 : loop.nowNanos() - progress.answeredNanos);
  }
}
