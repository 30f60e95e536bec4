package depot.raft.storage;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import depot.raft.RaftMember;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/// What a node holds of one group: its answer to a peer that is starting.
///
/// @param reached beyond `last` if the replica knows that it has lost entries: an upper bound on
///   what it may have acknowledged
/// @param members the latest in the log if it holds one; otherwise the members that it was told of
/// @param voters everyone who may still vote or lead, whether or not `members` is committed
/// @param running whether it takes part in Raft
/// @param promised whether it has promised to ignore a peer, so that the group may have a fence
/// @param switched present if it knows that the group has switched to quorums of three disks, which
///   it does from format level 5
public record PeerState(
    Kind kind,
    long term,
    LogPosition last,
    LogPosition reached,
    GroupMembers members,
    List<RaftMember> voters,
    boolean running,
    boolean promised,
    @JsonInclude(JsonInclude.Include.NON_ABSENT) Optional<Switched> switched) {
  /// A majority of so many members is three disks.
  public static final int MIN_LIST_FOR_THREE_DISKS = 4;

  /// So many members, or a majority of them and a witness, are three disks.
  public static final int MIN_LIST_BESIDE_A_WITNESS = 3;

  /// @param shortestList the size of the shortest list that `voters` was made from
  /// @param startsSynced whether its node's disk has the start that it is answering
  public record Switched(int shortestList, boolean startsSynced) {}

  /// Of a replica whose directory can't be read at all.
  public static final PeerState UNREADABLE =
      holding(0, LogPosition.NONE, LogPosition.UNKNOWN, GroupMembers.UNKNOWN, List.of(), -1, false);

  public enum Kind {
    /// It has a log up to `last`, or the remains of one.
    @JsonProperty("holding")
    HOLDING,
    /// It was told that it is a member, and has nothing.
    @JsonProperty("blank")
    BLANK,
    /// It is retired, or not yet added. Its having nothing says nothing about the group.
    @JsonProperty("elsewhere")
    ELSEWHERE
  }

  public static PeerState withNothing(Kind kind, List<RaftMember> referrals) {
    GroupMembers members = GroupMembers.of(referrals);
    return new PeerState(
        kind,
        0,
        LogPosition.NONE,
        LogPosition.NONE,
        members,
        List.of(),
        false,
        false,
        Optional.empty());
  }

  /// Recovery rule 3. A newly elected leader appends a list of members that may never be committed,
  /// and an earlier list can then return. It takes no command until its own first entry is
  /// committed. So the voters are all who are listed at the last command, or later.
  ///
  /// @param committed a list of members that is known to be committed
  /// @param changes those after it in the log, in order
  /// @param lastCommand the index of the log's last command
  public static PeerState holding(
      long term,
      LogPosition last,
      LogPosition reached,
      GroupMembers committed,
      List<GroupMembers> changes,
      long lastCommand,
      boolean running,
      boolean switched) {
    var voters = new ArrayList<>(committed.everyone());
    int shortest = committed.shortestList();
    for (GroupMembers change : changes) {
      if (change.index() < lastCommand) {
        voters.clear();
        shortest = Integer.MAX_VALUE;
      }
      shortest = Math.min(shortest, change.shortestList());
      voters.addAll(change.everyone());
    }
    return new PeerState(
        Kind.HOLDING,
        term,
        last,
        reached.max(last),
        changes.isEmpty() ? committed : changes.getLast(),
        GroupMembers.of(voters).everyone(),
        running,
        false,
        switched ? Optional.of(new Switched(shortest, true)) : Optional.empty());
  }

  /// The same, of a replica that has not switched.
  public static PeerState holding(
      long term,
      LogPosition last,
      LogPosition reached,
      GroupMembers committed,
      List<GroupMembers> changes,
      long lastCommand,
      boolean running) {
    return holding(term, last, reached, committed, changes, lastCommand, running, false);
  }

  /// Whether a start that misses a member may rely on this answer. An emptied replica has not
  /// switched until it has passed a start of its own.
  public boolean vouches() {
    return switched.filter(Switched::startsSynced).isPresent()
        && !last.precedes(reached)
        && !voters.isEmpty();
  }

  public PeerState withStartsUnsynced() {
    return new PeerState(
        kind,
        term,
        last,
        reached,
        members,
        voters,
        running,
        promised,
        switched.map(it -> new Switched(it.shortestList, false)));
  }

  public PeerState withPromise(boolean exists) {
    return new PeerState(kind, term, last, reached, members, voters, running, exists, switched);
  }

  /// The further peers that a starting replica must ask.
  public List<RaftMember> referrals() {
    return Stream.concat(members.everyone().stream(), voters.stream()).distinct().toList();
  }
}
