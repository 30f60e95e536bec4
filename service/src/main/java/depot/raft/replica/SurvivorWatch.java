package depot.raft.replica;

import depot.raft.FenceCommand;
import depot.raft.FenceRecord;
import depot.raft.FenceRegistry;
import depot.raft.RaftMember;
import depot.raft.WitnessRecord;
import depot.raft.ratis.RunningReplica;
import depot.raft.ratis.SharedRatisServer;
import depot.raft.storage.GroupMembers;
import depot.raft.storage.LogPosition;
import depot.raft.storage.PeerState;
import depot.raft.transport.ReplicationMethod;
import depot.runtime.Timing;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// During one run of a replica that has no leader: finds out whether it is its group's only
/// survivor, and if so prepares a rebuild. The new members copy its log first, so that the rebuild
/// never rests on one disk.
final class SurvivorWatch {
  private static final Logger LOG = LoggerFactory.getLogger(SurvivorWatch.class);

  /// The replica should stop, and then have the registry rebuild the group.
  ///
  /// @param record one that vouched for it while it ran
  /// @param last where its log ended when the new members were seen to have all of it
  record RebuildRequest(FenceRecord record, LogPosition last, List<RaftMember> members) {
    /// @param ownTerm the highest in which the survivor may have voted
    FenceCommand toCommand(String survivor, long ownTerm) {
      long term = Math.max(ownTerm, record.witness().map(WitnessRecord::term).orElse(0L)) + 1;
      var rebuild = new FenceRecord.Rebuild(last.term(), last.index(), term, members);
      return record.adopted()
          ? new FenceCommand.Seal(record.epoch(), survivor, rebuild)
          : new FenceCommand.SetRebuild(record.epoch(), rebuild);
    }
  }

  private final SharedRatisServer ratisServer;
  private final RunningReplica replica;
  private final FenceKeeper keeper;
  private final FenceRegistry registry;
  private final Runnable restart;
  private final String group;
  private final String self;
  private final AtomicBoolean checking = new AtomicBoolean();
  private final Map<String, AtomicBoolean> probing = new ConcurrentHashMap<>();
  private final Map<String, Long> aliveAtNanos = new ConcurrentHashMap<>();

  /// The peers whose nodes last answered for a replica that has failed. One that starts and fails
  /// in turn can elect a leader each time, which must not put off a rebuild.
  private final Set<String> failed = ConcurrentHashMap.newKeySet();

  private volatile long ledAtNanos = System.nanoTime();
  private volatile Optional<RebuildRequest> request = Optional.empty();

  SurvivorWatch(
      SharedRatisServer ratisServer,
      RunningReplica replica,
      FenceKeeper keeper,
      FenceRegistry registry,
      Runnable restart) {
    this.ratisServer = ratisServer;
    this.replica = replica;
    this.keeper = keeper;
    this.registry = registry;
    this.restart = restart;
    this.group = replica.adapter().replicaDir().group();
    this.self = ratisServer.self.id();
  }

  Optional<RebuildRequest> request() {
    return request;
  }

  /// Returns at once.
  ///
  /// @param mayVouch whether the registry may be able to vouch for this replica
  void startChecks(boolean mayVouch) {
    List<String> others = keeper.others(replica.members());
    failed.retainAll(others);
    if (!mayVouch || (replica.isLed() && failed.isEmpty())) {
      ledAtNanos = System.nanoTime();
      return;
    }
    // Where live peers are slow, these calls would delay the election. A peer may then be silent
    // for
    // longer, and half of that extra time is left without a probe.
    Duration pause =
        ratisServer.peerClient.adaptiveTimeout().fenceAfter().minus(Timing.Replicas.FENCE_AFTER);
    for (String peer : others) {
      if (silenceOf(peer).compareTo(pause) >= 0) {
        keeper.start(probing.computeIfAbsent(peer, _ -> new AtomicBoolean()), () -> probe(peer));
      }
    }
    keeper.start(checking, this::check);
  }

  private void probe(String peer) {
    if (keeper.ask(peer).isEmpty()) {
      return;
    }
    if (keeper.runsOrRecovers(peer)) {
      failed.remove(peer);
      aliveAtNanos.put(peer, System.nanoTime());
    } else {
      failed.add(peer);
    }
  }

  private Duration silenceOf(String peer) {
    long now = System.nanoTime();
    return Duration.ofNanos(
        Math.min(now - ledAtNanos, now - aliveAtNanos.getOrDefault(peer, ledAtNanos)));
  }

