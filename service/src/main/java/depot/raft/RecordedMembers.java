package depot.raft;

import java.util.List;

/// A group's members, as recorded outside its own log.
///
/// @param unheard the nodes that may know of a later record, and have yet to answer
public record RecordedMembers(List<RaftMember> members, List<String> unheard) {
  public static final RecordedMembers NONE = new RecordedMembers(List.of(), List.of());

  public RecordedMembers {
    members = List.copyOf(members);
    unheard = List.copyOf(unheard);
  }
}
