package depot.cluster.replication;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;

/// What a node holds of one group: its answer to a peer that is starting.
///
/// @param members from the log if it holds one; otherwise whom it was told to ask
record Standing(Kind kind, long term, Position last, Membership members) {
  enum Kind {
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

  static Standing withNothing(Kind kind, List<Peer> referrals) {
    return new Standing(kind, 0, Position.NOWHERE, Membership.of(referrals));
  }
}
