package depot.lab.simulation;

import depot.raft.RaftMember;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/// The truth about one Raft group, which no real node could see at once: the newest term, its
/// leader's log, and the members. [SimulatedReplica]s learn of it late or never.
///
/// It stands in for Ratis, so it is safe by construction: a replica is elected only if it holds
/// every committed entry, and only the newest term's leader can commit.
final class SimulatedGroup {
  /// Compared by identity: two submissions of the same bytes are two entries.
  static final class Entry {
    final byte[] command;

    /// What the first replica to apply it returned.
    byte @Nullable [] reply;

    Entry(byte[] command) {
      this.command = command;
    }
  }

  final String name;
  final List<Entry> log = new ArrayList<>();

  /// Those on every disk, and in every backup of one.
  final List<SimulatedDisk.LogCopy> copies = new ArrayList<>();

  /// Empty until the group is founded.
  List<RaftMember> members = List.of();

  /// How many entries were committed before the members last changed.
  int membersIndex;

  long term;
  int committed;

  /// How many entries were committed when each member was last added. It may have helped to commit
  /// any later one.
  private final Map<String, Integer> addedAt = new HashMap<>();

  SimulatedGroup(String name) {
    this.name = name;
  }

  void changeMembers(List<RaftMember> next) {
    next.stream()
        .map(RaftMember::id)
        .filter(node -> !includes(node))
        .forEach(node -> addedAt.put(node, committed));
    members = next;
    membersIndex = committed;
  }

  /// Whether a node that holds this many entries has acknowledged any as a present member.
  boolean reliesOn(String node, int held) {
    return includes(node) && held > addedAt.getOrDefault(node, 0);
  }

  boolean includes(String node) {
    return members.stream().anyMatch(member -> member.id().equals(node));
  }

  static boolean isMajority(List<RaftMember> members, Predicate<String> counts) {
    return 2 * members.stream().map(RaftMember::id).filter(counts).count() > members.size();
  }

  /// The entries that the new leader lacks are gone. Those that it holds will commit, although
  /// their submitters were told nothing or that they had not reached the leader.
  void beginTerm(int leaderHeld) {
    if (leaderHeld < committed) {
      throw new IllegalStateException(name + " elected a leader without its committed entries");
    }
    term++;
    log.subList(leaderHeld, log.size()).clear();
    copies.forEach(copy -> copy.held = Math.min(copy.held, leaderHeld));
  }
}
