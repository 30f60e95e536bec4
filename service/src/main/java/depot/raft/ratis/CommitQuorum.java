package depot.raft.ratis;

import depot.raft.storage.GroupMembers;
import depot.raft.transport.ReplicationClient;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.apache.ratis.server.RaftServer;

/// Decides how far the leader of one term may commit.
///
/// Ratis never takes back an acknowledgment, though the follower may have restarted and forgotten
/// it. So it is told of one only as far as a whole quorum of them stands at one moment. That quorum
/// also follows the [TwoMachineRule], and is a majority of each list of [Voters].
///
/// In a group with a witness, a quorum is every member. What only a majority holds is left to the
/// [MarkSender], however long the witness or the missing member stays away.
final class CommitQuorum {
  /// @param listIndex the entry of the list under which it was asked for. It counts under no other,
  ///   since the other members need not have known of a newcomer's starts before
  /// @param stands false once the follower is known to have started again
  /// @param elsewhere whether it came from another machine than the leader's
  /// @param switched whether the follower has [switched][ThreeDiskSwitch]
  record Acknowledgment(
      LogSender sender,
      long index,
      long listIndex,
      BooleanSupplier stands,
      boolean elsewhere,
      boolean switched) {}

  /// The count at one moment.
  ///
  /// @param majorityIndex the last entry that is released, or that a majority holds
  /// @param unanimousIndex the last that every member holds
  /// @param committedListIndex the entry of the present list if that is released and not joint, or
  ///   -1
  /// @param holders the followers on whose acknowledgments `majorityIndex` rests
  record Tally(
      long releasedIndex,
      long majorityIndex,
      long unanimousIndex,
      long committedListIndex,
      List<Acknowledgment> holders,
      boolean allSwitched) {}

  private final RaftServer.Division division;
  private final ThreeDiskSwitch threeDisks;
  private final MarkSender marks;
  private final long term;
  private final String self;
  private final Map<String, Acknowledgment> byFollower = new HashMap<>();
  private long releasedIndex = -1;
  private boolean forgotten;

  CommitQuorum(RatisStateMachineAdapter adapter, ReplicationClient peerClient, long term) {
    this.division = adapter.division().orElseThrow();
    this.threeDisks = adapter.threeDisks();
    this.term = term;
    this.self = division.getId().toString();
    this.marks = new MarkSender(this, adapter, peerClient);
  }

  long term() {
    return term;
  }

  MarkSender marks() {
    return marks;
  }

  /// Whether any follower has started again since it acknowledged something in this term.
  synchronized boolean hasForgottenAcknowledgment() {
    forgotten |= byFollower.values().stream().anyMatch(it -> !it.stands.getAsBoolean());
    return forgotten;
  }

  /// Takes a follower's latest acknowledgment, and tells Ratis of all that may now count.
  void count(Acknowledgment latest) {
    synchronized (this) {
      byFollower.put(latest.sender.peer(), latest);
    }
    if (latest.listIndex != division.getRaftConf().getLogEntryIndex()) {
      latest.sender.wake();
    }
    marks.note(release(-1));
  }

  /// @param markedIndex an entry of this term that the witness has committed
  Tally release(long markedIndex) {
    List<Acknowledgment> given;
    Tally tally;
    synchronized (this) {
      releasedIndex = Math.max(releasedIndex, markedIndex);
      tally = tally();
      given = List.copyOf(byFollower.values());
    }
    given.forEach(it -> it.sender.release(Math.min(it.index, tally.releasedIndex)));
    return tally;
  }

  /// The leader counts for every entry, since Ratis commits none before it has synced it.
  private Tally tally() {
    GroupMembers members = GroupMembers.of(division.getRaftConf());
    List<Acknowledgment> standing =
        byFollower.values().stream()
            .filter(it -> it.listIndex == members.index() && it.stands.getAsBoolean())
            .sorted(Comparator.comparingLong(Acknowledgment::index).reversed())
            .toList();
    Optional<Voters> voters =
        division.getInfo().isLeaderReady()
            ? Optional.of(new Voters(members, List.of()))
            : Voters.of(members, division.getRaftLog());
    var holding = new HashSet<>(Set.of(self));
    boolean twoMachines = members.consistsOf(self);
    long majority = releasedIndex;
    long unanimous = -1;
    List<Acknowledgment> holders = List.of();
    for (int count = 1; count <= standing.size() && voters.isPresent(); count++) {
      Acknowledgment last = standing.get(count - 1);
      holding.add(last.sender.peer());
      twoMachines |= last.elsewhere && members.includes(last.sender.peer());
      if (!twoMachines || !voters.get().majority(holding::contains, threeDisks)) {
        continue;
      }
      if (last.index > majority) {
        majority = last.index;
        holders = standing.subList(0, count);
      }
      boolean all = voters.get().all(holding::contains);
      if (all) {
        unanimous = Math.max(unanimous, last.index);
      }
      if (all || threeDisks.witness().isEmpty()) {
        releasedIndex = Math.max(releasedIndex, last.index);
      }
    }
    return new Tally(
        releasedIndex,
        majority,
        unanimous,
        members.previous().isEmpty() && members.index() <= releasedIndex ? members.index() : -1,
        holders,
        unanimous >= members.index() && standing.stream().allMatch(Acknowledgment::switched));
  }
}
