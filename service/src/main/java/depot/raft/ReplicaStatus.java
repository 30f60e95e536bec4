package depot.raft;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/// What a replica believes about itself and its group. It may be stale.
///
/// @param detail for an operator: what the replica is waiting for; while it runs, whom it ignores
/// @param members the latest known; during a change, the old and the new together
/// @param followers the other members' progress; empty unless this replica leads
public record ReplicaStatus(
    Phase phase,
    String detail,
    Optional<RaftMember> leader,
    List<RaftMember> members,
    long term,
    long appliedIndex,
    List<Follower> followers) {

  public enum Phase {
    /// Just started, and waiting to hear from its peers what it must hold.
    @JsonProperty("waiting")
    WAITING,
    /// Copying what it lacks from a peer.
    @JsonProperty("copying")
    COPYING,
    /// Not a member: either not added yet, or replaced and ready to be discarded.
    @JsonProperty("outside")
    OUTSIDE,
    /// Its disk has failed, and it keeps retrying; or it met an unknown format, and has stopped.
    @JsonProperty("failed")
    FAILED,
    @JsonProperty("following")
    FOLLOWING,
    @JsonProperty("leading")
    LEADING;

    /// Whether the replica has caught up since it started, and takes part in its group.
    public boolean running() {
      return this == FOLLOWING || this == LEADING;
    }
  }

  /// @param lagEntries how many of the leader's entries it isn't known to hold
  /// @param silence the time since its node last answered this leader, even if only to say that the
  ///   replica is still catching up; at most the time since the leader first called it, unless the
  ///   leader took over from it
  /// @param slow whether it has lately been slow to sync, and so should not lead
  /// @param holdsCommitted whether it has synced every committed entry. Release 0.3.0 does not say
  /// @param syncedIndex the last entry that it has synced, likewise
  public record Follower(
      RaftMember peer,
      long lagEntries,
      Duration silence,
      boolean slow,
      @JsonInclude(JsonInclude.Include.NON_ABSENT) Optional<Boolean> holdsCommitted,
      @JsonInclude(JsonInclude.Include.NON_ABSENT) Optional<Long> syncedIndex) {
    public Follower(RaftMember peer, long lagEntries, Duration silence, boolean slow) {
      this(peer, lagEntries, silence, slow, Optional.empty(), Optional.empty());
    }
  }

  public ReplicaStatus {
    members = List.copyOf(members);
    followers = List.copyOf(followers);
  }

  /// The followers that have been silent for longer than a limit, the longest first.
  public List<String> silentFor(Duration limit) {
    return followers.stream()
        .filter(follower -> follower.silence().compareTo(limit) > 0)
        .sorted(Comparator.comparing(Follower::silence).reversed())
        .map(follower -> follower.peer().id())
        .toList();
  }

  public ReplicaStatus withDetail(String text) {
    return new ReplicaStatus(phase, text, leader, members, term, appliedIndex, followers);
  }
}