  private void check() throws IOException {
    Duration limit = ratisServer.peerClient.adaptiveTimeout().fenceAfter().multipliedBy(2);
    GroupMembers members = replica.members();
    List<String> others = keeper.others(members);
    List<String> silent = others.stream().filter(it -> silenceOf(it).compareTo(limit) > 0).toList();
    Optional<LogPosition> last = silent.isEmpty() ? Optional.empty() : replica.lastEntryIfSettled();
    Optional<FenceRecord> record =
        last.isEmpty() ? Optional.empty() : keeper.submit(new FenceCommand.Read());
    if (record.isEmpty()) {
      return;
    }
    List<String> alive = others.stream().filter(it -> !silent.contains(it)).toList();
    if (!vouches(record.get(), self, last.get())) {
      giveUpIfLost(record.get(), last.get(), silent, alive);
    } else if (!members.majority(it -> !silent.contains(it.id()))
        && alive.stream().noneMatch(peer -> isBetterPlaced(peer, record.get(), last.get()))) {
      prepareRebuild(silent, last.get());
    }
  }

  private static boolean vouches(FenceRecord record, String member, LogPosition last) {
    return record.vouchesFor(member, last.term(), last.index());
  }

  /// Two of four may survive. The one with the longer log rebuilds, or else the lower id.
  private boolean isBetterPlaced(String peer, FenceRecord record, LogPosition last) {
    return replica.isSettled(peer)
        && keeper
            .ask(peer)
            .filter(it -> it.running() && vouches(record, peer, it.last()))
            .filter(it ->
                last.precedes(it.last()) || (last.equals(it.last()) && peer.compareTo(self) < 0))
            .isPresent();
  }

  /// The witness would wait for ever for entries that only lost members have.
  private void giveUpIfLost(
      FenceRecord record, LogPosition last, List<String> silent, List<String> alive)
      throws IOException {
    WitnessRecord witness = record.witness().orElse(WitnessRecord.FIRST);
    if (isLeftBehind(witness, self, last)
        && silent.stream().allMatch(registry::confirmsLost)
        && alive.stream()
            .allMatch(peer ->
                keeper
                    .ask(peer)
                    .filter(
                        it -> !last.precedes(it.last()) && isLeftBehind(witness, peer, it.last()))
                    .isPresent())
        && isLevelWithUnlistedHosts(last)
        && registry.recordLoss(witness)) {
      LOG.warn(
          "{}: giving up any entries after {}, which only {} may have had",
          group,
          last.index(),
          silent);
      var _ = keeper.submit(new FenceCommand.GiveUp(witness, last.term(), last.index()));
    }
  }

  private static boolean isLeftBehind(WitnessRecord witness, String member, LogPosition last) {
    return witness.hasLeftBehind(member, last.term(), last.index());
  }

  /// The entries that this replica lacks may have added other members. If one of those is ahead,
  /// this replica starts again, to copy its log or to learn that it has left.
  private boolean isLevelWithUnlistedHosts(LogPosition last) {
    Optional<List<RaftMember>> hosts = registry.confirmedHosts();
    if (hosts.isEmpty()) {
      return false;
    }
    ratisServer.peerClient.suggest(hosts.get());
    for (String host : keeper.others(GroupMembers.of(hosts.get()))) {
      if (replica.members().includes(host) || registry.confirmsLost(host)) {
        continue;
      }
      Optional<PeerState> answer = keeper.ask(host);
      if (answer.isEmpty()) {
        return false;
      }
      if (last.precedes(answer.get().last())) {
        restart.run();
        return false;
      }
    }
    return true;
  }

  private void prepareRebuild(List<String> silent, LogPosition last) throws IOException {
    Duration silence = Collections.min(silent.stream().map(this::silenceOf).toList());
    Optional<List<RaftMember>> successors = registry.membersToRebuildWith(silent, silence);
    if (successors.isEmpty()) {
      return;
    }
    // A leader's log would grow faster than it is copied.
    replica.adapter().resign();
    if (allHaveCopies(successors.get(), last)) {
      request =
          keeper
              .submit(new FenceCommand.Read())
              .filter(record -> vouches(record, self, last))
              .map(record -> new RebuildRequest(record, last, successors.get()));
      request.ifPresent(_ -> restart.run());
    }
  }

  /// Asks the new members to copy this log, and returns whether they have.
  private boolean allHaveCopies(List<RaftMember> successors, LogPosition last) throws IOException {
    ratisServer.peerClient.suggest(successors);
    var notice = new ReplicationMethod.LeaderNotice(group, self);
    boolean all = true;
    for (String newcomer : keeper.others(GroupMembers.of(successors))) {
      boolean runs =
          ratisServer.peerClient.call(
              newcomer, ReplicationMethod.INVITE, notice, Timing.Raft.SMALL_CALL);
      boolean hasCopy =
          keeper.ask(newcomer).filter(copy -> !copy.last().precedes(last)).isPresent();
      if (runs && !hasCopy) {
        // It had joined for a repair, and copies only once it has stopped.
        ratisServer.peerClient.call(
            newcomer, ReplicationMethod.LOG_TRIMMED, notice, Timing.Raft.SMALL_CALL);
      }
      all &= hasCopy;
    }
    return all;
  }
}
