package depot.lab.model;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/// An immutable Raft log, represented by its last entry. An entry is a command or a list of
/// members. Entries are compared by identity, so two leaders of one term write different ones.
final class ModelLog {
  static final ModelLog EMPTY = new ModelLog(null, 0, false, Set.of(), Set.of());

  final int length;
  final int term;
  final int commands;
  final Set<NodeName> members;

  /// During a joint change, the list that is being left. Otherwise empty.
  final Set<NodeName> previous;

  /// The length of the log at its last list.
  final int listLength;

  private final ModelLog before;
  private final boolean command;

  private ModelLog(
      @Nullable ModelLog before,
      int term,
      boolean command,
      Set<NodeName> members,
      Set<NodeName> previous) {
    this.before = before == null ? this : before;
    this.term = term;
    this.command = command;
    this.members = members;
    this.previous = previous;
    this.length = before == null ? 0 : before.length + 1;
    this.commands = before == null ? 0 : before.commands + (command ? 1 : 0);
    this.listLength = before != null && command ? before.listLength : length;
  }

  ModelLog withCommand(int term) {
    return new ModelLog(this, term, true, members, previous);
  }

  ModelLog withList(int term, Set<NodeName> list, Set<NodeName> leaving) {
    return new ModelLog(this, term, false, list, leaving);
  }

  ModelLog prefix(int count) {
    ModelLog log = this;
    while (log.length > count) {
      log = log.before;
    }
    return log;
  }

  boolean contains(ModelLog other) {
    return prefix(other.length).equals(other);
  }

  ModelLog sharedWith(ModelLog other) {
    return other.contains(this) ? this : before.sharedWith(other);
  }

  boolean precedes(ModelLog other) {
    return term != other.term ? term < other.term : length < other.length;
  }

  boolean isMajority(Set<NodeName> nodes) {
    return isMajority(nodes, members) && (previous.isEmpty() || isMajority(nodes, previous));
  }

  static boolean isMajority(Set<NodeName> nodes, Set<NodeName> list) {
    return 2 * list.stream().filter(nodes::contains).count() > list.size();
  }

  /// Everyone who is listed at the last command or later. Entries before the checkpoint are gone.
  Set<NodeName> voters(int checkpointLength) {
    Set<NodeName> voters = EnumSet.noneOf(NodeName.class);
    lists(checkpointLength).forEach(voters::addAll);
    return voters;
  }

  /// The lists that were in force at the last command or later, but not before this length.
  List<Set<NodeName>> lists(int fromLength) {
    var lists = new ArrayList<Set<NodeName>>();
    for (ModelLog log = this; ; log = log.before) {
      lists.add(log.members);
      if (!log.previous.isEmpty()) {
        lists.add(log.previous);
      }
      if (log.command || log.length <= fromLength) {
        return lists;
      }
    }
  }

  /// The old list of the last change, unless that is known to be committed. See `Voters`.
  Set<NodeName> formerList(int commit) {
    ModelLog next = null;
    for (ModelLog log = this; log.length > commit; log = log.before) {
      if (log.command && log.previous.isEmpty()) {
        break;
      } else if (!log.command && !log.previous.isEmpty()) {
        return next != null && next.term == log.term ? Set.of() : log.previous;
      }
      next = log.command ? next : log;
    }
    return Set.of();
  }
}
