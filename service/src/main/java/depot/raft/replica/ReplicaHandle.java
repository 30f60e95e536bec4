package depot.raft.replica;

import depot.raft.RaftMember;
import depot.raft.RaftReply;
import depot.raft.ReplicaStatus;
import depot.raft.ratis.RunningReplica;
import depot.raft.recovery.CatchUpSource;
import depot.raft.storage.CheckpointManifest;
import depot.raft.storage.GroupMembers;
import depot.raft.storage.LogPosition;
import depot.raft.storage.PeerState;
import depot.raft.storage.ReplicaDirectory;
import depot.raft.storage.StoredReplica;
import depot.raft.transport.PeerMethod;
import depot.raft.transport.PeerRefusedException;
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
/// and lends nothing.
public final class ReplicaHandle {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicaHandle.class);

  /// What a replica that is not running holds.
  ///
  /// @param inLog whether its log holds an entry
  private record Stopped(
      PeerState standing, Predicate<LogPosition> inLog, boolean lendsCheckpoint) {}

  private final ReplicaDirectory home;
  private final String self;
  private final List<RaftMember> hints;
  private final CatchUpSource donor;
  private final AtomicReference<@Nullable String> damage = new AtomicReference<>();
  private final AtomicInteger failuresInARow = new AtomicInteger();
  private volatile @Nullable RunningReplica running;

  /// Absent while the replica runs, and while nobody knows what is on its disk.
  private volatile @Nullable Stopped stopped;

  private volatile List<RaftMember> members;
  private volatile ReplicaRecovery.Held held =
      new ReplicaRecovery.Held(ReplicaStatus.Phase.WAITING, "starting");

  /// @param onDamage hears of damage that is found while lending
  ReplicaHandle(
      ReplicaDirectory home, String self, List<RaftMember> hints, Consumer<String> onDamage) {
    this.home = home;
    this.self = self;
    this.hints = List.copyOf(hints);
    this.donor = new CatchUpSource(home, onDamage);
    this.members = this.hints;
  }

  void open(RunningReplica replica) {
    running = replica;
    failuresInARow.set(0);
    held = new ReplicaRecovery.Held(ReplicaStatus.Phase.WAITING, "starting again");
    LOG.debug("{}: running", home.group());
  }

  /// Stops answering, since the disk is about to change or has not been read.
  void conceal() {
    stopped = null;
    running = null;
  }

  /// Tells peers what is on the disk.
  PeerState publish(StoredReplica stored) {
    PeerState own = stored.standing();
    if (stored.blank()) {
      boolean member = GroupMembers.of(hints).includes(self);
      own = PeerState.withNothing(member ? PeerState.Kind.BLANK : PeerState.Kind.ELSEWHERE, hints);
    }
    members = own.members().everyone();
    stopped = new Stopped(own, stored.log()::contains, stored.lendable());
    return own;
  }

  /// Tells peers not to wait for this disk.
  void publishUnreadable() {
    stopped = new Stopped(PeerState.UNREADABLE, _ -> false, false);
  }

  /// @return false if earlier damage has yet to be examined
  boolean reportDamage(String reason) {
    return damage.compareAndSet(null, reason);
  }

  Optional<String> reportedDamage() {
    return Optional.ofNullable(damage.get());
  }

  /// The disk has been read since the report, and [published][#publish].
  void damageExamined() {
    damage.set(null);
  }

  void show(ReplicaRecovery.Held now) {
    if (!now.equals(held)) {
      LOG.atLevel(now.phase() == ReplicaStatus.Phase.FAILED ? Level.WARN : Level.INFO)
          .log("{}: {}", home.group(), now.detail());
    }
    held = now;
  }

  void fail(Throwable cause) {
    failuresInARow.incrementAndGet();
    show(new ReplicaRecovery.Held(ReplicaStatus.Phase.FAILED, cause.toString()));
  }

  public Optional<RunningReplica> running() {
    return Optional.ofNullable(damage.get() == null ? running : null);
  }

  /// @throws Refusal if the replica is on its way, so that its leader doesn't give it up
  RunningReplica serving() throws IOException {
    Optional<RunningReplica> replica = running();
    if (replica.isPresent()) {
      return replica.get();
    }
    ReplicaRecovery.Held now = held();
    boolean onItsWay =
        now.phase() == ReplicaStatus.Phase.WAITING || now.phase() == ReplicaStatus.Phase.COPYING;
    throw onItsWay && failuresInARow.get() < 2
        ? new PeerRefusedException(now.detail())
        : new IOException(now.detail());
  }

  public Optional<PeerState> standing() {
    try {
      return running()
          .map(RunningReplica::standing)
          .or(() -> Optional.ofNullable(stopped).map(Stopped::standing));
    } catch (IllegalStateException logClosed) {
      return Optional.empty();
    }
  }

  CatchUpSource donor() {
    return donor;
  }

  CheckpointManifest manifest() throws IOException {
    requireGoodCheckpoint();
    return donor.manifest();
  }

  ByteString piece(PeerMethod.FileRange range) throws IOException {
    requireGoodCheckpoint();
    return donor.piece(range);
  }

  private void requireGoodCheckpoint() throws IOException {
    Stopped now = stopped;
    if (damage.get() != null || (running == null && (now == null || !now.lendsCheckpoint))) {
      throw new IOException("no good checkpoint of " + home.group());
    }
  }

  AppendEntriesRequestProto entriesAfter(LogPosition position) throws IOException {
    PeerState now = standing().orElseThrow(() -> new IOException(home.group() + " is stopping"));
    return AppendEntriesRequestProto.newBuilder()
        .setPreviousLog(now.last().toRatis().toProto())
        .addAllEntries(donor.entriesAfter(position, inLog()))
        .build();
  }

  private Predicate<LogPosition> inLog() throws IOException {
    return running()
        .<Predicate<LogPosition>>map(replica -> entry -> replica.log().contains(entry.toRatis()))
        .or(() -> Optional.ofNullable(stopped).map(Stopped::inLog))
        .orElseThrow(() -> new IOException(home.group() + " is stopping"));
  }

  RaftReply unavailable() {
    return new RaftReply.Unavailable(home.group() + ": " + held().detail());
  }

  private ReplicaRecovery.Held held() {
    ReplicaRecovery.Held now = held;
    return reportedDamage()
        .filter(_ -> now.phase() != ReplicaStatus.Phase.FAILED)
        .map(it ->
            new ReplicaRecovery.Held(ReplicaStatus.Phase.WAITING, "checking its files: " + it))
        .orElse(now);
  }

  ReplicaStatus status() {
    Optional<RunningReplica> replica = running();
    if (replica.isPresent()) {
      return replica.get().status();
    }
    ReplicaRecovery.Held now = held();
    long term = Optional.ofNullable(stopped).map(it -> it.standing.term()).orElse(0L);
    return new ReplicaStatus(
        now.phase(), now.detail(), Optional.empty(), members, term, 0, List.of());
  }
}
