package depot.cluster.archive;

import depot.cluster.catalog.LeaderTime;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/// The chain's reply to any command.
///
/// @param newestId of all plans, or 0 before the first
/// @param time of the catalog's leader, from before this reply was made
/// @param scheduleNames the names that are reserved for the schedule, in order
/// @param latestId for a search for the latest plan, its id even if it is gone; otherwise 0
/// @param ahead the places in the publication queue before the caller's
public record PlanChainReply(
    long newestId,
    LeaderTime time,
    List<String> scheduleNames,
    long latestId,
    List<PlanListing> listings,
    List<PublicationQueue.Place> ahead,
    @Nullable String note) {
  public Optional<PlanListing> first() {
    return listings.stream().findFirst();
  }
}
