package depot.raft.replica;

import depot.raft.FenceCommand;
import depot.raft.FenceRecord;
import depot.raft.FenceRegistry;
import depot.raft.RaftMember;
import depot.raft.RaftReply;
import depot.raft.ReplicaStatus;
import depot.raft.ratis.RunningReplica;
import depot.raft.ratis.SharedRatisServer;
import depot.raft.recovery.FencePromise;
import depot.raft.storage.GroupMembers;
import depot.raft.storage.LogPosition;
import depot.raft.storage.PeerState;
import depot.raft.transport.PeerRefusedException;
import depot.raft.transport.ReplicationMethod;
import depot.runtime.Timing;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// During one run of a replica: fences a silent follower, lifts the fence when that peer runs again
/// or the members change, and prepares a rebuild if the other holder falls silent too.
///
/// docs/guarantees.md has the rules, and the lab's `GroupModel` checks them.
final class FenceKeeper {
  private static final Logger LOG = LoggerFactory.getLogger(FenceKeeper.class);
  private static final int GROUP_SIZE = 3;

  /// The replica should stop, and then have the registry rebuild the group.
  ///
  /// @param epoch of a record that named it a holder while it ran
  /// @param last where its log ended when the new members were seen to have all of it
  record RebuildRequest(long epoch, LogPosition last, List<RaftMember> members) {}

  private interface Check {
    void run() throws IOException;
  }

  private final SharedRatisServer ratisServer;
  private final RunningReplica replica;
  private final FencePromise promise;
  private final FenceRegistry registry;
  private final Runnable restart;
  private final String group;
  private final String self;
  private final AtomicBoolean fencing = new AtomicBoolean();
  private final AtomicBoolean watchingFenced = new AtomicBoolean();
  private final AtomicBoolean watchingHolder = new AtomicBoolean();
  private volatile long confirmedAtNanos = System.nanoTime();
  private volatile long accompaniedAtNanos = System.nanoTime();
  private volatile Optional<RebuildRequest> rebuildRequest = Optional.empty();

  /// Whether the other holder's node last answered for a replica that has failed. One that starts
  /// and fails in turn can elect a leader each time, which must not put off a rebuild.
  private volatile boolean holderFailed;

  FenceKeeper(
      SharedRatisServer ratisServer,
      RunningReplica replica,
      FencePromise promise,
      FenceRegistry registry,
      Runnable restart) {
    this.ratisServer = ratisServer;
    this.replica = replica;
    this.promise = promise;
    this.registry = registry;
    this.restart = restart;
    this.group = replica.adapter().replicaDir().group();
    this.self = ratisServer.self.id();
  }

  Optional<RebuildRequest> rebuildRequest() {
    return rebuildRequest;
  }

  /// Returns at once. Each check has its own thread, since a call to a frozen peer takes seconds.
  void startChecks() {
    if (replica.requests().leading()) {
      silentFollower().ifPresent(peer -> start(fencing, () -> fence(peer)));
    }
    if (promise.exists()) {
      start(watchingFenced, this::liftIfUnneeded);
    }
    if (promise.exists() && (replica.leader().isEmpty() || holderFailed)) {
      start(watchingHolder, this::rebuildIfAlone);
    } else {
      holderFailed = false;
      accompaniedAtNanos = System.nanoTime();
    }
  }

  private void start(AtomicBoolean running, Check check) {
    if (running.compareAndSet(false, true)) {
      Thread.startVirtualThread(() -> {
        try {
          check.run();
        } catch (IOException | IllegalStateException e) {
          LOG.debug("{}: the check will be repeated", group, e);
        } finally {
          running.set(false);
        }
      });
    }
  }

  /// If both are silent, it is more likely this node that was paused or cut off.
  private Optional<String> silentFollower() {
    Duration limit = ratisServer.peerClient.adaptiveTimeout().fenceAfter();
    List<ReplicaStatus.Follower> silent =
        replica.status().followers().stream()
            .filter(follower -> follower.silence().compareTo(limit) > 0)
            .toList();
    return silent.size() == 1 ? Optional.of(silent.getFirst().peer().id()) : Optional.empty();
  }

