package depot.cluster.replication;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/// What other threads, and through them peers and operators, see of a replica in each phase.
final class Facade implements Recovery.Window {
  private static final Logger LOG = LoggerFactory.getLogger(Facade.class);

  private final Home home;
  private final Donor donor;
  private volatile @Nullable RunningReplica running;

  /// Absent while the replica runs, and while nobody knows what is on its disk.
  private volatile @Nullable Standing stored;

  private volatile boolean lendsCheckpoint;
  private volatile List<Peer> members;
  private final AtomicInteger failuresInARow = new AtomicInteger();
  private volatile Recovery.Held held = new Recovery.Held(ReplicaStatus.Phase.WAITING, "starting");

  Facade(Home home, List<Peer> hints) {
    this.home = home;
    this.donor = new Donor(home);
    this.members = List.copyOf(hints);
  }

  void open(RunningReplica replica) {
    lendsCheckpoint = true;
    running = replica;
    failuresInARow.set(0);
    held = new Recovery.Held(ReplicaStatus.Phase.WAITING, "starting again");
    LOG.debug("{}: running", home.group());
  }

  /// Stops answering, since the disk is about to change or has not been read.
  void conceal() {
    stored = null;
    running = null;
    lendsCheckpoint = false;
  }

  @Override
  public void show(Standing standing, boolean lendsCheckpoint) {
    this.lendsCheckpoint = lendsCheckpoint;
    this.members = standing.members().everyone();
    this.stored = standing;
  }

  @Override
  public void show(Recovery.Held now) {
    if (!now.equals(held)) {
      LOG.atLevel(now.phase() == ReplicaStatus.Phase.FAILED ? Level.WARN : Level.INFO)
          .log("{}: {}", home.group(), now.detail());
    }
    held = now;
  }

  void fail(Exception cause) {
    failuresInARow.incrementAndGet();
    show(new Recovery.Held(ReplicaStatus.Phase.FAILED, cause.toString()));
  }

  Optional<RunningReplica> running() {
    return Optional.ofNullable(running);
  }

  /// @throws Refusal if the replica is on its way, so that its leader doesn't give it up
  RunningReplica serving() throws IOException {
    RunningReplica replica = running;
    if (replica != null) {
      return replica;
    }
    Recovery.Held now = held;
    boolean onItsWay =
        now.phase() == ReplicaStatus.Phase.WAITING || now.phase() == ReplicaStatus.Phase.COPYING;
    throw onItsWay && failuresInARow.get() < 2
        ? new Refusal(now.detail())
        : new IOException(now.detail());
  }

  Optional<Standing> standing() {
    try {
      return running().map(RunningReplica::standing).or(() -> Optional.ofNullable(stored));
    } catch (IllegalStateException logClosed) {
      return Optional.empty();
    }
  }

  Donor donor() {
    return donor;
  }

  Manifest manifest() throws IOException {
    if (!lendsCheckpoint) {
      throw new IOException("no sound checkpoint of " + home.group());
    }
    return donor.manifest();
  }

  AppendEntriesRequestProto entriesAfter(Position position) throws IOException {
    Standing now = standing().orElseThrow(() -> new IOException(home.group() + " is stopping"));
    return AppendEntriesRequestProto.newBuilder()
        .setPreviousLog(now.last().toRatis().toProto())
        .addAllEntries(donor.entriesAfter(position))
        .build();
  }

  Reply unavailable() {
    return new Reply.Unavailable(home.group() + ": " + held.detail());
  }

  ReplicaStatus status() {
    RunningReplica replica = running;
    if (replica != null) {
      return replica.status();
    }
    Recovery.Held now = held;
    long term = Optional.ofNullable(stored).map(Standing::term).orElse(0L);
    return new ReplicaStatus(
        now.phase(), now.detail(), Optional.empty(), members, term, 0, List.of());
  }
}
