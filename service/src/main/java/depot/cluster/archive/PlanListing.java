package depot.cluster.archive;

import com.fasterxml.jackson.annotation.JsonInclude;
import depot.cluster.catalog.LeaderTime;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/// A published plan's entry in the chain.
///
/// @param publishedAt when the catalog's leader accepted it
/// @param holders the nodes that have its body, or are about to
/// @param superseded whether a newer plan has the same name; plans without one share a name
/// @param revision how often its holders have changed
/// @param cutBegan on the clock of the catalog's leader. Absent before format level 3, and for a
///   plan from a backup
/// @param lastBeforeLoss present if release 0.1.0 found it among the last when a node was declared
///   lost. Only that release reads it
public record PlanListing(
    long id,
    Instant publishedAt,
    PlanHeader header,
    List<String> holders,
    boolean superseded,
    long revision,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable LeaderTime cutBegan,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Boolean lastBeforeLoss) {
  public PlanListing {
    Objects.requireNonNull(header, "header");
    Objects.requireNonNull(publishedAt, "publishedAt");
    holders = List.copyOf(holders);
  }

  public PlanListing(
      long id, Instant publishedAt, PlanHeader header, List<String> holders, boolean superseded) {
    this(id, publishedAt, header, holders, superseded, 0, null, null);
  }

  PlanListing heldBy(List<String> nodes) {
    return new PlanListing(
        id, publishedAt, header, nodes, superseded, revision + 1, cutBegan, lastBeforeLoss);
  }

  PlanListing asSuperseded() {
    return new PlanListing(
        id, publishedAt, header, holders, true, revision, cutBegan, lastBeforeLoss);
  }
}
