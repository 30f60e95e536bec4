package depot.cluster.membership;

import depot.cluster.catalog.CatalogClient;
import depot.cluster.catalog.CatalogClient.Outcome;
import depot.cluster.catalog.CatalogMap;
import depot.cluster.catalog.ExpectedRevision;
import depot.cluster.catalog.MapCache;
import depot.cluster.catalog.MapChange;
import depot.cluster.catalog.Member;
import depot.cluster.catalog.NodeState;
import depot.cluster.membership.ClusterStatus.Group;
import depot.cluster.rpc.GroupId;
import depot.runtime.Timing;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/// The operator's commands on nodes: drain, activate, remove and declare lost.
public final class NodeAdministration {
  private final MapCache cache;
  private final CatalogClient catalog;
  private final NodeReporter reports;
  private final LostNodes lostNodes;

  NodeAdministration(
      MapCache cache, CatalogClient catalog, NodeReporter reports, LostNodes lostNodes) {
    this.cache = cache;
    this.catalog = catalog;
    this.reports = reports;
    this.lostNodes = lostNodes;
  }

  /// What declaring these nodes lost puts at risk, and in which groups.
  public static String riskOfLosing(List<String> nodes, ClusterStatus status) {
    for (String node : nodes) {
      if (status.nodes().stream().noneMatch(it -> it.id().equals(node))
          && !status.removed().contains(node)) {
        throw new IllegalArgumentException(
            "there is no node '%s': see 'depot status'".formatted(node));
      }
    }
    List<Group> held =
        nodes.stream().flatMap(node -> status.groupsOf(node).stream()).distinct().toList();
    List<Group> atRisk =
        held.stream()
            .filter(group ->
                group.replicas().stream()
                        .filter(it -> nodes.contains(it.node()) || !it.caughtUp())
                        .count()
                    > 1)
            .toList();
    String withIntactDisks =
        nodes.size() == 1
            ? "If the other disks are intact, nothing is lost"
            : "One that only these nodes held is lost in any case. They have most of the copies of: "
                + names(held.stream().filter(group -> isMostlyOn(nodes, group)).toList());
    return ("Replicas that restarted are waiting to hear from %1$s what they must hold, and will stop"
            + " waiting. A batch or plan that only %1$s and one other node held is lost without notice"
            + " if that other node's disk has since been emptied, damaged or restored from a copy."
            + " %4$s. If %1$s can be started again, do that"
            + " instead. It holds: %2$s. At risk, because another replica is waiting or down: %3$s.")
        .formatted(String.join(" or ", nodes), names(held), names(atRisk), withIntactDisks);
  }

  private static boolean isMostlyOn(List<String> nodes, Group group) {
    return 2 * group.replicas().stream().filter(it -> nodes.contains(it.node())).count()
        > group.replicas().stream().filter(it -> !it.move().equals(Optional.of("joining"))).count();
  }

  private static String names(List<Group> groups) {
    return groups.isEmpty()
        ? "nothing"
        : groups.stream().map(Group::name).collect(Collectors.joining(", "));
  }

  /// Why a node may not be removed yet. It may once every promised copy is on another node's disk.
  public static Optional<String> obstacleToRemoving(String node, ClusterStatus status) {
    int replicas = status.groupsOf(node).size();
    if (replicas > 0) {
      return Optional.of("%s still holds %s replicas".formatted(node, replicas));
    }
    long plans = status.plansListedOn(node);
    if (plans > 0) {
      return Optional.of("%s still holds %s plans".formatted(node, plans));
    }
    return status
        .missingCopies()
        .findFirst()
        .map(missing -> "%s is kept until no copy is missing: %s".formatted(node, missing));
  }

  /// Tells the waiting replicas of all the losses before it records any, since the catalog may be
  /// waiting for several of them.
  public Outcome declareLost(List<Member> nodes, ExpectedRevision expected) {
    Optional<String> answering = reports.of(nodes).keySet().stream().sorted().findFirst();
    if (answering.isPresent()) {
      return refuse(
          nodes, expected, answering.get() + " is answering, so it is not lost: drain it instead");
    }
    CatalogMap seen = mapAt(nodes, NodeState.LOST, expected);
    BoundedFanOut.map(
        nodes,
        node -> {
          lostNodes.announce(node.id());
          return true;
        });
    return record(nodes, NodeState.LOST, seen, expected);
  }

  /// @param state any but [NodeState#LOST]
  public Outcome setState(Member node, NodeState state, ExpectedRevision expected) {
    CatalogMap seen = mapAt(List.of(node), state, expected);
    if (state == NodeState.ACTIVE) {
      lostNodes.announceActivation(node.id());
    }
    return record(List.of(node), state, seen, expected);
  }

  /// It rises with each change of any of their records.
  private static long revisionOf(List<Member> nodes, CatalogMap map) {
    return nodes.stream().mapToLong(node -> map.requireNode(node.id()).epoch()).max().orElseThrow();
  }

  /// Refuses a command, and raises its subject's revision. Otherwise an earlier copy that waits in
  /// a paused node could be carried out once the obstacle is gone.
  public Outcome refuse(List<Member> nodes, ExpectedRevision expected, String reason) {
    CatalogMap map = freshMap(nodes);
    String node = nodes.getFirst().id();
    var same = MapChange.SetNodeState.on(map, node, map.requireNode(node).standing());
    Outcome raised = catalog.change(same, Timing.Membership.NODE_STATE_COMMIT);
    if (raised instanceof Outcome.Unknown && revisionOf(nodes, map) <= expected.revision()) {
      return raised;
    }
    return new Outcome.Refused(reason);
  }

  private static void require(
      List<Member> nodes, NodeState state, CatalogMap map, ExpectedRevision expected) {
    expected.require(
        revisionOf(nodes, map),
        nodes.stream().allMatch(node -> map.requireNode(node.id()).standing() == state));
  }

  /// Replicas hear of a command before the catalog can refuse it, and a node that has just woken
  /// has an old map. A request that is known to be stale, as a client's first is, waits for nobody.
  private CatalogMap mapAt(List<Member> nodes, NodeState state, ExpectedRevision expected) {
    CatalogMap cached = cache.map();
    CatalogMap map = revisionOf(nodes, cached) > expected.revision() ? cached : freshMap(nodes);
    require(nodes, state, map, expected);
    return map;
  }

  /// The catalog may be waiting for a command on these very nodes; its members are then asked.
  private CatalogMap freshMap(List<Member> nodes) {
    if (!cache.confirmPartitions()) {
      BoundedFanOut.map(
          cache.map().replicas(GroupId.CATALOG).stream().filter(it -> !nodes.contains(it)).toList(),
          member -> cache.exchange(member.endpoint()));
    }
    return cache.map();
  }

  private Outcome record(
      List<Member> nodes, NodeState state, CatalogMap seen, ExpectedRevision expected) {
    for (Member node : nodes) {
      var change = MapChange.SetNodeState.on(seen, node.id(), state);
      Outcome outcome = catalog.change(change, Timing.Membership.NODE_STATE_COMMIT);
      if (outcome instanceof Outcome.Refused(String reason)) {
        require(nodes, state, cache.map(), expected);
        return refuse(nodes, expected, reason);
      } else if (!(outcome instanceof Outcome.Accepted)) {
        return outcome;
      }
    }
    return new Outcome.Accepted();
  }
}
