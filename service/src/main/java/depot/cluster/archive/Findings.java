package depot.cluster.archive;

import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/// The chain's reply to any command.
///
/// @param newestId of all plans, or 0 before the first
/// @param ahead the places before the one that attended
public record Findings(
    long newestId, List<Listing> listings, List<Turns.Place> ahead, @Nullable String note) {
  public Optional<Listing> first() {
    return listings.stream().findFirst();
  }
}
