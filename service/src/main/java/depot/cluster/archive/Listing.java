package depot.cluster.archive;

import java.util.List;
import java.util.Objects;

/// A published plan's place in the chain.
///
/// @param holders the nodes that have its body, or are about to
/// @param superseded whether a newer plan has the same name; plans without one share a name
public record Listing(long id, Header header, List<String> holders, boolean superseded) {
  public Listing {
    Objects.requireNonNull(header, "header");
    holders = List.copyOf(holders);
  }
}
