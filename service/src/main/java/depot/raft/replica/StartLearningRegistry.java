package depot.raft.replica;

import depot.raft.FenceCommand;
import depot.raft.FenceRecord;
import depot.raft.FenceRegistry;
import depot.raft.RaftMember;
import depot.raft.WitnessRecord;
import depot.raft.transport.StartTable;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/// Learns the starts in each record before anything acts on it. A start beside a fence skips one
/// peer, which must hear of it before a promise ends.
record StartLearningRegistry(FenceRegistry registry, StartTable starts) implements FenceRegistry {
  @Override
  public boolean mayFence() {
    return registry.mayFence();
  }

  @Override
  public Optional<FenceRecord> submit(FenceCommand command) {
    Optional<FenceRecord> record = registry.submit(command);
    record.flatMap(FenceRecord::starts).ifPresent(recorded -> recorded.forEach(starts::learn));
    return record;
  }

  @Override
  public boolean isFounded() {
    return registry.isFounded();
  }

  @Override
  public boolean confirmsUnfounded(Duration waited) {
    return registry.confirmsUnfounded(waited);
  }

  @Override
  public Optional<List<RaftMember>> membersToRebuildWith(List<String> silent, Duration silence) {
    return registry.membersToRebuildWith(silent, silence);
  }

  @Override
  public boolean confirmsLost(String node) {
    return registry.confirmsLost(node);
  }

  @Override
  public Optional<List<RaftMember>> confirmedHosts() {
    return registry.confirmedHosts();
  }

  @Override
  public boolean recordLoss(WitnessRecord witness) {
    return registry.recordLoss(witness);
  }
}
