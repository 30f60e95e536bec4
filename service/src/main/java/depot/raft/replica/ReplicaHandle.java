package depot.raft.replica;

import depot.raft.RaftMember;
import depot.raft.RaftReply;
import depot.raft.ReplicaStatus;
import depot.raft.ratis.RunningReplica;
import depot.raft.recovery.CatchUpSource;
import depot.raft.recovery.FencePromise;
import depot.raft.storage.CheckpointManifest;
import depot.raft.storage.EntryDigests;
import depot.raft.storage.GroupMembers;
import depot.raft.storage.LogPosition;
import depot.raft.storage.PeerState;
import depot.raft.storage.ReplicaDirectory;
import depot.raft.storage.StoredReplica;
import depot.raft.transport.PeerRefusedException;
import depot.raft.transport.ReplicationMethod;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/// What other threads, and through them peers and operators, see of a replica in each phase.
///
/// From a report of damage until the disk has been read again, the replica shows as not running,
/// and serves no files to peers.
public final class ReplicaHandle {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicaHandle.class);

  /// What a replica that is not running holds.
  ///
  /// @param inLog whether its log holds an entry
  private record Stopped(
      PeerState peerState,
      Predicate<LogPosition> inLog,
      EntryDigests digests,
      boolean servesCheckpoint) {}

  private final ReplicaDirectory replicaDir;
  private final String self;
  private final FencePromise promise;
  private final CatchUpSource catchUpSource;
  private final AtomicReference<@Nullable String> damage = new AtomicReference<>();
  private final AtomicInteger failuresInARow = new AtomicInteger();
  private volatile @Nullable RunningReplica running;

  /// Absent while the replica runs, and while nobody knows what is on its disk.
  private volatile @Nullable Stopped stopped;

  /// How the running replica's committed entries differ from a peer's.
  private volatile Optional<String> difference = Optional.empty();

  private volatile List<RaftMember> knownMembers;
  private volatile List<RaftMember> members;
  private volatile ReplicaRecovery.Blocked blocked =
      new ReplicaRecovery.Blocked(ReplicaStatus.Phase.WAITING, "starting");

  /// @param onDamage is called with damage that is found while serving a peer's copy
  ReplicaHandle(
      ReplicaDirectory replicaDir,
      String self,
      List<RaftMember> knownMembers,
      FencePromise promise,
      Consumer<String> onDamage) {
    this.replicaDir = replicaDir;
    this.self = self;
    this.knownMembers = List.copyOf(knownMembers);
    this.promise = promise;
    this.catchUpSource = new CatchUpSource(replicaDir, onDamage);
    this.members = this.knownMembers;
  }

  List<RaftMember> knownMembers() {
    return knownMembers;
  }

  /// A founder's list stays as it is, since its peers compare it with theirs, until the group has
  /// moved.
  void updateKnownMembers(List<RaftMember> later) {
    GroupMembers known = GroupMembers.of(knownMembers);
    if (!known.includes(self) || later.stream().anyMatch(it -> !known.includes(it.id()))) {
      knownMembers = List.copyOf(later);
    }
  }

  void showRunning(RunningReplica replica) {
    difference = Optional.empty();
    running = replica;
    failuresInARow.set(0);
    blocked = new ReplicaRecovery.Blocked(ReplicaStatus.Phase.WAITING, "starting again");
    LOG.debug("{}: running", replicaDir.group());
  }

  /// Stops answering, since the disk is about to change or has not been read.
  void stopAnswering() {
    stopped = null;
    running = null;
  }

  /// Tells peers what is on the disk.
  PeerState publish(StoredReplica stored) {
    PeerState own = stored.peerState();
    if (stored.blank()) {
      boolean member = GroupMembers.of(knownMembers).includes(self) && !stored.hasLeft();
      own =
          PeerState.withNothing(
              member ? PeerState.Kind.BLANK : PeerState.Kind.ELSEWHERE, knownMembers);
    }
    members = own.members().everyone();
    // Part of a copy proves nothing: this node may have acknowledged more before it left the group.
    boolean joining = !stored.blank() && replicaDir.retiredState().isPresent();
    PeerState told = joining ? PeerState.withNothing(PeerState.Kind.ELSEWHERE, knownMembers) : own;
    stopped =
        new Stopped(
            told, stored.log()::contains, stored.committedDigests(), stored.canServeCheckpoint());
    return own;
  }

  /// Tells peers not to wait for this disk.
  void publishUnreadable() {
    stopped = new Stopped(PeerState.UNREADABLE, _ -> false, new EntryDigests(), false);
  }

  /// @return false if earlier damage has yet to be examined
  boolean reportDamage(String reason) {
    return damage.compareAndSet(null, reason);
  }

  Optional<String> reportedDamage() {
    return Optional.ofNullable(damage.get());
  }

  /// The disk has been read since the report, and [published][#publish].
  void clearDamageReport() {
    damage.set(null);
  }

  void show(ReplicaRecovery.Blocked now) {
    if (!now.equals(blocked)) {
      LOG.atLevel(now.phase() == ReplicaStatus.Phase.FAILED ? Level.WARN : Level.INFO)
          .log("{}: {}", replicaDir.group(), now.detail());
    }
    blocked = now;
  }

  void showDifference(Optional<String> now) {
    if (now.isPresent() && !now.equals(difference)) {
      LOG.error("{}: {}", replicaDir.group(), now.get());
    }
    difference = now;
  }

  EntryDigests digests() throws IOException {
    return running()
        .map(replica -> replica.adapter().digests())
        .or(() -> Optional.ofNullable(stopped).map(Stopped::digests))
        .orElseThrow(() -> new IOException(replicaDir.group() + " is stopping"));
  }

  void fail(Throwable cause) {
    failuresInARow.incrementAndGet();
    show(new ReplicaRecovery.Blocked(ReplicaStatus.Phase.FAILED, cause.toString()));
  }

  public Optional<RunningReplica> running() {
    return Optional.ofNullable(damage.get() == null ? running : null);
  }

  /// @throws PeerRefusedException if the replica is recovering, so that its leader counts it as
  ///   alive
  RunningReplica serving() throws IOException {
    Optional<RunningReplica> replica = running();
    if (replica.isPresent()) {
      return replica.get();
    }
    ReplicaRecovery.Blocked now = blocked();
    boolean recovering =
        now.phase() == ReplicaStatus.Phase.WAITING || now.phase() == ReplicaStatus.Phase.COPYING;
    throw recovering && failuresInARow.get() < 2
        ? new PeerRefusedException(now.detail())
        : new IOException(now.detail());
  }

  public Optional<PeerState> peerState() {
    // A promise that ends after this is one that the log, as read next, may still depend on.
    boolean promised = promise.exists();
    try {
      return running()
          .map(RunningReplica::peerState)
          .or(() -> Optional.ofNullable(stopped).map(Stopped::peerState))
          .map(state -> state.withPromise(promised || promise.exists()));
    } catch (IllegalStateException logClosed) {
      return Optional.empty();
    }
  }

  CatchUpSource catchUpSource() {
    return catchUpSource;
  }

  CheckpointManifest manifest() throws IOException {
    requireGoodCheckpoint();
    return catchUpSource.manifest();
  }

  ByteString piece(ReplicationMethod.FileRange range) throws IOException {
    requireGoodCheckpoint();
    return catchUpSource.piece(range);
  }

  private void requireGoodCheckpoint() throws IOException {
    Stopped now = stopped;
    if (damage.get() != null || (running == null && (now == null || !now.servesCheckpoint))) {
      throw new IOException("no good checkpoint of " + replicaDir.group());
    }
  }

  /// The reply names the end of the log that its entries are from. The replica may restart
  /// meanwhile with a shorter one, so both come from one run, or from one reading of the disk.
  AppendEntriesRequestProto entriesAfter(LogPosition position) throws IOException {
    RunningReplica replica = running().orElse(null);
    Stopped now = stopped;
    if (replica != null) {
      return entriesAfter(
          position, replica.peerState().last(), entry -> replica.log().contains(entry.toRatis()));
    }
    if (now == null) {
      throw new IOException(replicaDir.group() + " is stopping");
    }
    return entriesAfter(position, now.peerState.last(), now.inLog);
  }

  private AppendEntriesRequestProto entriesAfter(
      LogPosition position, LogPosition last, Predicate<LogPosition> inLog) throws IOException {
    return AppendEntriesRequestProto.newBuilder()
        .setPreviousLog(last.toRatis().toProto())
        .addAllEntries(catchUpSource.entriesAfter(position, inLog))
        .build();
  }

  RaftReply unavailable() {
    return new RaftReply.Unavailable(replicaDir.group() + ": " + blocked().detail());
  }

  private ReplicaRecovery.Blocked blocked() {
    ReplicaRecovery.Blocked now = blocked;
    return reportedDamage()
        .filter(_ -> now.phase() != ReplicaStatus.Phase.FAILED)
        .map(it ->
            new ReplicaRecovery.Blocked(ReplicaStatus.Phase.WAITING, "checking its files: " + it))
        .orElse(now);
  }

  ReplicaStatus status() {
    Optional<RunningReplica> replica = running();
    if (replica.isPresent()) {
      ReplicaStatus status = replica.get().status();
      return difference
          .or(() -> promise.peer().map(peer -> describeFence(peer, status)))
          .map(status::withDetail)
          .orElse(status);
    }
    ReplicaRecovery.Blocked now = blocked();
    long term = Optional.ofNullable(stopped).map(it -> it.peerState.term()).orElse(0L);
    return new ReplicaStatus(
        now.phase(), now.detail(), Optional.empty(), members, term, 0, List.of());
  }

  private String describeFence(String peer, ReplicaStatus status) {
    if (!promise.recorded()) {
      return "it ignores %s until that runs again".formatted(peer);
    }
    return status.leader().isPresent()
        ? "%s is fenced until it runs again".formatted(peer)
        : ("%s is fenced, so this replica holds all that was acknowledged. If the other stays silent,"
                + " the partition is rebuilt from this one, given two more machines")
            .formatted(peer);
  }
}
