package depot.raft;

import java.util.Optional;

/// How a request to a group ended.
public sealed interface RaftReply {
  /// Synced on a majority and applied here.
  ///
  /// @param value what the state machine returned; empty for a change of members or of leader
  record Done(byte[] value) implements RaftReply {}

  /// This replica doesn't lead. If it led until just now, the request may still take effect.
  record NotLeader(Optional<RaftMember> leader) implements RaftReply {}

  /// Too much is in flight. The request had no effect.
  record Overloaded() implements RaftReply {}

  /// No answer in time, or the replica isn't running. The request may still take effect.
  record Unavailable(String reason) implements RaftReply {}
}
