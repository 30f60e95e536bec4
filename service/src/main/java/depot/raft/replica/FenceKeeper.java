package depot.raft.replica;

import depot.raft.FenceCommand;
import depot.raft.FenceRecord;
import depot.raft.FenceRegistry;
import depot.raft.RaftMember;
import depot.raft.RaftReply;
import depot.raft.ReplicaStatus;
import depot.raft.WitnessRecord;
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
/// or the members change, and runs the [SurvivorWatch]. An adopted group has no fences.
///
/// design/recovery.md has the rules, and the lab's `GroupModel` checks them.
final class FenceKeeper {
  private static final Logger LOG = LoggerFactory.getLogger(FenceKeeper.class);
  private static final int GROUP_SIZE = 3;

  interface Check {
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
  private final SurvivorWatch survivorWatch;
  private volatile long confirmedAtNanos = System.nanoTime();
  private volatile boolean adopted;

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
    this.survivorWatch = new SurvivorWatch(ratisServer, replica, this, registry, restart);
  }

  Optional<SurvivorWatch.RebuildRequest> rebuildRequest() {
    return survivorWatch.request();
  }

  /// Returns at once. Each check has its own thread, since a call to a frozen peer takes seconds.
  void startChecks() {
    if (replica.requests().leading() && !adopted) {
      silentFollower().ifPresent(peer -> start(fencing, () -> fence(peer)));
    }
    if (promise.exists()) {
      start(watchingFenced, this::liftIfUnneeded);
    }
    survivorWatch.startChecks(promise.exists() || replica.adapter().threeDisks().isOn());
  }

  void start(AtomicBoolean running, Check check) {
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
        submit(new FenceCommand.Read())
            .filter(record -> record.fence().isEmpty() && !record.adopted());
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

  List<String> others(GroupMembers members) {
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
      if (record.filter(this::lacksPresentList).isPresent()) {
        return new RaftReply.Unavailable("the catalog has yet to witness the present members");
      }
      return record.isPresent() && lift(record.get()) && !promise.exists()
          ? change.get().join()
          : new RaftReply.Unavailable("the catalog has not confirmed that no member is fenced");
    } catch (IOException | IllegalStateException e) {
      return new RaftReply.Unavailable(e.toString());
    } finally {
      promise.endChangeOfMembers();
    }
  }

  /// No change begins before that list is marked. So a log that reaches the mark is at most one
  /// change behind, and former members cannot vouch for each other.
  private boolean lacksPresentList(FenceRecord record) {
    return replica.adapter().threeDisks().isOn()
        && record.witness().orElse(WitnessRecord.FIRST).markIndex() < replica.members().index();
  }

  /// A node also answers for a replica that has failed, or that starts and fails in turn. As for a
  /// leader, only one that refuses Raft's calls for the time being is still recovering. The poll
  /// changes nothing there.
  boolean runsOrRecovers(String peer) {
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

  /// For this run's elections, commits and readings.
  Optional<WitnessRecord> askWitness(FenceCommand command) {
    try {
      return submit(command).flatMap(FenceRecord::witness);
    } catch (IOException | IllegalStateException stopping) {
      return Optional.empty();
    }
  }

  Optional<PeerState> ask(String peer) {
    return ratisServer.peerStateCollector.askOne(group, peer);
  }

  /// Also learns from the answer. Empty if there is none, or if a rebuild has replaced this
  /// replica.
  Optional<FenceRecord> submit(FenceCommand command) throws IOException {
    Optional<FenceRecord> record = registry.submit(command);
    if (record.isPresent()) {
      LogPosition last = replica.peerState().last();
      adopted = record.get().adopted();
      promise.learn(record.get(), last);
      if (promise.isBeforeRebuild(last)) {
        restart.run();
        return Optional.empty();
      }
    }
    return record;
  }
}
