package depot.cluster.replication;

/// A node as its groups know it.
///
/// @param id the node's name, which stays the same when its disk is emptied
/// @param address the `host:port` at which other nodes reach its replication port
public record Peer(String id, String address) {
  public Peer {
    if (!id.matches("[\\w.:@-]{1,200}") || !address.matches("\\S+:\\d{1,5}")) {
      throw new IllegalArgumentException(
          "a peer needs an id of letters, digits and _.:@- and a host:port, not '%s' at '%s'"
              .formatted(id, address));
    }
  }
}
