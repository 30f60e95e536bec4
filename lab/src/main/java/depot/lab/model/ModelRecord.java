package depot.lab.model;

import java.util.Set;
import org.jspecify.annotations.Nullable;

/// The catalog's record of the group.
///
/// @param holders the two members beside the fenced one
/// @param seed the survivor's log at the latest rebuild
/// @param floor the seed, followed by the new members and a command
record ModelRecord(
    int epoch, @Nullable NodeName fenced, Set<NodeName> holders, ModelLog seed, ModelLog floor) {
  static final ModelRecord FIRST =
      new ModelRecord(0, null, Set.of(), ModelLog.EMPTY, ModelLog.EMPTY);

  ModelRecord raised() {
    return fencing(fenced, holders);
  }

  ModelRecord lifted() {
    return fencing(null, Set.of());
  }

  ModelRecord fencing(@Nullable NodeName peer, Set<NodeName> others) {
    return new ModelRecord(epoch + 1, peer, others, seed, floor);
  }
}
