package depot.raft;

import java.time.Duration;
import java.util.List;
import java.util.Optional;

/// The third party that keeps one group's [FenceRecord]. With it, a group of three can restart a
/// replica beside a dead one, and outlive two deaths in turn. See "Three disks" and "Fencing" in
/// design/recovery.md.
public interface FenceRegistry {
  /// Whether a silent member should be fenced. It should not if the registry is likely to fail
  /// together with the group, since only the registry can lift a fence.
  boolean mayFence();

  /// Applies a command in one order with all others, and returns the record after it: never one
  /// from a cache. Blocks for a few seconds at most. If there is no answer, it may still be
  /// applied.
  Optional<FenceRecord> submit(FenceCommand command);

  /// Whether the registry is known to have recorded that the group has had a leader. Until then the
  /// group takes no command, and keeps its members. Never blocks.
  boolean isFounded();

  /// Whether a replica that has waited this long should go on without its peers, since the group
  /// has taken no command yet. That is never answered from a cache. May block for a few seconds.
  boolean confirmsUnfounded(Duration waited);

  /// Whether an operator has declared a node lost. That is never answered from a cache.
  boolean confirmsLost(String node);

  /// The nodes that hold the group or are joining it, never from a cache. Empty if there is no
  /// answer.
  Optional<List<RaftMember>> confirmedHosts();

  /// Records that the group goes on without entries that it may have committed, so that nobody
  /// takes it for whole. Returns false if that is not known to have been done.
  ///
  /// @param witness its mark tells this loss from another
  boolean recordLoss(WitnessRecord witness);

  /// This replica is its group's only survivor. Returns the three members to rebuild the group
  /// with, this node among them, once the others have been silent for long enough and their
  /// replacements have been told to host it. May block for a few seconds.
  Optional<List<RaftMember>> membersToRebuildWith(List<String> silent, Duration silence);
}
