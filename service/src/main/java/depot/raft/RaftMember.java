package depot.raft;

import java.util.regex.Pattern;

/// A node as its groups know it.
///
/// @param id the node's name, which stays the same when its disk is emptied
/// @param address the `host:port` at which other nodes reach its replication port
public record RaftMember(String id, String address) {
  private static final Pattern ID = Pattern.compile("[\\w.:@-]{1,200}");
  private static final Pattern ADDRESS = Pattern.compile("\\S+:\\d{1,5}");

  public RaftMember {
    if (!ID.matcher(id).matches() || !ADDRESS.matcher(address).matches()) {
      throw new IllegalArgumentException(
          "a peer needs an id of letters, digits and _.:@- and a host:port, not '%s' at '%s'"
              .formatted(id, address));
    }
  }
}
