package depot.cluster.archive;

import java.time.Instant;
import java.util.List;
import java.util.Objects;

/// A published plan's place in the chain.
///
/// @param publishedAt when the catalog's leader accepted it
/// @param holders the nodes that have its body, or are about to
/// @param superseded whether a newer plan has the same name; plans without one share a name
public record Listing(
    long id, Instant publishedAt, Header header, List<String> holders, boolean superseded) {
  public Listing {
    Objects.requireNonNull(header, "header");
    Objects.requireNonNull(publishedAt, "publishedAt");
    holders = List.copyOf(holders);
  }

  Listing heldBy(List<String> nodes) {
    return new Listing(id, publishedAt, header, nodes, superseded);
  }

  Listing asSuperseded() {
    return new Listing(id, publishedAt, header, holders, true);
  }
}