  private void fence(String peer) throws IOException {
    // A leader begins its term with a new entry for the list, so this also identifies the term.
    GroupMembers members = replica.members();
    boolean settled =
        members.current().size() == GROUP_SIZE
            && members.previous().isEmpty()
            && members.index() <= replica.log().getLastCommittedIndex()
            && members.includes(self)
            && members.includes(peer);
    if (!settled || isStillFenced(peer, members) || !registry.mayFence()) {
      return;
    }
    Optional<FenceRecord> unfenced =
        submit(new FenceCommand.Read()).filter(record -> record.fence().isEmpty());
    if (unfenced.isEmpty()) {
      return;
    }
    long epoch = unfenced.get().epoch();
    String holder = otherHolder(members, peer);
    // The leader promises first: a follower that forgets its promise then finds the leader's.
    if (promise.give(peer, epoch)
        && askForPromise(holder, peer, epoch)
        && commitEntry()
        && replica.members().equals(members)) {
      var fence = new FenceRecord.Fence(peer, List.of(self, holder));
      var starts = ratisServer.peerClient.starts().ofAll(members.current());
      if (submit(new FenceCommand.SetFence(epoch, fence, Optional.of(starts)))
          .filter(it -> it.fences(peer))
          .isPresent()) {
        confirmedAtNanos = System.nanoTime();
        LOG.info("{}: {} is silent, and is fenced until it runs again", group, peer);
      }
    }
  }

  /// The other holder lifts the fence if the peer answers it, though perhaps not this leader.
  private boolean isStillFenced(String peer, GroupMembers members) {
    if (!promise.ignores(peer) || !promise.recorded()) {
      return false;
    }
    if (System.nanoTime() - confirmedAtNanos < Timing.Replicas.PEER_CHECK_PERIOD.toNanos()) {
      return true;
    }
    confirmedAtNanos = System.nanoTime();
    return ask(otherHolder(members, peer)).map(PeerState::promised).orElse(true);
  }

  private String otherHolder(GroupMembers members, String fenced) {
    return others(members).stream().filter(id -> !id.equals(fenced)).findFirst().orElseThrow();
  }

  private List<String> others(GroupMembers members) {
    return members.everyone().stream().map(RaftMember::id).filter(id -> !id.equals(self)).toList();
  }

  private boolean askForPromise(String holder, String peer, long epoch) throws IOException {
    var request = new ReplicationMethod.PromiseRequest(group, peer, epoch);
    return ratisServer.peerClient.call(
        holder, ReplicationMethod.PROMISE, request, Timing.Raft.SMALL_CALL);
  }

  /// Only the two holders can commit it, so each then has all that was committed before.
  private boolean commitEntry() {
    var late = new RaftReply.Unavailable("no majority answered in time");
    return replica
            .requests()
            .submitNoOp()
            .completeOnTimeout(late, Timing.Raft.BULK_CALL.toNanos(), TimeUnit.NANOSECONDS)
            .join()
        instanceof RaftReply.Done;
  }

  /// Any replica that has promised does this, since the leader that asked it to may be gone.
  private void liftIfUnneeded() throws IOException {
    promise.repairMarker();
    Optional<String> peer = promise.peer().filter(replica.members()::includes);
    Optional<PeerState> answer =
        peer.flatMap(this::ask).filter(_ -> runsOrRecovers(peer.orElseThrow()));
    if (answer.isPresent()) {
      accompaniedAtNanos = System.nanoTime();
    }
    if (peer.isEmpty() || answer.filter(PeerState::running).isPresent()) {
      Optional<String> promised = promise.peer();
      Optional<FenceRecord> record = submit(new FenceCommand.Read());
      if (record.isPresent() && promise.exists() && promise.peer().equals(promised)) {
        lift(record.get());
      }
      if (!promise.exists()) {
        promised.ifPresent(id -> LOG.info("{}: {} is no longer fenced", group, id));
      }
    }
  }

  /// Returns whether the record has had no fence at some later epoch than this one's.
  private boolean lift(FenceRecord record) throws IOException {
    return submit(new FenceCommand.Lift(Math.max(record.epoch(), promise.epoch())))
        .filter(lifted -> lifted.fence().isEmpty())
        .isPresent();
  }

