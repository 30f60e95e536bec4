package depot.raft.recovery;

import depot.raft.FenceCommand;
import depot.raft.FenceRecord;
import depot.raft.FenceRegistry;
import depot.raft.RaftMember;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/// The registry's record, as one recovery of a replica knows it. It must not outlive that recovery:
/// once the replica has run, it may have committed entries with the peer that the record fences.
///
/// In a group with no witness, most starts do not need the record, and do not ask for it.
public final class StartRecord {
  /// A lost or silent member may return with entries of terms that no other disk remembers. The
  /// group skips this many, far more than those can be, so that Raft takes such entries for old
  /// ones.
  private static final long TERMS_AFTER_LOSS = 1_000_000;

  private final Optional<FenceRegistry> registry;
  private final FenceCommand.StartAs start;
  private final long beganAtNanos = System.nanoTime();
  private boolean required;
  private boolean answered;
  private boolean unfounded;
  private Optional<FenceRecord> latest = Optional.empty();
  private List<RaftMember> hosts = List.of();

  public StartRecord(Optional<FenceRegistry> registry, FenceCommand.StartAs start) {
    this.registry = registry;
    this.start = start;
  }

  /// The replica must not run without the record. Returns whether that is news.
  public boolean require() {
    boolean news = !required && registry.isPresent();
    required |= news;
    return news;
  }

  /// A peer has answered, and so knows of this start even if it restarts before it reads the
  /// record.
  public void noteAnswer() {
    answered = true;
  }

  /// Call it before each round of questions to the peers. Only the first answer raises the epoch,
  /// so that a replica that waits for long does not keep voiding its peers' commands.
  public Optional<FenceRecord> refresh() {
    var waited = Duration.ofNanos(System.nanoTime() - beganAtNanos);
    boolean confirmed = answered && !unfounded && confirmsUnfounded(waited);
    required |= confirmed;
    boolean recorded = latest.isPresent();
    if (required) {
      FenceCommand command = latest.isEmpty() ? start : new FenceCommand.Read();
      latest = registry.orElseThrow().submit(command).or(() -> latest);
    }
    // The start must be recorded before the founding, after which its peers read the record.
    unfounded |= confirmed && (recorded || (latest.isPresent() && confirmsUnfounded(waited)));
    return latest;
  }

  private boolean confirmsUnfounded(Duration waited) {
    return registry.filter(it -> it.confirmsUnfounded(waited)).isPresent();
  }

  public Optional<FenceRecord> latest() {
    return latest;
  }

  /// Whether the group had taken no command at some time in this recovery. The replica has then
  /// acknowledged none, whatever its disk has forgotten, and need wait for no peer. But after a
  /// rebuild, the first members must not found a second group.
  public boolean isUnfounded() {
    return unfounded && latest.filter(it -> it.rebuild().isEmpty()).isPresent();
  }

  /// See [FenceRegistry#confirmedHosts].
  public Optional<List<RaftMember>> confirmHosts() {
    Optional<List<RaftMember>> confirmed = registry.flatMap(FenceRegistry::confirmedHosts);
    confirmed.ifPresent(this::noteHosts);
    return confirmed;
  }

  public void noteHosts(List<RaftMember> recorded) {
    hosts = recorded;
  }

  /// The nodes that were last found to have the group, for the next round to ask.
  public List<RaftMember> hosts() {
    return hosts;
  }

  /// See [FenceRegistry#recordLoss].
  public boolean recordLoss() {
    return registry.orElseThrow().recordLoss(latest.flatMap(FenceRecord::witness).orElseThrow());
  }

  /// Nobody that has answered may know the terms that an earlier start skipped to. The epoch, which
  /// each such start raises, leads beyond those too.
  public long firstTerm(long known, boolean skipsMember) {
    if (!skipsMember) {
      return known;
    }
    long byEpoch = latest.map(it -> (it.epoch() + 1) * TERMS_AFTER_LOSS).orElse(0L);
    return Math.max(byEpoch, known + (isUnfounded() ? 0 : TERMS_AFTER_LOSS));
  }

  public boolean hasRegistry() {
    return registry.isPresent();
  }

  public boolean isMissing() {
    return required && latest.isEmpty();
  }
}
