package depot.lab.model;

import depot.lab.model.ModelNode.Role;
import depot.lab.model.QuorumNode.Disk;
import java.util.EnumSet;
import java.util.Set;

/// The cluster's map in the [QuorumModel]: whether the group is founded, which members are recorded
/// for it, and which nodes are declared lost. Every start finds the newest one.
final class QuorumMap {
  private static final int GROUP_SIZE = 3;

  private final QuorumModel model;
  private final Set<NodeName> lost = EnumSet.noneOf(NodeName.class);
  private Set<NodeName> members;
  private boolean founded;

  QuorumMap(QuorumModel model, Set<NodeName> founders, boolean founded) {
    this.model = model;
    this.members = founders;
    this.founded = founded;
  }

  boolean isFounded() {
    return founded;
  }

  Set<NodeName> members() {
    return members;
  }

  Set<NodeName> lost() {
    return lost;
  }

  /// Larger catalogs drop members that stay on the map, which the model leaves out.
  boolean recordsMoves() {
    return members.size() == GROUP_SIZE;
  }

  /// A leader reports the founding, or the end of a move.
  boolean report(QuorumNode x) {
    if (!x.settled()) {
      return false;
    }
    if (recordsMoves()
        && x.log.equals(model.acknowledged())
        && x.log.voters(0).size() == GROUP_SIZE) {
      members = x.log.voters(0);
    }
    founded = true;
    return true;
  }

  /// A node that has left keeps only the position that its leader had committed.
  boolean deleteReplica(QuorumNode x, QuorumNode leader) {
    if (!x.up()
        || x.log.length == 0
        || !leader.settled()
        || !model.hasLeft(x)
        || leader.log.members.contains(x.name)
        || members.contains(x.name)) {
      return false;
    }
    x.load(new Disk(0, null, ModelLog.EMPTY, 0, x.starts, false, 0, leader.committed()));
    x.stop();
    x.lostFiles |= x.hasRun;
    x.hasRun = false;
    return true;
  }

  /// It never returns. With no witness it counts as the one faulty disk. With one, any number may
  /// be lost, since the loss of entries must then be recorded.
  boolean declareLost(QuorumNode x) {
    boolean witnessed = model.registry.record().adopted();
    if (x.role != Role.DOWN
        || model.nodes.stream()
            .anyMatch(
                it -> !it.equals(x) && it.owed != null && !(witnessed && lost.contains(it.name)))) {
      return false;
    }
    x.owed = model.acknowledged();
    x.incomplete = false;
    return lost.add(x.name);
  }
}
