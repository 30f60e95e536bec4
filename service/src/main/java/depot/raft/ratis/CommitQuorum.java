package depot.raft.ratis;

import depot.raft.RaftMember;
import depot.raft.storage.GroupMembers;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.apache.ratis.server.RaftServer;

/// Decides how far the leader of one term may commit.
///
/// Ratis never takes back an acknowledgment, though the follower may have restarted and forgotten
/// it. So it is told of one only as far as a whole quorum of them stands at one moment. That quorum
/// also follows the [TwoMachineRule], and has a majority of the [FormerList].
final class CommitQuorum {
  /// @param listIndex the entry of the list under which it was asked for. It counts under no other,
  ///   since the other members need not have known of a newcomer's starts before
  /// @param stands false once the follower is known to have started again
  /// @param elsewhere whether it came from another machine than the leader's
  record Acknowledgment(
      LogSender sender, long index, long listIndex, BooleanSupplier stands, boolean elsewhere) {}

  private final RaftServer.Division division;
  private final long term;
  private final String self;
  private final Map<String, Acknowledgment> byFollower = new HashMap<>();
  private long releasedIndex = -1;
  private boolean forgotten;

  CommitQuorum(RaftServer.Division division, long term) {
    this.division = division;
    this.term = term;
    this.self = division.getId().toString();
  }

  long term() {
    return term;
  }

  /// Whether any follower has started again since it acknowledged something in this term.
  synchronized boolean hasForgottenAcknowledgment() {
    forgotten |= byFollower.values().stream().anyMatch(it -> !it.stands.getAsBoolean());
    return forgotten;
  }

  /// Takes a follower's latest acknowledgment, and tells Ratis of all that may now count.
  void count(Acknowledgment latest) {
    List<Acknowledgment> standing;
    long released;
    synchronized (this) {
      byFollower.put(latest.sender.peer(), latest);
      standing = byFollower.values().stream().filter(it -> it.stands.getAsBoolean()).toList();
      GroupMembers members = GroupMembers.of(division.getRaftConf());
      for (Acknowledgment each : standing) {
        if (each.index > releasedIndex && isQuorum(members, standing, each.index)) {
          releasedIndex = each.index;
        }
      }
      released = releasedIndex;
      if (latest.listIndex != members.index()) {
        latest.sender.wake();
      }
    }
    standing.forEach(it -> it.sender.release(Math.min(it.index, released)));
  }

  /// The leader counts for every entry, since Ratis commits none before it has synced it.
  private boolean isQuorum(GroupMembers members, List<Acknowledgment> standing, long index) {
    var holders = new HashSet<>(Set.of(self));
    boolean twoMachines = false;
    for (Acknowledgment each : standing) {
      if (each.index >= index && each.listIndex == members.index()) {
        holders.add(each.sender.peer());
        twoMachines |= each.elsewhere && members.includes(each.sender.peer());
      }
    }
    Predicate<RaftMember> holds = member -> holders.contains(member.id());
    return members.majority(holds)
        && (twoMachines || members.consistsOf(self))
        && (division.getInfo().isLeaderReady()
            || FormerList.hasMajority(division.getRaftLog(), holds));
  }
}
