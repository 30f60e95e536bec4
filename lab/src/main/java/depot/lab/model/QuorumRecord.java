package depot.lab.model;

import java.util.Set;
import org.jspecify.annotations.Nullable;

/// The catalog's record of a partition in the [QuorumModel].
///
/// @param members empty until the partition has been adopted
/// @param base what was known to be committed at the latest seal
/// @param floor the base, the survivor's tail, the members and a command. Any replica that has the
///   base can append the rest, which is stored with the record
record QuorumRecord(
    int epoch,
    Set<NodeName> members,
    @Nullable NodeName fenced,
    ModelLog base,
    ModelLog floor,
    Permits permits) {
  /// What was done without the fenced member, since the fence was set or the latest seal.
  ///
  /// @param term the highest for which a permit was given
  /// @param highWater the last entry that a tracked permit committed. Only its position is stored
  /// @param untracked whether any permit may have committed beyond that
  record Permits(int term, ModelLog highWater, boolean untracked) {
    static final Permits NONE = new Permits(0, ModelLog.EMPTY, false);

    Permits given(int inTerm, boolean tracked) {
      return new Permits(Math.max(term, inTerm), highWater, untracked || !tracked);
    }

    Permits committed(ModelLog log) {
      return new Permits(term, highWater.precedes(log) ? log : highWater, untracked);
    }
  }

  static final QuorumRecord FIRST =
      new QuorumRecord(0, Set.of(), null, ModelLog.EMPTY, ModelLog.EMPTY, Permits.NONE);

  boolean adopted() {
    return !members.isEmpty();
  }

  boolean isInSync(NodeName node) {
    return members.contains(node) && fenced != node;
  }

  QuorumRecord fencing(@Nullable NodeName peer) {
    return new QuorumRecord(
        epoch + 1, members, peer, base, floor, peer == null ? Permits.NONE : permits);
  }

  QuorumRecord with(Permits next) {
    return new QuorumRecord(epoch, members, fenced, base, floor, next);
  }

  QuorumRecord adopting(Set<NodeName> list) {
    return new QuorumRecord(epoch + 1, list, fenced, base, floor, permits);
  }
}
