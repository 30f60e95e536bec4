package depot.cluster.archive;

import depot.cluster.rpc.Timeouts;
import depot.plan.Coverage;
import depot.runtime.Timing;
import depot.search.Deadline;
import java.util.Optional;
import java.util.Set;

/// Finds the versions of a split partition's shards, of which a client knows only the sum.
public record PlannedCuts(PlanArchive archive) {
  /// One partition of a listed plan.
  public record Planned(long plan, Coverage cut) {}

  /// No shard's version falls from plan to plan, so all plans with this sum have the same versions.
  public Optional<Planned> atVersion(int partition, long version)
      throws ArchiveUnavailableException {
    Deadline deadline = Timeouts.after(Timing.CLIENT_READ);
    for (PlanListing listing : archive.listAll(Timing.CLIENT_READ)) {
      Coverage cut = cutOf(listing, partition);
      if (!cut.entries().isEmpty() && cut.versionOf(partition) <= version) {
        return Optional.of(new Planned(listing.id(), cut))
            .filter(_ -> cut.versionOf(partition) == version);
      } else if (deadline.passed()) {
        break;
      }
    }
    return Optional.empty();
  }

  /// Empty unless the plan is listed, and covers the partition.
  public Optional<Planned> ofPlan(int partition, long plan) throws ArchiveUnavailableException {
    PlanListing listing =
        archive.before(plan + 1, null, 1).first().filter(it -> it.id() == plan).orElse(null);
    return listing == null
        ? Optional.empty()
        : Optional.of(new Planned(plan, cutOf(listing, partition)))
            .filter(it -> !it.cut().entries().isEmpty());
  }

  private Coverage cutOf(PlanListing listing, int partition) throws ArchiveUnavailableException {
    return archive
        .readWithoutRows(listing, Timeouts.CALL)
        .coverage()
        .restrictedTo(Set.of(partition));
  }
}
