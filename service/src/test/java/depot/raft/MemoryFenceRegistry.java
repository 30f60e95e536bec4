package depot.raft;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Predicate;

/// A registry for a [TestGroup], which can be switched off and can delay commands.
class MemoryFenceRegistry implements FenceRegistry {
  final AtomicInteger lossChecks = new AtomicInteger();
  volatile boolean down;
  volatile boolean lossIsRecorded;
  volatile Set<String> lost = Set.of();
  volatile List<RaftMember> hosts = List.of();
  volatile boolean founded = true;
  volatile boolean mayFence = true;
  volatile Predicate<FenceCommand> delays = _ -> false;

  volatile Duration repairDelay = Duration.ZERO;

  /// Given the silent members.
  volatile Function<List<String>, Optional<List<RaftMember>>> successors = _ -> Optional.empty();

  private final List<FenceCommand> delayed = new ArrayList<>();
  private FenceRecord record = FenceRecord.FIRST;

  @Override
  public boolean mayFence() {
    return mayFence;
  }

  @Override
  public synchronized Optional<FenceRecord> submit(FenceCommand command) {
    if (down) {
      return Optional.empty();
    }
    if (delays.test(command)) {
      delayed.add(command);
      return Optional.empty();
    }
    record = command.applyTo(record);
    return Optional.of(record);
  }

  @Override
  public boolean confirmsLost(String node) {
    lossChecks.incrementAndGet();
    return !down && lost.contains(node);
  }

  @Override
  public Optional<List<RaftMember>> confirmedHosts() {
    return down ? Optional.empty() : Optional.of(hosts);
  }

  @Override
  public boolean recordLoss(WitnessRecord witness) {
    if (down) {
      return false;
    }
    lossIsRecorded = true;
    return true;
  }

  @Override
  public boolean isFounded() {
    return founded;
  }

  @Override
  public boolean confirmsUnfounded(Duration waited) {
    return !down && !founded && waited.compareTo(repairDelay) >= 0;
  }

  @Override
  public Optional<List<RaftMember>> membersToRebuildWith(List<String> silent, Duration silence) {
    return silence.compareTo(repairDelay) < 0 ? Optional.empty() : successors.apply(silent);
  }

  synchronized FenceRecord record() {
    return record;
  }

  synchronized boolean hasDelayed() {
    return !delayed.isEmpty();
  }

  synchronized void deliverDelayed() {
    delayed.forEach(command -> record = command.applyTo(record));
    delayed.clear();
  }
}
