package depot.cluster.jobs;

import depot.cluster.archive.ArchiveUnavailableException;
import depot.cluster.archive.PlanArchive;
import depot.cluster.catalog.Member;
import depot.cluster.catalog.NodeRole;
import depot.cluster.catalog.Topology;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Keeps what a planner does unasked, such as its schedule, to the cluster's members. A node that
/// was removed may be switched on again, with its old options and a map in which it is a member.
public final class PlannerMembership {
  private static final Logger log = LoggerFactory.getLogger(PlannerMembership.class);

  private final Topology topology;
  private final PlanArchive archive;

  /// The former members whose names this node has freed.
  private final Set<String> freed = new HashSet<>();

  private volatile boolean reserved;

  public PlannerMembership(Topology topology, PlanArchive archive) {
    this.topology = topology;
    this.archive = archive;
  }

  /// By this node's map, which may be old.
  public boolean isPlanningMember() {
    return topology.self().has(NodeRole.PLANNER) && isMember(topology.self().id());
  }

  /// Whether the schedule may ask: its name is reserved before its first request.
  public boolean hasReservedName() {
    return reserved;
  }

  /// @throws ArchiveUnavailableException unless the catalog confirms that this node is a member
  public void confirm() throws ArchiveUnavailableException {
    if (!isConfirmedMember()) {
      throw new ArchiveUnavailableException(
          "the catalog has not confirmed that %s is a member".formatted(topology.self().id()));
    }
  }

  /// Reserves this node's name whenever it becomes a member, and frees those of the planners that
  /// have left. One thread calls this repeatedly. It makes no call unless something is due.
  ///
  /// @param own the name of this node's schedule, if it has one
  public void reconcileNames(@Nullable String own) {
    if (!isPlanningMember()) {
      reserved = false;
      return;
    }
    try {
      reserved =
          reserved || archive.reserveName(topology.self().id(), own, this::isConfirmedMember);
      freed.removeIf(this::isMember);
      for (Member former : topology.map().formerMembers()) {
        String id = former.id();
        if (former.has(NodeRole.PLANNER)
            && !freed.contains(id)
            && archive.reserveName(id, null, () -> topology.confirmPartitions() && !isMember(id))) {
          freed.add(id);
        }
      }
    } catch (ArchiveUnavailableException e) {
      log.debug("The schedules' names are not recorded yet: {}", e.getMessage());
    }
  }

  /// It costs a commit of the catalog.
  public boolean isConfirmedMember() {
    return isPlanningMember() && topology.confirmPartitions() && isPlanningMember();
  }

  private boolean isMember(String id) {
    return topology.map().members().stream().map(Member::id).anyMatch(id::equals);
  }
}
