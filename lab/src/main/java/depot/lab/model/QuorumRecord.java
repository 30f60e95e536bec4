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
    int epoch, Set<NodeName> members, @Nullable NodeName fenced, ModelLog base, ModelLog floor) {
  static final QuorumRecord FIRST =
      new QuorumRecord(0, Set.of(), null, ModelLog.EMPTY, ModelLog.EMPTY);

  boolean adopted() {
    return !members.isEmpty();
  }

  boolean isInSync(NodeName node) {
    return members.contains(node) && fenced != node;
  }

  QuorumRecord fencing(@Nullable NodeName peer) {
    return new QuorumRecord(epoch + 1, members, peer, base, floor);
  }

  QuorumRecord adopting(Set<NodeName> list) {
    return new QuorumRecord(epoch + 1, list, fenced, base, floor);
  }
}