  /// Changes the members while there is no fence and none can be set. With other members, the
  /// holders would no longer have every committed entry.
  ///
  /// @param change must not complete while Ratis may still append the new list
  RaftReply unfenced(Supplier<CompletableFuture<RaftReply>> change) {
    // The other holder may be restarting, and could not run once the fence was gone.
    if (promise.exists() && !commitEntry()) {
      return new RaftReply.Unavailable("the other holder of the fence does not answer");
    }
    promise.beginChangeOfMembers();
    try {
      Optional<FenceRecord> record = submit(new FenceCommand.Read());
      return record.isPresent() && lift(record.get()) && !promise.exists()
          ? change.get().join()
          : new RaftReply.Unavailable("the catalog has not confirmed that no member is fenced");
    } catch (IOException | IllegalStateException e) {
      return new RaftReply.Unavailable(e.toString());
    } finally {
      promise.endChangeOfMembers();
    }
  }

  /// The new members copy this log first, so that the rebuild never rests on one disk.
  private void rebuildIfAlone() throws IOException {
    GroupMembers members = replica.members();
    Optional<String> fenced = promise.peer().filter(members::includes);
    if (fenced.isEmpty() || members.everyone().size() != GROUP_SIZE || !members.includes(self)) {
      return;
    }
    String holder = otherHolder(members, fenced.get());
    if (ask(holder).isPresent()) {
      holderFailed = !runsOrRecovers(holder);
      if (!holderFailed) {
        accompaniedAtNanos = System.nanoTime();
        return;
      }
    }
    if (!promise.recorded()) {
      var _ = submit(new FenceCommand.Read());
      return;
    }
    var silence = Duration.ofNanos(System.nanoTime() - accompaniedAtNanos);
    Optional<List<RaftMember>> successors = registry.membersToRebuildWith(others(members), silence);
    LogPosition last = replica.peerState().last();
    if (successors.isPresent() && allHaveCopies(successors.get(), last)) {
      rebuildRequest =
          submit(new FenceCommand.Read())
              .filter(record -> record.isHolder(self))
              .map(record -> new RebuildRequest(record.epoch(), last, successors.get()));
      rebuildRequest.ifPresent(_ -> restart.run());
    }
  }

  /// A node also answers for a replica that has failed, or that starts and fails in turn. As for a
  /// leader, only one that refuses Raft's calls for the time being is still recovering. The poll
  /// changes nothing there.
  private boolean runsOrRecovers(String peer) {
    try {
      var poll = new ReplicationMethod.TakeoverPoll(group, self);
      var _ =
          ratisServer.peerClient.call(
              peer, ReplicationMethod.TAKEOVER_POLL, poll, Timing.Raft.SMALL_CALL);
      return true;
    } catch (IOException e) {
      return e instanceof PeerRefusedException;
    }
  }

  /// Asks the new members to copy this log, and returns whether they have.
  private boolean allHaveCopies(List<RaftMember> successors, LogPosition last) throws IOException {
    ratisServer.peerClient.suggest(successors);
    List<String> newcomers = others(GroupMembers.of(successors));
    for (String newcomer : newcomers) {
      var notice = new ReplicationMethod.LeaderNotice(group, self);
      ratisServer.peerClient.call(
          newcomer, ReplicationMethod.INVITE, notice, Timing.Raft.SMALL_CALL);
    }
    return newcomers.stream()
        .allMatch(id -> ask(id).filter(copy -> !copy.last().precedes(last)).isPresent());
  }

  private Optional<PeerState> ask(String peer) {
    return ratisServer.peerStateCollector.askOne(group, peer);
  }

  /// Also learns from the answer. Empty if there is none, or if a rebuild has replaced this
  /// replica.
  private Optional<FenceRecord> submit(FenceCommand command) throws IOException {
    Optional<FenceRecord> record = registry.submit(command);
    if (record.isPresent()) {
      LogPosition last = replica.peerState().last();
      promise.learn(record.get(), last);
      if (promise.isBeforeRebuild(last)) {
        restart.run();
        return Optional.empty();
      }
    }
    return record;
  }
}
